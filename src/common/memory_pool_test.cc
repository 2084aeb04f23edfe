#include "common/memory_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <random>
#include <span>
#include <thread>

namespace mpp {
namespace {

// The live blocks exceed the arena, so they also come from the heap.
TEST(MemoryPool, BlocksInAndBesideTheArenaAreAlignedAndDisjoint) {
  set_block_pool_thread_count(8);
  create_block_arena(2 << 20);
  set_block_cache_limit(32 << 20);
  const auto use_blocks = [](uint64_t seed) {
    std::mt19937_64 random(seed);
    std::vector<std::span<char>> blocks(64);
    const auto check_and_release = [&](size_t index) {
      const std::span<char> block = blocks[index];
      if (block.empty()) return;
      EXPECT_EQ(std::ranges::count(block, static_cast<char>(seed * 64 + index)), block.size());
      release_block(block.data(), block.size());
    };
    for (int step = 0; step < 1000; ++step) {
      const size_t index = random() % blocks.size();
      check_and_release(index);
      const size_t max_byte_count = size_t{1} << random() % 23;
      const size_t byte_count = 1 + random() % max_byte_count;
      blocks[index] = {static_cast<char*>(allocate_block(byte_count)), byte_count};
      EXPECT_EQ(reinterpret_cast<uintptr_t>(blocks[index].data()) % kCacheLineBytes, 0);
      std::ranges::fill(blocks[index], static_cast<char>(seed * 64 + index));
    }
    for (size_t index = 0; index < blocks.size(); ++index) check_and_release(index);
  };
  {
    const std::jthread first(use_blocks, 0);
    const std::jthread second(use_blocks, 1);
  }
  set_block_cache_limit(0);
}

}  // namespace
}  // namespace mpp
