// Creation of physical operators from plan nodes.

#include <utility>

#include "execution/exchange/exchange.h"
#include "execution/group_join/group_join.h"
#include "execution/join/hash_join.h"
#include "execution/load/load_operators.h"
#include "execution/operators/operators.h"
#include "execution/operators/shared_rows.h"
#include "execution/pipeline/pipeline.h"

namespace mpp {
namespace {

template <typename... Operators>
bool is_operator(const PlanNode& node) {
  return (std::holds_alternative<Operators>(node.operation) || ...);
}

std::unique_ptr<PhysicalOperator> make_operator(const SliceContext& slice, const PlanNode& node,
                                                InputRequirements requirements) {
  auto* factory = make_streaming_operator;
  const auto* aggregate = std::get_if<AggregateOperator>(&node.operation);
  // An aggregation without keys must emit exactly one row. A transform has one instance per task,
  // so only a blocking operator can ensure that.
  const bool is_streaming_aggregate =
      aggregate && aggregate->is_partial && !aggregate->keys.empty();
  if (is_operator<ScanOperator, ValuesOperator, PostgresScanOperator>(node)) {
    factory = make_leaf_operator;
  } else if (aggregate && aggregate->group_join) {
    factory = make_group_join;
  } else if (is_operator<AggregateOperator, SortOperator, WindowOperator>(node) &&
             !is_streaming_aggregate) {
    factory = make_blocking_operator;
  } else if (is_operator<JoinOperator>(node)) {
    factory = make_hash_join;
  } else if (is_operator<AppendOperator>(node)) {
    factory = make_append_operator;
  } else if (is_operator<ExchangeOperator>(node)) {
    factory = make_exchange_receiver;
  } else if (is_operator<SharedScanOperator>(node)) {
    factory = make_shared_scan;
  } else if (is_operator<CopyScanOperator>(node)) {
    factory = make_copy_scan;
  } else if (is_operator<ClaimOperator>(node)) {
    factory = make_claim_operator;
  } else if (is_operator<WriteOperator>(node)) {
    factory = make_write_operator;
  } else if (is_operator<ExportOperator>(node)) {
    factory = make_export_operator;
  } else if (is_operator<EncodeOperator>(node)) {
    factory = make_encode_operator;
  }
  return factory(slice, node, std::move(requirements));
}

void close_receivers(const SliceContext& slice, const PlanNode& node) {
  if (is_operator<ExchangeOperator>(node)) return close_exchange_receiver(slice, node);
  if (find_scanned_plan_index(node)) return close_shared_scan(slice, node);
  for (const PlanNode& child : node.children) close_receivers(slice, child);
}

}  // namespace

void PlanInput::open(InputRequirements requirements) { requirements_ = std::move(requirements); }

std::optional<Pipeline> PlanInput::get_next_pipeline() {
  if (is_closed_) return std::nullopt;
  if (!operator_) {
    // If this throws, the children of the partly constructed operator have closed themselves.
    is_closed_ = true;
    operator_ = make_operator(slice_, node_, std::move(*requirements_));
    is_closed_ = false;
  }
  std::optional<Pipeline> pipeline = operator_->get_next_pipeline();
  if (!pipeline) {
    close();
  } else if (!pipeline->has_sink()) {
    pipeline->steps.back().row_owners.push_back(&slice_.get_counters(node_));
  }
  return pipeline;
}

void PlanInput::close() {
  if (std::exchange(is_closed_, true)) return;
  // The senders of a failed query are stopped by its cancellation.
  if (!operator_ && !slice_.query.evaluation.is_cancelled) close_receivers(slice_, node_);
  operator_.reset();
}

bool can_apply_join_filter(const PlanNode& node, ColumnId column_id) {
  return visit_filter_targets(
      node, column_id,
      [](const PlanNode& target, ColumnId /*column_id*/) {
        return is_operator<ScanOperator>(target);
      },
      AppendBranches::kAny);
}

bool visit_filter_targets(const PlanNode& node, ColumnId column_id,
                          absl::FunctionRef<bool(const PlanNode&, ColumnId)> visit,
                          AppendBranches branches) {
  const auto can_child_apply = [&](size_t child_index, ColumnId child_column_id) {
    const PlanNode& child = node.children[child_index];
    return contains_column(child.output_columns, child_column_id) &&
           visit_filter_targets(child, child_column_id, visit, branches);
  };
  if (node.children.empty() || is_operator<ExchangeOperator>(node)) return visit(node, column_id);
  // An aggregate emits no column of its child apart from the keys.
  if (is_operator<FilterOperator, ExpandOperator, UnnestOperator, AggregateOperator>(node)) {
    return can_child_apply(0, column_id);
  }
  if (const auto* project = std::get_if<ProjectOperator>(&node.operation)) {
    const std::optional<ColumnId> child_column_id = find_projected_column(*project, column_id);
    return child_column_id && can_child_apply(0, *child_column_id);
  }
  if (const auto* join = std::get_if<JoinOperator>(&node.operation)) {
    // Removing rows from a NULL-extended side would replace them with NULL-extended rows.
    const JoinKind kind = join->kind;
    return (kind != JoinKind::kRight && kind != JoinKind::kFull && can_child_apply(0, column_id)) ||
           (kind != JoinKind::kLeft && kind != JoinKind::kFull && kind != JoinKind::kSingle &&
            can_child_apply(1, column_id));
  }
  if (const auto* sort = std::get_if<SortOperator>(&node.operation)) {
    return !sort->row_limit && can_child_apply(0, column_id);
  }
  if (const auto* window = std::get_if<WindowOperator>(&node.operation)) {
    return contains_column(window->partition_keys, column_id) && can_child_apply(0, column_id);
  }
  if (const auto* filter = std::get_if<RankFilterOperator>(&node.operation)) {
    return contains_column(filter->partition_keys, column_id) && can_child_apply(0, column_id);
  }
  if (const auto* append = std::get_if<AppendOperator>(&node.operation)) {
    const size_t column_index = find_column_index(append->columns, column_id);
    const bool is_one_sufficient = branches == AppendBranches::kAny;
    for (size_t index = 0; index < node.children.size(); ++index) {
      if (can_child_apply(index, append->child_columns[index][column_index]) == is_one_sufficient)
        return is_one_sufficient;
    }
    return !is_one_sufficient;
  }
  return false;
}

}  // namespace mpp
