#include "coordinator/load/pending_reports.h"

#include "common/serialization.h"
#include "coordinator/query/session_memory.h"

namespace mpp {
namespace {

constexpr size_t kMaxMemoryBytes = 32 << 20;

}  // namespace

PendingReports::Entry PendingReports::add_report(std::string payload) {
  if (memory_bytes_ < kMaxMemoryBytes) {
    memory_bytes_ += payload.size();
    return payload;
  }
  if (!file_) file_ = SpillFile::create(make_session_spill_directory(), /*buffer_bytes=*/0);
  Vector column = make_flat_vector(TypeId::kText, 1);
  column.get_values<std::string_view>()[0] = payload;
  file_->write_batch({{column}, 1});
  return written_count_++;
}

ChunkReport PendingReports::take_report(Entry entry) {
  if (const auto* payload = std::get_if<std::string>(&entry)) {
    memory_bytes_ -= payload->size();
    return deserialize<ChunkReport>(*payload);
  }
  Batch batch;
  file_->read_batch_at(std::get<size_t>(entry), batch);
  if (++read_count_ == written_count_) {
    file_.reset();
    read_count_ = written_count_ = 0;
  }
  return deserialize<ChunkReport>(
      flatten_vector(batch.columns.at(0)).get_values<std::string_view>()[0]);
}

}  // namespace mpp
