#pragma once

#include <memory>
#include <utility>

#include "execution/spill_file.h"

namespace mpp {

// A batch that waits for a blocked consumer, in memory or in a temporary file. Not thread-safe.
class SpillableBatch {
 public:
  explicit SpillableBatch(Batch batch) : batch_(std::move(batch)) {}

  [[nodiscard]] size_t get_memory_bytes() const { return batch_.get_byte_count(); }

  void spill_rows(const SpillDirectory& directory) {
    if (file_) return;
    file_ = SpillFile::create(directory, 0);
    file_->write_batch(std::exchange(batch_, {}));
  }

  // Called at most once.
  Batch take_rows() {
    if (file_) file_->read_batch(batch_);
    return std::move(batch_);
  }

 private:
  Batch batch_;
  std::unique_ptr<SpillFile> file_;
};

}  // namespace mpp
