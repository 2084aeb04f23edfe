#pragma once

// The snapshots that each session may still read with, in shared memory.

#include <optional>
#include <vector>

#include "host/server.h"

extern "C" {
#include "utils/snapshot.h"
}

namespace mpp {

struct SessionSnapshots {
  // Increases with every change, and at the end of every transaction.
  uint64_t version = 0;
  // The session has registered a snapshot in its current transaction.
  bool has_registered = false;
  // The list is incomplete because the snapshots do not fit.
  bool is_truncated = false;
  // Results of list_snapshot_ids().
  std::vector<std::vector<TransactionId>> snapshots;
};

// Returns nullopt if the session is changing its list. `process_number` is below MaxBackends.
std::optional<SessionSnapshots> read_session_snapshots(int process_number);

// Registers a snapshot that no hook has seen, until the next such call or the transaction's end.
void ensure_snapshot_is_registered(const std::vector<TransactionId>& snapshot_ids);

inline uint32 get_wait_class(uint32 wait_event) { return wait_event & 0xFF000000; }

// Makes a session that sleeps, or waits for a lock or for its client register the snapshots that it
// holds, which no hook may have seen yet. Does nothing if the session is in no such wait.
void request_snapshot_registration(int process_number);

// Called from _PG_init. Installs the hooks that register the snapshots of all statements, since any
// statement may call a function that reads a distributed table much later.
void initialize_snapshot_registry();

}  // namespace mpp
