#include "planner/derived/matching/signed_aggregation.h"

#include "planner/aggregate_lowering.h"
#include "planner/expression_constructors.h"
#include "planner/predicates.h"
#include "planner/value_identity.h"

namespace mpp {
namespace {

class SignedAggregation {
 public:
  SignedAggregation(QueryPlan& plan, const ColumnSet& uniform_keys, const Expression& row_count)
      : plan_(plan), uniform_keys_(uniform_keys), row_count_(row_count) {}

  void add_key(ColumnId result, const Expression& value) {
    const ColumnId key = define_column(plan_, value, arguments_);
    append_unique(grouping_.keys, key);
    if (key != result) results_.push_back({result, make_column(plan_, key)});
    if (!are_equal_values_identical(value) && !uniform_keys_.contains(key)) add_subgroup_key(value);
  }

  // Precondition: all keys have been added.
  void add_aggregate(const Aggregate& original, const DerivedAggregate& derived) {
    const Type type = plan_.column_types[original.column_id];
    results_.push_back({original.column_id, derived.selection ? add_selection(original, derived)
                                            : original.function == AggregateFunction::kSum
                                                ? add_sum(derived.terms, type)
                                                : add_count(derived.terms)});
  }

  // Without keys, the one result row exists even if all groups are emptied.
  PlanNode build_plan(PlanNode node) {
    if (grouping_.keys.empty() && subgroup_keys_.empty()) {
      node =
          make_node(std::move(grouping_), add_projection(std::move(node), std::move(arguments_)));
      return add_projection(std::move(node), std::move(results_));
    }
    ColumnId count = add_total(row_count_, {}).column_id;
    std::optional<AggregateOperator> outer;
    if (!contains_all(grouping_.keys, subgroup_keys_)) {
      outer = std::exchange(grouping_, {.keys = grouping_.keys});
      for (const ColumnId key : subgroup_keys_) append_unique(grouping_.keys, key);
      for (Aggregate& aggregate : outer->aggregates) {
        grouping_.aggregates.push_back(split_aggregate(plan_, aggregate));
        if (aggregate.column_id == count) count = *aggregate.argument;
      }
    }
    node = add_filter(
        make_node(std::move(grouping_), add_projection(std::move(node), std::move(arguments_))),
        {make_is_nonzero(make_column(plan_, count))});
    if (outer) node = make_node(std::move(*outer), std::move(node));
    return add_projection(std::move(node), std::move(results_));
  }

 private:
  // Totals are never negative. Unlike `> 0`, this test is estimated to keep nearly all rows.
  static Expression make_is_nonzero(Expression count) {
    return make_comparison(Comparison::kNotEqual, std::move(count), make_int64(0));
  }

  // Makes the plan remove the emptied groups of each distinct `value` before it selects one value.
  void add_subgroup_key(Expression value) {
    if (value.type.id == TypeId::kOpaque)
      value = make_function("relabel", kTextType, {std::move(value)});
    if (!are_equal_values_identical(value)) value = get_identity_key(std::move(value));
    subgroup_keys_.push_back(define_column(plan_, std::move(value), arguments_));
  }

  Expression add_primitive(Aggregate aggregate, const Expression& argument,
                           const std::vector<Expression>& filters, Type type) {
    aggregate.argument = define_column(plan_, argument, arguments_);
    if (!filters.empty()) aggregate.filter = define_column(plan_, make_and(filters), arguments_);
    return make_column(plan_, add_unique_aggregate(plan_, grouping_, std::move(aggregate), type));
  }

  Expression add_total(const Expression& value, const std::vector<Expression>& filters) {
    return add_primitive({.function = AggregateFunction::kSum}, value, filters, {value.type.id});
  }

  Expression add_selection(const Aggregate& original, const DerivedAggregate& derived) {
    const auto& [function, argument, filters, collation] = *derived.selection;
    if (!derived.is_stored_selection) add_subgroup_key(*argument);
    if (!derived.is_stored_selection && !filters.empty()) add_subgroup_key(make_and(filters));
    return add_primitive({.function = function, .collation = collation}, *argument, filters,
                         plan_.column_types[original.column_id]);
  }

  // Returns whether the term counts at least one row in each result row.
  [[nodiscard]] bool is_never_empty(const SignedTerm& term) const {
    return !grouping_.keys.empty() && term.filters.empty() && term.count == row_count_;
  }

  Expression add_count(std::span<const SignedTerm> terms) {
    if (terms.size() == 1 && is_never_empty(terms[0])) return add_total(row_count_, {});
    Expression result = make_int64(0);
    for (const SignedTerm& term : terms) {
      Expression count = make_coalesce(add_total(term.count, term.filters), make_int64(0));
      result = &term == terms.data()
                   ? std::move(count)
                   : make_function("int8pl", kInt64Type, {std::move(result), std::move(count)});
    }
    return result;
  }

  // Returns a numeric.
  Expression add_term_sum(const SignedTerm& term) {
    std::vector<Expression> filters = term.filters;
    std::ranges::copy(term.sum_filters, std::back_inserter(filters));
    // Neither the scale nor the infinity of a deleted value cancels.
    if (term.scale_class) add_subgroup_key(*term.scale_class);
    if (term.scale_class && !filters.empty()) add_subgroup_key(make_and(filters));
    Expression sum =
        add_primitive({.function = AggregateFunction::kSum}, *term.sum, filters, kNumericType);
    if (term.nan_count) {
      sum = make_conditional(make_is_nonzero(add_total(*term.nan_count, term.filters)),
                             make_numeric("NaN"), std::move(sum));
    }
    if (is_never_empty(term)) return sum;
    return make_conditional(make_is_nonzero(add_total(term.count, term.filters)), std::move(sum));
  }

  // `type` is numeric or bigint, unless there is no term.
  Expression add_sum(std::span<const SignedTerm> terms, Type type) {
    if (terms.empty()) return make_null(type);
    Expression result = add_term_sum(terms[0]);
    if (terms.size() > 1) {
      result = make_numeric("0");
      for (const SignedTerm& term : terms) {
        result = make_function(
            "numeric_add", kNumericType,
            {std::move(result), make_coalesce(add_term_sum(term), make_numeric("0"))});
      }
      result = make_conditional(make_is_nonzero(add_count(terms)), std::move(result));
    }
    if (type.id == TypeId::kNumeric) return result;
    return make_function("numeric_int8", type, {std::move(result)});
  }

  QueryPlan& plan_;
  const ColumnSet& uniform_keys_;
  const Expression& row_count_;
  std::vector<NamedExpression> arguments_;
  AggregateOperator grouping_;
  std::vector<ColumnId> subgroup_keys_;
  std::vector<NamedExpression> results_;
};

}  // namespace

PlanNode aggregate_signed_rows(QueryPlan& plan, PlanNode input, const AggregateOperator& original,
                               const ViewMatch& match, const ColumnSet& uniform_keys) {
  SignedAggregation aggregation(plan, uniform_keys, match.row_count);
  for (size_t index = 0; index < match.keys.size(); ++index) {
    aggregation.add_key(original.keys[index], match.keys[index]);
  }
  for (size_t index = 0; index < match.aggregates.size(); ++index) {
    aggregation.add_aggregate(original.aggregates[index], match.aggregates[index]);
  }
  return aggregation.build_plan(std::move(input));
}

}  // namespace mpp
