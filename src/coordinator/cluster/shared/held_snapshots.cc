#include "coordinator/cluster/shared/held_snapshots.h"

#include <climits>
#include <utility>

extern "C" {
#include "access/xact.h"
#include "storage/proc.h"
#include "utils/memutils.h"
#include "utils/snapmgr.h"
}

namespace mpp {
namespace {

static_assert(PG_MAJORVERSION_NUM == 18, "compare this file with the new version's snapmgr.c");

// The layout of ActiveSnapshotElt in snapmgr.c.
struct ActiveStackEntry {
  Snapshot snapshot;
  int nesting_level;
  const ActiveStackEntry* next;
};

// Each list is reached by inserting a probe snapshot, following its links, and removing it again.
MemoryContext probe_context;
ResourceOwner probe_owner;
// The only chunk of `probe_context`. It is on the free list between calls, so PushActiveSnapshot()
// receives it for the probe's entry.
ActiveStackEntry* probe_entry;

// The snapshot manager does not duplicate a snapshot that is marked as a copy, and does not free
// one whose active count stays above zero.
SnapshotData make_probe_snapshot() {
  return {.snapshot_type = SNAPSHOT_MVCC, .xmin = MyProc->xmin, .copied = true, .active_count = 1};
}

const ActiveStackEntry* find_top_active_entry() {
  if (!ActiveSnapshotSet()) return nullptr;
  SnapshotData probe = make_probe_snapshot();
  MemoryContext transaction_context = std::exchange(TopTransactionContext, probe_context);
  PushActiveSnapshotWithLevel(&probe, INT_MAX);
  TopTransactionContext = transaction_context;
  if (probe_entry->snapshot != &probe || probe_entry->nesting_level != INT_MAX) {
    elog(FATAL, "the active snapshot stack has an unexpected layout");
  }
  const ActiveStackEntry* top_entry = probe_entry->next;
  PopActiveSnapshot();
  return top_entry;
}

// Returns null for the root. The leftmost child links to the parent, and the others to a sibling.
pairingheap_node* find_parent(pairingheap_node* node) {
  while (node->prev_or_parent != nullptr && node->prev_or_parent->first_child != node) {
    node = node->prev_or_parent;
  }
  return node->prev_or_parent;
}

// Returns the successor in preorder, or null.
pairingheap_node* find_next_node(pairingheap_node* node) {
  if (node->first_child != nullptr) return node->first_child;
  while (node != nullptr && node->next_sibling == nullptr) node = find_parent(node);
  return node == nullptr ? nullptr : node->next_sibling;
}

void visit_inactive_registered_snapshots(absl::FunctionRef<void(Snapshot)> visit) {
  SnapshotData probe = make_probe_snapshot();
  RegisterSnapshotOnOwner(&probe, probe_owner);
  pairingheap_node* node = &probe.ph_node;
  while (node->prev_or_parent != nullptr) node = node->prev_or_parent;
  for (; node != nullptr; node = find_next_node(node)) {
    auto* snapshot =
        reinterpret_cast<Snapshot>(reinterpret_cast<char*>(node) - offsetof(SnapshotData, ph_node));
    // Only the catalog snapshot is registered without being a copy.
    if (snapshot->copied && snapshot->active_count == 0) visit(snapshot);
  }
  UnregisterSnapshotFromOwner(&probe, probe_owner);
}

}  // namespace

void visit_held_snapshots(absl::FunctionRef<void(Snapshot)> visit) {
  // After an abort, the lists keep unusable snapshots until the transaction block ends.
  if (!TransactionIdIsValid(MyProc->xmin)) return;
  // A WAL sender sets its xmin for a standby without any snapshot, and a probe would reset it.
  if (!IsTransactionOrTransactionBlock()) return;
  const auto visit_if_mvcc = [&](Snapshot snapshot) {
    if (snapshot->snapshot_type == SNAPSHOT_MVCC) visit(snapshot);
  };
  for (const auto* entry = find_top_active_entry(); entry != nullptr; entry = entry->next) {
    visit_if_mvcc(entry->snapshot);
  }
  visit_inactive_registered_snapshots(visit_if_mvcc);
}

void initialize_held_snapshots() {
  probe_context =
      AllocSetContextCreate(TopMemoryContext, "mpp snapshot probe", ALLOCSET_SMALL_SIZES);
  probe_entry =
      static_cast<ActiveStackEntry*>(MemoryContextAlloc(probe_context, sizeof(ActiveStackEntry)));
  pfree(probe_entry);
  probe_owner = ResourceOwnerCreate(nullptr, "mpp snapshot probe");
}

}  // namespace mpp
