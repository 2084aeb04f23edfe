#include "coordinator/cluster/session/change_recorder.h"

#include "coordinator/cluster/shared/shared_change_log.h"
#include "coordinator/cluster/shared/write_horizons.h"

namespace mpp {
namespace {

// Divided among the leaders, so that a bulk change makes no node read and send rows in vain.
constexpr size_t kMaxTransactionRowCount = 1 << 16;
constexpr size_t kMinVoteRowCount = 256;

}  // namespace

void ChangeRecorder::find_streams(Gxid gxid) {
  gxid_ = gxid;
  log_ = find_change_log();
  if (log_ == nullptr) return;
  for (const StorageId storage_id : list_written_storages(gxid)) {
    if (auto stream = log_->find_stream(storage_id)) entries_.push_back({std::move(*stream)});
  }
}

void ChangeRecorder::request_changes(PrepareTransaction& request,
                                     size_t written_shard_count) const {
  if (entries_.empty() || request.led_shards.empty()) return;
  for (const PendingEntry& entry : entries_) request.captures.push_back(entry.stream.capture);
  request.max_captured_row_count = std::max(
      kMaxTransactionRowCount * request.led_shards.size() / written_shard_count, kMinVoteRowCount);
}

void ChangeRecorder::add_changes(const PrepareTransaction& request,
                                 std::span<const CapturedChanges> changes) {
  for (size_t index = 0; index < request.captures.size(); ++index) {
    CapturedChanges& total = entries_[index].changes;
    if (!total.is_complete || index >= changes.size() || !changes[index].is_complete ||
        total.bytes.size() + changes[index].bytes.size() > ChangeLog::kMaxSelectedBytes) {
      total = {};
      continue;
    }
    total.row_count += changes[index].row_count;
    total.bytes += changes[index].bytes;
  }
}

void ChangeRecorder::append_entries() const {
  for (const auto& [stream, changes] : entries_)
    log_->append_entry(stream, gxid_, shard_count_, changes, ChangeLog::Clock::now());
}

}  // namespace mpp
