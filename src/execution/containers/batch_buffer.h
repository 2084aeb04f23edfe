#pragma once

// Merging of small batches and hash partitioning, for exchanges and spill files.

#include <memory>
#include <numeric>
#include <span>
#include <vector>

#include "common/vector.h"
#include "common/vector_builder.h"
#include "execution/containers/code_cache.h"
#include "execution/containers/value_interner.h"

namespace mpp {

// Accumulates string rows as a dictionary vector. It stops looking for duplicates when they are
// rare, so the dictionary may have some.
class StringDictionaryBuilder {
 public:
  // Exactly `row_count` rows will be appended. Precondition: `type_id` is stored as kString.
  StringDictionaryBuilder(TypeId type_id, uint32_t row_count);

  void append_vector(const Vector& source);
  Vector finish();

 private:
  void encode_strings(const Vector& flat, uint32_t* codes);

  TypeId type_id_;
  std::shared_ptr<uint32_t[]> codes_;
  uint32_t row_count_ = 0;
  std::unique_ptr<ValueInterner> interner_ = ValueInterner::create(PhysicalType::kString);
  bool is_deduplicating_ = true;
  CodeCache codes_by_source_code_{CodeCache::Mode::kComputeReferenced};
};

// Bounds the memory that buffered batches keep alive beyond their get_byte_count(), by copying the
// rows that would retain too much. Not thread-safe.
//
// A small batch may be a slice or a selection of large arrays, and is always copied. Of the large
// dictionaries of a column, all but the latest have at most 8 entries per buffered row together.
class BatchDetacher {
 public:
  // All batches must have the same columns.
  Batch detach_batch(Batch batch);

 private:
  struct ColumnState {
    std::weak_ptr<const Vector> latest_dictionary;
    size_t retained_entry_count = 0;
  };

  bool try_retain_dictionary(const Vector& column, ColumnState& state) const;

  std::vector<ColumnState> columns_;
  size_t row_count_ = 0;
};

// Collects batches and returns them as one. Strings that arrive as dictionaries stay dictionaries.
class BatchBuffer {
 public:
  void append_batch(Batch batch);
  void append_buffer(BatchBuffer other);
  // Empties the buffer. Precondition: it has rows.
  Batch take_rows();
  [[nodiscard]] size_t get_row_count() const { return row_count_; }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

 private:
  std::vector<Batch> batches_;
  BatchDetacher detacher_;
  size_t row_count_ = 0;
  size_t byte_count_ = 0;
};

// Returns hash_keys() of the columns at `key_indexes`.
std::vector<uint64_t> hash_batch(const Batch& batch, std::span<const size_t> key_indexes);

struct RowPartitions {
  // Grouped by partition, and ascending within each.
  std::vector<uint32_t> row_indexes;
  // One per partition, followed by the row count.
  std::vector<uint32_t> offsets;

  [[nodiscard]] std::span<const uint32_t> get_rows(size_t partition_index) const {
    return {row_indexes.data() + offsets[partition_index],
            row_indexes.data() + offsets[partition_index + 1]};
  }
};

// Groups the rows by `get_partition(hash)`, which is below `partition_count`.
template <typename Function>
RowPartitions partition_rows(std::vector<uint64_t> hashes, size_t partition_count,
                             Function get_partition) {
  RowPartitions result{std::vector<uint32_t>(hashes.size()),
                       std::vector<uint32_t>(partition_count + 1)};
  for (uint64_t& hash : hashes) ++result.offsets[hash = get_partition(hash)];
  std::partial_sum(result.offsets.begin(), result.offsets.end(), result.offsets.begin());
  for (size_t index = hashes.size(); index-- > 0;) {
    result.row_indexes[--result.offsets[hashes[index]]] = index;
  }
  return result;
}

}  // namespace mpp
