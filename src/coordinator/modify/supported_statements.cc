#include "coordinator/modify/supported_statements.h"

#include "coordinator/analysis/function_properties.h"
#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/source_order.h"

extern "C" {
#include "access/transam.h"
#include "parser/parsetree.h"
#include "rewrite/rewriteHandler.h"
}

namespace mpp {
namespace {

// These two functions copy the fields that the change query uses or that need no handling. Every
// other field must have its default.
bool has_only_known_fields(const Query& statement) {
  const Query known{
      .type = T_Query,
      .commandType = statement.commandType,
      .querySource = statement.querySource,
      .canSetTag = true,
      .resultRelation = statement.resultRelation,
      .hasSubLinks = statement.hasSubLinks,
      .hasRecursive = statement.hasRecursive,
      .hasRowSecurity = statement.hasRowSecurity,
      .cteList = statement.cteList,
      .rtable = statement.rtable,
      .rteperminfos = statement.rteperminfos,
      .jointree = statement.jointree,
      .mergeActionList = statement.mergeActionList,
      .mergeTargetRelation = statement.commandType == CMD_MERGE ? statement.resultRelation : 0,
      .mergeJoinCondition = statement.mergeJoinCondition,
      .targetList = statement.targetList,
      // The rewriter has applied it.
      .override = statement.override,
      .onConflict = statement.onConflict,
      .returningOldAlias = statement.returningOldAlias,
      .returningNewAlias = statement.returningNewAlias,
      .returningList = statement.returningList,
      .constraintDeps = statement.constraintDeps};
  return equal(&known, &statement);
}

bool has_only_known_fields(const RangeTblEntry& target) {
  const RangeTblEntry known{.type = T_RangeTblEntry,
                            .alias = target.alias,
                            .eref = target.eref,
                            .rtekind = RTE_RELATION,
                            .relid = target.relid,
                            .inh = target.inh,
                            .relkind = target.relkind,
                            .rellockmode = target.rellockmode,
                            .perminfoindex = target.perminfoindex,
                            .inFromCl = target.inFromCl,
                            .securityQuals = target.securityQuals};
  return equal(&known, &target);
}

// `depth` counts the statement itself. This function and the next throw PostgresError.
const char* describe_unsupported_node(const Query& statement, Node* node, Index depth) {
  // A second evaluation would skip the rows that the first one has changed.
  if (IsA(node, Query) && as<Query>(node)->rowMarks != NIL) return "a subquery that locks rows";
  if (IsA(node, CurrentOfExpr)) return "WHERE CURRENT OF";
  if (IsA(node, ReturningExpr)) return "OLD or NEW of a view or a virtual column";
  if (IsA(node, SubLink) && as<SubLink>(node)->subLinkType == MULTIEXPR_SUBLINK)
    return "an assignment of several columns from a subquery";
  const auto* column = as<Var>(node);
  if (IsA(node, Var) && column->varattno <= 0 && column->varlevelsup + 1 == depth &&
      statement.onConflict != nullptr && column->varno == statement.onConflict->exclRelIndex) {
    return "the whole row of EXCLUDED";
  }
  return nullptr;
}

const char* find_unsupported_node(const Query& statement) {
  Query searched = statement;
  OnConflictExpr conflict_clause;
  if (statement.onConflict != nullptr) {
    // This list only describes the columns of EXCLUDED, and ends with its whole row.
    conflict_clause = *statement.onConflict;
    conflict_clause.exclRelTlist = NIL;
    searched.onConflict = &conflict_clause;
  }
  const char* reason = nullptr;
  has_descendant(&searched, [&](Node* node, Index depth) {
    reason = describe_unsupported_node(statement, node, depth);
    return reason != nullptr;
  });
  const auto is_pseudocolumn = [&](Node* node, Index depth) {
    const auto* column = as<Var>(node);
    // The source of a MERGE is not marked as the nullable side of a join.
    return IsA(node, Var) && column->varlevelsup == depth && column->varattno <= 0 &&
           (column->varno == statement.resultRelation || statement.commandType == CMD_MERGE);
  };
  if (reason == nullptr && has_descendant(statement.returningList, is_pseudocolumn))
    return "RETURNING of a system column or a whole row";
  return reason;
}

// The nodes check the keys after all rows have changed, whereas PostgreSQL refuses a value that
// only a later row frees.
bool may_change_key(const Query& upsert, const ChangeTarget& target) {
  if (upsert.onConflict->action == ONCONFLICT_NOTHING) return false;
  for (int number = -1; (number = bms_next_member(target.key_columns, number)) >= 0;) {
    if (TupleDescAttr(target.relation->rd_att, number - 1)->attgenerated != '\0') return true;
    const TargetEntry* assignment =
        get_tle_by_resno(upsert.onConflict->onConflictSet, static_cast<AttrNumber>(number));
    if (assignment == nullptr) continue;
    const auto* value = as<Var>(assignment->expr);
    if (!IsA(value, Var) || value->varattno != number ||
        (value->varno != upsert.resultRelation &&
         !list_member_int(target.arbiter_columns, number))) {
      return true;
    }
  }
  return false;
}

// The change query computes the generated columns of all rows that may move to another partition,
// but PostgreSQL keeps them in those that stay. That is the same unless a function was replaced.
// Throws PostgresError.
bool has_replaceable_generated_column(Relation table) {
  for (int number = 1; number <= RelationGetNumberOfAttributes(table); ++number) {
    if (TupleDescAttr(table->rd_att, number - 1)->attgenerated != '\0' &&
        analyze_expression(call_postgres([&] {
          return build_column_default(table, number);
        })).is_user_defined) {
      return true;
    }
  }
  return false;
}

// A join of VALUES or a function with a distributed table returns its rows in no order. Throws
// Error or PostgresError.
bool may_return_in_order(Query* insert) {
  return find_source_order(insert) == SourceOrder::kDefined ||
         has_descendant(insert, [](Node* node, Index) {
           return IsA(node, Query) &&
                  (as<Query>(node)->sortClause != NIL || as<Query>(node)->setOperations != nullptr);
         });
}

}  // namespace

const char* find_unsupported_clause(Query* statement, const ChangeTarget& target) {
  if (statement->withCheckOptions != NIL) return "a row security policy or a view's CHECK OPTION";
  if (statement->hasModifyingCTE) return "a data-modifying CTE";
  if (statement->hasTargetSRFs) return "a set-returning function in VALUES";
  if (const char* name = call_cpp([&] { return find_side_effect(as_node(statement)); })) {
    return psprintf("volatile function %s", name);
  }
  if (const char* reason = call_cpp([&] { return find_unsupported_node(*statement); }))
    return reason;
  if (!has_only_known_fields(*statement) ||
      !has_only_known_fields(*rt_fetch(statement->resultRelation, statement->rtable))) {
    return "a clause that only the coordinator can evaluate";
  }
  if (target.is_partition_key_assigned &&
      call_cpp([&] { return has_replaceable_generated_column(target.relation); })) {
    return "a change of the partition key, and a column that a user-defined function generates";
  }
  if (statement->commandType != CMD_INSERT || !has_ordered_source(*statement)) return nullptr;
  // Clients match such rows with their input by position.
  if (statement->returningList != NIL && call_cpp([&] { return may_return_in_order(statement); }))
    return "RETURNING for a source that has an order";
  return statement->onConflict != nullptr && may_change_key(*statement, target)
             ? "a change of a unique key for a source that has an order"
             : nullptr;
}

}  // namespace mpp
