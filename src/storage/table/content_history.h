#pragma once

#include <cstdint>
#include <vector>

#include "transaction/snapshot.h"

namespace mpp {

// Returns a TableSnapshot::content_id that differs from all earlier ones.
uint64_t allocate_content_id();

// The content ids of the recent committed states of one table in one shard. A query that waited for
// admission during a commit thereby finds the objects that were cached before that commit.
class ContentHistory {
 public:
  static constexpr size_t kMaxCommitCount = 64;

  [[nodiscard]] uint64_t get_latest_id() const { return latest_id_; }
  // Returns the id of the state that `snapshot` sees. Returns 0 if that state is forgotten, or
  // never was the latest one, because the node has applied concurrent commits in another order.
  [[nodiscard]] uint64_t find_id(const DistributedSnapshot& snapshot) const;

  void add_commit(Gxid gxid);
  // Starts a new state and forgets all others. The rows may now include changes of transactions up
  // to `max_gxid` that add_commit() has not received.
  void reset_states(Gxid max_gxid);

 private:
  struct Commit {
    Gxid gxid = kInvalidGxid;
    uint64_t previous_id = 0;
  };

  uint64_t latest_id_ = allocate_content_id();
  // In the order in which they were applied.
  std::vector<Commit> commits_;
  // At least the gxid of each commit that precedes those.
  Gxid max_forgotten_gxid_ = kInvalidGxid;
};

}  // namespace mpp
