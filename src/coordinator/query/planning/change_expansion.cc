#include "coordinator/query/planning/change_expansion.h"

#include <absl/base/no_destructor.h>

#include "coordinator/analysis/function_properties.h"
#include "coordinator/catalog/extension.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/query/changes/table_history.h"
#include "coordinator/query/planning/field_extraction.h"
#include "coordinator/query/planning/late_renames.h"
#include "coordinator/query/scan_plan.h"

extern "C" {
#include "access/htup_details.h"
#include "access/sysattr.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_collation_d.h"
#include "catalog/pg_language_d.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type_d.h"
#include "optimizer/optimizer.h"
#include "parser/parse_relation.h"
#include "parser/parsetree.h"
#include "rewrite/rewriteHandler.h"
#include "rewrite/rewriteManip.h"
#include "storage/lmgr.h"
#include "tcop/utility.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/catcache.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

// The result columns of mpp.get_changes.
enum ResultColumn : AttrNumber { kChangeTypeColumn = 1, kSignColumn, kDataColumn };

struct ChangeCalls {
  Oid function_oid = InvalidOid;
  List* row_type_oids = NIL;
  // The planner may add whole-row Vars for EvalPlanQual. That of a view has the view's row type, so
  // no column can be added to a view.
  bool has_row_rechecks = false;
};

FuncExpr* get_call(const RangeTblEntry& entry) {
  return as<FuncExpr>(linitial_node(RangeTblFunction, entry.functions)->funcexpr);
}

// `function` is a row of pg_proc.
bool is_change_function(HeapTuple function) {
  return as<FormData_pg_proc>(GETSTRUCT(function))->prolang == ClanguageId &&
         std::string_view(TextDatumGetCString(
             SysCacheGetAttrNotNull(PROCOID, function, Anum_pg_proc_prosrc))) == "mpp_get_changes";
}

// Returns the three positional arguments if `node` is a call of mpp.get_changes, else NIL.
List* find_call_arguments(Node* node) {
  const auto* call = as<FuncExpr>(node);
  if (!IsA(call, FuncExpr) || call->funcid < FirstNormalObjectId) return NIL;
  HeapTuple function = SearchSysCache1(PROCOID, ObjectIdGetDatum(call->funcid));
  if (function == nullptr) return NIL;
  List* arguments = NIL;
  if (is_change_function(function)) {
    arguments =
        expand_function_arguments(copy_node(call->args), false, call->funcresulttype, function);
  }
  ReleaseSysCache(function);
  return arguments;
}

// Returns NIL unless `entry` consists of only such a call.
List* find_change_arguments(const RangeTblEntry& entry) {
  if (entry.rtekind != RTE_FUNCTION || list_length(entry.functions) != 1 || entry.funcordinality)
    return NIL;
  return find_call_arguments(as_node(get_call(entry)));
}

bool collect_calls(Node* node, void* context) {
  if (node == nullptr) return false;
  auto& calls = *as<ChangeCalls>(context);
  if (const List* arguments = find_call_arguments(node)) {
    calls.function_oid = as<FuncExpr>(node)->funcid;
    calls.row_type_oids = lappend_oid(calls.row_type_oids, exprType(as_node(linitial(arguments))));
  }
  if (!IsA(node, Query)) return expression_tree_walker_impl(node, collect_calls, context);
  const CmdType command = as<Query>(node)->commandType;
  calls.has_row_rechecks |=
      (command != CMD_SELECT && command != CMD_INSERT) || as<Query>(node)->rowMarks != NIL;
  return query_tree_walker_impl(as<Query>(node), collect_calls, context, QTW_IGNORE_JOINALIASES);
}

// Returns CASE WHEN the scanned row is deleted THEN `if_deleted` ELSE `if_inserted` END.
CaseExpr* choose_by_change_type(Const* if_deleted, Const* if_inserted) {
  CaseWhen* branch = makeNode(CaseWhen);
  branch->expr = as<Expr>(makeVar(1, kIsDeletedAttribute, BOOLOID, -1, InvalidOid, 0));
  branch->result = as<Expr>(if_deleted);
  CaseExpr* choice = makeNode(CaseExpr);
  choice->casetype = if_deleted->consttype;
  choice->casecollid = if_deleted->constcollid;
  choice->args = lappend(NIL, branch);
  choice->defresult = as<Expr>(if_inserted);
  return choice;
}

Const* make_text_constant(const char* value) {
  return makeConst(TEXTOID, -1, DEFAULT_COLLATION_OID, -1, CStringGetTextDatum(value), false,
                   false);
}

Const* make_integer_constant(int32 value) {
  return makeConst(INT4OID, -1, InvalidOid, sizeof value, Int32GetDatum(value), false, true);
}

// Returns the function's result columns, followed by `fields`. See extract_fields().
List* make_targets(Oid row_type_oid, std::optional<List*> fields) {
  List* targets =
      make_list({choose_by_change_type(make_text_constant("delete"), make_text_constant("insert")),
                 choose_by_change_type(make_integer_constant(-1), make_integer_constant(1))});
  if (!fields)
    return lappend(targets, makeVar(1, InvalidAttrNumber, row_type_oid, -1, InvalidOid, 0));
  targets = lappend(targets, makeNullConst(row_type_oid, -1, InvalidOid));
  foreach_node(FieldSelect, field, *fields) {
    targets = lappend(targets, makeVar(1, field->fieldnum, field->resulttype, field->resulttypmod,
                                       field->resultcollid, 0));
  }
  return targets;
}

// A deleted row may violate today's keys, constraints and partition bounds. OFFSET 0 keeps
// PostgreSQL's planner from applying those to the enclosing query, and COALESCE to the policies.
// The binder prunes no partitions either, because `query` has no WHERE clause.
void hide_constraints(Query* query) {
  query->limitOffset = make_zero_offset();
  const List* policies = linitial_node(RangeTblEntry, query->rtable)->securityQuals;
  foreach_ptr(Node, policy, policies) {
    CoalesceExpr* wrapper = makeNode(CoalesceExpr);
    wrapper->coalescetype = BOOLOID;
    wrapper->args = make_list({policy, makeBoolConst(false, false)});
    lfirst(list_nth_cell(policies, foreach_current_index(policy))) = wrapper;
  }
}

Query* make_change_query(TableSampleClause* clause, Oid table_oid, const char* alias,
                         List* targets) {
  Relation table = table_open(table_oid, AccessShareLock);
  const ParseNamespaceItem* item = addRangeTableEntryForRelation(
      make_parsestate(nullptr), table, AccessShareLock, makeAlias(alias, NIL), true, true);
  table_close(table, NoLock);
  foreach_ptr(Var, column, targets) {
    if (IsA(column, Var)) pull_varattnos(as_node(column), 1, &item->p_perminfo->selectedCols);
  }
  // The rewriter adds the policies. It has already processed the subqueries of `clause`.
  Query* query = linitial_node(
      Query, QueryRewrite(make_single_entry_query(item->p_rte, item->p_perminfo, targets)));
  linitial_node(RangeTblEntry, query->rtable)->tablesample = clause;
  query->hasSubLinks |= checkExprHasSubLink(as_node(clause));
  hide_constraints(query);
  return query;
}

bool has_only_distributed_rows(Oid table_oid) {
  return table_oid != InvalidOid && call_cpp([&] {
           const List* member_oids = list_table_members(table_oid);
           return find_local_member(member_oids) == InvalidOid && has_leaf_member(member_oids);
         });
}

void expand_call(Query* query, int entry_index, List* arguments) {
  const FuncExpr* call = get_call(*rt_fetch(entry_index, query->rtable));
  Node* row_type = as_node(linitial(arguments));
  // The parser gives column `data` the type of the first written argument, even if that has another
  // name.
  if (exprType(as_node(linitial(call->args))) != exprType(row_type)) return;
  const Oid table_oid = get_typ_typrelid(exprType(row_type));
  if ((!IsA(row_type, Const) && !IsA(row_type, Param)) || is_volatile_expression(arguments) ||
      call_cpp([&] { return has_outer_reference(arguments); }) ||
      object_aclcheck(ProcedureRelationId, call->funcid, GetUserId(), ACL_EXECUTE) != ACLCHECK_OK ||
      !has_only_distributed_rows(table_oid)) {
    return;
  }
  TableSampleClause* clause = make_change_clause(table_oid, list_copy_tail(arguments, 1));
  List* targets = make_targets(
      exprType(row_type), extract_fields({query, entry_index, nullptr, kDataColumn}, kDataColumn));
  RangeTblEntry* entry = rt_fetch(entry_index, query->rtable);
  const Alias* names = entry->eref;
  Query* subquery = make_change_query(clause, table_oid, names->aliasname, targets);
  foreach_node(TargetEntry, target, subquery->targetList) {
    target->resname = target->resno <= kDataColumn
                          ? strVal(list_nth(names->colnames, target->resno - 1))
                          : get_attname(table_oid, as<Var>(target->expr)->varattno, false);
  }
  *entry = *make_subquery_entry(subquery, names->aliasname);
}

// The readers of a subquery or CTE are visited before it, because they determine its columns.
bool expand_calls(Node* node, void* context) {
  if (node == nullptr) return false;
  if (!IsA(node, Query)) return expression_tree_walker_impl(node, expand_calls, context);
  check_stack_depth();
  const auto& calls = *as<ChangeCalls>(context);
  auto* query = as<Query>(node);
  for (int index = 1; index <= list_length(query->rtable); ++index) {
    const RangeTblEntry* entry = rt_fetch(index, query->rtable);
    if (entry->rtekind == RTE_SUBQUERY) {
      if (calls.has_row_rechecks && entry->relid != InvalidOid) continue;
      extract_subquery_fields(query, index, calls.row_type_oids);
    } else if (List* arguments = find_change_arguments(*entry)) {
      expand_call(query, index, arguments);
    }
  }
  query_tree_walker_impl(query, expand_calls, context,
                         QTW_IGNORE_JOINALIASES | QTW_IGNORE_CTE_SUBQUERIES);
  for (int position = list_length(query->cteList) - 1; position >= 0; --position) {
    extract_cte_fields(query, position, calls.row_type_oids);
    expand_calls(list_nth_node(CommonTableExpr, query->cteList, position)->ctequery, context);
  }
  return false;
}

// The tables whose row types this session has passed to mpp.get_changes, or selected a field of.
absl::NoDestructor<absl::flat_hash_set<Oid>> tracked_table_oids;
uint32 tracked_function_hash = 0;

uint32 hash_function_oid(Oid function_oid) {
  return GetSysCacheHashValue1(PROCOID, ObjectIdGetDatum(function_oid));
}

// Invalidates all cached statements that call mpp.get_changes.
void invalidate_calls() { CallSyscacheCallbacks(PROCOID, tracked_function_hash); }

void handle_table_invalidation(Datum /*argument*/, Oid table_oid) {
  if (tracked_table_oids->contains(table_oid)) invalidate_calls();
}

void track_row_type(Oid row_type_oid, Oid function_oid) {
  if (function_oid == InvalidOid) return;
  tracked_function_hash = hash_function_oid(function_oid);
  const Oid table_oid = get_typ_typrelid(row_type_oid);
  if (tracked_table_oids->empty()) CacheRegisterRelcacheCallback(handle_table_invalidation, 0);
  call_cpp([&] { tracked_table_oids->insert(table_oid); });
}

// Returns InvalidOid in a database without the extension.
Oid find_change_function() {
  CatCList* functions = SearchSysCacheList1(PROCNAMEARGSNSP, CStringGetDatum("get_changes"));
  Oid function_oid = InvalidOid;
  for (CatCTup* member : std::span(&functions->members[0], functions->n_members)) {
    if (is_change_function(&member->tuple))
      function_oid = as<FormData_pg_proc>(GETSTRUCT(&member->tuple))->oid;
  }
  ReleaseSysCacheList(functions);
  return function_oid;
}

Oid get_row_type(const FieldSelect& field) { return exprType(as_node(field.arg)); }

struct ParsedStatement {
  bool has_call = false;
  List* view_oids = NIL;
  List* fields = NIL;
};

// The row of a selected field may come from a call in a view, which the rewriter has yet to expand.
bool track_calls(Node* node, void* context) {
  if (node == nullptr) return false;
  auto& statement = *as<ParsedStatement>(context);
  if (IsA(node, Query)) {
    foreach_node(RangeTblEntry, entry, as<Query>(node)->rtable) {
      if (entry->relkind == RELKIND_VIEW)
        statement.view_oids = list_append_unique_oid(statement.view_oids, entry->relid);
    }
    return query_tree_walker_impl(as<Query>(node), track_calls, context, QTW_IGNORE_JOINALIASES);
  }
  if (const List* arguments = find_call_arguments(node)) {
    track_row_type(exprType(as_node(linitial(arguments))), as<FuncExpr>(node)->funcid);
    statement.has_call = true;
  }
  if (IsA(node, FieldSelect)) {
    track_row_type(get_row_type(*as<FieldSelect>(node)), find_change_function());
    statement.fields = lappend(statement.fields, node);
  }
  return expression_tree_walker_impl(node, track_calls, context);
}

// Returns whether one of the views, or a view that it reads, calls mpp.get_changes.
bool has_call_in_view(List* view_oids) {
  ParsedStatement definitions{.view_oids = view_oids};
  for (int index = 0; index < list_length(definitions.view_oids); ++index) {
    Relation view = table_open(list_nth_oid(definitions.view_oids, index), AccessShareLock);
    Query* definition = view->rd_rules != nullptr ? copy_node(get_view_query(view)) : nullptr;
    table_close(view, NoLock);
    track_calls(as_node(definition), &definitions);
  }
  return definitions.has_call;
}

struct LockedRowTypes {
  List* type_oids = NIL;
  // Copies of the descriptors that the type cache had before the locks were taken.
  List* cached_descriptors = NIL;
};

// Returns whether another transaction has updated the column's catalog row after the active
// snapshot.
bool is_updated_after_snapshot(Oid table_oid, AttrNumber number) {
  const TransactionId xid = find_column_updater(table_oid, number);
  return xid != InvalidTransactionId && ActiveSnapshotSet() &&
         XidInMVCCSnapshot(xid, GetActiveSnapshot());
}

// The type cache no longer has the parsed name if an earlier lock has waited for the rename.
// record_column_rename() updates the row of tableoid.
bool may_be_renamed(const FormData_pg_attribute& column, Oid type_oid,
                    const LockedRowTypes& types) {
  foreach_ptr(TupleDescData, descriptor, types.cached_descriptors) {
    if (descriptor->tdtypeid == type_oid && column.attnum <= descriptor->natts &&
        strcmp(NameStr(TupleDescAttr(descriptor, column.attnum - 1)->attname),
               NameStr(column.attname)) != 0)
      return true;
  }
  return is_updated_after_snapshot(column.attrelid, column.attnum) &&
         is_updated_after_snapshot(column.attrelid, TableOidAttributeNumber);
}

// Returns whether `node` selects a field of one of the LockedRowTypes in `context`, with another
// name or definition than the column has.
bool has_outdated_field(Node* node, void* context) {
  if (node == nullptr) return false;
  if (IsA(node, Query)) {
    return query_tree_walker_impl(as<Query>(node), has_outdated_field, context,
                                  QTW_IGNORE_JOINALIASES);
  }
  const auto* field = as<FieldSelect>(node);
  const auto& types = *as<LockedRowTypes>(context);
  if (IsA(node, FieldSelect) && list_member_oid(types.type_oids, get_row_type(*field))) {
    HeapTuple row =
        SearchSysCacheCopyAttNum(get_typ_typrelid(get_row_type(*field)), field->fieldnum);
    if (row == nullptr) return true;
    const auto* column = as<FormData_pg_attribute>(GETSTRUCT(row));
    if (column->atttypid != field->resulttype || column->atttypmod != field->resulttypmod ||
        column->attcollation != field->resultcollid ||
        may_be_renamed(*column, get_row_type(*field), types))
      return true;
  }
  return expression_tree_walker_impl(node, has_outdated_field, context);
}

void report_concurrent_ddl() {
  invalidate_calls();
  ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
          errmsg("could not serialize access due to concurrent DDL on the row_type of "
                 "mpp.get_changes"),
          errdetail("The table or a selected column was dropped or altered after the statement "
                    "was parsed."),
          errhint("Retry the transaction."));
}

// The parser resolves NULL::table_name and its fields without a lock on the table. A scan with a
// stale field would read the column's values as another type, or read another column.
void lock_row_types(Query* statement, const ChangeCalls& calls) {
  LockedRowTypes types;
  foreach_oid(type_oid, calls.row_type_oids) {
    if (get_typ_typrelid(type_oid) == InvalidOid) continue;
    if (TupleDesc descriptor = lookup_type_cache(type_oid, 0)->tupDesc)
      types.cached_descriptors = lappend(types.cached_descriptors, CreateTupleDescCopy(descriptor));
  }
  bool is_dropped = false;
  foreach_oid(type_oid, calls.row_type_oids) {
    track_row_type(type_oid, calls.function_oid);
    if (const Oid table_oid = get_typ_typrelid(type_oid)) {
      LockRelationOid(table_oid, AccessShareLock);
      types.type_oids = lappend_oid(types.type_oids, type_oid);
    }
    is_dropped |= !SearchSysCacheExists1(TYPEOID, ObjectIdGetDatum(type_oid));
  }
  if (is_dropped || has_outdated_field(as_node(statement), &types)) report_concurrent_ddl();
}

}  // namespace

void track_row_types(Query* statement) {
  if (statement->utilityStmt != nullptr) statement = UtilityContainsQuery(statement->utilityStmt);
  ParsedStatement parsed;
  track_calls(as_node(statement), &parsed);
  if (parsed.fields == NIL) return;
  const bool has_view_call = has_call_in_view(parsed.view_oids);
  if (!parsed.has_call && !has_view_call) return;
  const bool are_calls_qualified =
      !has_view_call && !list_member_oid(fetch_search_path(false), find_extension_schema());
  foreach_node(FieldSelect, field, parsed.fields) {
    const Oid table_oid = get_typ_typrelid(get_row_type(*field));
    if (call_cpp([&] { return may_be_distributed(table_oid, true); }) &&
        lock_and_find_late_rename(table_oid, field->fieldnum, are_calls_qualified)) {
      forget_late_renames();
      report_concurrent_ddl();
    }
  }
}

PlannedStmt* plan_with_change_scans(PlannerCall call, PlannerStage next_stage) {
  ChangeCalls calls;
  collect_calls(as_node(call.query), &calls);
  if (calls.function_oid == InvalidOid) return next_stage(call);
  lock_row_types(call.query, calls);
  expand_calls(as_node(call.query), &calls);
  PlannedStmt* plan = next_stage(call);
  PlanInvalItem* item = makeNode(PlanInvalItem);
  item->cacheId = PROCOID;
  item->hashValue = hash_function_oid(calls.function_oid);
  plan->invalItems = lappend(plan->invalItems, item);
  plan->dependsOnRole = true;
  return plan;
}

List* list_change_row_types(Node* tree) {
  ChangeCalls calls;
  collect_calls(tree, &calls);
  return calls.row_type_oids;
}

}  // namespace mpp
