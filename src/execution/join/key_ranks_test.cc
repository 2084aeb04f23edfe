#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "common/vector_builder.h"
#include "execution/join/key_index.h"

namespace mpp {
namespace {

TEST(KeyRanksTest, IndexFindsAllRowsOfKeysInAMostlyEmptyRange) {
  for (int seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    constexpr uint32_t kRowCount = 3000;
    constexpr int64_t kMinKey = -5000;
    constexpr int64_t kMaxKey = kMinKey + int64_t{kRowCount} * 10;
    std::map<int64_t, std::set<uint32_t>> expected_rows;
    VectorBuilder build_keys(TypeId::kInt64);
    for (uint32_t row = 0; row < kRowCount; ++row) {
      if (seed % 3 == 2 && random() % 10 == 0) {
        build_keys.append_null();
        continue;
      }
      // Even seeds give ascending, distinct keys.
      const int64_t key = kMinKey + (seed % 2 == 0 ? row : random() % kRowCount) * 10 + row % 3;
      build_keys.append_int64(key);
      expected_rows[key].insert(row);
    }
    KeyIndex index({build_keys.finish()}, kRowCount, nullptr, 1);
    for (auto jobs = index.get_next_jobs(); !jobs.empty(); jobs = index.get_next_jobs()) {
      for (const BuildJob& job : jobs) {
        while (!job()) {
        }
      }
    }
    EXPECT_LT(index.get_byte_count(), kRowCount * 12);

    VectorBuilder probe_builder(TypeId::kInt64);
    for (int64_t key = kMinKey - 70; key < kMaxKey + 70; ++key) probe_builder.append_int64(key);
    const Vector probe_keys = probe_builder.finish();
    std::vector<uint32_t> first_rows(probe_keys.row_count);
    index.find_rows({&probe_keys, 1}, first_rows);
    std::map<int64_t, std::set<uint32_t>> found_rows;
    for (uint32_t probe_row = 0; probe_row < probe_keys.row_count; ++probe_row) {
      for (uint32_t row = first_rows[probe_row]; row != kNoRow;
           row = index.is_unique() ? kNoRow : index.get_next_row(row)) {
        found_rows[probe_keys.get_values<int64_t>()[probe_row]].insert(row);
      }
    }
    EXPECT_EQ(found_rows, expected_rows);
  }
}

}  // namespace
}  // namespace mpp
