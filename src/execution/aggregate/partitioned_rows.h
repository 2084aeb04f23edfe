#pragma once

#include <array>
#include <memory>
#include <vector>

#include "common/memory_pool.h"
#include "common/vector.h"

namespace mpp {

// Buffers rows in partitions, each in order of arrival. The columns of a row are bit-packed into as
// few 64-bit words as their ranges allow, because the cost of partitioning is one scattered store
// per word, and the memory traffic. Rows with a string are only selected, which is slow.
class PartitionedRows {
  struct Layout;
  struct Block {
    std::shared_ptr<const Layout> layout;
    // Word 0 of all rows, then word 1, and so on.
    std::shared_ptr<uint64_t[]> words;
    // The block's capacity while it is open.
    uint32_t row_count = 0;
    // Replaces `layout` and `words` for rows with a string.
    std::shared_ptr<const Batch> unpacked_rows;
  };

 public:
  static constexpr uint32_t kPartitionBitCount = 6;
  static constexpr uint32_t kPartitionCount = 1 << kPartitionBitCount;

  // The rows of one partition.
  class Blocks {
   public:
    // Removes the oldest rows. Returns false if there are none.
    bool take_batch(Batch& batch);
    [[nodiscard]] size_t get_row_count() const;

   private:
    friend class PartitionedRows;

    std::vector<Block> blocks_;
    size_t taken_count_ = 0;
    size_t byte_count_ = 0;
  };

  // Precondition: `partition_indexes` has one element per row.
  void add_batch(const Batch& batch, const uint8_t* partition_indexes);
  // Packs later rows regardless of the ranges of the earlier ones.
  void reset_layout();
  // Appends all rows of `other`, which is then empty.
  void take_rows(PartitionedRows& other);
  // Empties one partition. Calls for different partitions may run concurrently.
  Blocks take_partition(uint32_t partition_index);

  [[nodiscard]] size_t get_row_count(uint32_t partition_index) const;
  [[nodiscard]] size_t get_byte_count() const;

 private:
  void add_unpacked_rows(const Batch& batch, const uint8_t* partition_indexes);
  // Appends word 0 of each row to its partition, and calls visit_target(row, its address).
  template <typename Visitor>
  void scatter_first_words(std::span<const uint64_t> words, const uint8_t* partition_indexes,
                           Visitor visit_target);
  std::shared_ptr<uint64_t[]> allocate_words(size_t count);
  void open_block(uint32_t partition_index);
  void close_block(uint32_t partition_index);

  std::shared_ptr<const Layout> layout_;
  std::array<Blocks, kPartitionCount> partitions_;
  // The unused part of word 0 in the last block of each partition. Null if that block is closed.
  std::array<uint64_t*, kPartitionCount> cursors_{};
  std::array<uint64_t*, kPartitionCount> ends_{};
  // The unused end of the allocation from which blocks are taken.
  std::shared_ptr<uint64_t[]> slab_;
  size_t slab_word_count_ = 0;
};

}  // namespace mpp
