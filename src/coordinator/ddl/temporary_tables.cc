#include "coordinator/ddl/temporary_tables.h"

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/ddl/statement_attempt.h"
#include "coordinator/ddl/utility_statement.h"
#include "postgres/error_boundary.h"
#include "postgres/inheritors.h"

extern "C" {
#include "access/tableam.h"
#include "access/xlog.h"
#include "catalog/namespace.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

void create_table(UtilityCall call, UtilityStage next_stage) {
  const auto* statement = castNode(CreateStmt, call.plan->utilityStmt);
  const bool is_temporary = statement->relation->relpersistence == RELPERSISTENCE_TEMP ||
                            isAnyTempNamespace(RangeVarGetCreationNamespace(statement->relation));
  bool is_placement_requested = statement->accessMethod != nullptr;
  foreach_node(DefElem, option, statement->options) is_placement_requested |=
      option->defnamespace != nullptr &&
      std::string_view(option->defnamespace) == kAccessMethodName;
  if (!is_temporary || is_placement_requested) return next_stage(call);
  if (try_statement(call, next_stage, InvalidOid, nullptr) == nullptr) return;
  call.plan = static_cast<PlannedStmt*>(copyObjectImpl(call.plan));
  castNode(CreateStmt, call.plan->utilityStmt)->accessMethod = pstrdup(DEFAULT_TABLE_ACCESS_METHOD);
  next_stage(call);
}

// Returns null for other kinds of statement.
const RangeVar* find_altered_table(Node* statement) {
  if (IsA(statement, IndexStmt)) return castNode(IndexStmt, statement)->relation;
  if (IsA(statement, ClusterStmt)) return castNode(ClusterStmt, statement)->relation;
  return IsA(statement, AlterTableStmt) ? castNode(AlterTableStmt, statement)->relation : nullptr;
}

}  // namespace

void adapt_temporary_table_statement(UtilityCall call, UtilityStage next_stage) {
  Node* statement = call.plan->utilityStmt;
  if (call.context == PROCESS_UTILITY_SUBCOMMAND || RecoveryInProgress()) return next_stage(call);
  if (IsA(statement, CreateStmt)) return create_table(call, next_stage);
  const RangeVar* name = find_altered_table(statement);
  // ATTACH PARTITION adds the indexes of the altered table to the attached one.
  Oid table_oid = call_cpp([&] { return find_attached_table(statement); });
  if (table_oid == InvalidOid && name != nullptr) table_oid = RangeVarGetRelid(name, NoLock, true);
  if (table_oid == InvalidOid || !isTempNamespace(get_rel_namespace(table_oid)) ||
      !call_cpp([&] { return may_be_distributed(table_oid, true); })) {
    return next_stage(call);
  }
  // These two cannot be attempted in a subtransaction.
  const bool needs_heap = IsA(statement, ClusterStmt) ||
                          (IsA(statement, IndexStmt) && castNode(IndexStmt, statement)->concurrent);
  if (!needs_heap && try_statement(call, next_stage, table_oid, nullptr) == nullptr) return;
  foreach_oid(member_oid, list_inheritors(table_oid)) {
    if (call_cpp([&] { return may_be_distributed(member_oid, false); }))
      alter_table(member_oid, "SET ACCESS METHOD heap");
  }
  next_stage(call);
}

}  // namespace mpp
