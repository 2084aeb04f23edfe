// The parts of bind_relation() that apply only to a change scan; see changes/change_clause.h.

#include "coordinator/query/binder/binder.h"

namespace mpp {

std::optional<TableHistory> Binder::resolve_history(const RangeTblEntry& entry,
                                                    const List* member_oids) {
  if (!is_change_scan(entry)) return std::nullopt;
  const List* arguments = as<List>(folder_.fold_expression(entry.tablesample->args));
  if (!execution_) return std::nullopt;
  return TableHistory(decode_change_clause(arguments), member_oids,
                      execution_->plan_state->state->es_snapshot);
}

ColumnId Binder::add_deletion_flag(PlanNode& node) {
  auto& scan = std::get<ScanOperator>(node.operation);
  const ColumnId sign_column =
      add_column(kInt64Type, bound_.tables[scan.table_index].alias.c_str(), "sign");
  scan.columns.push_back({sign_column, {kChangeSignColumn, kInt64Type}});
  return project_expression(
      plan_, node,
      make_comparison(Comparison::kLess, make_column(plan_, sign_column), make_int64(0)));
}

}  // namespace mpp
