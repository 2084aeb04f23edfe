#include "planner/predicates.h"

#include <absl/hash/hash.h>
#include "execution/expression_evaluator.h"
#include "planner/datetime_ranges.h"
#include "planner/year_ranges.h"

namespace mpp {
namespace {

using enum ExpressionKind;

Expression combine_operands(ExpressionKind kind, std::vector<Expression> operands) {
  if (operands.size() == 1) return std::move(operands[0]);
  return make_operation(kind, kBoolType, std::move(operands));
}

// Hashes and compares the expressions that pointers refer to.
struct PointeeHash {
  size_t operator()(const Expression* root) const {
    size_t hash = 0;
    visit_expression(*root, [&](const Expression& node) {
      hash = absl::HashOf(hash, node.kind, node.column_id, node.comparison, node.text, node.value);
    });
    return hash;
  }
};
struct PointeeEquality {
  bool operator()(const Expression* left, const Expression* right) const { return *left == *right; }
};
using ExpressionSet = absl::flat_hash_set<const Expression*, PointeeHash, PointeeEquality>;

ExpressionSet make_expression_set(const std::vector<Expression>& expressions) {
  ExpressionSet set;
  for (const Expression& expression : expressions) set.insert(&expression);
  return set;
}

// Keeps the first of equal expressions, and all volatile ones.
std::vector<Expression> remove_duplicates(std::vector<Expression> expressions) {
  if (expressions.size() < 2) return expressions;
  std::vector<Expression> distinct;
  distinct.reserve(expressions.size());
  ExpressionSet seen;
  for (Expression& expression : expressions) {
    distinct.push_back(std::move(expression));
    if (!is_volatile(distinct.back()) && !seen.insert(&distinct.back()).second) distinct.pop_back();
  }
  return distinct;
}

std::vector<Expression> get_conjuncts(Expression filter) {
  std::vector<Expression> filters;
  filters.push_back(std::move(filter));
  return split_conjuncts(std::move(filters));
}

void append_factored_disjunction(Expression filter, std::vector<Expression>& conjuncts) {
  std::vector<std::vector<Expression>> branches;
  for (Expression& branch : filter.arguments) branches.push_back(get_conjuncts(std::move(branch)));
  std::vector<Expression> common = branches[0];
  for (size_t index = 1; index < branches.size() && !common.empty(); ++index) {
    const ExpressionSet branch = make_expression_set(branches[index]);
    std::erase_if(common, [&](const Expression& conjunct) { return !branch.contains(&conjunct); });
  }
  conjuncts.insert(conjuncts.end(), common.begin(), common.end());
  const ExpressionSet factors = make_expression_set(common);
  std::vector<Expression> remainders;
  for (auto& branch : branches) {
    std::erase_if(branch, [&](const Expression& conjunct) { return factors.contains(&conjunct); });
    if (branch.empty()) return;
    remainders.push_back(combine_operands(kAnd, std::move(branch)));
  }
  conjuncts.push_back(combine_operands(kOr, std::move(remainders)));
}

// The PostgreSQL functions with these name prefixes are all strict.
bool is_strict_function(std::string_view name) {
  constexpr std::string_view kPrefixes[] = {"numeric", "int",      "float",    "date",
                                            "extract", "textlike", "timestamp"};
  return std::ranges::any_of(kPrefixes, [&](auto prefix) { return name.starts_with(prefix); });
}

bool is_null_if_columns_are(const Expression& expression, const ColumnSet& columns) {
  const auto is_null = [&](const Expression& argument) {
    return is_null_if_columns_are(argument, columns);
  };
  switch (expression.kind) {
    case kColumn:
      return columns.contains(expression.column_id);
    case kInList:
      return expression.arguments.size() > 1 && is_null(expression.arguments[0]);
    case kFunction:
      return is_strict_function(expression.text) &&
             std::ranges::any_of(expression.arguments, is_null);
    case kCompare:
    case kNot:
      return std::ranges::any_of(expression.arguments, is_null);
    default:
      return false;
  }
}

// Substituting a constant column, such as the label of a UNION ALL branch, leaves such comparisons.
void fold_comparison(Expression& filter) {
  if ((filter.kind != kCompare && filter.kind != kInList) ||
      std::ranges::any_of(filter.arguments, [](const auto& e) { return e.kind != kConstant; })) {
    return;
  }
  const EvaluationContext context;
  const Batch one_row{.row_count = 1};
  const Vector result = ExpressionEvaluator::create(filter, {}, context)->evaluate(one_row);
  filter = make_constant(result.get_value(0), kBoolType);
}

void append_conjuncts(Expression filter, std::vector<Expression>& conjuncts) {
  fold_comparison(filter);
  if (filter.kind == kAnd) {
    for (Expression& argument : filter.arguments) append_conjuncts(std::move(argument), conjuncts);
  } else if (is_volatile(filter)) {
    conjuncts.push_back(std::move(filter));
  } else if (filter.kind == kOr && !filter.arguments.empty()) {
    append_factored_disjunction(std::move(filter), conjuncts);
  } else if (filter.kind != kConstant || is_never_true(filter)) {
    if (filter.kind == kCompare && filter.arguments[0].kind == kConstant) {
      std::swap(filter.arguments[0], filter.arguments[1]);
      filter.comparison = commute_comparison(filter.comparison);
    }
    std::vector<Expression> parts = convert_year_comparison(filter);
    if (parts.empty()) parts = convert_datetime_comparison(filter);
    if (parts.empty()) parts.push_back(std::move(filter));
    std::ranges::move(parts, std::back_inserter(conjuncts));
  }
}

}  // namespace

std::vector<Expression> split_conjuncts(std::vector<Expression> filters) {
  std::vector<Expression> conjuncts;
  for (Expression& filter : filters) append_conjuncts(std::move(filter), conjuncts);
  return remove_duplicates(std::move(conjuncts));
}

bool is_movable_filter(const Expression& filter) {
  return !can_raise_error(filter) && !has_subexpression(filter, [](const Expression& expression) {
    return expression.kind == ExpressionKind::kPostgresCall;
  });
}

bool is_call(const Expression& expression, std::initializer_list<std::string_view> names) {
  return expression.kind == kFunction && contains(names, expression.text);
}

bool is_never_true(const Expression& filter) {
  return filter.kind == kConstant && filter.value != Value(int64_t{1});
}

bool is_constant_comparison(const Expression& filter) {
  return (filter.kind == kInList ||
          (filter.kind == kCompare && filter.arguments[1].kind == kConstant)) &&
         filter.arguments[0].kind == kColumn;
}

bool is_equality(const Expression& filter) {
  return filter.kind == kCompare && filter.comparison == Comparison::kEqual;
}

bool is_column_equality(const Expression& filter) {
  return is_equality(filter) && filter.arguments[0].kind == kColumn &&
         filter.arguments[1].kind == kColumn;
}

bool is_null_rejecting(const Expression& filter, const ColumnSet& columns) {
  const auto is_rejecting = [&](const Expression& argument) {
    return is_null_rejecting(argument, columns);
  };
  if (filter.kind == kAnd) return std::ranges::any_of(filter.arguments, is_rejecting);
  if (filter.kind == kOr) return std::ranges::all_of(filter.arguments, is_rejecting);
  if (filter.kind == kNot && filter.arguments[0].kind == kIsNull) {
    return is_null_if_columns_are(filter.arguments[0].arguments[0], columns);
  }
  return is_null_if_columns_are(filter, columns);
}

std::optional<Expression> derive_disjunction(const Expression& filter, const ColumnSet& columns) {
  if (filter.kind != kOr) return std::nullopt;
  std::vector<Expression> branches;
  for (const Expression& branch : filter.arguments) {
    std::vector<Expression> implied;
    for (Expression& conjunct : get_conjuncts(branch)) {
      if (reads_only(conjunct, columns) && !can_raise_error(conjunct) &&
          !is_coordinator_only(conjunct)) {
        implied.push_back(std::move(conjunct));
      } else if (std::optional<Expression> nested = derive_disjunction(conjunct, columns)) {
        implied.push_back(std::move(*nested));
      }
    }
    if (implied.empty()) return std::nullopt;
    branches.push_back(combine_operands(kAnd, std::move(implied)));
  }
  return combine_operands(kOr, remove_duplicates(std::move(branches)));
}

namespace {

// Returns whether `bound`, a comparison of a column with a constant, also holds for operand `side`
// of `link` if it holds for the other one. Both operands of `link` are columns.
bool transfers_bound(const Expression& link, size_t side, const Expression& bound) {
  if (link.comparison == Comparison::kEqual) return true;
  const auto get_direction = [](Comparison comparison) {
    return static_cast<int>(comparison >= Comparison::kGreater) -
           static_cast<int>(comparison == Comparison::kLess ||
                            comparison == Comparison::kLessEqual);
  };
  const int direction = get_direction(link.comparison) * (side == 0 ? 1 : -1);
  return bound.kind == kCompare && direction != 0 && direction == get_direction(bound.comparison) &&
         link.arguments[0].type.id == link.arguments[1].type.id;
}

}  // namespace

std::vector<Expression> derive_constant_comparisons(std::span<const Expression* const> facts) {
  std::vector<const Expression*> links;
  for (const Expression* fact : facts) {
    if (fact->kind == kCompare && fact->arguments[0].kind == kColumn &&
        fact->arguments[1].kind == kColumn) {
      links.push_back(fact);
    }
  }
  std::vector<Expression> derived;
  for (const Expression* fact : facts) {
    if (!is_constant_comparison(*fact)) continue;
    std::vector<ColumnId> bounded_columns{fact->arguments[0].column_id};
    for (size_t index = 0; index < bounded_columns.size(); ++index) {
      for (const Expression* link : links) {
        for (const size_t side : {0, 1}) {
          const Expression& other = link->arguments[side];
          if (link->arguments[1 - side].column_id != bounded_columns[index] ||
              !transfers_bound(*link, side, *fact) || contains(bounded_columns, other.column_id)) {
            continue;
          }
          bounded_columns.push_back(other.column_id);
          derived.emplace_back(*fact).arguments[0] = other;
        }
      }
    }
  }
  return derived;
}

}  // namespace mpp
