#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <vector>

namespace mpp {

// The coordinator's 64-bit top-level transaction id.
using Gxid = uint64_t;
inline constexpr Gxid kInvalidGxid = 0;

// The coordinator's MVCC snapshot, with 64-bit ids.
struct DistributedSnapshot {
  Gxid xmax = kInvalidGxid;
  // Ascending and below xmax. Includes the snapshot's own transaction if its id is below xmax.
  std::vector<Gxid> running_gxids;

  [[nodiscard]] bool is_finished(Gxid gxid) const {
    return gxid < xmax && !std::ranges::binary_search(running_gxids, gxid);
  }
  // Returns whether every transaction that is finished in `other` is also finished here.
  [[nodiscard]] bool is_at_or_after(const DistributedSnapshot& other) const {
    return xmax >= other.xmax &&
           std::ranges::none_of(running_gxids, [&](Gxid gxid) { return other.is_finished(gxid); });
  }
  // Every transaction below the result is finished.
  [[nodiscard]] Gxid get_xmin() const { return running_gxids.empty() ? xmax : running_gxids[0]; }
  // The order is that of map keys, and not that of time.
  auto operator<=>(const DistributedSnapshot&) const = default;
};

// The snapshots with which a statement may still read: the elements of `snapshots`, and every
// snapshot that is at or after `floor`. Cleanup keeps the row versions that any of them sees.
struct LiveSnapshots {
  DistributedSnapshot floor;
  std::vector<DistributedSnapshot> snapshots;
};

// Inclusive range of PostgreSQL's SubTransactionId values that were rolled back.
struct SubtransactionRange {
  uint32_t first = 0;
  uint32_t last = 0;
};

// What a node must know about the requesting transaction. Sent with every request.
struct TransactionContext {
  // kInvalidGxid if the transaction has no id.
  Gxid gxid = kInvalidGxid;
  // Writes are tagged with this command id; reads see the transaction's writes of lower ids.
  uint32_t command_id = 0;
  // Writes are tagged with this id, and are dropped when it is rolled back.
  uint32_t subtransaction_id = 0;
  std::vector<SubtransactionRange> aborted_subtransactions;
  // For each node index, the engine incarnation under which the transaction first wrote on that
  // node; 0, or beyond the end, if it has not written there. A single element is the receiver's.
  // A node with another incarnation has lost those writes in a restart, and fails the request.
  std::vector<uint64_t> incarnations;
  DistributedSnapshot snapshot;
};

}  // namespace mpp
