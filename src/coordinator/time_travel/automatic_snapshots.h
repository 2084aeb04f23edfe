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
// and more if a data node is short of space. Without `is_retained`, it drops all of them.
void create_automatic_snapshot();
void expire_automatic_snapshots(bool is_retained);

// Throws if a named snapshot `name` could be mistaken for another role's reference to an automatic
// one.
void check_name_is_unreserved(const std::string& name);

struct PastSnapshot {
  std::string name;
  RetainedSnapshot state;
};

// Selects the newest automatic snapshot that is not after `time`, a TimestampTz, and names it in a
// notice. See find_retained_snapshot() for `reader`.
PastSnapshot resolve_past_time(int64_t time, Snapshot reader);
// `reference` is a snapshot's name, or else a timestamp.
PastSnapshot resolve_past_snapshot(const std::string& reference, Snapshot reader);

}  // namespace mpp
