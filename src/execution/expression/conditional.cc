// AND, OR, CASE and COALESCE: expressions whose arguments are reached by only some of the rows.

#include <algorithm>
#include <utility>

#include "common/error.h"
#include "execution/expression/node.h"
#include "execution/expression/vector_operations.h"

namespace mpp {
namespace {

// The rows that have no result yet.
struct ActiveRows {
  explicit ActiveRows(uint32_t row_count)
      : mask(make_mask(row_count, [](size_t /*row*/) { return 1; })),
        total_count(row_count),
        active_count(row_count) {}

  // Deactivates the rows of `candidates` that are active, and returns them.
  ActiveRows extract_rows(Mask candidates) {
    ActiveRows extracted = *this;
    extracted.mask = std::move(candidates);
    extracted.active_count = sum_rows<uint32_t>(
        total_count, [active = mask.get(), taken = extracted.mask.get()](size_t row) {
          const uint8_t is_taken = taken[row] & active[row];
          taken[row] = is_taken;
          active[row] ^= is_taken;
          return is_taken;
        });
    active_count -= extracted.active_count;
    return extracted;
  }

  Mask mask;
  uint32_t total_count;
  uint32_t active_count;
};

// An argument that must raise no error for rows that do not reach it.
class Branch {
 public:
  Branch(const Expression& expression, const CompilationScope& scope) {
    const ExpressionProperties properties = analyze_expression(expression);
    for (const ColumnId column_id : properties.columns) {
      column_indexes_.push_back(scope.get_column_index(column_id));
    }
    root_ = compile_expression(expression, {properties.columns, scope.context, scope.is_memoized});
    is_trivial_ =
        expression.kind == ExpressionKind::kColumn || expression.kind == ExpressionKind::kConstant;
    can_speculate_ = !properties.is_expensive;
  }

  // Returns a vector of all the input's rows, in which inactive rows are arbitrary.
  // Precondition: some row is active.
  Vector evaluate(const Batch& input, const ActiveRows& rows) {
    Batch arguments{.row_count = input.row_count};
    arguments.columns.reserve(column_indexes_.size());
    for (const size_t index : column_indexes_) arguments.columns.push_back(input.columns[index]);
    if (is_trivial_ || rows.active_count == input.row_count) return root_->evaluate(arguments);

    // A cheap expression costs less on all rows than gathering the active ones does.
    if (can_speculate_ && rows.active_count >= input.row_count / 16) {
      try {
        return root_->evaluate(arguments);
      } catch (const Error&) {
        can_speculate_ = false;
      }
    }
    collect_set_rows(rows.mask.get(), input.row_count, row_indexes_);
    const Vector compact = root_->evaluate(select_rows(arguments, row_indexes_));
    std::vector<uint32_t> compact_indexes(input.row_count);
    for (uint32_t index = 0; index < row_indexes_.size(); ++index) {
      compact_indexes[row_indexes_[index]] = index;
    }
    return select_rows(compact, compact_indexes);
  }

 private:
  std::vector<size_t> column_indexes_;
  NodePointer root_;
  bool is_trivial_ = false;
  bool can_speculate_ = false;
  std::vector<uint32_t> row_indexes_;
};

std::vector<Branch> compile_branches(const Expression& expression, const CompilationScope& scope) {
  std::vector<Branch> branches;
  branches.reserve(expression.arguments.size());
  for (const Expression& argument : expression.arguments) branches.emplace_back(argument, scope);
  return branches;
}

class ConnectiveNode final : public ExpressionNode {
 public:
  ConnectiveNode(const Expression& expression, const CompilationScope& scope)
      : deciding_value_(expression.kind == ExpressionKind::kOr),
        branches_(compile_branches(expression, scope)) {}

  Vector evaluate(const Batch& input) override {
    ActiveRows undecided(input.row_count);
    std::vector<Vector> nullable_operands;
    for (Branch& branch : branches_) {
      if (undecided.active_count == 0) break;
      Vector operand = branch.evaluate(input, undecided);
      undecided.extract_rows(get_boolean_mask(operand, deciding_value_));
      if (operand.may_have_nulls()) nullable_operands.push_back(std::move(operand));
    }
    const uint8_t* is_undecided = undecided.mask.get();
    Vector result = generate_vector<int64_t>(TypeId::kBool, input.row_count,
                                             [=, inversion = uint8_t{deciding_value_}](size_t row) {
                                               return is_undecided[row] ^ inversion;
                                             });
    if (const Mask nulls = merge_null_masks(nullable_operands)) {
      result.nulls = make_mask(input.row_count, [=, is_null = nulls.get()](size_t row) {
        return is_null[row] & is_undecided[row];
      });
    }
    return result;
  }

 private:
  bool deciding_value_;
  std::vector<Branch> branches_;
};

class CaseNode final : public ExpressionNode {
 public:
  CaseNode(const Expression& expression, const CompilationScope& scope)
      : branches_(compile_branches(expression, scope)) {
    std::vector<Value> constants;
    for (size_t arm = 0; arm < get_arm_count(); ++arm) {
      const Expression& result = expression.arguments[get_result_index(arm)];
      if (result.kind != ExpressionKind::kConstant) return;
      constants.push_back(result.value);
    }
    if (get_physical_type(expression.type.id) != PhysicalType::kString) return;
    labels_ = std::make_shared<const Vector>(make_vector(expression.type.id, constants));
  }

  Vector evaluate(const Batch& input) override {
    ActiveRows unmatched(input.row_count);
    const auto codes = labels_ ? allocate_array<uint32_t>(input.row_count) : nullptr;
    std::optional<Vector> result;
    for (uint32_t arm = 0; unmatched.active_count != 0; ++arm) {
      const bool is_else = arm + 1 == get_arm_count();
      const ActiveRows matched = is_else
                                     ? std::exchange(unmatched, ActiveRows(0))
                                     : unmatched.extract_rows(get_boolean_mask(
                                           branches_[2 * arm].evaluate(input, unmatched), true));
      if (matched.active_count == 0) continue;
      if (labels_) {
        for_each_row(input.row_count,
                     [arm, output = codes.get(), mask = matched.mask.get()](size_t row) {
                       output[row] = mask[row] != 0 ? arm : output[row];
                     });
        continue;
      }
      Vector values = branches_[get_result_index(arm)].evaluate(input, matched);
      result = result ? blend_vectors(matched.mask.get(), std::move(values), std::move(*result))
                      : std::move(values);
    }
    return labels_ ? make_dictionary_vector(labels_, codes, input.row_count) : std::move(*result);
  }

 private:
  [[nodiscard]] size_t get_arm_count() const { return branches_.size() / 2 + 1; }
  [[nodiscard]] size_t get_result_index(size_t arm) const {
    return std::min(2 * arm + 1, branches_.size() - 1);
  }

  std::vector<Branch> branches_;
  // Set if every result is a string constant: the dictionary of the output, indexed by arm.
  std::shared_ptr<const Vector> labels_;
};

class CoalesceNode final : public ExpressionNode {
 public:
  CoalesceNode(const Expression& expression, const CompilationScope& scope)
      : branches_(compile_branches(expression, scope)) {}

  Vector evaluate(const Batch& input) override {
    ActiveRows null_rows(input.row_count);
    Vector result = branches_.front().evaluate(input, null_rows);
    for (Branch& branch : std::span(branches_).subspan(1)) {
      null_rows.mask = get_null_mask(result);
      if (!null_rows.mask) break;
      null_rows.active_count = count_set_rows(null_rows.mask.get(), input.row_count);
      if (null_rows.active_count == 0) break;
      result = blend_vectors(null_rows.mask.get(), branch.evaluate(input, null_rows), result);
    }
    return result;
  }

 private:
  std::vector<Branch> branches_;
};

}  // namespace

NodePointer compile_connective(const Expression& expression, const CompilationScope& scope) {
  return std::make_unique<ConnectiveNode>(expression, scope);
}

NodePointer compile_case(const Expression& expression, const CompilationScope& scope) {
  if (expression.arguments.size() % 2 == 0) {
    throw Error(sqlstate::kInternalError, "a CASE expression has no ELSE result");
  }
  return std::make_unique<CaseNode>(expression, scope);
}

NodePointer compile_coalesce(const Expression& expression, const CompilationScope& scope) {
  if (expression.arguments.empty()) {
    throw Error(sqlstate::kInternalError, "a COALESCE expression has no argument");
  }
  return std::make_unique<CoalesceNode>(expression, scope);
}

}  // namespace mpp
