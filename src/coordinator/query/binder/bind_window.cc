#include <ranges>

#include "coordinator/query/binder/aggregate_expansion.h"
#include "coordinator/query/binder/binder.h"
#include "coordinator/query/binder/opaque_types.h"
#include "coordinator/query/binder/repeatable_order.h"
#include "coordinator/query/binder/window_order.h"
#include "postgres/datum_conversion.h"

extern "C" {
#include "catalog/pg_type.h"
#include "datatype/timestamp.h"
#include "optimizer/optimizer.h"
#include "utils/fmgroids.h"
}

namespace mpp {
namespace {

constexpr std::pair<std::string_view, WindowFunctionKind> kWindowFunctions[] = {
    {"row_number", WindowFunctionKind::kRowNumber},
    {"rank", WindowFunctionKind::kRank},
    {"dense_rank", WindowFunctionKind::kDenseRank},
    {"percent_rank", WindowFunctionKind::kPercentRank},
    {"cume_dist", WindowFunctionKind::kCumeDist},
    {"ntile", WindowFunctionKind::kNtile},
    {"lag", WindowFunctionKind::kLag},
    {"lead", WindowFunctionKind::kLead},
    {"first_value", WindowFunctionKind::kFirstValue},
    {"last_value", WindowFunctionKind::kLastValue},
    {"nth_value", WindowFunctionKind::kNthValue}};

// Returns the parts of the frame that EXCLUDE leaves, in row order.
std::vector<FramePart> list_frame_parts(const WindowClause& clause) {
  using enum FramePart;
  switch (clause.frameOptions & FRAMEOPTION_EXCLUSION) {
    case FRAMEOPTION_EXCLUDE_CURRENT_ROW:
      return {kBeforeRow, kAfterRow};
    case FRAMEOPTION_EXCLUDE_GROUP:
      return {kBeforePeers, kAfterPeers};
    case FRAMEOPTION_EXCLUDE_TIES:
      return {kBeforePeers, kRow, kAfterPeers};
    default:
      return {kAll};
  }
}

class WindowPrimitiveBuilder final : public PrimitiveBuilder {
 public:
  using DefineColumn = absl::FunctionRef<ColumnId(Expression)>;

  WindowPrimitiveBuilder(QueryPlan& plan, WindowOperator& window, std::span<const FramePart> parts,
                         std::optional<Expression> filter, DefineColumn define)
      : plan_(plan), window_(window), parts_(parts), filter_(std::move(filter)), define_(define) {}

  Expression add_primitive(AggregateFunction function, std::optional<Expression> argument,
                           Type result_type) override {
    if (function == AggregateFunction::kMoments && parts_.size() > 1) {
      throw UnsupportedQuery("a float variance of a frame with EXCLUDE");
    }
    WindowFunction primitive{.kind = WindowFunctionKind::kAggregate,
                             .aggregate_function = function};
    if (argument) {
      if (filter_ && can_raise_error(*argument)) argument = make_conditional(*filter_, *argument);
      primitive.arguments.push_back(define_(std::move(*argument)));
    }
    if (filter_) primitive.filter = define_(*filter_);
    Expression result;
    for (const FramePart& part : parts_) {
      primitive.column_id = plan_.add_column(result_type);
      primitive.frame_part = part;
      window_.functions.push_back(primitive);
      Expression value = make_column(plan_, primitive.column_id);
      result = &part == &parts_.front() ? value : combine_aggregates(function, result, value);
    }
    return result;
  }

 private:
  QueryPlan& plan_;
  WindowOperator& window_;
  std::span<const FramePart> parts_;
  std::optional<Expression> filter_;
  DefineColumn define_;
};

// Returns the length of `interval` in the unit of the order key, or -1 if it has no fixed length.
int64_t convert_interval(const Interval& interval, TypeId order_type_id) {
  constexpr int32_t kMaxDayCount = 1'000'000;
  if (interval.month != 0 || interval.day < 0 || interval.day > kMaxDayCount || interval.time < 0 ||
      interval.time > kMaxDayCount * USECS_PER_DAY) {
    return -1;
  }
  if (order_type_id == TypeId::kDate && interval.time == 0) return interval.day;
  // In a time zone, a day is not always 24 hours long.
  if (order_type_id == TypeId::kTimestamp ||
      (order_type_id == TypeId::kTimestampTz && interval.day == 0)) {
    return interval.day * USECS_PER_DAY + interval.time;
  }
  return -1;
}

}  // namespace

FrameBound Binder::bind_frame_bound(const WindowClause& clause, bool is_start, Type order_type) {
  const auto has_option = [&](int start_option, int end_option) {
    return (clause.frameOptions & (is_start ? start_option : end_option)) != 0;
  };
  if (has_option(FRAMEOPTION_START_CURRENT_ROW, FRAMEOPTION_END_CURRENT_ROW)) {
    return {FrameBoundKind::kCurrentRow};
  }
  if (!has_option(FRAMEOPTION_START_OFFSET, FRAMEOPTION_END_OFFSET)) return {};
  FrameBound bound{has_option(FRAMEOPTION_START_OFFSET_PRECEDING, FRAMEOPTION_END_OFFSET_PRECEDING)
                       ? FrameBoundKind::kPreceding
                       : FrameBoundKind::kFollowing};
  // Whether the engine can run a query must not depend on a parameter's value, so only a constant
  // offset is supported.
  const auto* constant = as<Const>(call_postgres([&] {
    return eval_const_expressions(nullptr, is_start ? clause.startOffset : clause.endOffset);
  }));
  bound.offset = -1;
  if (IsA(constant, Const) && !constant->constisnull) {
    const Type type = get_engine_type(constant->consttype, -1);
    if (is_integer(type.id) &&
        (is_integer(order_type.id) || (clause.frameOptions & FRAMEOPTION_RANGE) == 0)) {
      bound.offset = std::get<int64_t>(DatumConverter(type).to_value(constant->constvalue, false));
    } else if (type.id == TypeId::kInterval) {
      bound.offset =
          convert_interval(*as<Interval>(DatumGetPointer(constant->constvalue)), order_type.id);
    }
  }
  if (bound.offset < 0) {
    throw UnsupportedQuery("a window frame offset that is not a literal of a fixed length");
  }
  return bound;
}

void Binder::bind_windows(List* targets, Scope& scope) {
  std::vector<WindowFunc*> functions;
  visit_descendants(targets, [&](Node* node, Index depth) {
    if (depth == 0 && IsA(node, WindowFunc)) functions.push_back(as<WindowFunc>(node));
  });
  std::vector<WindowClause*> clauses;
  foreach_node(WindowClause, clause, scope.query->windowClause) {
    if (contains(functions | std::views::transform(&WindowFunc::winref), clause->winref)) {
      clauses.push_back(clause);
    }
  }
  sort_window_clauses(clauses);
  WindowSequence sequence(plan_, scope.row_order, scope.query->limitCount != nullptr);
  if (is_order_repeatable()) {
    if (contains(functions | std::views::transform(&WindowFunc::winfnoid), Oid{F_ANY_VALUE})) {
      throw UnsupportedQuery("any_value over a window in a stable function");
    }
    sequence.set_tie_columns(list_read_columns(targets, scope));
    bound_.has_value_order = true;
  }
  std::vector<ColumnId> partition_keys;
  // Windows with equal keys get equal columns.
  absl::flat_hash_map<Index, ColumnId> partition_key_by_reference;
  absl::flat_hash_map<std::tuple<Index, Oid, bool>, SortKey> order_key_by_clause;
  for (const WindowClause* clause : clauses) {
    const std::vector<FramePart> parts = list_frame_parts(*clause);
    WindowOperator window;
    std::vector<NamedExpression> projection;
    const auto define = [&](Expression value) {
      return define_local_column(scope, std::move(value), projection);
    };
    foreach_node(SortGroupClause, key, clause->partitionClause) {
      Node* expression = get_clause_expression(*key, targets);
      require_grouping_key(*key, exprType(expression), exprCollation(expression));
      const auto [entry, is_new] = partition_key_by_reference.try_emplace(key->tleSortGroupRef);
      if (is_new) entry->second = define(get_grouping_key(bind_window_key(expression, scope)));
      append_unique(window.partition_keys, entry->second);
    }
    foreach_node(SortGroupClause, key, clause->orderClause) {
      const auto [entry, is_new] =
          order_key_by_clause.try_emplace({key->tleSortGroupRef, key->sortop, key->nulls_first});
      if (is_new) {
        Node* expression = get_clause_expression(*key, targets);
        const ColumnId column_id = define(bind_window_key(expression, scope));
        scope.node = add_projection(std::move(scope.node), std::exchange(projection, {}));
        entry->second = make_sort_key(plan_, scope.node, *key, expression, column_id);
      }
      window.order_keys.push_back(entry->second);
    }
    if ((clause->frameOptions & FRAMEOPTION_ROWS) != 0) window.frame_unit = FrameUnit::kRows;
    if ((clause->frameOptions & FRAMEOPTION_GROUPS) != 0) window.frame_unit = FrameUnit::kGroups;
    const Type order_type =
        window.order_keys.empty() ? Type{} : plan_.column_types[window.order_keys[0].column_id];
    window.frame_start = bind_frame_bound(*clause, true, order_type);
    window.frame_end = bind_frame_bound(*clause, false, order_type);

    for (WindowFunc* function : functions) {
      if (function->winref != clause->winref) continue;
      PostgresAggregateCall call{function->winfnoid, function->inputcollid,
                                 get_engine_type(function->wintype, -1)};
      std::optional<Expression> filter =
          bind_call_arguments(function->args, function->aggfilter, call.arguments, scope);
      if (function->winagg) {
        WindowPrimitiveBuilder primitives(plan_, window, parts, std::move(filter), define);
        scope.computed_values.emplace_back(as_node(function),
                                           expand_aggregate(call, calls_, primitives));
        continue;
      }
      const auto* entry = std::ranges::find(kWindowFunctions, get_builtin_name(function->winfnoid),
                                            [](const auto& pair) { return pair.first; });
      if (entry == std::end(kWindowFunctions)) refuse_aggregate(function->winfnoid);
      if (parts.size() > 1 && entry->second >= WindowFunctionKind::kFirstValue) {
        throw UnsupportedQuery("first_value, last_value or nth_value of a frame with EXCLUDE");
      }
      WindowFunction bound{plan_.add_column(call.result_type), entry->second};
      for (Expression& argument : call.arguments) bound.arguments.push_back(define(argument));
      scope.computed_values.emplace_back(as_node(function), make_column(plan_, bound.column_id));
      window.functions.push_back(std::move(bound));
    }
    partition_keys.insert(partition_keys.end(), window.partition_keys.begin(),
                          window.partition_keys.end());
    scope.node = add_projection(std::move(scope.node), std::move(projection));
    sequence.add_window(scope.node, std::move(window), clause == clauses.back());
  }
  if (is_order_repeatable() && scope.query->hasSubLinks) {
    preserve_loop_order(plan_, scope.node, list_read_columns(targets, scope));
  }
  // PostgreSQL moves a filter below the windows only if it reads keys that all of them have.
  if (clauses.size() > 1) protect_partitions(plan_, scope.node, partition_keys);
}

Expression Binder::bind_window_key(Node* expression, Scope& scope) {
  Expression key = bind_expression(expression, scope);
  // The select list may contain the same expression, and would evaluate it a second time.
  if (is_volatile(key)) throw UnsupportedQuery("a volatile key of a window");
  return key;
}

}  // namespace mpp
