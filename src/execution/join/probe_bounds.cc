#include "execution/join/probe_bounds.h"

#include "execution/join/join_layout.h"
#include "execution/operators/shared_rows.h"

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

ProbeBoundsFinder::ProbeBoundsFinder(const SliceContext& slice, const PlanNode& scan_node,
                                     ColumnId column_id, double max_row_count)
    : stored_finder_(slice.get_operator_context(scan_node), find_table(slice.query, scan_node),
                     column_id, max_row_count),
      difference_(find_scanned_rows(slice.query, scan_node)),
      column_index_(find_column_index(std::get<ScanOperator>(scan_node.operation), column_id)) {}

ReadResult ProbeBoundsFinder::advance() {
  if (!bounds_) {
    if (!stored_finder_.advance()) return ReadResult::kBatch;
    bounds_ = stored_finder_.get_bounds();
  }
  if (difference_ == nullptr) return ReadResult::kFinished;
  for (size_t index = 0;; ++index) {
    Batch batch;
    const ReadResult result = difference_->read_batch(index, batch);
    if (result != ReadResult::kBatch) return result;
    bounds_ = unite_ranges(
        *bounds_,
        compute_range(flatten_vector(batch.columns[column_index_])).value_or(kEmptyRange));
  }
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
    return LocalBoundsFilter{join.right_keys[index], std::make_unique<ProbeBoundsFinder>(
                                                         slice, *probe->first, probe->second,
                                                         kMaxProbeRowsPerBuildRow * row_count)};
  }
  return std::nullopt;
}

}  // namespace mpp
