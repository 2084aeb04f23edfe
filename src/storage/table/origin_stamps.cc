#include "storage/table/origin_stamps.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace mpp {
namespace {

// Bounds the record that a merge writes under the store's mutex.
constexpr size_t kMaxMergedByteCount = size_t{256} << 10;

// A set is rewritten only if it grows by a constant factor, or has many origins in common with the
// newer one. The bytes that are written per origin are therefore logarithmic.
bool should_merge(const OriginStamps::OriginSet& older, const OriginStamps::OriginSet& newer) {
  const size_t older_size = older.getSizeInBytes();
  const size_t newer_size = newer.getSizeInBytes();
  return older_size <= 2 * newer_size && older_size + newer_size <= kMaxMergedByteCount;
}

}  // namespace

void OriginStamps::add_stamp(Gxid gxid, OriginSet origins) {
  if (origins.isEmpty()) return;
  origins.runOptimize();
  const RecordId record_id = log_.insert_record(make_record(gxid, origins));
  stamps_.emplace(gxid, Stamp{record_id, std::move(origins)});
}

void OriginStamps::restore_stamp(RecordId record_id, const OriginStampRecord& record) {
  stamps_.emplace(record.gxid, Stamp{record_id, decode_set<OriginSet>(record.origins)});
}

void OriginStamps::export_stamps(std::vector<OriginStampRecord>& records) const {
  for (const auto& [gxid, stamp] : stamps_) records.push_back(make_record(gxid, stamp.origins));
}

void OriginStamps::erase_stamps_before(Gxid gxid) {
  const std::ranges::subrange erased(stamps_.begin(), stamps_.lower_bound(gxid));
  for (const Stamp& stamp : std::views::values(erased)) log_.erase_record(stamp.record_id);
  stamps_.erase(erased.begin(), erased.end());
  merged_stamp_count_ = std::min(merged_stamp_count_, stamps_.size());
}

void OriginStamps::merge_stamps(VisibilityClassifier& classifier) {
  // The stamps that old snapshots retain thus add no work to most rounds of cleanup.
  if (stamps_.size() <= 2 * merged_stamp_count_) return;
  std::map<VisibilityClassifier::ClassId, std::vector<std::pair<Gxid, Stamp>>> classes;
  for (auto& [gxid, stamp] : std::exchange(stamps_, {})) {
    const auto class_id = classifier.classify(gxid);
    if (!class_id) {
      stamps_.emplace(gxid, std::move(stamp));
      continue;
    }
    auto& merged = classes[*class_id];
    while (!merged.empty() && should_merge(merged.back().second.origins, stamp.origins)) {
      Stamp& older = merged.back().second;
      stamp.origins |= older.origins;
      for (RecordId* record_id : {&older.record_id, &stamp.record_id}) {
        if (*record_id != kInvalidRecordId)
          log_.erase_record(std::exchange(*record_id, kInvalidRecordId));
      }
      merged.pop_back();
    }
    merged.emplace_back(gxid, std::move(stamp));
  }
  merged_stamp_count_ = 0;
  for (auto& [gxid, stamp] : std::views::join(std::views::values(classes))) {
    ++merged_stamp_count_;
    if (stamp.record_id == kInvalidRecordId) {
      add_stamp(gxid, std::move(stamp.origins));
    } else {
      stamps_.emplace(gxid, std::move(stamp));
    }
  }
}

bool OriginStamps::contains(RowId origin) const {
  return std::ranges::any_of(std::views::values(stamps_), [&](const Stamp& stamp) {
    return stamp.origins.contains(static_cast<uint64_t>(origin));
  });
}

OriginStamps::OriginSet OriginStamps::select_unseen(const DistributedSnapshot& snapshot,
                                                    const OriginSet& origins) const {
  OriginSet unseen;
  if (origins.isEmpty()) return unseen;
  for (const auto& [gxid, stamp] :
       std::ranges::subrange(stamps_.lower_bound(snapshot.get_xmin()), stamps_.end())) {
    if (!snapshot.is_finished(gxid)) unseen |= origins & stamp.origins;
  }
  return unseen;
}

}  // namespace mpp
