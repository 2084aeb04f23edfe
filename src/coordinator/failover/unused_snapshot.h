#pragma once

// PostgreSQL takes a statement's snapshot before any hook runs. A standby that waits for its replay
// in a hook must therefore replace the contents of that snapshot, and must not block the replay
// with it meanwhile. Functions throw PostgresError.

namespace mpp {

// Returns whether the session has a snapshot other than the active one and that of its
// transaction, such as that of a cursor.
bool holds_earlier_snapshot();

// Stands for the active snapshot and the transaction's snapshot, as far as they exist.
// Precondition: no table has been read with either.
class UnusedSnapshot {
 public:
  // Unless the session holds an earlier snapshot, it stops protecting row versions. It may then
  // read nothing until advance().
  UnusedSnapshot();

  // The replay may have found a conflict with the snapshot before the constructor ran, and then
  // waits for the end of the virtual transaction. This begins a new one.
  void end_recovery_conflict() const;
  // Makes the snapshots see all commits that are visible now.
  void advance() const;

 private:
  bool is_xmin_released_;
};

}  // namespace mpp
