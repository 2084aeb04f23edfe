#pragma once

#include <memory>
#include <vector>

#include "execution/memory_budget.h"
#include "execution/spill_file.h"

namespace mpp {

// A sequence of batches in the session. Those beyond `max_memory_bytes`, or beyond the budget that
// all sessions share, are in a temporary file.
class BatchStore {
 public:
  // `has_quota` subjects the file to temp_file_limit.
  explicit BatchStore(size_t max_memory_bytes, bool has_quota = true);

  void add_batch(const Batch& batch);
  [[nodiscard]] size_t get_batch_count() const { return batch_count_; }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
  // Returns false unless `index` is less than get_batch_count().
  bool read_batch(size_t index, Batch& batch) const;

 private:
  size_t max_memory_bytes_;
  bool has_quota_;
  size_t batch_count_ = 0;
  size_t byte_count_ = 0;
  std::vector<Batch> memory_batches_;
  std::unique_ptr<MemoryReservation> reservation_;
  std::unique_ptr<SpillFile> file_;
};

}  // namespace mpp
