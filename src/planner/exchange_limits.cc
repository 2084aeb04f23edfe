#include "planner/exchange_limits.h"

#include "planner/plan_tree.h"

namespace mpp {
namespace {

constexpr double kToleratedEstimateFactor = 4;
// A repartition has a stream per pair of nodes, so the rows that justify one grow with the nodes.
constexpr double kMinRowsPerSender = 20'000;
// Receiving and grouping or hashing one row costs as much as scanning this many.
constexpr double kScannedRowsPerReceivedRow = 20;

// When the rows of an operator can contribute to the result.
enum class ResultTiming : uint8_t {
  kImmediately,
  // The result has no row before the operator has finished.
  kAfterCompletion,
  // Another branch of an append may produce rows first.
  kUnknown,
};

ResultTiming get_input_timing(PlanNode& node, size_t child_index) {
  if (get_operator<AppendOperator>(node)) return ResultTiming::kUnknown;
  const auto* grouping = get_operator<AggregateOperator>(node);
  const bool is_consumed_first =
      (grouping != nullptr && !grouping->is_partial) || get_operator<WindowOperator>(node) ||
      get_operator<SortOperator>(node) || (get_operator<JoinOperator>(node) && child_index == 1);
  return is_consumed_first ? ResultTiming::kAfterCompletion : ResultTiming::kImmediately;
}

class LimitAssignment {
 public:
  explicit LimitAssignment(const OptimizerInput& input) : input_(input) {}

  // Returns the estimated rows that the scans below `node` read.
  double finish_limits(PlanNode& node, ResultTiming timing) {
    double scanned_row_count = get_operator<ScanOperator>(node) ? node.estimated_row_count : 0;
    for (size_t index = 0; index < node.children.size(); ++index) {
      scanned_row_count += finish_limits(node.children[index], timing == ResultTiming::kImmediately
                                                                   ? get_input_timing(node, index)
                                                                   : timing);
    }
    has_unknown_timing_ |= timing == ResultTiming::kUnknown;
    auto* exchange = get_operator<ExchangeOperator>(node);
    if (exchange == nullptr || exchange->max_row_count == 0) return scanned_row_count;
    const double total_count =
        std::max(static_cast<double>(exchange->max_row_count),
                 scanned_row_count / input_.node_count / kScannedRowsPerReceivedRow);
    const bool is_avoided = exchange->kind == ExchangeKind::kBroadcast
                                ? input_.options.avoids_broadcasts
                                : input_.options.avoids_gathers;
    const bool can_restart =
        timing == ResultTiming::kAfterCompletion && input_.options.can_restart && !is_avoided;
    exchange->max_row_count =
        can_restart
            ? static_cast<uint64_t>(std::max(total_count / input_.node_count, kMinRowsPerSender))
            : 0;
    return scanned_row_count;
  }

  [[nodiscard]] ResultTiming get_shared_plan_timing() const {
    return has_unknown_timing_ ? ResultTiming::kUnknown : ResultTiming::kAfterCompletion;
  }

 private:
  const OptimizerInput& input_;
  bool has_unknown_timing_ = false;
};

bool waits_for_other_nodes(PlanNode& node) {
  return get_operator<ExchangeOperator>(node) || find_scanned_plan_index(node) ||
         std::ranges::any_of(node.children, waits_for_other_nodes);
}

// Returns whether `node` is a join that may skip an exchange of its probe side on some nodes only,
// because they have no build rows.
bool may_skip_exchange(PlanNode& node) {
  using enum JoinKind;
  const auto* join = get_operator<JoinOperator>(node);
  if (join == nullptr || contains(std::array{kLeft, kFull, kAnti, kSingle, kMark}, join->kind)) {
    return false;
  }
  const auto* exchange = get_operator<ExchangeOperator>(node.children[1]);
  const auto* scan = get_operator<ScanOperator>(node.children[1]);
  const bool has_all_build_rows =
      (exchange != nullptr && exchange->kind == ExchangeKind::kBroadcast) ||
      (scan != nullptr && scan->is_replicated);
  return !has_all_build_rows && waits_for_other_nodes(node.children[0]);
}

// `is_consumed_first`: an operator above `node` in its slice reads all its input before it emits.
bool find_skipped_exchange(PlanNode& node, bool is_on_nodes, bool is_consumed_first) {
  if (const auto* exchange = get_operator<ExchangeOperator>(node)) {
    // Such a receiver waits for all senders.
    if (is_consumed_first || !exchange->merge_keys.empty()) return false;
    is_on_nodes = exchange->senders.front() != kCoordinatorIndex;
  }
  if (is_on_nodes && is_consumed_first && may_skip_exchange(node)) return true;
  for (size_t index = 0; index < node.children.size(); ++index) {
    const bool is_blocking = get_input_timing(node, index) == ResultTiming::kAfterCompletion;
    if (find_skipped_exchange(node.children[index], is_on_nodes,
                              is_consumed_first || is_blocking)) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool may_emit_rows_early(QueryPlan& plan) { return find_skipped_exchange(plan.root, false, false); }

void propose_row_limit(PlanNode& node, double min_row_count) {
  auto* exchange = get_operator<ExchangeOperator>(node);
  if (exchange == nullptr || exchange->senders.front() != kShardNodes) return;
  exchange->max_row_count = static_cast<uint64_t>(std::clamp(
      std::max(min_row_count, kToleratedEstimateFactor * node.estimated_row_count), 1.0, 1e18));
}

void finish_row_limits(QueryPlan& plan, const OptimizerInput& input) {
  LimitAssignment assignment(input);
  assignment.finish_limits(plan.root, ResultTiming::kImmediately);
  for (SharedPlan& shared : plan.shared_plans) {
    assignment.finish_limits(shared.root, assignment.get_shared_plan_timing());
  }
}

bool has_streaming_append(PlanNode& node) {
  for (size_t index = 0; index < node.children.size(); ++index) {
    const ResultTiming timing = get_input_timing(node, index);
    if (timing == ResultTiming::kUnknown ||
        (timing == ResultTiming::kImmediately && has_streaming_append(node.children[index]))) {
      return true;
    }
  }
  return false;
}

void remove_row_limits(QueryPlan& plan) {
  visit_roots(plan, [](PlanNode& root) {
    visit_plan(root, [](PlanNode& node) {
      if (auto* exchange = get_operator<ExchangeOperator>(node)) exchange->max_row_count = 0;
    });
  });
}

bool has_row_limits(QueryPlan& plan) {
  bool result = false;
  visit_roots(plan, [&](PlanNode& root) {
    visit_plan(root, [&](PlanNode& node) {
      const auto* exchange = get_operator<ExchangeOperator>(node);
      result |= exchange != nullptr && exchange->max_row_count > 0;
    });
  });
  return result;
}

}  // namespace mpp
