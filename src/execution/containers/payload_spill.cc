#include "execution/containers/payload_spill.h"

namespace mpp {

PayloadLoader PayloadSpill::add_payload(std::string payload) {
  const MutexLock lock(mutex_);
  payloads_.push_back(std::move(payload));
  return std::bind_front(&PayloadSpill::load_payload, shared_from_this(), payloads_.size() - 1);
}

void PayloadSpill::write_file(const SpillDirectory& directory) {
  const MutexLock lock(mutex_);
  std::unique_ptr<SpillFile> file = SpillFile::create(directory, 0);
  for (const std::string& payload : payloads_) file->write_bytes(payload);
  file_ = std::move(file);
  payloads_.clear();
}

std::string PayloadSpill::load_payload(size_t index) const {
  const MutexLock lock(mutex_);
  return file_ ? file_->read_bytes_at(index) : payloads_[index];
}

}  // namespace mpp
