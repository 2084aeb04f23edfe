#pragma once

// PostgreSQL evaluates the windows of a query one after another, and sorts only where the rows are
// not in a window's order yet. Such a window sees its peers in the order of its input. The engine's
// sorts are not stable, so the binder states that order as further sort keys.

#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/query/binder/plan_builder.h"

namespace mpp {

// Returns whether the result of a function of `window` depends on the order among peers.
bool has_positional_function(const WindowOperator& window);

// Returns the column of the row_number() of `window`, and adds that function if it is missing.
ColumnId add_row_number(QueryPlan& plan, WindowOperator& window);

// Sorts `clauses` into the order in which PostgreSQL evaluates them.
void sort_window_clauses(std::vector<WindowClause*>& clauses);

// Adds the windows of one query to a plan, in PostgreSQL's order.
class WindowSequence {
 public:
  // `row_order` is that of the input, and is updated to that of each window's output.
  WindowSequence(QueryPlan& plan, std::vector<SortKey>& row_order, bool has_limit)
      : plan_(plan), row_order_(row_order), full_order_(row_order), has_limit_(has_limit) {}

  // Makes the windows order the peers that remain tied by the values of `columns`.
  void set_tie_columns(std::vector<ColumnId> columns) { tie_columns_ = std::move(columns); }
  // Throws UnsupportedQuery if a function reads both the peer groups and the order within them.
  void add_window(PlanNode& node, WindowOperator window, bool is_last);

 private:
  [[nodiscard]] std::vector<SortKey> find_peer_order(const WindowOperator& window) const;
  void add_operator(PlanNode& node, WindowOperator window, bool is_last);

  QueryPlan& plan_;
  std::vector<SortKey>& row_order_;
  // As `row_order_`, but also where restoring it is not worth the cost.
  std::vector<SortKey> full_order_;
  const bool has_limit_;
  bool is_first_ = true;
  std::optional<std::vector<ColumnId>> tie_columns_;
};

}  // namespace mpp
