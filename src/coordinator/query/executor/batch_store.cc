#include "coordinator/query/executor/batch_store.h"

#include "coordinator/query/session_memory.h"

namespace mpp {

BatchStore::BatchStore(size_t max_memory_bytes, bool has_quota)
    : max_memory_bytes_(max_memory_bytes),
      has_quota_(has_quota),
      reservation_(std::make_unique<MemoryReservation>(get_session_memory_budget())) {}

void BatchStore::add_batch(const Batch& batch) {
  // A batch without columns must count too, and so must the headers of a batch with one row.
  const size_t new_byte_count = byte_count_ + batch.get_byte_count() + batch.row_count +
                                batch.columns.size() * sizeof(Vector);
  if (!file_ && (byte_count_ >= max_memory_bytes_ || !reservation_->resize(new_byte_count))) {
    reservation_->resize(byte_count_);
    file_ = SpillFile::create(make_session_spill_directory(has_quota_));
  }
  if (file_) {
    file_->write_batch(batch);
  } else {
    memory_batches_.push_back(batch);
  }
  ++batch_count_;
  byte_count_ = new_byte_count;
}

bool BatchStore::read_batch(size_t index, Batch& batch) const {
  if (index >= memory_batches_.size()) {
    return file_ && file_->read_batch_at(index - memory_batches_.size(), batch);
  }
  batch = memory_batches_[index];
  return true;
}

}  // namespace mpp
