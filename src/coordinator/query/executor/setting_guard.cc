#include "coordinator/query/executor/setting_guard.h"

#include <absl/cleanup/cleanup.h>

#include "coordinator/analysis/setting_changes.h"
#include "coordinator/query/binder/constant_folder.h"
#include "coordinator/query/evaluation_error.h"
#include "coordinator/query/executor/rescans.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/postgres_objects.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "executor/executor.h"
#include "tcop/pquery.h"
}

namespace mpp {
namespace {

// The value of a PARAM_EXEC is valid only while the executor is at the row that has set it.
bool has_executor_parameter(Node* expression) {
  return has_descendant(expression, [](Node* node, Index) {
    return IsA(node, Param) && as<Param>(node)->paramkind == PARAM_EXEC;
  });
}

}  // namespace

void SettingGuard::store_or_compare_values(bool has_row, bool is_last_fetch,
                                           ExpressionSource add_expressions) {
  // Each fetch from a cursor is a run, and so is each query of a function.
  const uint64_t previous_run_count = std::exchange(run_count_, get_statement_run_count());
  if (state_ == State::kHasValues && (may_change_settings_ || run_count_ != previous_run_count)) {
    // A changed condition could also accept a row after the last one.
    compare_values(conditions_);
    if (has_row) compare_values(columns_);
  }
  // No function runs between the remaining rows.
  if (is_last_fetch && node_.ps_ProjInfo == nullptr && node_.qual == nullptr) {
    state_ = State::kDisabled;
  }
  if (state_ == State::kInitial) {
    state_ = find_dependencies(add_expressions) ? State::kAnalyzed : State::kDisabled;
    may_change_settings_ = state_ == State::kAnalyzed && find_running_effect() == Effect::kAny;
  }
  if (state_ == State::kAnalyzed) {
    store_values(conditions_);
    store_values(columns_);
    state_ = State::kHasValues;
  }
}

bool SettingGuard::find_dependencies(ExpressionSource add_expressions) {
  const MemoryContextScope scope(node_.state->es_query_cxt);
  StreamedExpressions expressions;
  add_expressions(expressions);
  for (Node* condition : expressions.conditions) add_dependencies(condition, conditions_);
  for (Node* column : expressions.columns) add_dependencies(column, columns_);
  return !conditions_.settings.is_empty() || !conditions_.constants.empty() ||
         !columns_.settings.is_empty() || !columns_.constants.empty();
}

void SettingGuard::add_dependencies(Node* node, Dependencies& dependencies) {
  if (node == nullptr || IsA(node, Var) || IsA(node, Const)) return;
  if (calls_mutable_user_function(node) && is_foldable(node) && !has_executor_parameter(node)) {
    return dependencies.constants.push_back({node});
  }
  dependencies.settings.add_settings(find_node_reads(node));
  has_child(node, [&](Node* child) {
    add_dependencies(child, dependencies);
    return false;
  });
}

void SettingGuard::store_values(Dependencies& dependencies) const {
  dependencies.values = SettingValues(dependencies.settings);
  if (dependencies.constants.empty()) return;
  if (dependencies.memory == nullptr)
    dependencies.memory = make_memory_context(node_.state->es_query_cxt);
  MemoryContextReset(dependencies.memory);
  const MemoryContextScope scope(dependencies.memory);
  for (OpaqueConstant& constant : dependencies.constants) {
    constant.value = try_evaluate(constant.expression);
  }
  dependencies.all_values = SettingValues(SettingSet(kAllSettings));
}

void SettingGuard::compare_values(Dependencies& dependencies) const {
  if (const char* name = dependencies.values.find_changed_setting()) report_change(name);
  if (dependencies.constants.empty()) return;
  const char* name = dependencies.all_values.find_changed_setting();
  if (name == nullptr) return;
  MemoryContext memory = make_memory_context(node_.state->es_query_cxt);
  const absl::Cleanup delete_memory = [&] { MemoryContextDelete(memory); };
  const MemoryContextScope scope(memory);
  for (const OpaqueConstant& constant : dependencies.constants) {
    const Node* value = try_evaluate(constant.expression);
    if (!call_postgres([&] { return equal(value, constant.value); })) report_change(name);
  }
  dependencies.all_values = SettingValues(SettingSet(kAllSettings));
}

Node* SettingGuard::try_evaluate(Node* expression) const {
  // The rollback of the subtransaction must not discard the statement's writes.
  get_write_buffers().flush_all();
  if (node_.ps_ExprContext == nullptr) {
    call_postgres([&] { ExecAssignExprContext(node_.state, &node_); });
  }
  Node* value = nullptr;
  try {
    run_in_subtransaction([&] { value = ConstantFolder(&node_).fold_expression(expression); });
  } catch (const PostgresError& error) {
    // No row may reach `expression`.
    if (!is_evaluation_error(error)) throw;
  }
  return value;
}

void SettingGuard::report_change(const char* setting_name) const {
  const bool is_later_fetch = ActivePortal != nullptr && ActivePortal->queryDesc != nullptr &&
                              ActivePortal->queryDesc->estate == node_.state &&
                              !ActivePortal->atStart;
  call_postgres([&] {
    ereport(
        ERROR,
        errcode(is_later_fetch ? ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE
                               : ERRCODE_FEATURE_NOT_SUPPORTED),
        errmsg("setting \"%s\" changed between two rows of a %s that may read it", setting_name,
               is_later_fetch ? "cursor" : "statement"),
        errdetail("The remaining rows were computed in advance with the previous value."),
        errhint("%s", is_later_fetch
                          ? "Declare the cursor again, or restore the setting before each fetch."
                          : "Read the setting in a VOLATILE function for its current value, or "
                            "in an uncorrelated subquery for its first value."));
  });
  pg_unreachable();
}

}  // namespace mpp
