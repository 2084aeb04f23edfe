#include "execution/join/probe_bounds.h"

#include "execution/join/join_layout.h"

namespace mpp {
namespace {

// A smaller table is built in less time than the search for the bounds may take.
constexpr double kMinBuildRowCount = 50'000;

bool is_plain_integer(TypeId type_id) {
  return type_id != TypeId::kNumeric && type_id != TypeId::kOpaque &&
         get_physical_type(type_id) == PhysicalType::kInt64;
}

// Returns null unless `node` is a scan of a table that this process reads.
std::shared_ptr<const TableSnapshot> find_table(const QueryContext& query, const PlanNode& node) {
  const auto* scan = std::get_if<ScanOperator>(&node.operation);
  if (scan == nullptr) return nullptr;
  const auto table = query.environment.tables.find(scan->get_capture_key());
  return table == query.environment.tables.end() ? nullptr : table->second;
}

}  // namespace

std::vector<size_t> list_bounded_keys(const QueryContext& query, const JoinOperator& join) {
  std::vector<size_t> indexes;
  if (tracks_build_matches(join.kind)) return indexes;
  for (size_t index = 0; index < join.left_keys.size(); ++index) {
    if (is_plain_integer(query.get_type_id(join.left_keys[index])) &&
        is_plain_integer(query.get_type_id(join.right_keys[index]))) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

std::optional<std::pair<const PlanNode*, ColumnId>> find_only_filter_target(const PlanNode& node,
                                                                            ColumnId column_id) {
  std::optional<std::pair<const PlanNode*, ColumnId>> result;
  const auto set_result = [&](const PlanNode& target, ColumnId target_column_id) {
    return !std::exchange(result, std::pair(&target, target_column_id));
  };
  return visit_filter_targets(node, column_id, set_result) ? result : std::nullopt;
}

std::unique_ptr<KeyBoundsFinder> make_bounds_finder(const SliceContext& slice,
                                                    const PlanNode& scan_node, ColumnId column_id,
                                                    double max_row_count) {
  return std::make_unique<KeyBoundsFinder>(slice.get_operator_context(scan_node),
                                           find_table(slice.query, scan_node), column_id,
                                           max_row_count);
}

std::optional<LocalBoundsFilter> LocalBoundsFilter::create(const SliceContext& slice,
                                                           const PlanNode& join_node) {
  const auto& join = std::get<JoinOperator>(join_node.operation);
  const PlanNode& build_node = join_node.children[1];
  if (build_node.estimated_row_count < kMinBuildRowCount) return std::nullopt;
  for (const size_t index : list_bounded_keys(slice.query, join)) {
    const auto probe = find_only_filter_target(join_node.children[0], join.left_keys[index]);
    const auto build = find_only_filter_target(build_node, join.right_keys[index]);
    if (!probe || !build) continue;
    const auto* probe_scan = std::get_if<ScanOperator>(&probe->first->operation);
    const auto build_table = find_table(slice.query, *build->first);
    if (probe_scan == nullptr || !KeyBoundsFinder::has_usable_filter(*probe_scan) || !build_table)
      continue;
    const double row_count =
        std::min<double>(build_node.estimated_row_count, build_table->get_totals().row_count);
    if (row_count < kMinBuildRowCount) continue;
    return LocalBoundsFilter{join.right_keys[index],
                             make_bounds_finder(slice, *probe->first, probe->second,
                                                kMaxProbeRowsPerBuildRow * row_count)};
  }
  return std::nullopt;
}

}  // namespace mpp
