#include "transaction/coverage.h"

#include <algorithm>
#include <iterator>
#include <tuple>

namespace mpp {
namespace {

constexpr size_t kWordBits = 64;

// Returns the oldest snapshot that is at or after both arguments.
DistributedSnapshot join_snapshots(const DistributedSnapshot& left,
                                   const DistributedSnapshot& right) {
  DistributedSnapshot joined{.xmax = std::max(left.xmax, right.xmax)};
  std::ranges::set_union(left.running_gxids, right.running_gxids,
                         std::back_inserter(joined.running_gxids));
  std::erase_if(joined.running_gxids,
                [&](Gxid gxid) { return left.is_finished(gxid) || right.is_finished(gxid); });
  return joined;
}

auto get_sort_key(const DistributedSnapshot& snapshot) {
  return std::tie(snapshot.xmax, snapshot.running_gxids);
}

bool is_listed(const std::vector<DistributedSnapshot>& sorted_snapshots,
               const DistributedSnapshot& snapshot) {
  return std::ranges::binary_search(sorted_snapshots, get_sort_key(snapshot), {}, get_sort_key);
}

}  // namespace

bool is_covered(const LiveSnapshots& coverage, const DistributedSnapshot& snapshot) {
  return snapshot.is_at_or_after(coverage.floor) ||
         std::ranges::find(coverage.snapshots, snapshot) != coverage.snapshots.end();
}

void sort_distinct_snapshots(std::vector<DistributedSnapshot>& snapshots) {
  std::ranges::sort(snapshots, {}, get_sort_key);
  snapshots.erase(std::ranges::unique(snapshots).begin(), snapshots.end());
}

LiveSnapshots intersect_coverage(LiveSnapshots left, LiveSnapshots right) {
  sort_distinct_snapshots(left.snapshots);
  sort_distinct_snapshots(right.snapshots);
  LiveSnapshots result{.floor = join_snapshots(left.floor, right.floor)};
  std::ranges::set_union(left.snapshots, right.snapshots, std::back_inserter(result.snapshots), {},
                         get_sort_key, get_sort_key);
  std::erase_if(result.snapshots, [&](const DistributedSnapshot& snapshot) {
    const auto covers_snapshot = [&](const LiveSnapshots& coverage) {
      return snapshot.is_at_or_after(coverage.floor) || is_listed(coverage.snapshots, snapshot);
    };
    return !covers_snapshot(left) || !covers_snapshot(right) ||
           snapshot.is_at_or_after(result.floor);
  });
  return result;
}

Gxid find_first_reclassified_gxid(const LiveSnapshots& old_coverage,
                                  const LiveSnapshots& new_coverage) {
  Gxid first_gxid = UINT64_MAX;
  for (const DistributedSnapshot& snapshot : old_coverage.snapshots) {
    if (!is_listed(new_coverage.snapshots, snapshot))
      first_gxid = std::min(first_gxid, snapshot.get_xmin());
  }
  return first_gxid;
}

VisibilityClassifier::VisibilityClassifier(const LiveSnapshots& coverage) : coverage_(coverage) {
  signatures_.emplace_back((coverage.snapshots.size() + kWordBits - 1) / kWordBits);
  classes_by_signature_.emplace(signatures_.front(), kFrozenClass);
}

std::optional<VisibilityClassifier::ClassId> VisibilityClassifier::classify(Gxid gxid) {
  if (gxid == kFrozenGxid) return kFrozenClass;
  if (!coverage_.floor.is_finished(gxid)) return std::nullopt;
  if (coverage_.snapshots.empty()) return kFrozenClass;
  const auto [cached, is_new_gxid] = classes_by_gxid_.try_emplace(gxid);
  if (!is_new_gxid) return cached->second;

  Signature signature(signatures_.front().size());
  for (size_t index = 0; index < coverage_.snapshots.size(); ++index) {
    if (!coverage_.snapshots[index].is_finished(gxid)) {
      signature[index / kWordBits] |= uint64_t{1} << (index % kWordBits);
    }
  }
  const auto [entry, is_new_class] =
      classes_by_signature_.try_emplace(signature, static_cast<ClassId>(signatures_.size()));
  if (is_new_class) signatures_.push_back(std::move(signature));
  return cached->second = entry->second;
}

bool VisibilityClassifier::is_version_needed(ClassId creator, ClassId deleter) const {
  for (size_t word = 0; word < signatures_[deleter].size(); ++word) {
    if ((signatures_[deleter][word] & ~signatures_[creator][word]) != 0) return true;
  }
  return false;
}

}  // namespace mpp
