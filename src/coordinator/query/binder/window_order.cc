#include "coordinator/query/binder/window_order.h"

#include "coordinator/query/binder/bound_query.h"
#include "coordinator/query/binder/implied_order.h"
#include "coordinator/query/binder/plan_copy.h"
#include "coordinator/query/binder/repeatable_order.h"

namespace mpp {
namespace {

bool is_peer_rank(const WindowFunction& function) {
  using enum WindowFunctionKind;
  return contains(std::array{kRank, kDenseRank, kPercentRank, kCumeDist}, function.kind);
}

bool has_whole_partition_frame(const WindowOperator& window) {
  return (window.frame_start.kind == FrameBoundKind::kUnbounded &&
          window.frame_end.kind == FrameBoundKind::kUnbounded) ||
         (window.frame_unit != FrameUnit::kRows && window.order_keys.empty());
}

// Returns whether the function's result depends on the order among peers.
bool is_positional(const WindowOperator& window, const WindowFunction& function) {
  if (function.kind != WindowFunctionKind::kAggregate) return !is_peer_rank(function);
  return window.frame_unit == FrameUnit::kRows && !has_whole_partition_frame(window);
}

// Returns whether the function's result depends on which rows are peers.
bool reads_peers(const WindowOperator& window, const WindowFunction& function) {
  using enum WindowFunctionKind;
  if (contains(std::array{kRowNumber, kNtile, kLag, kLead}, function.kind)) return false;
  constexpr std::array kPositionalParts{FramePart::kAll, FramePart::kBeforeRow,
                                        FramePart::kAfterRow};
  if (is_peer_rank(function) || !contains(kPositionalParts, function.frame_part)) return true;
  const bool reads_first_row = function.kind == kFirstValue &&
                               window.frame_start.kind == FrameBoundKind::kUnbounded &&
                               window.frame_end.kind != FrameBoundKind::kPreceding;
  return window.frame_unit != FrameUnit::kRows && !has_whole_partition_frame(window) &&
         !reads_first_row;
}

// Returns the order in which PostgreSQL emits the rows of `window`. Merging the partitions of all
// nodes is worth its cost only if the query `has_limit`, whose rows then depend on it.
std::vector<SortKey> define_window_order(QueryPlan& plan, WindowOperator& window, bool has_limit) {
  std::vector<SortKey> order;
  for (const ColumnId key : window.partition_keys) {
    if (!has_limit || plan.column_types[key].id == TypeId::kOpaque) return {};
    order.push_back({key});
  }
  if (window.order_keys.empty() ? !has_positional_function(window)
                                : is_window_repeatable(plan, window)) {
    order.insert(order.end(), window.order_keys.begin(), window.order_keys.end());
  } else {
    // The functions' results show how the window has ordered its peers.
    order.push_back({add_row_number(plan, window)});
  }
  return order;
}

}  // namespace

bool has_positional_function(const WindowOperator& window) {
  return std::ranges::any_of(window.functions, std::bind_front(is_positional, std::cref(window)));
}

ColumnId add_row_number(QueryPlan& plan, WindowOperator& window) {
  const auto existing =
      std::ranges::find(window.functions, WindowFunctionKind::kRowNumber, &WindowFunction::kind);
  if (existing != window.functions.end()) return existing->column_id;
  window.functions.push_back({plan.add_column(kInt64Type), WindowFunctionKind::kRowNumber});
  return window.functions.back().column_id;
}

void sort_window_clauses(std::vector<WindowClause*>& clauses) {
  std::ranges::stable_sort(clauses, std::greater(), [](const WindowClause* clause) {
    std::vector<std::tuple<Index, Oid, bool>> keys;
    for (const List* list : {clause->partitionClause, clause->orderClause}) {
      foreach_node(SortGroupClause, key, list) {
        append_unique(keys, std::tuple(key->tleSortGroupRef, key->sortop, key->nulls_first));
      }
    }
    return keys;
  });
}

// Returns the order of the input within each partition, if that refines the window's own order.
std::vector<SortKey> WindowSequence::find_peer_order(const WindowOperator& window) const {
  const auto remove_partition_keys = [&](std::vector<SortKey> keys) {
    std::erase_if(
        keys, [&](const SortKey& key) { return contains(window.partition_keys, key.column_id); });
    return keys;
  };
  // PostgreSQL sorts again if the input does not start with the partition keys.
  const size_t key_count = std::min(window.partition_keys.size(), full_order_.size());
  if (!window.order_keys.empty() &&
      !remove_partition_keys({full_order_.data(), full_order_.data() + key_count}).empty()) {
    return {};
  }
  std::vector<SortKey> order = remove_partition_keys(full_order_);
  const std::vector<SortKey> own_order = remove_partition_keys(window.order_keys);
  if (std::ranges::mismatch(own_order, order).in1 != own_order.end()) order.clear();
  return order;
}

void WindowSequence::add_window(PlanNode& node, WindowOperator window, bool is_last) {
  const bool is_first = std::exchange(is_first_, false);
  std::vector<SortKey> peer_order = find_peer_order(window);
  if (tie_columns_ && has_positional_function(window)) {
    if (peer_order.empty()) peer_order = window.order_keys;
    append_repeatable_order(plan_, node, *tie_columns_, peer_order);
  }
  if (peer_order.empty() || peer_order == window.order_keys) {
    return add_operator(node, std::move(window), is_last);
  }
  // The rounding of a float sum also shows the order of a sorted subquery.
  if (!has_positional_function(window) && !(is_first && window.order_keys.empty())) {
    const bool keeps_order = window.partition_keys.empty();
    if (!keeps_order && has_limit_) row_order_ = define_window_order(plan_, window, true);
    if (!keeps_order && !has_limit_) row_order_.clear();
    node = make_node(std::move(window), std::move(node));
    return;
  }
  // The further keys would split the peer groups, so the functions that read those get an operator
  // of their own.
  WindowOperator ordered = window;
  WindowOperator peers = window;
  const auto reads_own_peers = std::bind_front(reads_peers, std::cref(window));
  std::erase_if(ordered.functions, reads_own_peers);
  std::erase_if(peers.functions, std::not_fn(reads_own_peers));
  if (has_positional_function(peers)) {
    throw UnsupportedQuery("a frame of peers that takes its order from a subquery or a window");
  }
  if (!peers.functions.empty()) node = make_node(std::move(peers), std::move(node));
  if (ordered.frame_unit != FrameUnit::kRows) {
    ordered.frame_unit = FrameUnit::kRows;
    ordered.frame_start = ordered.frame_end = {FrameBoundKind::kUnbounded};
  }
  ordered.order_keys = std::move(peer_order);
  add_operator(node, std::move(ordered), is_last);
}

void WindowSequence::add_operator(PlanNode& node, WindowOperator window, bool is_last) {
  row_order_ = define_window_order(plan_, window, has_limit_);
  full_order_.clear();
  for (const ColumnId key : window.partition_keys) full_order_.push_back({key});
  full_order_.insert(full_order_.end(), window.order_keys.begin(), window.order_keys.end());
  if (!is_last && has_positional_function(window)) {
    full_order_.push_back({add_row_number(plan_, window)});
  }
  node = make_node(std::move(window), std::move(node));
}

}  // namespace mpp
