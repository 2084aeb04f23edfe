#pragma once

// What a table was in a retained snapshot. Past reads, change scans and clones all ask this class.
// Functions throw Error or PostgresError.

#include <absl/container/flat_hash_set.h>

#include "coordinator/time_travel/automatic_snapshots.h"
#include "postgres/hook_calls.h"

namespace mpp {

using OidSet = absl::flat_hash_set<Oid>;

class PastTable {
 public:
  // The table need not exist now.
  PastTable(Oid table_oid, PastSnapshot past);

  [[nodiscard]] const std::string& get_snapshot_name() const { return past_.name; }
  [[nodiscard]] const DistributedSnapshot& get_snapshot() const { return past_.state.snapshot; }
  // The table and the descendants that it had.
  [[nodiscard]] const OidSet& get_members() const { return member_oids_; }

  // Returns why the storages that `later_oids` had in the snapshot, read with the current columns,
  // may not have exactly the table's rows, or nullopt. `later_oids` are the members of the existing
  // table at a later time. The caller checks that those storages exist.
  [[nodiscard]] std::optional<std::string> describe_lost_history(const OidSet& later_oids) const;

  // Returns whether one of the past members was attached again after `reader`.
  [[nodiscard]] bool is_member_attached_after(const OidSet& current_oids, Snapshot reader) const;

 private:
  [[nodiscard]] bool has_recorded_children(Oid member_oid) const;
  [[nodiscard]] std::optional<std::string> describe_unknown_members() const;
  [[nodiscard]] std::optional<std::string> describe_removed_member(const OidSet& later_oids) const;
  [[nodiscard]] std::optional<std::string> describe_replaced_columns(
      const OidSet& later_oids) const;

  Oid table_oid_;
  PastSnapshot past_;
  OidSet member_oids_;
};

// Returns false for a partitioned table, and for another session's temporary table.
bool may_have_readable_rows(Oid member_oid);

// Runs a utility statement. Leaves a trace of RENAME COLUMN in the catalog, by which PastTable
// detects exchanged columns. Reports errors with ereport.
void record_column_rename(UtilityCall call, UtilityStage next_stage);

}  // namespace mpp
