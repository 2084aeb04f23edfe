#include "coordinator/query/changes/time_travel.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>

#include <array>

#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/catalog/extension.h"
#include "coordinator/cluster/session/retained_snapshots.h"
#include "coordinator/cluster/session/snapshot_catalog.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/derived_catalog/derived_lookup.h"
#include "coordinator/derived_catalog/storage_table.h"
#include "coordinator/query/changes/past_privileges.h"
#include "coordinator/query/changes/table_history.h"
#include "coordinator/session_state/transaction_local.h"
#include "coordinator/time_travel/automatic_snapshots.h"
#include "coordinator/time_travel/retired_storages.h"
#include "postgres/catalog_rows.h"
#include "storage/storage_id.h"

extern "C" {
#include "catalog/namespace.h"
#include "catalog/pg_constraint.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/cost.h"
#include "tcop/utility.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/plancache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

char* read_as_of;

// The value of `read_as_of` at the transaction's first query, and the snapshot that it names.
TransactionLocal<std::optional<std::string>> selected_name;
PastSnapshot selected_snapshot;

using SharedDescriptor = std::shared_ptr<const TableDescriptor>;
// By the tables' current descriptors.
TransactionLocal<absl::flat_hash_map<SharedDescriptor, SharedDescriptor>> past_descriptors;

bool is_past_requested() { return *read_as_of != '\0' || is_reading_past(); }

// Returns the current descriptor for a table that had no storage, or whose storage is lost.
// check_past_rows_exist() refuses such a table unless it is a new partition.
SharedDescriptor describe_past_table(Relation table) {
  const DistributedSnapshot& past = selected_snapshot.state.snapshot;
  SharedDescriptor current = describe_table(table);
  if (past.is_finished(get_creator_gxid(current->schema.storage_id))) return current;
  if (const auto entry = past_descriptors->find(current); entry != past_descriptors->end())
    return entry->second;
  const std::optional<RetiredStorage> storage = find_retired_storage(table->rd_id, past);
  const SharedDescriptor descriptor =
      storage ? std::make_shared<TableDescriptor>(describe_retired_storage(
                    table, *storage, selected_snapshot.state, selected_snapshot.name))
              : current;
  return (*past_descriptors)[current] = descriptor;
}

// A default partition has the rows of the partitions that were created since, and a partition may
// have been attached again with other bounds. Scans still skip segments by their own bounds.
// A rollback to a savepoint undoes these settings, so each statement repeats them.
void disable_constraint_optimizations() {
  for (const auto& [name, is_enabled] :
       {std::pair("constraint_exclusion", constraint_exclusion != CONSTRAINT_EXCLUSION_OFF),
        {"enable_partition_pruning", enable_partition_pruning},
        {"enable_partitionwise_join", enable_partitionwise_join},
        {"enable_partitionwise_aggregate", enable_partitionwise_aggregate}}) {
    if (!is_enabled) continue;
    call_postgres([&] {
      set_config_option(name, "off", PGC_USERSET, PGC_S_SESSION, GUC_ACTION_LOCAL, true, 0, false);
    });
  }
}

void select_snapshot(Snapshot reader) {
  if (is_past_requested()) disable_constraint_optimizations();
  if (*selected_name == read_as_of) return;
  const bool is_past = *read_as_of != '\0';
  if (*selected_name || (is_past && TransactionIdIsValid(GetTopTransactionIdIfAny()))) {
    constexpr std::string_view kActiveTransaction = "25001";
    throw Error(kActiveTransaction,
                "mpp.read_as_of has changed after the transaction's first query or write", {},
                "Set it before that statement, or start a new transaction.");
  }
  if (is_past) {
    selected_snapshot = resolve_past_snapshot(read_as_of, reader);
    set_past_snapshot(selected_snapshot.state.snapshot);
  }
  *selected_name = read_as_of;
}

void refuse_write(const char* command_name) {
  ereport(ERROR, errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
          errmsg("cannot execute %s while mpp.read_as_of is set", command_name),
          errhint("Run RESET mpp.read_as_of, and start a new transaction."));
}

// C-style code. Returns false for the catalog and for the extension's relations.
bool is_user_relation(Oid relation_oid) {
  return relation_oid >= FirstNormalObjectId &&
         get_rel_namespace(relation_oid) != find_extension_schema() &&
         !is_storage_table(relation_oid);
}

// C-style code. An incremental view is computed from its sources, which the plan also lists.
bool is_user_table(Oid relation_oid) {
  return is_user_relation(relation_oid) &&
         absl::c_linear_search(std::array{RELKIND_RELATION, RELKIND_PARTITIONED_TABLE,
                                          RELKIND_MATVIEW, RELKIND_FOREIGN_TABLE},
                               get_rel_relkind(relation_oid));
}

// Returns the table's members, or NIL if it shows the present.
const List* check_table(Oid table_oid) {
  if (!call_postgres([&] { return is_user_table(table_oid); }) || is_derived_table(table_oid))
    return NIL;
  check_past_reader(table_oid);
  const List* member_oids = list_table_members(table_oid);
  check_past_rows_exist(member_oids, selected_snapshot);
  return member_oids;
}

void check_planned_tables(const PlannedStmt& plan) {
  OidSet member_oids;
  const auto check_members = [&](Oid table_oid) {
    foreach_oid(member_oid, check_table(table_oid)) member_oids.insert(member_oid);
  };
  foreach_node(RTEPermissionInfo, permission, plan.permInfos) check_members(permission->relid);
  foreach_node(RangeTblEntry, entry, plan.rtable) {
    if (!member_oids.contains(entry->relid)) check_members(entry->relid);
  }
}

// The parser lets a query select the columns that depend on a primary key in GROUP BY. If past rows
// violate that key, the group would get those of any row.
void check_grouping_keys(const Query& query) {
  foreach_oid(constraint_oid, query.constraintDeps) {
    HeapTuple row = call_postgres(
        [&] { return SearchSysCacheCopy1(CONSTROID, ObjectIdGetDatum(constraint_oid)); });
    if (row == nullptr) continue;
    const auto& key = get_form<FormData_pg_constraint>(row);
    if (!call_postgres([&] { return is_user_table(key.conrelid); }) ||
        is_row_in_snapshot(row, selected_snapshot.state))
      continue;
    throw Error(sqlstate::kObjectNotInPrerequisiteState,
                fmt::format(R"(GROUP BY cannot rely on primary key "{}", which may be newer than )"
                            R"(snapshot "{}")",
                            NameStr(key.conname), selected_snapshot.name),
                {}, "List all selected columns of the table in GROUP BY.");
  }
}

bool is_read_only_utility(Node* statement) {
  switch (nodeTag(statement)) {
    case T_CallStmt:
    case T_ClosePortalStmt:
    case T_DeallocateStmt:
    case T_DeclareCursorStmt:
    case T_DiscardStmt:
    case T_DoStmt:
    case T_ExecuteStmt:
    case T_ExplainStmt:
    case T_FetchStmt:
    case T_ListenStmt:
    case T_LockStmt:
    case T_PrepareStmt:
    case T_TransactionStmt:
    case T_UnlistenStmt:
    case T_VariableSetStmt:
    case T_VariableShowStmt:
      return true;
    case T_CopyStmt:
      return !castNode(CopyStmt, statement)->is_from;
    default:
      return false;
  }
}

}  // namespace

void define_time_travel_settings() {
  const auto invalidate_plans = [](const char* new_value, void*) {
    if (read_as_of != nullptr && std::string_view(new_value) != read_as_of) ResetPlanCache();
  };
  DefineCustomStringVariable(
      "mpp.read_as_of", "The snapshot name or the timestamp that queries read.",
      "An empty string selects the current rows.", &read_as_of, "", PGC_USERSET,
      GUC_EXPLAIN | GUC_DISALLOW_IN_FILE,
      [](char** value, void**, GucSource source) {
        GUC_check_errdetail("Only a session can set mpp.read_as_of.");
        return **value == '\0' || (source >= PGC_S_CLIENT && source != PGC_S_TEST);
      },
      invalidate_plans, nullptr);
  define_history_settings();
  set_past_table_callback(describe_past_table);
}

void prevent_past_writes() {
  if (is_past_requested()) XactReadOnly = true;
}

void prepare_past_planning() {
  if (!is_past_requested()) return;
  prevent_past_writes();
  // A planner call without a snapshot reads no table.
  if (ActiveSnapshotSet()) call_cpp([] { select_snapshot(GetActiveSnapshot()); });
}

void check_past_groupings(Query* statement) {
  if (!is_reading_past()) return;
  call_cpp([&] {
    visit_descendants(statement, [](Node* node, Index) {
      if (IsA(node, Query)) check_grouping_keys(*as<Query>(node));
    });
  });
}

// A cached plan must not lack a member that is attached again before one of its executions.
void check_past_plan(PlannedStmt* plan) {
  if (is_reading_past() && CommandIsReadOnly(plan)) call_cpp([&] { check_planned_tables(*plan); });
}

void hide_current_constraints(const Query& query, Oid table_oid, RelOptInfo* table) {
  if (!is_reading_past()) return;
  // `query` may be the body of an inlined function.
  call_cpp([&] { check_grouping_keys(query); });
  if (!is_user_table(table_oid)) return;
  table->notnullattnums = nullptr;
  table->indexlist = NIL;
}

void prepare_past_query(QueryDesc& query) {
  call_cpp([&] { select_snapshot(query.snapshot); });
  if (!is_reading_past()) return;
  PlannedStmt* plan = query.plannedstmt;
  if (!CommandIsReadOnly(plan)) refuse_write(CreateCommandName(as_node(plan)));
  if (query.dest != nullptr && query.dest->mydest == DestIntoRel) refuse_write("CREATE TABLE AS");
  // This refuses functions that write without a statement, such as nextval().
  prevent_past_writes();
  // A parallel worker cannot resolve the snapshot. ExecutorRun starts workers only in a first run.
  query.already_executed |= plan->parallelModeNeeded;
  call_cpp([&] {
    check_planned_tables(*plan);
    foreach_node(RTEPermissionInfo, permission, plan->permInfos) {
      if (call_postgres([&] { return is_user_relation(permission->relid); }))
        check_past_access(*permission);
    }
  });
}

void prepare_past_utility(Node* statement) {
  if (!is_past_requested()) return;
  if (!is_read_only_utility(statement)) refuse_write(CreateCommandName(statement));
  // The rollback of an exception block restores the mode that the block has started with.
  if (IsA(statement, DoStmt) || IsA(statement, CallStmt)) prevent_past_writes();
  // A cursor can start further scans.
  if (IsA(statement, FetchStmt)) call_cpp(disable_constraint_optimizations);
  if (!IsA(statement, CopyStmt) || castNode(CopyStmt, statement)->relation == nullptr) return;
  const Oid table_oid =
      RangeVarGetRelid(castNode(CopyStmt, statement)->relation, AccessShareLock, false);
  call_cpp([&] {
    select_snapshot(GetActiveSnapshot());
    check_table(table_oid);
  });
}

}  // namespace mpp
