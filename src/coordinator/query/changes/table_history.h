#pragma once

// Decides whether the data nodes have all row versions that a change scan needs. They cannot tell
// themselves, because an unknown storage reads as empty. Functions throw Error or PostgresError.

#include "coordinator/query/changes/change_clause.h"
#include "coordinator/time_travel/past_table.h"
#include "storage/version_range.h"

namespace mpp {

// The table and its descendants. The first element is the table. Locks all of them.
List* list_table_members(Oid table_oid);
// The same, without those that a plan's `range_table` lacks because they were attached later.
List* list_planned_members(Oid table_oid, const List* range_table);

// Returns the table and the descendants that it has in `snapshot`, without pending detachments.
std::vector<Oid> list_visible_members(Oid table_oid, Snapshot snapshot);

// Returns a member that has or computes rows outside the data nodes, or InvalidOid.
Oid find_local_member(const List* member_oids);
// Returns false for a partitioned table without a leaf partition.
bool has_leaf_member(const List* member_oids);

// Throws unless a scan of `member_oids`, a result of list_table_members(), at `past` returns
// exactly the rows that the table had then. Raises 40001 if one of them was attached again after
// the active snapshot, since a plan may lack it. Precondition: `past` is that of mpp.read_as_of.
void check_past_rows_exist(const List* member_oids, const PastSnapshot& past);

class TableHistory {
 public:
  // `reader` is the statement's snapshot, and `member_oids` has the tables that the statement
  // scans. Throws if a table that had rows of request.table_oid in one of the snapshots is not
  // among them.
  TableHistory(ChangeRequest request, const List* member_oids, Snapshot reader);

  // Returns the versions of a member's storage that are changes of request.table_oid. Throws if
  // that storage is newer than a snapshot whose rows are needed.
  [[nodiscard]] VersionRange select_versions(Relation member, StorageId storage_id) const;

 private:
  void check_history(const PastTable& past, const OidSet& later_oids) const;
  [[noreturn]] void throw_missing_history(std::string detail) const;

  ChangeRequest request_;
  DistributedSnapshot from_snapshot_;
  std::optional<DistributedSnapshot> to_snapshot_;
  OidSet from_member_oids_;
  OidSet to_member_oids_;
};

}  // namespace mpp
