#pragma once

// The snapshots of mpp.history_retention. Functions throw Error or PostgresError unless they are
// marked as C-style.

#include <chrono>
#include <string>
#include <string_view>

#include "coordinator/cluster/session/retained_snapshots.h"

namespace mpp {

// C-style code.
void define_history_settings();

bool is_history_retained();
std::chrono::milliseconds get_history_interval();

// These two run in a transaction of their own. The first retains the active snapshot. The second
// drops the current database's automatic snapshots that are too old or too close to another one,
// and more if a data node is short of space.
void create_automatic_snapshot();
void expire_automatic_snapshots();

struct PastSnapshot {
  std::string name;
  RetainedSnapshot state;
};

// `reference` is a snapshot's name, or else a timestamp, which selects the newest automatic
// snapshot that is not after it. A notice names that snapshot. See find_retained_snapshot() for
// `reader`.
PastSnapshot resolve_past_snapshot(const std::string& reference, Snapshot reader);

}  // namespace mpp
