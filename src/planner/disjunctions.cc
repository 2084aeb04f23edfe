#include "planner/disjunctions.h"

#include "execution/expression_evaluator.h"
#include "planner/predicates.h"

namespace mpp {
namespace {

constexpr size_t kMinListedBranchCount = 4;
constexpr size_t kMinJoinedBranchCount = 32;

std::span<const Expression> get_conjuncts(const Expression& branch) {
  return branch.kind == ExpressionKind::kAnd ? std::span(branch.arguments) : std::span(&branch, 1);
}

bool is_constant_equality(const Expression& conjunct) {
  return is_equality(conjunct) && is_constant_comparison(conjunct);
}

// Returns one IN list for each column that all branches fix, with the value of each branch.
std::vector<Expression> derive_lists(const Expression& disjunction) {
  std::vector<Expression> lists;
  for (const Expression& first : get_conjuncts(disjunction.arguments[0])) {
    if (!is_constant_equality(first) || std::ranges::any_of(lists, [&](const Expression& list) {
          return list.arguments[0].column_id == first.arguments[0].column_id;
        })) {
      continue;
    }
    Expression list = make_operation(ExpressionKind::kInList, kBoolType, {first.arguments[0]});
    for (const Expression& branch : disjunction.arguments) {
      const std::span<const Expression> conjuncts = get_conjuncts(branch);
      const auto equality = std::ranges::find_if(conjuncts, [&](const Expression& conjunct) {
        return is_constant_equality(conjunct) && conjunct.arguments[0] == first.arguments[0];
      });
      if (equality == conjuncts.end()) break;
      list.arguments.push_back(equality->arguments[1]);
    }
    if (list.arguments.size() > disjunction.arguments.size()) lists.push_back(std::move(list));
  }
  return lists;
}

PlanNode join_lists(QueryPlan& plan, PlanNode input, std::span<const Expression> lists) {
  JoinOperator join{.kind = JoinKind::kSemi};
  ValuesOperator values;
  values.rows.resize(lists[0].arguments.size() - 1);
  for (const Expression& list : lists) {
    const Expression& column = list.arguments[0];
    // The constants may be wider than the column.
    TypeId type_id = is_integer(column.type.id) ? TypeId::kInt64 : column.type.id;
    if (is_float(type_id)) type_id = TypeId::kFloat64;
    values.columns.push_back(plan.add_column({type_id}));
    join.conditions.push_back(
        make_comparison(Comparison::kEqual, column, make_column(plan, values.columns.back())));
    for (size_t row = 0; row < values.rows.size(); ++row) {
      values.rows[row].push_back(list.arguments[row + 1].value);
    }
  }
  return make_node(std::move(join), std::move(input), {std::move(values)});
}

}  // namespace

PlanNode rewrite_disjunctions(QueryPlan& plan, PlanNode scan) {
  std::vector<Expression>& filters = get_operator<ScanOperator>(scan)->filters;
  const auto is_long_disjunction = [](const Expression& filter) {
    return filter.kind == ExpressionKind::kOr && filter.arguments.size() >= kMinListedBranchCount;
  };
  if (std::ranges::none_of(filters, is_long_disjunction)) return scan;
  // An OR must stay in the scan if it may be the guard of another filter.
  const bool can_join = std::ranges::none_of(filters, can_raise_error);
  std::vector<std::vector<Expression>> joined_lists;
  for (Expression& filter : std::exchange(filters, {})) {
    std::vector<Expression> lists;
    if (is_long_disjunction(filter)) lists = derive_lists(filter);
    filters.insert(filters.end(), lists.begin(), lists.end());
    const bool has_only_equalities =
        !lists.empty() && std::ranges::all_of(filter.arguments, [&](const Expression& branch) {
          return get_conjuncts(branch).size() == lists.size();
        });
    if (has_only_equalities && lists.size() == 1) continue;
    if (has_only_equalities && can_join && filter.arguments.size() >= kMinJoinedBranchCount) {
      joined_lists.push_back(std::move(lists));
    } else {
      filters.push_back(std::move(filter));
    }
  }
  for (const auto& lists : joined_lists) scan = join_lists(plan, std::move(scan), lists);
  return scan;
}

}  // namespace mpp
