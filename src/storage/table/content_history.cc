#include "storage/table/content_history.h"

#include <algorithm>
#include <atomic>
#include <utility>

namespace mpp {

uint64_t allocate_content_id() {
  static std::atomic<uint64_t> last_content_id = 0;
  return ++last_content_id;
}

uint64_t ContentHistory::find_id(const DistributedSnapshot& snapshot) const {
  if (snapshot.get_xmin() <= max_forgotten_gxid_) return 0;
  const auto is_visible = [&](const Commit& commit) { return snapshot.is_finished(commit.gxid); };
  if (!std::ranges::is_partitioned(commits_, is_visible)) return 0;
  const auto first_invisible = std::ranges::partition_point(commits_, is_visible);
  return first_invisible == commits_.end() ? latest_id_ : first_invisible->previous_id;
}

void ContentHistory::add_commit(Gxid gxid) {
  if (commits_.size() == kMaxCommitCount) {
    max_forgotten_gxid_ = std::max(max_forgotten_gxid_, commits_.front().gxid);
    commits_.erase(commits_.begin());
  }
  commits_.push_back({gxid, std::exchange(latest_id_, allocate_content_id())});
}

void ContentHistory::reset_states(Gxid max_gxid) {
  for (const Commit& commit : std::exchange(commits_, {}))
    max_gxid = std::max(max_gxid, commit.gxid);
  max_forgotten_gxid_ = std::max(max_forgotten_gxid_, max_gxid);
  latest_id_ = allocate_content_id();
}

}  // namespace mpp
