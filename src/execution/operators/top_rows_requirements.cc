#include "execution/operators/top_rows_requirements.h"

#include "execution/operators/operators.h"
#include "execution/scan/scan_filter.h"

namespace mpp {
namespace {

// Bounds the memory of a scan's threshold, at 16 bytes per row.
constexpr int64_t kMaxRowCount = 200'000;

std::vector<TopRowsRequirement> list_input_requirements(const PlanNode& node) {
  if (const auto* sort = std::get_if<SortOperator>(&node.operation)) {
    const int64_t row_count = sort->row_limit.value_or(0);
    if (row_count <= 0 || row_count > kMaxRowCount || sort->keys.empty() ||
        sort->keys.front().collation) {
      return {};
    }
    return {{sort->keys.front(), static_cast<size_t>(row_count), sort->keys.size() > 1}};
  }
  const auto* aggregation = std::get_if<AggregateOperator>(&node.operation);
  if (aggregation == nullptr || !aggregation->keys.empty()) return {};
  std::vector<TopRowsRequirement> requirements;
  for (const Aggregate& aggregate : aggregation->aggregates) {
    const bool is_maximum = aggregate.function == AggregateFunction::kMax;
    if ((!is_maximum && aggregate.function != AggregateFunction::kMin) || aggregate.filter ||
        aggregate.collation) {
      return {};
    }
    requirements.push_back({{aggregate.argument.value(), is_maximum}, 1});
  }
  return requirements;
}

}  // namespace

std::vector<TopRowsRequirement> derive_top_rows_requirements(const PlanNode& node) {
  std::vector<TopRowsRequirement> requirements = list_input_requirements(node);
  for (TopRowsRequirement& requirement : requirements) {
    const PlanNode* input = &node.children.front();
    while (const auto* project = std::get_if<ProjectOperator>(&input->operation)) {
      const auto column_id = find_projected_column(*project, requirement.key.column_id);
      if (!column_id) return {};
      requirement.key.column_id = *column_id;
      input = &input->children.front();
    }
    const auto* scan = std::get_if<ScanOperator>(&input->operation);
    if (scan == nullptr) return {};
    const ScanColumn& column = scan->columns[find_column_index(*scan, requirement.key.column_id)];
    if (!has_comparable_bounds(column.schema.type.id)) return {};
  }
  return requirements;
}

}  // namespace mpp
