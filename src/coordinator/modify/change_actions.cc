#include "coordinator/modify/change_actions.h"

#include "coordinator/load/row_constraints.h"
#include "coordinator/modify/query_layers.h"
#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/planning/distributed_subplan.h"
#include "coordinator/query/source_order.h"
#include "postgres/datum_conversion.h"

extern "C" {
#include "catalog/pg_type.h"
#include "parser/parse_coerce.h"
#include "parser/parsetree.h"
#include "rewrite/rewriteHandler.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

Node* make_join(JoinType type, Node* left, Node* right, Node* condition) {
  JoinExpr* join = makeNode(JoinExpr);
  join->jointype = type;
  join->larg = left;
  join->rarg = right;
  join->quals = condition;
  return as_node(join);
}

void add_sort_key(Query* query, int target_number, bool is_descending) {
  auto* target = list_nth_node(TargetEntry, query->targetList, target_number - 1);
  const TypeCacheEntry* type = lookup_type_cache(
      exprType(as_node(target->expr)), TYPECACHE_EQ_OPR | TYPECACHE_LT_OPR | TYPECACHE_GT_OPR);
  SortGroupClause* key = makeNode(SortGroupClause);
  key->tleSortGroupRef = target->ressortgroupref = target_number;
  key->eqop = type->eq_opr;
  key->sortop = is_descending ? type->gt_opr : type->lt_opr;
  key->reverse_sort = is_descending;
  query->sortClause = lappend(query->sortClause, key);
}

class ActionLister {
 public:
  ActionLister(const Query& statement, Relation target)
      : statement_(statement),
        target_(target),
        result_{.join = make_select_over_statement(statement),
                .has_old_rows = true,
                .locator = make_locator(statement.resultRelation)} {}

  ChangeActions list_actions(List* arbiter_columns) {
    if (statement_.commandType == CMD_MERGE) {
      list_merge_actions();
    } else if (statement_.onConflict != nullptr) {
      list_conflict_actions(arbiter_columns);
    } else {
      add_command(nullptr, statement_.commandType, statement_.targetList);
      if (statement_.commandType == CMD_INSERT) {
        result_.has_old_rows = false;
        result_.locator = as_node(makeNullConst(INT8OID, -1, InvalidOid));
      }
    }
    return result_;
  }

 private:
  [[nodiscard]] const FormData_pg_attribute& get_attribute(int number) const {
    return *TupleDescAttr(RelationGetDescr(target_), number - 1);
  }

  // The rewriter has numbered `assignments` by attribute, and added the defaults of an insertion.
  List* make_new_row(CmdType command, List* assignments) {
    List* row = NIL;
    for (AttrNumber number = 1; number <= RelationGetNumberOfAttributes(target_); ++number) {
      const FormData_pg_attribute& attribute = get_attribute(number);
      const TargetEntry* assignment = get_tle_by_resno(assignments, number);
      const bool is_assigned = assignment != nullptr && !assignment->resjunk;
      if (command == CMD_UPDATE && (is_assigned || attribute.attgenerated != '\0')) {
        result_.assigned_columns = bms_add_member(result_.assigned_columns, number);
      }
      Node* value = nullptr;
      if (attribute.attisdropped || attribute.attgenerated != '\0') {
        value = nullptr;
      } else if (is_assigned) {
        value = as_node(assignment->expr);
      } else if (command == CMD_UPDATE) {
        value = make_attribute_var(statement_.resultRelation, attribute);
      } else {
        value = coerce_null_to_domain(attribute.atttypid, attribute.atttypmod,
                                      attribute.attcollation, attribute.attlen, attribute.attbyval);
      }
      row = lappend(row, value);
    }
    return row;
  }

  void add_action(Node* condition, std::optional<RowAction> kind, List* new_row = NIL) {
    auto* action = palloc_object(ChangeAction);
    *action = {condition, kind, new_row};
    result_.actions = lappend(result_.actions, action);
  }

  void add_command(Node* condition, CmdType command, List* assignments) {
    if (command == CMD_NOTHING) return add_action(condition, std::nullopt);
    if (command == CMD_DELETE) return add_action(condition, RowAction::kDelete);
    add_action(condition, command == CMD_INSERT ? RowAction::kInsert : RowAction::kUpdate,
               make_new_row(command, assignments));
  }

  // Adds a column to `source` that an outer join replaces by NULL, and returns it.
  Node* add_presence_marker(Node*& source) {
    Query* marker = make_outer_query(false);
    marker->jointree->fromlist = NIL;
    Node* column = export_value(marker, make_int4(1));
    Query* join = result_.join;
    join->rtable = lappend(join->rtable, nest_query(marker, join));
    as<Var>(column)->varno = list_length(join->rtable);
    source = make_join(JOIN_INNER, source, make_table_reference(as<Var>(column)->varno), nullptr);
    return column;
  }

  void list_merge_actions() {
    bool is_needed[NUM_MERGE_MATCH_KINDS] = {};
    foreach_node(MergeAction, action, statement_.mergeActionList) {
      is_needed[action->matchKind] |= action->commandType != CMD_NOTHING;
    }
    Node* is_kind[NUM_MERGE_MATCH_KINDS] = {};
    is_kind[MERGE_WHEN_MATCHED] = make_null_test(result_.locator, IS_NOT_NULL);
    is_kind[MERGE_WHEN_NOT_MATCHED_BY_TARGET] = make_null_test(result_.locator, IS_NULL);
    FromExpr* from = result_.join->jointree;
    Node* source = as_node(linitial(from->fromlist));
    JoinType type = is_needed[MERGE_WHEN_NOT_MATCHED_BY_TARGET] ? JOIN_LEFT : JOIN_INNER;
    if (is_needed[MERGE_WHEN_NOT_MATCHED_BY_SOURCE]) {
      type = type == JOIN_LEFT ? JOIN_FULL : JOIN_RIGHT;
      Node* marker = add_presence_marker(source);
      is_kind[MERGE_WHEN_NOT_MATCHED_BY_SOURCE] = make_null_test(marker, IS_NULL);
      is_kind[MERGE_WHEN_MATCHED] =
          make_and_qual(is_kind[MERGE_WHEN_MATCHED], make_null_test(marker, IS_NOT_NULL));
    }
    // The WHERE clause is that of a view which the statement targets.
    Node* target = as_node(
        makeFromExpr(lappend(NIL, make_table_reference(statement_.resultRelation)), from->quals));
    result_.join->jointree = makeFromExpr(
        lappend(NIL, make_join(type, source, target, statement_.mergeJoinCondition)), nullptr);
    foreach_node(MergeAction, action, statement_.mergeActionList) {
      if (!is_needed[action->matchKind]) continue;
      Node* condition = is_kind[action->matchKind];
      // Unlike AND, CASE does not evaluate the clause for the rows of other kinds.
      if (action->qual != nullptr) {
        condition = as_node(add_case_branch(nullptr, condition, action->qual));
      }
      add_command(condition, action->commandType, action->targetList);
    }
  }

  // DO NOTHING inserts only the first row for a key. If the rows have no order, any will do.
  [[nodiscard]] bool can_remove_repeated_keys(List* arbiter_columns) const {
    foreach_int(number, arbiter_columns) {
      const FormData_pg_attribute& attribute = get_attribute(number);
      if (!attribute.attnotnull || !call_cpp([&] {
            return get_engine_type(attribute.atttypid, -1).id != TypeId::kOpaque &&
                   has_bytewise_order(attribute.attcollation);
          })) {
        return false;
      }
    }
    return statement_.onConflict->action == ONCONFLICT_NOTHING && !has_ordered_source(statement_);
  }

  // Returns the query of the proposed rows, which has a target for each attribute.
  Query* make_proposal_query(List* arbiter_columns) {
    Query* source = make_select_over_statement(statement_);
    List* row = NIL;
    foreach_ptr(Node, value, make_new_row(CMD_INSERT, statement_.targetList)) {
      row = lappend(row, value != nullptr ? export_value(source, value) : nullptr);
    }
    Query* proposals = make_outer_query(false);
    row = add_generated_columns(target_, row);
    foreach_ptr(Node, value, row) {
      append_target(proposals, value != nullptr ? value : make_int4(0));
    }
    if (can_remove_repeated_keys(arbiter_columns)) {
      foreach_int(number, arbiter_columns) add_sort_key(proposals, number, false);
      proposals->hasDistinctOn = true;
      proposals->distinctClause = list_copy(proposals->sortClause);
      // A row that violates a constraint must remain, to raise its error.
      append_target(proposals, make_proposal_violation(row));
      add_sort_key(proposals, list_length(proposals->targetList), true);
    }
    return attach_inner_query(source, proposals);
  }

  // PostgreSQL checks the constraints of a proposed row even if it is not inserted.
  Node* make_proposal_violation(List* row) {
    List* violations = NIL;
    foreach_ptr(Node, violation, call_cpp([&] { return list_violations(target_); })) {
      violations = lappend(violations, substitute_row(violation, row));
    }
    foreach_ptr(Node, value, row) {
      if (value != nullptr && get_attribute(foreach_current_index(value) + 1).attnotnull) {
        violations = lappend(violations, make_null_test(value, IS_NULL));
      }
    }
    return as_node(make_orclause(lappend(violations, makeBoolConst(false, false))));
  }

  void list_conflict_actions(List* arbiter_columns) {
    const OnConflictExpr& clause = *statement_.onConflict;
    Query* join = result_.join;
    // The proposal query has the statement's other FROM items and its CTEs.
    join->cteList = NIL;
    foreach_node(RangeTblEntry, entry, join->rtable) {
      if (foreach_current_index(entry) + 1 == statement_.resultRelation) continue;
      *entry = {.type = T_RangeTblEntry, .eref = entry->eref, .rtekind = RTE_RESULT};
    }
    rt_fetch(statement_.resultRelation, join->rtable)->inh =
        target_->rd_rel->relkind == RELKIND_PARTITIONED_TABLE;
    RangeTblEntry* proposals = nest_query(make_proposal_query(arbiter_columns), join);
    int index = clause.exclRelIndex;
    if (index == 0) {
      join->rtable = lappend(join->rtable, proposals);
      index = list_length(join->rtable);
    }
    lfirst(list_nth_cell(join->rtable, index - 1)) = proposals;

    List* inserted_row = NIL;
    for (int number = 1; number <= RelationGetNumberOfAttributes(target_); ++number) {
      const FormData_pg_attribute& attribute = get_attribute(number);
      Node* value = attribute.attisdropped ? nullptr : make_attribute_var(index, attribute);
      result_.proposed_row = lappend(result_.proposed_row, value);
      inserted_row = lappend(inserted_row, attribute.attgenerated == '\0' ? value : nullptr);
    }
    Node* is_same_key = nullptr;
    foreach_int(number, arbiter_columns) {
      is_same_key = make_and_qual(
          is_same_key,
          make_equality(make_attribute_var(statement_.resultRelation, get_attribute(number)),
                        make_attribute_var(index, get_attribute(number))));
    }
    join->jointree = makeFromExpr(
        lappend(NIL, make_join(JOIN_LEFT, make_table_reference(index),
                               make_table_reference(statement_.resultRelation), is_same_key)),
        nullptr);

    add_action(make_null_test(result_.locator, IS_NULL), RowAction::kInsert, inserted_row);
    add_action(make_proposal_violation(result_.proposed_row), RowAction::kDefer);
    if (clause.action == ONCONFLICT_NOTHING) return add_action(nullptr, RowAction::kCheck);
    add_command(clause.onConflictWhere, CMD_UPDATE, clause.onConflictSet);
    if (clause.onConflictWhere != nullptr) add_action(nullptr, RowAction::kLock);
  }

  const Query& statement_;
  Relation target_;
  ChangeActions result_;
};

}  // namespace

ChangeActions list_change_actions(const Query& statement, Relation target, List* arbiter_columns) {
  return ActionLister(statement, target).list_actions(arbiter_columns);
}

Node* substitute_row(Node* expression, List* row) {
  return replace_values(expression, [&](Node* column) {
    const AttrNumber number = as<Var>(column)->varattno;
    return number > 0 ? as_node(list_nth(row, number - 1)) : column;
  });
}

bool has_distributed_source(const Query& insert) {
  foreach_node(RangeTblEntry, entry, insert.rtable) {
    if (entry->rtekind == RTE_SUBQUERY && reads_distributed_table(entry)) return true;
  }
  return reads_distributed_table(insert.cteList);
}

bool has_ordered_source(const Query& insert) {
  return call_cpp([&] { return find_source_order(const_cast<Query*>(&insert)); }) !=
         SourceOrder::kArbitrary;
}

List* add_generated_columns(Relation target, List* row) {
  List* complete_row = NIL;
  foreach_ptr(Node, value, row) {
    const int index = foreach_current_index(value);
    const FormData_pg_attribute& attribute = *TupleDescAttr(RelationGetDescr(target), index);
    const bool is_stored =
        !attribute.attisdropped && attribute.attgenerated == ATTRIBUTE_GENERATED_STORED;
    complete_row =
        lappend(complete_row,
                is_stored ? substitute_row(build_column_default(target, index + 1), row) : value);
  }
  return complete_row;
}

}  // namespace mpp
