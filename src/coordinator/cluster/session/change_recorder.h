#pragma once

#include <span>
#include <vector>

#include "engine/change_log/change_log.h"
#include "engine/commit_protocol.h"

namespace mpp {

// Takes the changed rows of the committing transaction from its votes to the change log. Call the
// methods in the order of their declaration.
class ChangeRecorder {
 public:
  // Of a map that has all written shards.
  void set_shard_count(size_t shard_count) { shard_count_ = shard_count; }
  // Precondition: the transaction has sent its last write. Throws Error or PostgresError.
  void find_streams(Gxid gxid);
  // These two are called for each voter. `request` already has its led shards.
  void request_changes(PrepareTransaction& request, size_t written_shard_count) const;
  void add_changes(const PrepareTransaction& request, std::span<const CapturedChanges> changes);
  // Precondition: all leaders have voted.
  void append_entries() const;

 private:
  struct PendingEntry {
    ChangeLog::StreamDescription stream;
    CapturedChanges changes{.is_complete = true};
  };

  ChangeLog* log_ = nullptr;
  Gxid gxid_ = kInvalidGxid;
  uint32_t shard_count_ = 0;
  std::vector<PendingEntry> entries_;
};

}  // namespace mpp
