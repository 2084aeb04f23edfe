#pragma once

#include <string>
#include <utility>
#include <vector>

#include "coordinator/query/binder/bound_query.h"

namespace mpp {

struct OperatorDescription {
  // Such as "Hash Join" or "Scan".
  std::string name;
  // Scans only.
  std::string relation_name;
  std::string alias;
  // Labels and texts, such as ("Filter", "(s.piece_count > 3)").
  std::vector<std::pair<const char*, std::string>> details;
};

// Renders the operators of one plan for EXPLAIN. Methods throw PostgresError.
class PlanDescriber {
 public:
  // With `are_constants_hidden`, every constant is shown as a question mark.
  PlanDescriber(const BoundQuery& bound, const QueryPlan& plan, bool are_constants_hidden);

  [[nodiscard]] OperatorDescription describe_operator(const PlanNode& node) const;

 private:
  void name_columns(const PlanNode& node);
  [[nodiscard]] std::string format_expression(const Expression& expression) const;
  [[nodiscard]] std::string format_conjunction(const std::vector<Expression>& conjuncts) const;
  [[nodiscard]] std::string format_columns(const std::vector<ColumnId>& columns) const;
  [[nodiscard]] std::string format_sort_keys(const std::vector<SortKey>& keys) const;
  [[nodiscard]] OperatorDescription describe_join(const JoinOperator& join) const;

  const BoundQuery& bound_;
  const bool are_constants_hidden_;
  // By ColumnId. A computed column is shown as its definition.
  std::vector<std::string> column_names_;
};

// Returns "coordinator", a node's name, or the number of data nodes.
std::string describe_location(const QueryPlan& plan, const std::vector<NodeIndex>& node_indexes);

}  // namespace mpp
