#pragma once

// Applies a statement's changes on the data nodes, in a subtransaction that either commits or
// leaves no trace. Functions throw Error or PostgresError.

#include <map>
#include <vector>

#include "coordinator/modify/change_query.h"
#include "coordinator/modify/row_store.h"
#include "execution/query_execution.h"
#include "transaction/row_lock_mode.h"

namespace mpp {

// Row locators by table or partition.
using RelationLocators = std::map<Oid, std::vector<int64_t>>;

struct AttemptInput {
  EState* executor = nullptr;
  CmdType command = CMD_UNKNOWN;
  Relation target = nullptr;
  ChangeLayout layout;
  // These receive the rows of the RETURNING list, and the deferred proposals of an upsert. Each is
  // null if the statement has none.
  RowStore* returned_rows = nullptr;
  RowStore* proposed_rows = nullptr;
  // The mode in which the PostgreSQL executor locks the rows. Unset for DO NOTHING.
  std::optional<RowLockMode> lock_mode;
  // The rows that earlier attempts could not lock. They are locked in order before the plan runs.
  RelationLocators contended_locators;
  bool is_partition_key_assigned = false;
};

inline constexpr char kUnsupportedPartitionReason[] =
    "a partition with its own triggers, placement or generation expression";

struct AttemptResult {
  // If set, nothing was changed, and the PostgreSQL executor must run the whole statement.
  const char* rollback_reason = nullptr;
  // With `rollback_reason`: if not empty, another attempt that first locks these rows may succeed.
  RelationLocators contended_locators;
  // The rows that were inserted, updated or deleted.
  uint64_t row_count = 0;
  // Ascending. The PostgreSQL executor must still process these rows. The
  // transaction has waited for them, and holds the locks that their actions need.
  RelationLocators deferred_locators;
  uint64_t deferred_row_count = 0;
  // Only if `is_analyzed`, and the plan ran to its end.
  std::vector<OperatorStatistics> statistics;
  // The table or the partitions that hold the new versions of updated rows.
  std::vector<Oid> updated_relation_oids;
};

// `plan` is a result of set_change_root().
AttemptResult attempt_on_nodes(const AttemptInput& input, QueryPlan plan,
                               std::vector<ExternalSource> external_sources, bool is_analyzed);

}  // namespace mpp
