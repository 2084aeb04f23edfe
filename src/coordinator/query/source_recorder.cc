#include "coordinator/query/source_recorder.h"

namespace mpp {

SourceRecorder::SourceRecorder(std::vector<ExternalSource> sources, size_t max_byte_count)
    : sources_(std::move(sources)),
      batches_(sources_.size()),
      remaining_byte_count_(max_byte_count) {}

std::vector<ExternalSource> SourceRecorder::create_readers() {
  std::vector<ExternalSource> readers;
  for (size_t index = 0; index < sources_.size(); ++index) {
    readers.emplace_back([this, index, batch_index = size_t{0}](Batch& batch) mutable {
      return read_batch(index, batch_index++, batch);
    });
  }
  return readers;
}

bool SourceRecorder::read_batch(size_t source_index, size_t batch_index, Batch& batch) {
  std::vector<Batch>& batches = batches_[source_index];
  if (batch_index < batches.size()) {
    batch = batches[batch_index];
    return true;
  }
  // A source that throws may have consumed rows that were not recorded.
  const bool could_replay = std::exchange(can_replay_, false);
  const bool has_batch = sources_[source_index](batch);
  can_replay_ = could_replay;
  if (!has_batch) return false;
  can_replay_ = can_replay_ && batch.get_byte_count() <= remaining_byte_count_;
  if (can_replay_) {
    remaining_byte_count_ -= batch.get_byte_count();
    batches.push_back(batch);
  }
  return true;
}

}  // namespace mpp
