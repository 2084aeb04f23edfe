#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "execution/containers/batch_buffer.h"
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

// A BatchBuffer whose rows can wait in a temporary file. Not thread-safe.
class SpillableBuffer {
 public:
  [[nodiscard]] size_t get_memory_bytes() const { return buffer_.get_byte_count(); }

  void spill_rows(const SpillDirectory& directory) {
    if (buffer_.get_row_count() > 0) spilled_.emplace(buffer_.take_rows()).spill_rows(directory);
  }

  // The result is valid until spill_rows().
  BatchBuffer& load_rows() {
    if (spilled_) buffer_.append_batch(spilled_->take_rows());
    spilled_.reset();
    return buffer_;
  }

 private:
  BatchBuffer buffer_;
  std::optional<SpillableBatch> spilled_;
};

}  // namespace mpp
