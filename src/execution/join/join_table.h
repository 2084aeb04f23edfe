#pragma once

#include <memory>
#include <vector>

#include "common/vector.h"
#include "execution/join/chunk_rows.h"
#include "execution/join/join_layout.h"
#include "execution/join/key_index.h"
#include "execution/join/payload_array.h"
#include "storage/key_filter.h"

namespace mpp {

// The build side of a join in memory. Immutable once built.
class JoinTable {
 public:
  enum IndexKind : size_t {
    kKeys,
    // These two exist only with BuildLayout::in_column_index.
    kKeysAndInColumn,
    kKeysOfNullInRows,
  };

  // Returns the memory that the rows of `batch` need while a table is built.
  static size_t estimate_byte_count(const Batch& batch);

  JoinTable(BuildLayout layout, std::vector<Batch> batches, size_t max_task_count);
  // Returns the jobs of the next build phase, which may run concurrently; none after the last.
  std::vector<BuildJob> get_next_jobs();

  // Returns the number of build rows. That is also the index of the all-NULL row, if there is one.
  [[nodiscard]] uint32_t get_row_count() const { return row_count_; }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] const KeyIndex& get_index(IndexKind kind) const { return *indexes_[kind]; }
  // Only for the index kKeys.
  [[nodiscard]] const ChunkRows& get_chunk_rows() const { return chunk_rows_; }
  // Returns null if the filter was not requested or is not available.
  [[nodiscard]] std::shared_ptr<const KeyFilter> get_filter(size_t key_index) const {
    return filters_[key_index];
  }
  // Returns the given rows of a payload column without copying their values.
  [[nodiscard]] Vector gather_column(size_t column_index, const std::shared_ptr<uint32_t[]>& rows,
                                     uint32_t row_count) const;
  // Returns whether each payload column has a PayloadArray. The filter is then exact.
  [[nodiscard]] bool has_payload_arrays() const { return has_payload_arrays_; }
  [[nodiscard]] const PayloadArray& get_payload_array(size_t column_index) const {
    return *columns_[column_index].array;
  }

 private:
  // Row i is values[codes[i]], or values[i] if there are no codes.
  struct Column {
    std::shared_ptr<const Vector> values;
    std::shared_ptr<uint32_t[]> codes;
    std::optional<PayloadArray> array;
  };

  BuildJob make_column_job(size_t column_index);
  [[nodiscard]] Vector get_flat_column(size_t column_index) const;
  void create_indexes(std::vector<BuildJob>& jobs);
  bool try_create_payload_arrays();
  void finish_build();

  const BuildLayout layout_;
  const size_t max_task_count_;
  std::vector<Batch> batches_;
  uint32_t row_count_ = 0;
  size_t byte_count_ = 0;
  bool are_columns_started_ = false;
  bool has_payload_arrays_ = false;
  // Whether `chunk_rows_` has indexed the build keys.
  bool has_slots_ = false;
  std::vector<Column> columns_;
  std::vector<std::unique_ptr<KeyIndex>> indexes_;
  std::vector<std::shared_ptr<const KeyFilter>> filters_;
  ChunkRows chunk_rows_;
};

}  // namespace mpp
