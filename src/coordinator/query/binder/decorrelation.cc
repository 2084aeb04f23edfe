#include "coordinator/query/binder/decorrelation.h"

#include <absl/strings/match.h>

#include "coordinator/query/binder/bound_query.h"
#include "coordinator/query/binder/implied_order.h"
#include "coordinator/query/binder/plan_copy.h"
#include "planner/value_identity.h"

namespace mpp {
namespace {

// A plan without references to the outer columns. The subquery's rows for an outer row are those
// for which all conditions hold.
struct UnnestedPlan {
  PlanNode node;
  std::vector<Expression> conditions;
};

void append_all(std::vector<Expression>& target, std::vector<Expression> source) {
  std::ranges::move(source, std::back_inserter(target));
}

// Returns whether `part` is undefined for ordinary data, such as a zero divisor or a text that is
// no number.
bool is_partial_operation(const Expression& part) {
  constexpr std::string_view kPartialFunctions[] = {"dsqrt", "dlog1", "dlog10"};
  if (part.kind == ExpressionKind::kPostgresCall)
    return absl::StrContains(part.text, "{COERCEVIAIO");
  return part.kind == ExpressionKind::kFunction &&
         (part.text.ends_with("div") || part.text.ends_with("mod") ||
          contains(kPartialFunctions, part.text)) &&
         part.arguments.back().kind != ExpressionKind::kConstant;
}

// Returns whether `expression` can raise an error for ordinary data. The rewrite then avoids
// evaluating it on rows for which PostgreSQL would not. That only saves time: after such an error,
// PostgreSQL's executor would repeat the query; see has_speculative_errors().
bool may_reject_input(const Expression& expression) {
  return has_subexpression(expression, [](const Expression& part) {
    return part.kind == ExpressionKind::kPostgresCall || is_partial_operation(part);
  });
}

// If `grouping` computes only one minimum or maximum, returns the key that sorts it first.
std::optional<SortKey> get_extremum_key(const AggregateOperator& grouping) {
  if (grouping.aggregates.size() != 1 || grouping.aggregates[0].filter) return std::nullopt;
  const Aggregate& aggregate = grouping.aggregates[0];
  const bool is_max = aggregate.function == AggregateFunction::kMax;
  if (!is_max && aggregate.function != AggregateFunction::kMin) return std::nullopt;
  return SortKey{*aggregate.argument, is_max, false, aggregate.collation};
}

// Returns the greatest value of `type` if `is_greatest`, and otherwise the least. Returns NULL if
// that value is not known.
Value get_extreme_value(Type type, bool is_greatest) {
  if (is_float(type.id)) return is_greatest ? double{NAN} : -double{INFINITY};
  if (type.id == TypeId::kNumeric || get_physical_type(type.id) != PhysicalType::kInt64) return {};
  return is_greatest ? INT64_MAX : INT64_MIN;
}

// Returns whether a rewrite that is only an optimization may copy the outer plan `node`. Each
// subquery's copy includes those of the subqueries before it.
bool can_copy_optionally(const QueryPlan& plan, PlanNode& node) {
  constexpr size_t kMaxCopiedColumnCount = 2000;
  return is_repeatable(plan, node) && is_self_contained(node) &&
         collect_defined_columns(node).size() <= kMaxCopiedColumnCount;
}

bool has_large_table(PlanNode& node) {
  constexpr double kMaxSmallRowCount = 200'000;
  const auto* scan = get_operator<ScanOperator>(node);
  if (scan == nullptr) return std::ranges::any_of(node.children, has_large_table);
  return !scan->partition_storage_ids.empty() || node.estimated_row_count < 0 ||
         node.estimated_row_count > kMaxSmallRowCount;
}

bool is_sorted_without_limit(PlanNode& node) {
  if (get_operator<FilterOperator>(node)) return is_sorted_without_limit(node.children[0]);
  return get_operator<SortOperator>(node) != nullptr;
}

class Decorrelator {
 public:
  Decorrelator(QueryPlan& plan, PlanNode& outer, PlanNode& inner)
      : plan_(plan),
        outer_(outer),
        outer_columns_(collect_defined_columns(outer)),
        inner_columns_(collect_defined_columns(inner)),
        first_new_column_(plan.column_types.size()) {
    visit_plan(inner, [&](PlanNode& part) {
      visit_column_references(part.operation, [&](ColumnId& column_id) {
        if (outer_columns_.contains(column_id)) append_unique(correlated_columns_, column_id);
      });
    });
    // PostgreSQL evaluates a correlated subquery once per outer row, also for equal values.
    if (is_correlated() && has_volatile_expression(inner)) {
      throw UnsupportedQuery("a volatile function in a correlated subquery");
    }
  }

  [[nodiscard]] bool is_correlated() const { return !correlated_columns_.empty(); }
  [[nodiscard]] const std::vector<ColumnId>& get_correlated_columns() const {
    return correlated_columns_;
  }

  void join_plan(PlanNode inner, JoinOperator join) {
    if (auto* function = get_operator<UnnestOperator>(inner);
        function != nullptr && is_correlated() && is_single_row(inner.children[0]) &&
        (join.kind == JoinKind::kInner ||
         (join.kind == JoinKind::kLeft && join.conditions.empty()))) {
      function->is_outer = join.kind == JoinKind::kLeft;
      PlanNode& input = find_unnest_input(outer_);
      input = make_node(std::move(inner.operation), std::move(input));
      outer_ = add_filter(std::move(outer_), std::move(join.conditions));
      return;
    }
    if (is_correlated() && join.kind == JoinKind::kInner) {
      if (has_single_row_source(inner)) {
        if (std::optional<Expression> presence = attach_row(std::move(inner), std::nullopt)) {
          join.conditions.insert(join.conditions.begin(), std::move(*presence));
        }
        outer_ = add_filter(std::move(outer_), std::move(join.conditions));
        return;
      }
      if (get_operator<ProjectOperator>(inner)) {
        join_plan(std::move(inner.children[0]), {});
        outer_ = add_filter(make_node(std::move(inner.operation), std::move(outer_)),
                            std::move(join.conditions));
        return;
      }
    }
    // The join keeps no order, but those who restore one take it from this sort.
    const std::vector<SortKey> order =
        is_correlated() && passes_child_columns(join, 1) && is_sorted_without_limit(inner)
            ? get_output_order(inner)
            : std::vector<SortKey>{};
    UnnestedPlan unnested = unnest(std::move(inner));
    restore_order(unnested.node, order);
    append_all(unnested.conditions, std::move(join.conditions));
    join.conditions = std::move(unnested.conditions);
    outer_ = make_node(std::move(join), std::move(outer_), std::move(unnested.node));
  }

  Expression attach_value(PlanNode node, ColumnId column_id, std::optional<Expression> guard) {
    // A join yields NULL for a missing row by itself, and a plain column is a better join key.
    const bool is_null_if_absent =
        !has_single_row_source(node) || (get_operator<ProjectOperator>(node) &&
                                         contains(get_defined_columns(node.operation), column_id));
    std::optional<Expression> presence = attach_row(std::move(node), std::move(guard));
    Expression value = make_column(plan_, column_id);
    if (!presence || is_null_if_absent) return value;
    return make_conditional(std::move(*presence), std::move(value));
  }

 private:
  // Returns the least input of the cross joins at `node` that has all correlated columns, so that
  // the optimizer can still order those joins.
  PlanNode& find_unnest_input(PlanNode& node) const {
    const auto* join = get_operator<JoinOperator>(node);
    if (join == nullptr || join->kind != JoinKind::kInner || !join->conditions.empty()) return node;
    for (PlanNode& child : node.children) {
      if (contains_all(collect_defined_columns(child), correlated_columns_)) {
        return find_unnest_input(child);
      }
    }
    return node;
  }

  // Adds the columns of `node`, which may have at most one row per outer row, to the outer plan.
  // They are meaningful where the returned condition holds, or everywhere if there is none.
  std::optional<Expression> attach_row(PlanNode node, std::optional<Expression> guard) {
    auto* project = get_operator<ProjectOperator>(node);
    if (project != nullptr && (is_correlated() || has_single_row_source(node))) {
      std::optional<Expression> presence = attach_row(std::move(node.children[0]), guard);
      for (NamedExpression& named : project->expressions) {
        if (presence) named.expression = make_conditional(*presence, std::move(named.expression));
      }
      outer_ = make_node(std::move(*project), std::move(outer_));
      return presence;
    }
    if (!has_single_row_source(node)) return attach_with_single_join(std::move(node), guard);
    if (auto* filter = get_operator<FilterOperator>(node)) {
      std::optional<Expression> presence = attach_row(std::move(node.children[0]), guard);
      Expression condition = make_and(std::move(filter->filters));
      if (presence) condition = make_conditional(std::move(*presence), std::move(condition));
      return make_column(plan_, project_expression(plan_, outer_, std::move(condition)));
    }
    if (get_operator<AggregateOperator>(node)) attach_aggregate(std::move(node));
    return guard;
  }

  Expression attach_with_single_join(PlanNode node, const std::optional<Expression>& guard) {
    UnnestedPlan unnested = unnest(std::move(node));
    const ColumnId marker = project_expression(plan_, unnested.node, make_boolean(true));
    if (guard) unnested.conditions.push_back(*guard);
    outer_ = make_node(
        JoinOperator{.kind = JoinKind::kSingle, .conditions = std::move(unnested.conditions)},
        std::move(outer_), std::move(unnested.node));
    return make_column(plan_, marker);
  }

  // An outer row without a group gets the aggregates of no rows: 0 for a count, else NULL.
  void attach_aggregate(PlanNode node) {
    auto& grouping = std::get<AggregateOperator>(node.operation);
    UnnestedPlan input = unnest(std::move(node.children[0]));
    if (const std::optional<SortKey> order = get_extremum_key(grouping);
        order && keep_nearest_match(input, {*order})) {
      const NamedExpression result{grouping.aggregates[0].column_id,
                                   make_column(plan_, order->column_id)};
      outer_ = make_node(
          JoinOperator{.kind = JoinKind::kLeft, .conditions = std::move(input.conditions)},
          std::move(outer_), add_projection(std::move(input.node), {result}));
      return;
    }
    grouping.keys = extract_keys(input);
    std::vector<NamedExpression> counts;
    for (Aggregate& aggregate : grouping.aggregates) {
      if (aggregate.function != AggregateFunction::kCount &&
          aggregate.function != AggregateFunction::kCountRows) {
        continue;
      }
      const ColumnId nullable_count = plan_.add_column(kInt64Type);
      counts.push_back({std::exchange(aggregate.column_id, nullable_count),
                        make_coalesce(make_column(plan_, nullable_count), make_int64(0))});
    }
    const JoinKind kind = input.conditions.empty() ? JoinKind::kInner : JoinKind::kLeft;
    PlanNode groups = make_node(std::move(grouping), std::move(input.node));
    outer_ = get_operator<ValuesOperator>(outer_) && outer_columns_.empty() &&
                     has_single_row_source(outer_)
                 ? std::move(groups)
                 : make_node(JoinOperator{.kind = kind, .conditions = std::move(input.conditions)},
                             std::move(outer_), std::move(groups));
    outer_ = add_projection(std::move(outer_), std::move(counts));
  }

  UnnestedPlan unnest(PlanNode node) {
    if (!is_correlated() || !reads_any(node, outer_columns_)) return {std::move(node)};
    if (get_operator<JoinOperator>(node)) return unnest_join(std::move(node));
    if (get_operator<AppendOperator>(node)) return unnest_append(std::move(node));
    if (get_operator<AggregateOperator>(node) && has_single_row_source(node)) {
      return unnest_scalar_aggregate(std::move(node));
    }
    std::vector<SortKey> order;
    if (get_operator<LimitOperator>(node)) order = define_row_order(plan_, node, OrderLevel::kAll);
    std::vector<ColumnId> partition_keys;
    UnnestedPlan input = unnest(std::move(node.children[0]));
    if (auto* filter = get_operator<FilterOperator>(node)) {
      pull_correlated(filter->filters, input.conditions);
      if (filter->filters.empty() && !filter->is_barrier) return input;
    } else if (auto* project = get_operator<ProjectOperator>(node)) {
      std::vector<Expression*> expressions;
      for (NamedExpression& named : project->expressions) expressions.push_back(&named.expression);
      prepare_expressions(expressions, input);
    } else if (auto* function = get_operator<UnnestOperator>(node)) {
      prepare_expressions({&function->call}, input);
    } else if (auto* grouping = get_operator<AggregateOperator>(node)) {
      if (!grouping->grouping_sets.empty()) {
        throw UnsupportedQuery("grouping sets in a correlated subquery");
      }
      for (const ColumnId key : extract_keys(input)) append_unique(grouping->keys, key);
    } else if (auto* window = get_operator<WindowOperator>(node)) {
      partition_keys = extract_keys(input);
      for (const ColumnId key : partition_keys) append_unique(window->partition_keys, key);
    } else if (auto* limit = get_operator<LimitOperator>(node)) {
      if (limit->row_limit == 1 && limit->offset == 0 && keep_nearest_match(input, order)) {
        return input;
      }
      partition_keys = extract_keys(input);
      const Expression rank =
          add_ranking(plan_, input.node, WindowFunctionKind::kRowNumber, partition_keys, order);
      filter_by_rank(input.node, rank, *limit);
      protect_partitions(plan_, input.node, partition_keys);
      return input;
    } else {
      // A sort matters only to a limit above it, which has taken its keys.
      return input;
    }
    input.node = make_node(std::move(node.operation), std::move(input.node));
    protect_partitions(plan_, input.node, partition_keys);
    return input;
  }

  // The as-of join. If the conditions are equalities and one bound on the first key of `order`,
  // then a row is the first match of an outer row exactly if it meets the bound and its predecessor
  // does not. Adds that condition, or returns false with no effect.
  bool keep_nearest_match(UnnestedPlan& input, const std::vector<SortKey>& order) {
    if (order.empty() || order[0].collation) return false;
    const auto is_bound = [&](Expression& condition) { return !is_key_condition(condition); };
    if (std::ranges::count_if(input.conditions, is_bound) != 1) return false;
    const auto position = std::ranges::find_if(input.conditions, is_bound);
    const Expression key = make_column(plan_, order[0].column_id);
    if (position->kind != ExpressionKind::kCompare || !contains(position->arguments, key)) {
      return false;
    }
    const bool is_key_first = position->arguments[0] == key;
    const Expression limit = position->arguments[is_key_first];
    const Comparison comparison =
        is_key_first ? position->comparison : commute_comparison(position->comparison);
    const bool is_descending = order[0].is_descending;
    if (reads_inner(limit) || comparison < Comparison::kLess ||
        is_descending != (comparison <= Comparison::kLessEqual)) {
      return false;
    }
    input.conditions.erase(position);
    input.node = add_filter(std::move(input.node), {make_not(make_is_null(key))});
    const Expression predecessor = make_column(plan_, plan_.add_column(key.type));
    WindowOperator window{.partition_keys = extract_keys(input), .order_keys = order};
    if (!window.partition_keys.empty() && has_large_table(input.node)) keep_needed_keys(input);
    window.functions = {{.column_id = predecessor.column_id,
                         .kind = WindowFunctionKind::kLag,
                         .arguments = {key.column_id}}};
    input.node = make_node(window, std::move(input.node));
    protect_partitions(plan_, input.node, window.partition_keys);
    input.conditions.push_back(make_comparison(comparison, key, limit));
    if (const Value extreme = get_extreme_value(key.type, is_descending); !is_null(extreme)) {
      // This follows from the next condition, and lets the join search an index of intervals.
      input.conditions.push_back(
          make_comparison(is_descending ? Comparison::kGreaterEqual : Comparison::kLessEqual,
                          make_coalesce(predecessor, make_constant(extreme, key.type)), limit));
    }
    input.conditions.push_back(make_coalesce(
        make_not(make_comparison(comparison, predecessor, limit)), make_boolean(true)));
    return true;
  }

  // Removes the rows of `input` that match no outer row, if the outer plan is cheap to copy.
  void keep_needed_keys(UnnestedPlan& input) {
    if (!can_copy_optionally(plan_, outer_)) return;
    ColumnMap copied_columns;
    PlanNode copy = copy_rows(plan_, outer_, copied_columns);
    JoinOperator join{.kind = JoinKind::kSemi, .conditions = input.conditions};
    for (Expression& condition : join.conditions) rename_columns(condition, copied_columns);
    input.node = make_node(std::move(join), std::move(input.node), std::move(copy));
  }

  void pull_correlated(std::vector<Expression>& conjuncts, std::vector<Expression>& conditions) {
    std::vector<Expression> remaining;
    for (Expression& conjunct : conjuncts) {
      (reads_any(conjunct, outer_columns_) ? conditions : remaining).push_back(std::move(conjunct));
    }
    conjuncts.clear();
    for (Expression& conjunct : remaining) {
      const bool is_guarded =
          !conditions.empty() && has_subexpression(conjunct, is_partial_operation);
      (is_guarded ? conditions : conjuncts).push_back(std::move(conjunct));
    }
  }

  void prepare_expressions(const std::vector<Expression*>& expressions, UnnestedPlan& input) {
    bool needs_domain = false;
    for (const Expression* expression : expressions) {
      needs_domain |= reads_any(*expression, outer_columns_);
      // Rows that match no outer row must not raise an error.
      needs_domain |= !input.conditions.empty() && may_reject_input(*expression);
    }
    if (!needs_domain) return;
    const ColumnMap domain_columns = join_domain(input);
    for (Expression* expression : expressions) rename_columns(*expression, domain_columns);
  }

  UnnestedPlan unnest_join(PlanNode node) {
    auto& join = std::get<JoinOperator>(node.operation);
    if (join.kind == JoinKind::kFull) throw UnsupportedQuery("a correlated FULL JOIN");
    UnnestedPlan left = unnest(std::move(node.children[0]));
    UnnestedPlan right = unnest(std::move(node.children[1]));
    append_all(join.conditions, std::move(right.conditions));
    const auto reads_outer = [&](const Expression& condition) {
      return reads_any(condition, outer_columns_);
    };
    if (join.kind == JoinKind::kInner) {
      pull_correlated(join.conditions, left.conditions);
    } else if (std::ranges::any_of(join.conditions, reads_outer)) {
      const ColumnMap domain_columns = join_domain(left);
      for (Expression& condition : join.conditions) rename_columns(condition, domain_columns);
    }
    left.node = make_node(std::move(join), std::move(left.node), std::move(right.node));
    return left;
  }

  UnnestedPlan unnest_append(PlanNode node) {
    auto& append = std::get<AppendOperator>(node.operation);
    for (size_t index = 0; index < node.children.size(); ++index) {
      UnnestedPlan child = unnest(std::move(node.children[index]));
      const ColumnMap domain_columns = join_domain(child);
      for (const ColumnId column_id : correlated_columns_) {
        append.child_columns[index].push_back(domain_columns.at(column_id));
      }
      node.children[index] = std::move(child.node);
    }
    ColumnMap domain_columns;
    for (const ColumnId column_id : correlated_columns_) {
      domain_columns[column_id] = plan_.add_column(plan_.column_types[column_id]);
      append.columns.push_back(domain_columns[column_id]);
    }
    return {std::move(node), make_domain_conditions(domain_columns)};
  }

  UnnestedPlan unnest_scalar_aggregate(PlanNode node) {
    ColumnMap domain_columns;
    PlanNode domain = make_domain(domain_columns);
    rename_columns(node, domain_columns);
    join_dependent_plan(plan_, domain, std::move(node), {});
    return {std::move(domain), make_domain_conditions(domain_columns)};
  }

  // Returns the columns by which `input` must be partitioned, so that the rows for one outer row
  // are exactly one partition. Afterwards its conditions read no other inner column.
  std::vector<ColumnId> extract_keys(UnnestedPlan& input) {
    if (!std::ranges::all_of(input.conditions,
                             [&](Expression& condition) { return is_key_condition(condition); })) {
      join_domain(input);
    }
    std::vector<ColumnId> keys;
    std::vector<NamedExpression> projection;
    for (Expression& condition : input.conditions) {
      if (!reads_inner(condition)) continue;
      Expression& operand = *find_inner_operand(condition);
      operand = make_column(plan_, define_column(plan_, std::move(operand), projection));
      append_unique(keys, operand.column_id);
    }
    input.node = add_projection(std::move(input.node), std::move(projection));
    return keys;
  }

  bool is_key_condition(Expression& condition) const {
    return !reads_inner(condition) || find_inner_operand(condition) != nullptr;
  }

  [[nodiscard]] bool reads_inner(const Expression& expression) const {
    bool result = false;
    visit_column_references(expression, [&](ColumnId column_id) {
      result |= column_id >= first_new_column_ || inner_columns_.contains(column_id);
    });
    return result;
  }

  // Returns the inner side of an equality of an inner and an outer expression, else null.
  Expression* find_inner_operand(Expression& condition) const {
    if (condition.kind != ExpressionKind::kCompare || condition.comparison != Comparison::kEqual) {
      return nullptr;
    }
    for (const size_t side : {0, 1}) {
      if (!reads_any(condition.arguments[side], outer_columns_) &&
          !reads_inner(condition.arguments[1 - side])) {
        return &condition.arguments[side];
      }
    }
    return nullptr;
  }

  // Returns the domain: one row for each combination of identical values of the correlated columns,
  // computed from a copy of the outer plan. The subquery is evaluated once per row of it.
  PlanNode make_domain(ColumnMap& domain_columns) {
    ColumnMap copied_columns;
    PlanNode copy = copy_rows(plan_, outer_, copied_columns);
    std::vector<ColumnId> columns;
    for (const ColumnId column_id : correlated_columns_) {
      columns.push_back(domain_columns[column_id] = copied_columns.at(column_id));
    }
    return group_identical_rows(plan_, std::move(copy), columns);
  }

  [[nodiscard]] std::vector<Expression> make_domain_conditions(
      const ColumnMap& domain_columns) const {
    std::vector<Expression> conditions;
    for (const ColumnId column_id : correlated_columns_) {
      append_all(conditions, make_null_safe_equalities(
                                 get_identity_key(make_column(plan_, domain_columns.at(column_id))),
                                 get_identity_key(make_column(plan_, column_id))));
    }
    return conditions;
  }

  // Applies the conditions of `input` by a join with the domain, whose columns then stand in for
  // the outer ones. The remaining conditions are equalities.
  ColumnMap join_domain(UnnestedPlan& input) {
    ColumnMap domain_columns;
    PlanNode domain = make_domain(domain_columns);
    for (Expression& condition : input.conditions) rename_columns(condition, domain_columns);
    input.node = make_node(JoinOperator{.conditions = std::move(input.conditions)},
                           std::move(input.node), std::move(domain));
    input.conditions = make_domain_conditions(domain_columns);
    return domain_columns;
  }

  QueryPlan& plan_;
  PlanNode& outer_;
  const ColumnSet outer_columns_;
  const ColumnSet inner_columns_;
  const size_t first_new_column_;
  std::vector<ColumnId> correlated_columns_;
};

// Makes each largest subtree of `node` that cannot reject its input empty, unless a copy of
// `demand` has a row. Barriers keep the other expressions above these subtrees.
void guard_inputs(QueryPlan& plan, PlanNode& node, PlanNode& demand) {
  if (has_expression(node, may_reject_input) || !get_output_order(node).empty()) {
    for (PlanNode& child : node.children) guard_inputs(plan, child, demand);
    return;
  }
  ColumnMap copied_columns;
  node = make_node(JoinOperator{.kind = JoinKind::kSemi}, std::move(node),
                   copy_rows(plan, demand, copied_columns));
  add_barrier(node);
}

// PostgreSQL runs an uncorrelated subquery only when a row first needs it.
void guard_uncorrelated_plan(QueryPlan& plan, PlanNode& outer, PlanNode& inner,
                             const Expression& guard) {
  PlanNode* rows = &inner;
  // attach_row() guards the expressions above a single row.
  while (has_single_row_source(*rows) && !rows->children.empty() &&
         !get_operator<AggregateOperator>(*rows)) {
    rows = &rows->children[0];
  }
  if (!has_expression(*rows, may_reject_input)) return;
  PlanNode demand = add_filter(outer, {guard});
  if (!can_copy_optionally(plan, demand)) return;
  const ColumnId marker = project_expression(plan, demand, make_boolean(true));
  demand = make_node(AggregateOperator{{marker}}, std::move(demand));
  guard_inputs(plan, *rows, demand);
}

}  // namespace

void guard_subquery(QueryPlan& plan, PlanNode& outer, PlanNode& inner, const Expression& guard) {
  if (!has_expression(inner, may_reject_input) || is_volatile(guard)) return;
  const Decorrelator decorrelator(plan, outer, inner);
  if (!decorrelator.is_correlated()) return guard_uncorrelated_plan(plan, outer, inner, guard);
  ColumnMap guarded_columns;
  std::vector<NamedExpression> projection;
  for (const ColumnId column_id : decorrelator.get_correlated_columns()) {
    guarded_columns[column_id] = plan.add_column(plan.column_types[column_id]);
    projection.push_back(
        {guarded_columns[column_id], make_conditional(guard, make_column(plan, column_id))});
  }
  outer = add_projection(std::move(outer), std::move(projection));
  rename_columns(inner, guarded_columns);
}

void join_dependent_plan(QueryPlan& plan, PlanNode& outer, PlanNode inner, JoinOperator join) {
  Decorrelator decorrelator(plan, outer, inner);
  decorrelator.join_plan(std::move(inner), std::move(join));
}

Expression join_scalar_subquery(QueryPlan& plan, PlanNode& outer, PlanNode inner,
                                ColumnId column_id, std::optional<Expression> guard) {
  Decorrelator decorrelator(plan, outer, inner);
  const bool is_always_used =
      !guard || (guard == make_boolean(true) && has_single_row_source(inner));
  // Without correlation PostgreSQL evaluates a subquery once, which attach_value() does not
  // promise.
  if (decorrelator.is_correlated() || (!is_always_used && !has_volatile_expression(inner))) {
    if (guard == make_boolean(true)) guard.reset();
    return decorrelator.attach_value(std::move(inner), column_id, std::move(guard));
  }
  // As a relation of exactly one row, the value can be joined with any table of the outer query.
  PlanNode row = make_single_row();
  Decorrelator row_builder(plan, row, inner);
  Expression value = row_builder.attach_value(std::move(inner), column_id, std::nullopt);
  value = make_column(plan, project_expression(plan, row, std::move(value)));
  outer = make_node(JoinOperator{}, std::move(outer), std::move(row));
  return value;
}

}  // namespace mpp
