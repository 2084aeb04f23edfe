#include "coordinator/modify/change_query.h"

#include <algorithm>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/catalog/triggers.h"
#include "coordinator/load/partitions.h"
#include "coordinator/modify/query_layers.h"
#include "coordinator/query/binder/arbitrary_results.h"
#include "coordinator/query/scan_plan.h"

extern "C" {
#include "access/sysattr.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_type.h"
#include "optimizer/optimizer.h"
#include "parser/parse_relation.h"
#include "parser/parsetree.h"
#include "rewrite/rewriteHandler.h"
#include "utils/builtins.h"
}

namespace mpp {
namespace {

// Three nested queries evaluate each expression once: the join chooses the action, the second
// computes the assigned values, and the third the generated columns and the RETURNING list.
class ChangeQueryBuilder {
 public:
  ChangeQueryBuilder(const Query& statement, const ChangeTarget& target)
      : statement_(statement),
        target_(target.relation),
        key_columns_(target.key_columns),
        is_partition_key_assigned_(target.is_partition_key_assigned),
        changes_(list_change_actions(statement, target_, target.arbiter_columns)),
        values_(make_outer_query(statement.hasSubLinks)),
        output_(make_outer_query(statement.hasSubLinks)) {}

  ChangeQuery build_query() {
    ChangeLayout layout = describe_layout();
    choose_action();
    action_ = export_value(values_, select_by_action([](const ChangeAction& action) {
                             return make_int4(static_cast<int32>(*action.kind));
                           }));
    append_target(output_, pass_through(changes_.locator));
    append_target(output_, action_);
    if (layout.has_new_rows) new_row_ = compute_new_row();
    append_relation_oid();
    foreach_ptr(Node, value, new_row_) {
      if (value != nullptr) append_target(output_, value);
    }
    foreach_int(number, layout.assigned_key_columns) append_target(output_, get_old_value(number));
    foreach_int(number, layout.assigned_reference_columns) {
      append_target(output_, get_old_value(number));
    }
    foreach_ptr(Node, value, changes_.proposed_row) {
      if (value != nullptr) append_target(output_, pass_through(value));
    }
    foreach_node(TargetEntry, target, statement_.returningList) {
      Node* value = replace_values(as_node(target->expr),
                                   [&](Node* part) { return get_returned_value(part); });
      append_target(output_, layout.is_upsert && !IsA(value, Var) ? guard_new_value(value) : value);
    }
    foreach_int(number, layout.referenced_columns) append_target(output_, get_old_value(number));
    Query* query = attach_inner_query(attach_inner_query(changes_.join, values_), output_);
    layout.is_repeatable = !has_arbitrary_result(query);
    return {query, layout};
  }

 private:
  [[nodiscard]] bool has_action(RowAction kind) const {
    foreach_ptr(ChangeAction, action, changes_.actions) {
      if (action->kind == kind) return true;
    }
    return false;
  }

  [[nodiscard]] ChangeLayout describe_layout() const {
    ChangeLayout layout{
        .has_old_rows = changes_.has_old_rows,
        .has_new_rows = has_action(RowAction::kInsert) || has_action(RowAction::kUpdate),
        .has_inserts = has_action(RowAction::kInsert) || is_partition_key_assigned_,
        .is_upsert = statement_.onConflict != nullptr};
    call_cpp([&] {
      const std::shared_ptr<const TableDescriptor> table = describe_written_table(target_);
      const auto is_assigned = [&](ColumnNumber number) {
        return bms_is_member(number, changes_.assigned_columns);
      };
      layout.is_distribution_key_assigned =
          std::ranges::any_of(table->distribution_columns, is_assigned);
      for (const ForeignKey& key : list_foreign_keys(target_)) {
        layout.checks_foreign_keys |=
            layout.has_inserts || std::ranges::any_of(key.columns, is_assigned);
        for (const ColumnNumber number : key.columns) {
          if (!is_assigned(number)) continue;
          layout.assigned_reference_columns = call_postgres(
              [&] { return list_append_unique_int(layout.assigned_reference_columns, number); });
        }
      }
      if (statement_.commandType != CMD_DELETE) return;
      for (const ReferencingKey& key : list_referencing_keys(target_)) {
        for (const ColumnNumber number : key.referenced_columns) {
          layout.referenced_columns = call_postgres(
              [&] { return list_append_unique_int(layout.referenced_columns, number); });
        }
      }
    });
    for (int number = -1; (number = bms_next_member(key_columns_, number)) >= 0;) {
      if (!bms_is_member(number, changes_.assigned_columns)) continue;
      layout.assigned_key_columns = lappend_int(layout.assigned_key_columns, number);
      layout.is_key_input_assigned |=
          TupleDescAttr(RelationGetDescr(target_), number - 1)->attgenerated == '\0' ||
          bms_is_member(number - FirstLowInvalidHeapAttributeNumber, get_updated_columns()) ||
          has_assigned_input(number);
    }
    if (has_action(RowAction::kUpdate) &&
        (layout.assigned_key_columns != NIL || is_partition_key_assigned_)) {
      for (int number = -1; (number = bms_next_member(key_columns_, number)) >= 0;)
        layout.key_columns = lappend_int(layout.key_columns, number);
    }
    return layout;
  }

  void append_relation_oid() {
    Node* old_oid = as_node(makeConst(INT8OID, -1, InvalidOid, sizeof(int64),
                                      Int64GetDatum(RelationGetRelid(target_)), false, true));
    if (is_partitioned_table(target_) && changes_.has_old_rows) {
      old_oid = pass_through(as_node(
          makeVar(statement_.resultRelation, TableOidAttributeNumber, INT8OID, -1, InvalidOid, 0)));
    }
    append_target(output_, old_oid);
  }

  // Sets `action_index_`, and removes the rows that take no action.
  void choose_action() {
    if (list_length(changes_.actions) == 1 &&
        as<ChangeAction>(linitial(changes_.actions))->condition == nullptr) {
      return;
    }
    Node* no_action = as_node(makeNullConst(INT4OID, -1, InvalidOid));
    CaseExpr* choice = add_case_branch(nullptr, makeBoolConst(false, false), no_action);
    foreach_ptr(ChangeAction, action, changes_.actions) {
      add_case_branch(choice,
                      action->condition != nullptr ? action->condition : makeBoolConst(true, false),
                      action->kind ? make_int4(foreach_current_index(action)) : no_action);
    }
    action_index_ = export_value(changes_.join, as_node(choice));
    values_->jointree->quals = make_null_test(action_index_, IS_NOT_NULL);
  }

  // Returns the expression of `values_` that is `get_value(action)` for the row's action, and
  // unspecified if that is null.
  Node* select_by_action(absl::FunctionRef<Node*(const ChangeAction&)> get_value) {
    CaseExpr* choice = nullptr;
    foreach_ptr(ChangeAction, action, changes_.actions) {
      Node* value = action->kind ? get_value(*action) : nullptr;
      if (value == nullptr) continue;
      value = replace_values(value, [&](Node* part) { return export_value(changes_.join, part); });
      if (action_index_ == nullptr) return value;
      choice = add_case_branch(
          choice, make_equality(action_index_, make_int4(foreach_current_index(action))), value);
    }
    if (choice == nullptr) return as_node(makeNullConst(INT4OID, -1, InvalidOid));
    // A column needs no guard, since reading it cannot fail.
    Expr* first_result = linitial_node(CaseWhen, choice->args)->result;
    foreach_node(CaseWhen, branch, choice->args) {
      if (!IsA(branch->result, Var) || !equal(branch->result, first_result)) return as_node(choice);
    }
    return as_node(first_result);
  }

  List* compute_new_row() {
    List* row = NIL;
    for (int index = 0; index < RelationGetNumberOfAttributes(target_); ++index) {
      const FormData_pg_attribute& attribute = *TupleDescAttr(RelationGetDescr(target_), index);
      const auto get_value = [&](const ChangeAction& action) {
        return action.new_row != NIL ? as_node(list_nth(action.new_row, index)) : nullptr;
      };
      const bool is_assignable = !attribute.attisdropped && attribute.attgenerated == '\0';
      row = lappend(row,
                    is_assignable ? export_value(values_, select_by_action(get_value)) : nullptr);
    }
    List* complete_row = NIL;
    foreach_ptr(Node, value, add_generated_columns(target_, row)) {
      const bool is_generated = value != list_nth(row, foreach_current_index(value));
      complete_row = lappend(
          complete_row,
          is_generated ? select_generated_value(foreach_current_index(value) + 1, value) : value);
    }
    return complete_row;
  }

  // The columns in SET clauses, offset by FirstLowInvalidHeapAttributeNumber.
  [[nodiscard]] const Bitmapset* get_updated_columns() const {
    const RTEPermissionInfo* permissions = getRTEPermissionInfo(
        statement_.rteperminfos, rt_fetch(statement_.resultRelation, statement_.rtable));
    return permissions->updatedCols;
  }

  // Precondition: the attribute `number` is generated.
  [[nodiscard]] bool has_assigned_input(int number) const {
    Bitmapset* inputs = nullptr;
    pull_varattnos(build_column_default(target_, number), 1, &inputs);
    return bms_overlap(inputs, get_updated_columns());
  }

  // As in PostgreSQL, an update keeps a generated column unless it assigns one of its inputs. A row
  // that moves to another partition counts as inserted.
  Node* select_generated_value(int number, Node* computed_value) {
    if (!has_action(RowAction::kUpdate) || is_partition_key_assigned_ || has_assigned_input(number))
      return guard_new_value(computed_value);
    if (!has_action(RowAction::kInsert)) return get_old_value(number);
    CaseExpr* choice = add_case_branch(nullptr, test_action(RowAction::kInsert), computed_value);
    choice->defresult = as<Expr>(get_old_value(number));
    return as_node(choice);
  }

  // Keeps `value` from being evaluated for a row without a new version.
  Node* guard_new_value(Node* value) {
    if (action_index_ == nullptr) return value;
    List* tests = make_list({test_action(RowAction::kInsert), test_action(RowAction::kUpdate)});
    return as_node(add_case_branch(nullptr, as_node(make_orclause(tests)), value));
  }

  Node* pass_through(Node* value) {
    return export_value(values_, export_value(changes_.join, value));
  }

  Node* get_old_value(int number) {
    const FormData_pg_attribute& attribute = *TupleDescAttr(RelationGetDescr(target_), number - 1);
    if (!changes_.has_old_rows) {
      return as_node(
          makeNullConst(attribute.atttypid, attribute.atttypmod, attribute.attcollation));
    }
    return pass_through(make_attribute_var(statement_.resultRelation, attribute));
  }

  Node* test_action(RowAction kind) {
    return make_equality(action_, make_int4(static_cast<int32>(kind)));
  }

  // `value` is a Var of the RETURNING list, or merge_action().
  Node* get_returned_value(Node* value) {
    if (IsA(value, MergeSupportFunc)) {
      CaseExpr* name = nullptr;
      for (const auto& [kind, text] :
           {std::pair(RowAction::kInsert, "INSERT"), std::pair(RowAction::kUpdate, "UPDATE"),
            std::pair(RowAction::kDelete, "DELETE")}) {
        name = add_case_branch(name, test_action(kind),
                               as_node(makeConst(TEXTOID, -1, DEFAULT_COLLATION_OID, -1,
                                                 CStringGetTextDatum(text), false, false)));
      }
      return as_node(name);
    }
    Var* column = as<Var>(value);
    const VarReturningType version = std::exchange(column->varreturningtype, VAR_RETURNING_DEFAULT);
    // The binder refuses a system column or a whole row.
    if (column->varno != statement_.resultRelation || column->varattno <= 0) {
      return pass_through(value);
    }
    if (version == VAR_RETURNING_OLD) return get_old_value(column->varattno);
    Node* new_value = new_row_ != NIL ? as_node(list_nth(new_row_, column->varattno - 1)) : nullptr;
    if (!has_action(RowAction::kDelete) && new_value != nullptr) return new_value;
    Node* deleted_value =
        version == VAR_RETURNING_NEW
            ? as_node(makeNullConst(column->vartype, column->vartypmod, column->varcollid))
            : get_old_value(column->varattno);
    if (new_value == nullptr) return deleted_value;
    CaseExpr* choice = add_case_branch(nullptr, test_action(RowAction::kDelete), deleted_value);
    choice->defresult = as<Expr>(new_value);
    return as_node(choice);
  }

  const Query& statement_;
  Relation target_;
  const Bitmapset* key_columns_;
  bool is_partition_key_assigned_;
  ChangeActions changes_;
  Query* values_;
  Query* output_;
  // In `values_`: the index of the row's action. Null if there is only one, without a condition.
  Node* action_index_ = nullptr;
  // In `output_`.
  Node* action_ = nullptr;
  List* new_row_ = NIL;
};

}  // namespace

List* ChangeLayout::encode_fields() const {
  List* fields = NIL;
  for (const bool flag :
       {has_old_rows, has_new_rows, has_inserts, is_upsert, is_distribution_key_assigned,
        is_repeatable, checks_foreign_keys, is_key_input_assigned}) {
    fields = lappend(fields, makeBoolean(flag));
  }
  return list_concat(fields, make_list({assigned_key_columns, key_columns,
                                        assigned_reference_columns, referenced_columns}));
}

ChangeLayout ChangeLayout::decode_fields(List* fields) {
  const auto get_flag = [&](int index) { return boolVal(list_nth(fields, index)); };
  return {get_flag(0),
          get_flag(1),
          get_flag(2),
          get_flag(3),
          get_flag(4),
          get_flag(5),
          get_flag(6),
          get_flag(7),
          as<List>(list_nth(fields, 8)),
          as<List>(list_nth(fields, 9)),
          as<List>(list_nth(fields, 10)),
          as<List>(llast(fields))};
}

ChangeQuery make_change_query(const Query& statement, const ChangeTarget& target) {
  return ChangeQueryBuilder(statement, target).build_query();
}

}  // namespace mpp
