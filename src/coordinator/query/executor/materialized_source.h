#pragma once

#include <optional>

#include "coordinator/query/executor/batch_source.h"
#include "coordinator/query/executor/batch_store.h"

namespace mpp {

// Reads a BatchSource once, and can store its batches for rescans and further readers.
class MaterializedSource {
 public:
  // `input` must be valid until reset_input().
  void set_input(BatchSource& input) { input_ = &input; }
  [[nodiscard]] bool has_input() const { return input_ != nullptr; }
  // Precondition: no batch was read.
  void create_store(size_t max_memory_bytes) { store_.emplace(max_memory_bytes); }
  [[nodiscard]] bool has_store() const { return store_.has_value(); }
  // Also removes the store.
  void reset_input() { *this = {}; }

  // Precondition: has_input(), and `index` is that of the input's next batch or of a stored one.
  bool read_batch(size_t index, Batch& batch) {
    if (store_ && store_->read_batch(index, batch)) return true;
    if (!input_->read_batch(batch)) return false;
    if (store_) store_->add_batch(batch);
    return true;
  }

 private:
  BatchSource* input_ = nullptr;
  std::optional<BatchStore> store_;
};

}  // namespace mpp
