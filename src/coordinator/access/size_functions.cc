#include "coordinator/access/size_functions.h"

#include <algorithm>
#include <array>

#include "coordinator/access/main_fork.h"
#include "coordinator/catalog/extension.h"
#include "coordinator/catalog/row_visibility.h"
#include "coordinator/catalog/table_size.h"
#include "coordinator/cluster/session/locator_stability.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/session/view_rows.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "postgres/postgres_objects.h"
#include "postgres/settings.h"

extern "C" {
#include "access/htup_details.h"
#include "catalog/namespace.h"
#include "catalog/pg_authid_d.h"
#include "catalog/pg_language_d.h"
#include "catalog/pg_namespace_d.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type_d.h"
#include "common/relpath.h"
#include "nodes/nodeFuncs.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// Returns null if the relation is not a distributed table.
std::shared_ptr<const TableDescriptor> find_table(Oid relation_oid) {
  Relation relation =
      call_postgres([&] { return try_relation_open(relation_oid, AccessShareLock); });
  if (relation == nullptr) return nullptr;
  std::shared_ptr<const TableDescriptor> table;
  if (is_distributed_table(relation)) table = describe_table(relation);
  call_postgres([&] { relation_close(relation, AccessShareLock); });
  return table;
}

// Counts every copy of a replicated table.
ReplicaSelection select_replicas(const TableDescriptor& table) {
  return table.placement == Placement::kReplicated ? ReplicaSelection::kAll
                                                   : ReplicaSelection::kOnePerShard;
}

// A hash of its key selects a row's node, so the figures per node reveal more about the data than
// PostgreSQL's public sizes do. As in pg_stats, they need the privilege to read all rows.
bool can_see_node_figures(Oid relation_oid) {
  return call_postgres([&] {
    return has_privs_of_role(GetUserId(), ROLE_PG_READ_ALL_STATS) ||
           can_read_all_rows(relation_oid);
  });
}

void write_node_sizes(RowWriter write_row, Oid relation_oid) {
  if (!can_see_node_figures(relation_oid)) return;
  const std::shared_ptr<const TableDescriptor> table = find_table(relation_oid);
  if (!table) return;
  for (const auto& [node_index, size] : measure_node_sizes(*table, select_replicas(*table))) {
    write_row({make_node_name(node_index), UInt64GetDatum(size.row_count),
               UInt64GetDatum(size.byte_count), UInt64GetDatum(size.segment_count),
               UInt64GetDatum(size.dead_row_count)});
  }
}

// InvalidOid stands for all tables of all databases.
void write_storage_usage(RowWriter write_row, Oid relation_oid) {
  if (!can_see_node_figures(relation_oid)) return;
  GetStorageUsage request;
  if (OidIsValid(relation_oid)) {
    const std::shared_ptr<const TableDescriptor> table = find_table(relation_oid);
    if (!table) return;
    request.storage_ids = {table->schema.storage_id};
  }
  for (const auto& [node_index, reply] : request_from_available_nodes(request)) {
    const auto& usage = std::get<GetStorageUsageReply>(reply);
    write_row({make_node_name(node_index), UInt64GetDatum(usage.stored_bytes),
               UInt64GetDatum(usage.retained_bytes), UInt64GetDatum(usage.removable_bytes),
               UInt64GetDatum(usage.backlog_segment_count), UInt64GetDatum(usage.backlog_bytes)});
  }
}

// The scans under mpp.read_as_of may read a retired storage. Returns 0 if they do not.
uint64_t count_past_blocks(Relation relation) {
  std::shared_ptr<const TableDescriptor> table;
  try {
    table = describe_visible_table(relation, nullptr);
  } catch (const Error& error) {
    // Those rows cannot be read, but the table has a size.
    if (dynamic_cast<const PostgresError*>(&error) != nullptr ||
        error.get_info().sqlstate != sqlstate::kObjectNotInPrerequisiteState)
      throw;
    return 0;
  }
  if (table == describe_table(relation)) return 0;
  note_locator_reads({&table->schema.storage_id, 1}, {}, *get_shard_map());
  return measure_table(*table, ReplicaSelection::kOnePerShard).ctid_block_count;
}

// Returns -1 if the relation is not a distributed table.
int64 measure_bytes(Oid relation_oid, bool is_main_fork) {
  Relation relation =
      call_postgres([&] { return try_relation_open(relation_oid, AccessShareLock); });
  if (relation == nullptr) return -1;
  int64 byte_count = -1;
  if (is_distributed_table(relation)) {
    const std::shared_ptr<const TableDescriptor> table = describe_table(relation);
    if (is_main_fork) {
      // A later split would move rows beyond this size.
      note_locator_reads({&table->schema.storage_id, 1}, {}, *get_shard_map());
      TableSize size = measure_main_fork(relation, select_replicas(*table));
      if (is_reading_past())
        size.ctid_block_count = std::max(size.ctid_block_count, count_past_blocks(relation));
      byte_count = static_cast<int64>(std::max(size.byte_count, size.ctid_block_count * BLCKSZ));
    } else {
      byte_count = static_cast<int64>(measure_table(relation, select_replicas(*table)).byte_count);
    }
    if (byte_count > 0) byte_count = std::max<int64>(byte_count, BLCKSZ);
  }
  call_postgres([&] { relation_close(relation, AccessShareLock); });
  return byte_count;
}

Datum get_size(FunctionCallInfo call, Oid original_oid, PGFunction get_local_size) {
  const AclResult result =
      object_aclcheck(ProcedureRelationId, original_oid, GetUserId(), ACL_EXECUTE);
  if (result != ACLCHECK_OK) aclcheck_error(result, OBJECT_FUNCTION, get_func_name(original_oid));
  if (call->nargs == 2 &&
      forkname_to_number(TextDatumGetCString(call->args[1].value)) != MAIN_FORKNUM)
    return get_local_size(call);
  const bool is_main_fork = original_oid == F_PG_RELATION_SIZE_REGCLASS || call->nargs == 2;
  const int64 byte_count =
      call_cpp([&] { return measure_bytes(DatumGetObjectId(call->args[0].value), is_main_fork); });
  return byte_count >= 0 ? Int64GetDatum(byte_count) : get_local_size(call);
}

Datum get_main_fork_size(FunctionCallInfo call) {
  LOCAL_FCINFO(fork_call, 2);
  InitFunctionCallInfoData(*fork_call, nullptr, 2, InvalidOid, nullptr, nullptr);
  fork_call->args[0] = call->args[0];
  fork_call->args[1] = {CStringGetTextDatum("main"), false};
  const Datum size = pg_relation_size(fork_call);
  call->isnull = fork_call->isnull;
  return size;
}

bool is_size_function(Oid function_oid) {
  return function_oid == F_PG_RELATION_SIZE_REGCLASS ||
         function_oid == F_PG_RELATION_SIZE_REGCLASS_TEXT || function_oid == F_PG_TABLE_SIZE ||
         function_oid == F_PG_TOTAL_RELATION_SIZE;
}

// Returns InvalidOid if the extension has no version of the function.
Oid find_replacement(Oid function_oid) {
  if (!is_size_function(function_oid)) return InvalidOid;
  const std::array<Oid, 2> argument_types = {REGCLASSOID, TEXTOID};
  return GetSysCacheOid3(
      PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum(get_func_name(function_oid)),
      PointerGetDatum(buildoidvector(argument_types.data(), get_func_nargs(function_oid))),
      ObjectIdGetDatum(find_extension_schema()));
}

bool replace_size_functions(Node* node, void* context) {
  if (node == nullptr) return false;
  if (IsA(node, Query)) {
    return query_tree_walker(castNode(Query, node), replace_size_functions, context, 0);
  }
  if (IsA(node, FuncExpr)) {
    auto* call = castNode(FuncExpr, node);
    if (const Oid replacement = find_replacement(call->funcid)) call->funcid = replacement;
  }
  return expression_tree_walker(node, replace_size_functions, context);
}

bool has_size_function(Node* node, void* context) {
  if (node == nullptr) return false;
  if (IsA(node, Query))
    return query_tree_walker(castNode(Query, node), has_size_function, context, 0);
  return (IsA(node, FuncExpr) && is_size_function(castNode(FuncExpr, node)->funcid)) ||
         expression_tree_walker(node, has_size_function, context);
}

// `node` is an expression before parse analysis.
bool qualify_size_functions(Node* node, void* context) {
  if (node == nullptr || IsA(node, SubLink)) return false;
  if (IsA(node, FuncCall)) {
    auto* call = castNode(FuncCall, node);
    char* name = strVal(llast(call->funcname));
    FuncCandidateList candidate =
        std::string_view(name).ends_with("_size")
            ? FuncnameGetCandidates(call->funcname, list_length(call->args), NIL, true, true, false,
                                    true)
            : nullptr;
    if (candidate != nullptr && candidate->next == nullptr &&
        OidIsValid(find_replacement(candidate->oid)) && can_store_size_functions()) {
      call->funcname = lappend(lappend(NIL, makeString(pstrdup("mpp"))), makeString(name));
    }
  }
  return raw_expression_tree_walker(node, qualify_size_functions, context);
}

}  // namespace

bool can_store_size_functions() {
  return object_aclcheck(NamespaceRelationId, find_extension_schema(), GetUserId(), ACL_USAGE) ==
         ACLCHECK_OK;
}

void redirect_size_functions(Node* node) { replace_size_functions(node, nullptr); }

void redirect_utility_size_functions(Node* statement) {
  if (statement == nullptr) return;
  const auto visit_part = [](void* part) {
    redirect_utility_size_functions(static_cast<Node*>(part));
  };
  const auto visit_expression = [](void* expression) {
    qualify_size_functions(static_cast<Node*>(expression), nullptr);
  };
  switch (nodeTag(statement)) {
    case T_List:
      foreach_ptr(Node, part, castNode(List, statement)) visit_part(part);
      return;
    case T_Query:
      return visit_part(castNode(Query, statement)->utilityStmt);
    case T_CallStmt:
      return redirect_size_functions(
          reinterpret_cast<Node*>(castNode(CallStmt, statement)->funcexpr));
    case T_ExplainStmt:
      return visit_part(castNode(ExplainStmt, statement)->query);
    case T_CreateTableAsStmt:
      return visit_part(castNode(CreateTableAsStmt, statement)->query);
    case T_CreateSchemaStmt:
      return visit_part(castNode(CreateSchemaStmt, statement)->schemaElts);
    case T_CreateStmt:
      return visit_part(castNode(CreateStmt, statement)->tableElts);
    case T_CreateForeignTableStmt:
      return visit_part(castNode(CreateForeignTableStmt, statement)->base.tableElts);
    case T_CreateDomainStmt:
      return visit_part(castNode(CreateDomainStmt, statement)->constraints);
    case T_CreateFunctionStmt:
      return visit_part(castNode(CreateFunctionStmt, statement)->parameters);
    case T_AlterTableStmt:
      return visit_part(castNode(AlterTableStmt, statement)->cmds);
    case T_AlterTableCmd: {
      const auto* command = castNode(AlterTableCmd, statement);
      if (command->subtype == AT_ColumnDefault) return visit_expression(command->def);
      return visit_part(command->def);
    }
    case T_AlterDomainStmt: {
      Node* definition = castNode(AlterDomainStmt, statement)->def;
      if (definition != nullptr && IsA(definition, Constraint)) return visit_part(definition);
      return visit_expression(definition);
    }
    case T_ColumnDef:
      visit_expression(castNode(ColumnDef, statement)->raw_default);
      return visit_part(castNode(ColumnDef, statement)->constraints);
    case T_Constraint:
      return visit_expression(castNode(Constraint, statement)->raw_expr);
    case T_FunctionParameter:
      return visit_expression(castNode(FunctionParameter, statement)->defexpr);
    case T_CreateTrigStmt:
      return visit_expression(castNode(CreateTrigStmt, statement)->whenClause);
    case T_CopyStmt:
      return visit_expression(castNode(CopyStmt, statement)->whereClause);
    case T_ExecuteStmt:
      return visit_expression(castNode(ExecuteStmt, statement)->params);
    default:
      return;
  }
}

bool may_call_size_function(Oid function_oid) {
  if (function_oid < FirstNormalObjectId) return false;
  HeapTuple tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function_oid));
  if (!HeapTupleIsValid(tuple)) return false;
  bool may_call = false;
  if (reinterpret_cast<Form_pg_proc>(GETSTRUCT(tuple))->prolang == SQLlanguageId) {
    bool is_null = false;
    const Datum body = SysCacheGetAttr(PROCOID, tuple, Anum_pg_proc_prosqlbody, &is_null);
    if (is_null) {
      const char* source =
          TextDatumGetCString(SysCacheGetAttrNotNull(PROCOID, tuple, Anum_pg_proc_prosrc));
      may_call = strcasestr(source, "table_size") != nullptr ||
                 strcasestr(source, "relation_size") != nullptr;
    } else {
      may_call =
          has_size_function(static_cast<Node*>(stringToNode(TextDatumGetCString(body))), nullptr);
    }
  }
  ReleaseSysCache(tuple);
  return may_call;
}

}  // namespace mpp

extern "C" {
PG_FUNCTION_INFO_V1(mpp_relation_size);
Datum mpp_relation_size(FunctionCallInfo call) {
  if (call->nargs == 2)
    return mpp::get_size(call, F_PG_RELATION_SIZE_REGCLASS_TEXT, pg_relation_size);
  return mpp::get_size(call, F_PG_RELATION_SIZE_REGCLASS, mpp::get_main_fork_size);
}

PG_FUNCTION_INFO_V1(mpp_table_size);
Datum mpp_table_size(FunctionCallInfo call) {
  return mpp::get_size(call, F_PG_TABLE_SIZE, pg_table_size);
}

PG_FUNCTION_INFO_V1(mpp_total_relation_size);
Datum mpp_total_relation_size(FunctionCallInfo call) {
  return mpp::get_size(call, F_PG_TOTAL_RELATION_SIZE, pg_total_relation_size);
}

PG_FUNCTION_INFO_V1(mpp_get_node_sizes);
Datum mpp_get_node_sizes(FunctionCallInfo call) {
  return mpp::return_rows(call, [&](mpp::RowWriter write_row) {
    mpp::write_node_sizes(write_row, DatumGetObjectId(call->args[0].value));
  });
}

PG_FUNCTION_INFO_V1(mpp_get_storage_usage);
Datum mpp_get_storage_usage(FunctionCallInfo call) {
  return mpp::return_rows(call, [&](mpp::RowWriter write_row) {
    mpp::write_storage_usage(write_row, DatumGetObjectId(call->args[0].value));
  });
}
}
