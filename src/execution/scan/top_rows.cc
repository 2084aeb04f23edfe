#include "execution/scan/top_rows.h"

#include "execution/operators/operators.h"
#include "execution/scan/scan_filter.h"

namespace mpp {
namespace {

// Bounds the memory of a threshold, at 16 bytes per row.
constexpr int64_t kMaxRowCount = 200'000;
constexpr Int128 kLastRank = Int128{1} << 64;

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
    if ((!is_maximum && aggregate.function != AggregateFunction::kMin) || aggregate.filter) {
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

TopRowsThreshold::TopRowsThreshold(const ScanOperator& scan, const TopRowsRequirement& requirement)
    : requirement_(requirement),
      column_index_(find_column_index(scan, requirement.key.column_id)),
      column_number_(scan.columns[column_index_].schema.column_number),
      // Unequal values of the other types can have equal order keys.
      are_ties_needed_(requirement.are_ties_needed ||
                       get_physical_type(scan.columns[column_index_].schema.type.id) !=
                           PhysicalType::kInt64) {}

TopRowsThreshold::Rank TopRowsThreshold::get_null_rank() const {
  return requirement_.key.are_nulls_first ? -kLastRank : kLastRank;
}

TopRowsThreshold::Rank TopRowsThreshold::get_best_rank(const ColumnBounds& bounds) const {
  if (bounds.range.min > bounds.range.max) return get_null_rank();
  const Rank rank = requirement_.key.is_descending ? ~bounds.range.max : bounds.range.min;
  return bounds.has_nulls ? std::min(rank, get_null_rank()) : rank;
}

bool TopRowsThreshold::is_rank_needed(Rank rank) const {
  const std::scoped_lock lock(mutex_);
  return ranks_.size() < requirement_.row_count || rank < ranks_.top() ||
         (are_ties_needed_ && rank == ranks_.top());
}

void TopRowsThreshold::add_emitted_rows(const Vector& values) {
  const Vector flat = flatten_vector(values);
  const Rank best_rank = get_best_rank(compute_column_bounds(column_number_, flat));
  const std::scoped_lock lock(mutex_);
  const auto is_improvement = [this](Rank rank) {
    return ranks_.size() < requirement_.row_count || rank < ranks_.top();
  };
  if (!is_improvement(best_rank)) return;
  const std::vector<int64_t> keys = compute_order_keys(flat);
  const bool is_descending = requirement_.key.is_descending;
  for (size_t index = 0; index < keys.size(); ++index) {
    // Rows often ascend, and the heap changes least if the best ones come first.
    const size_t row = is_descending ? keys.size() - 1 - index : index;
    const Rank value_rank = is_descending ? ~keys[row] : keys[row];
    const Rank rank = flat.nulls && flat.nulls[row] != 0 ? get_null_rank() : value_rank;
    if (!is_improvement(rank)) continue;
    ranks_.push(rank);
    if (ranks_.size() > requirement_.row_count) ranks_.pop();
  }
}

}  // namespace mpp
