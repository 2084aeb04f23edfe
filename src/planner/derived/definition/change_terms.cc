#include "planner/derived/definition/change_terms.h"

#include "planner/derived/definition/sum_scales.h"
#include "planner/expression_constructors.h"
#include "planner/value_identity.h"

namespace mpp {
namespace {

// A boolean that raises `code` if `condition` is true, and otherwise is not true.
Expression make_check(Expression condition, std::string_view code) {
  return make_function("check_view_changes", kBoolType,
                       {std::move(condition), make_constant(std::string(code), kTextType)});
}

Expression make_is_nonzero(Expression value) {
  Expression zero = value.type.id == TypeId::kNumeric ? make_numeric("0") : make_int64(0);
  return make_comparison(Comparison::kNotEqual, std::move(value), std::move(zero));
}

// Returns the contribution to `column` of a row that counts `sign` times, or once without a sign.
Expression make_stored_value(const StoredColumn& column, const std::optional<Expression>& sign) {
  if (column.role == StoredRole::kKey) return *column.argument;
  const auto compare_with_nan = [&](Comparison comparison) {
    return make_comparison(comparison, *column.argument, make_numeric("NaN"));
  };
  Expression value = sign.value_or(make_int64(1));
  std::optional<Expression> otherwise;
  if (column.role == StoredRole::kSum) {
    value = make_numeric_cast(*column.argument);
    if (column.scale_class_index) {
      value = omit_nonfinite_values(value);
    } else if (column.nan_count_index) {
      value = make_conditional(compare_with_nan(Comparison::kNotEqual), value);
    }
    if (sign) value = make_function("numeric_mul", kNumericType, {value, make_numeric_cast(*sign)});
  } else if (column.is_extreme()) {
    value = *column.argument;
    if (sign) {
      Expression is_deleted = make_and({make_comparison(Comparison::kLess, *sign, make_int64(0)),
                                        make_not(make_is_null(value))});
      value = make_conditional(make_check(std::move(is_deleted), sqlstate::kStoredExtremeDeleted),
                               make_null(value.type), value);
    }
  } else {
    otherwise = make_int64(0);
    if (column.argument) {
      value = make_conditional(column.role == StoredRole::kNanCount
                                   ? compare_with_nan(Comparison::kEqual)
                                   : make_not(make_is_null(*column.argument)),
                               value, otherwise);
    }
  }
  return column.filter ? make_conditional(*column.filter, std::move(value), otherwise) : value;
}

void map_source_columns(const ViewSource& source, const SignedRows& rows, ColumnMap& columns) {
  for (size_t position = 0; position < source.columns.size(); ++position)
    columns[source.columns[position].column_id] = rows.columns[position];
}

PlanNode make_join(JoinKind kind, std::vector<Expression> conditions, const ColumnMap& columns,
                   PlanNode left, PlanNode right) {
  for (Expression& condition : conditions) rename_columns(condition, columns);
  return make_node(JoinOperator{.kind = kind, .conditions = std::move(conditions)}, std::move(left),
                   std::move(right));
}

// The changed source of a term.
struct TermChange {
  size_t source_index = 0;
  Expression sign;
  // Conditions on the source's columns that all its net changes meet.
  std::vector<Expression> filters;
  // For the nullable side of a left join: the term has only the rows that match one of these.
  std::optional<SignedRows> matched_changes;
};

SignedRows join_sources(QueryPlan& plan, const ViewDefinition& view, std::vector<SignedRows> inputs,
                        std::optional<TermChange> change) {
  ColumnMap columns;
  SignedRows rows;
  for (size_t index = 0; index < inputs.size(); ++index) {
    map_source_columns(view.sources[index], inputs[index], columns);
    if (view.sources[index].left_join) continue;
    PlanNode& input = inputs[index].node;
    rows.node = index == 0 ? std::move(input)
                           : make_node(JoinOperator{}, std::move(rows.node), std::move(input));
  }
  for (size_t index = 0; index < inputs.size(); ++index) {
    const ViewSource& source = view.sources[index];
    if (!source.left_join) continue;
    if (change && change->source_index == index) {
      ColumnMap change_columns = columns;
      map_source_columns(source, *change->matched_changes, change_columns);
      std::vector<Expression> conditions = std::exchange(change->filters, {});
      std::ranges::copy(source.left_join->conditions, std::back_inserter(conditions));
      rows.node = make_join(JoinKind::kSemi, std::move(conditions), change_columns,
                            std::move(rows.node), std::move(change->matched_changes->node));
    }
    rows.node = make_join(JoinKind::kLeft, source.left_join->conditions, columns,
                          std::move(rows.node), std::move(inputs[index].node));
  }
  std::vector<Expression> filters = view.filters;
  std::optional<Expression> sign;
  if (change) {
    std::ranges::move(change->filters, std::back_inserter(filters));
    sign = std::move(change->sign);
  }
  for (Expression& filter : filters) rename_columns(filter, columns);
  std::vector<NamedExpression> projection;
  for (StoredColumn column : view.columns) {
    if (column.argument) rename_columns(*column.argument, columns);
    if (column.filter) rename_columns(*column.filter, columns);
    rows.columns.push_back(define_column(plan, make_stored_value(column, sign), projection));
  }
  rows.node =
      add_projection(add_filter(std::move(rows.node), std::move(filters)), std::move(projection));
  return rows;
}

// Makes `term` raise kViewSourceChanged if `changes` has a row. As a term of its own, the test
// would need an exchange, and would keep join filters from reaching the scans of the other terms.
void refuse_changes(QueryPlan& plan, SignedRows& term, SignedRows changes) {
  Expression check = make_check(make_is_nonzero(make_column(plan, changes.columns.back())),
                                sqlstate::kViewSourceChanged);
  // An anti join could be swapped, and would then skip the test for an empty term. The COALESCE
  // keeps this join from becoming one.
  const ColumnId mark = plan.add_column(kBoolType);
  term.node =
      make_node(JoinOperator{.kind = JoinKind::kMark, .mark_column = mark}, std::move(term.node),
                add_filter(std::move(changes.node), {std::move(check)}));
  term.node = add_filter(std::move(term.node),
                         {make_coalesce(make_not(make_column(plan, mark)), make_boolean(true))});
}

}  // namespace

SignedRows net_changes(QueryPlan& plan, SignedRows changes) {
  const Aggregate sign{plan.add_column(kInt64Type), AggregateFunction::kSum,
                       changes.columns.back()};
  AggregateOperator grouping{.aggregates = {sign}};
  changes.columns.back() = sign.column_id;
  std::vector<NamedExpression> projection;
  std::vector<ColumnId> keys;
  for (ColumnId& column_id : std::span(changes.columns).first(changes.columns.size() - 1)) {
    const Expression value = make_column(plan, column_id);
    if (value.type.id != TypeId::kOpaque) {
      keys.push_back(column_id);
      continue;
    }
    keys.push_back(define_column(plan, make_function("relabel", kTextType, {value}), projection));
    column_id = plan.add_column(value.type);
    grouping.aggregates.push_back({column_id, AggregateFunction::kAnyValue, value.column_id});
  }
  changes.node = add_filter(
      group_identical_rows(plan, add_projection(std::move(changes.node), std::move(projection)),
                           keys, std::move(grouping)),
      {make_is_nonzero(make_column(plan, sign.column_id))});
  return changes;
}

SignedRows make_target_rows(QueryPlan& plan, const ViewDefinition& view,
                            SourceScanner scan_source) {
  std::vector<SignedRows> inputs;
  for (const ViewSource& source : view.sources)
    inputs.push_back(scan_source(source, SourceVersions::kTarget));
  return join_sources(plan, view, std::move(inputs), std::nullopt);
}

std::vector<SignedRows> make_change_terms(QueryPlan& plan, const ViewDefinition& view,
                                          std::span<const ChangeHandling> handlings,
                                          SourceScanner scan_source,
                                          const ChangeFilters& change_filters) {
  using enum SourceVersions;
  const auto is_refused = [&](size_t index) {
    return handlings[index] == ChangeHandling::kRefused;
  };
  const auto is_unchanged = [&](size_t index) {
    return is_refused(index) || handlings[index] == ChangeHandling::kOmitted;
  };
  // Any order of the sources gives the same sum. A copy has only the target's rows.
  const auto get_rank = [&](size_t index) {
    return std::pair(handlings[index] != ChangeHandling::kJoined, index);
  };
  const auto scan_changes = [&](size_t index) {
    SignedRows changes = scan_source(view.sources[index], kChanges);
    return handlings[index] == ChangeHandling::kJoined ? changes
                                                       : net_changes(plan, std::move(changes));
  };
  const auto scan_inputs = [&](size_t changed_index, SourceVersions changed_versions) {
    std::vector<SignedRows> inputs;
    for (size_t index = 0; index < view.sources.size(); ++index) {
      const SourceVersions versions =
          index == changed_index                                             ? changed_versions
          : get_rank(index) < get_rank(changed_index) || is_unchanged(index) ? kTarget
                                                                             : kBase;
      inputs.push_back(versions == kChanges ? scan_changes(index)
                                            : scan_source(view.sources[index], versions));
    }
    return inputs;
  };
  std::vector<SignedRows> terms;
  for (size_t index = 0; index < view.sources.size(); ++index) {
    if (is_unchanged(index)) continue;
    TermChange change{index};
    if (change_filters.contains(index)) change.filters = change_filters.at(index);
    if (!view.sources[index].left_join) {
      std::vector<SignedRows> inputs = scan_inputs(index, kChanges);
      change.sign = make_column(plan, inputs[index].columns.back());
      terms.push_back(join_sources(plan, view, std::move(inputs), std::move(change)));
      continue;
    }
    // A left join is not linear in its nullable side. The rows that match a change are joined
    // with both versions, which needs no unique key.
    for (const SourceVersions versions : {kTarget, kBase}) {
      change.sign = make_int64(versions == kTarget ? 1 : -1);
      change.matched_changes = scan_changes(index);
      terms.push_back(join_sources(plan, view, scan_inputs(index, versions), change));
    }
  }
  if (std::ranges::count(handlings, ChangeHandling::kRefused) == 0) return terms;
  if (terms.empty()) {
    ValuesOperator values;
    for (const StoredColumn& column : view.columns)
      values.columns.push_back(plan.add_column(column.type));
    terms.push_back({{values}, values.columns});
  }
  // The append keeps the tests above the terms' joins, which skip their probe side without build
  // rows.
  terms = {append_signed_rows(plan, std::move(terms))};
  for (size_t index = 0; index < view.sources.size(); ++index) {
    if (is_refused(index)) refuse_changes(plan, terms[0], scan_changes(index));
  }
  return terms;
}

SignedRows append_signed_rows(QueryPlan& plan, std::vector<SignedRows> terms) {
  SignedRows rows;
  for (const ColumnId column_id : terms[0].columns)
    rows.columns.push_back(plan.add_column(plan.column_types[column_id]));
  AppendOperator append{rows.columns};
  for (SignedRows& term : terms) {
    append.child_columns.push_back(std::move(term.columns));
    rows.node.children.push_back(std::move(term.node));
  }
  rows.node.operation = std::move(append);
  return rows;
}

SignedRows merge_signed_rows(QueryPlan& plan, const ViewDefinition& view, SignedRows rows) {
  AggregateOperator grouping;
  std::vector<Expression> content_tests;
  for (size_t index = 0; index < view.columns.size(); ++index) {
    const StoredColumn& column = view.columns[index];
    if (column.role == StoredRole::kKey) {
      append_unique(grouping.keys, rows.columns[index]);
      continue;
    }
    const ColumnId total = plan.add_column(column.type);
    grouping.aggregates.push_back(
        {.column_id = total,
         .function = column.role == StoredRole::kMin   ? AggregateFunction::kMin
                     : column.role == StoredRole::kMax ? AggregateFunction::kMax
                                                       : AggregateFunction::kSum,
         .argument = std::exchange(rows.columns[index], total),
         .collation = column.collation});
    // An update from NULL to a value adds an extreme, although its counts may cancel.
    content_tests.push_back(column.is_extreme() ? make_not(make_is_null(make_column(plan, total)))
                                                : make_is_nonzero(make_column(plan, total)));
  }
  rows.node =
      add_filter(make_node(std::move(grouping), std::move(rows.node)),
                 {make_operation(ExpressionKind::kOr, kBoolType, std::move(content_tests))});
  return rows;
}

}  // namespace mpp
