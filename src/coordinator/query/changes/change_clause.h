#pragma once

// In a Query, a change scan is a table with a TABLESAMPLE clause of an internal method. PostgreSQL
// therefore applies privileges, row security and inheritance to it, and can run it as a SampleScan.
// Functions throw Error or PostgresError unless they are marked as C-style.

#include <optional>
#include <string>

#include "postgres/server.h"

extern "C" {
#include "access/sysattr.h"
#include "nodes/execnodes.h"
}

namespace mpp {

// In a change scan, a Var of this system column has type boolean, and is true for a deleted row.
inline constexpr AttrNumber kIsDeletedAttribute = MaxTransactionIdAttributeNumber;

// The arguments of mpp.get_changes.
struct ChangeRequest {
  Oid table_oid = InvalidOid;
  std::string from_snapshot;
  std::optional<std::string> to_snapshot;
};

ChangeRequest make_change_request(Oid table_oid, NullableDatum from_snapshot,
                                  NullableDatum to_snapshot);

// `snapshot_names` has two expressions of type text. C-style code.
TableSampleClause* make_change_clause(Oid table_oid, List* snapshot_names);
// `constants` has the folded arguments of such a clause.
ChangeRequest decode_change_clause(const List* constants);
// Returns nullopt unless the started `scan` is a change scan.
std::optional<ChangeRequest> find_change_request(const SampleScanState& scan);

bool is_change_scan(const RangeTblEntry& entry);
// Returns whether `query` is the subquery that has replaced a call of mpp.get_changes.
bool is_change_query(const Query& query);

}  // namespace mpp
