#include "coordinator/query/executor/batch_store.h"

#include "coordinator/query/session_memory.h"

namespace mpp {

void BatchStore::add_batch(const Batch& batch) {
  if (byte_count_ < max_memory_bytes_) {
    memory_batches_.push_back(batch);
  } else {
    if (!file_) file_ = SpillFile::create(make_session_spill_directory());
    file_->write_batch(batch);
  }
  ++batch_count_;
  // A batch without columns must count too, and so must the headers of a batch with one row.
  byte_count_ += batch.get_byte_count() + batch.row_count + batch.columns.size() * sizeof(Vector);
}

bool BatchStore::read_batch(size_t index, Batch& batch) const {
  if (index >= memory_batches_.size()) {
    return file_ && file_->read_batch_at(index - memory_batches_.size(), batch);
  }
  batch = memory_batches_[index];
  return true;
}

}  // namespace mpp
