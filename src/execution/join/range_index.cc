#include "execution/join/range_index.h"

#include <hwy/contrib/sort/vqsort.h>

#include <numeric>

#include "common/decimal.h"
#include "common/error.h"
#include "execution/pipeline/columns.h"
#include "storage/encoding/order_key.h"

namespace mpp {
namespace {

constexpr uint32_t kMinRowsPerKey = 8;

// The operands of a comparison; both are null if there is none.
struct Bound {
  const Expression* build = nullptr;
  const Expression* probe = nullptr;
};

struct RangeConditions {
  Bound lower;  // build <= probe
  Bound upper;  // build >= probe
};

// Returns whether `expression` is native and reads some of `columns` and no others.
bool is_computed_from(const Expression& expression, std::span<const ColumnId> columns) {
  bool has_column = false;
  bool is_computable = true;
  visit_expression(expression, [&](const Expression& part) {
    const bool is_column = part.kind == ExpressionKind::kColumn;
    has_column = has_column || is_column;
    is_computable = is_computable && part.kind != ExpressionKind::kPostgresCall &&
                    !part.is_volatile && (!is_column || contains_column(columns, part.column_id));
  });
  return has_column && is_computable;
}

RangeConditions find_range_conditions(const JoinLayout& layout) {
  RangeConditions conditions;
  if (layout.join.in_columns) return conditions;
  for (const Expression& condition : layout.join.conditions) {
    if (condition.kind != ExpressionKind::kCompare || condition.comparison < Comparison::kLess ||
        !has_order_keys(condition.arguments[0].type.id, PhysicalType::kInt64)) {
      continue;
    }
    for (const size_t build_index : {0, 1}) {
      const Bound bound{&condition.arguments[build_index], &condition.arguments[1 - build_index]};
      const bool is_lower = (condition.comparison <= Comparison::kLessEqual) == (build_index == 0);
      Bound& slot = is_lower ? conditions.lower : conditions.upper;
      if (slot.build == nullptr && is_computed_from(*bound.build, layout.build_columns) &&
          is_computed_from(*bound.probe, layout.probe_columns)) {
        slot = bound;
      }
    }
  }
  return conditions;
}

// On which side of a comparison an operand is. An inexact key errs towards that side.
enum class Side : uint8_t { kLesser, kGreater };

// Numerics of different scales are compared as doubles, which can be off by a few units.
template <typename T>
int64_t get_numeric_key(T unscaled, double divisor, Side side) {
  constexpr int64_t kMaxRoundingError = 8;
  return get_order_key(TypeId::kFloat64, static_cast<double>(unscaled) / divisor) +
         (side == Side::kLesser ? -kMaxRoundingError : kMaxRoundingError);
}

// Returns one order key per row, and sets the element of `rows` to kNoRow where the value is NULL.
// Without an evaluator, the keys are such that the comparison always holds.
std::vector<int64_t> compute_keys(ExpressionEvaluator* evaluator, const Batch& input, Side side,
                                  std::span<uint32_t> rows) {
  std::vector<int64_t> keys(input.row_count, side == Side::kLesser ? INT64_MIN : INT64_MAX);
  if (evaluator == nullptr) return keys;
  Vector values;
  try {
    values = flatten_vector(evaluator->evaluate(input));
  } catch (const Error&) {
    // The conditions raise the error again if they reach this operand for some pair.
    return keys;
  }
  visit_physical_type(values.physical_type, [&]<typename T>() {
    const std::span typed_values(values.get_values<T>(), input.row_count);
    if (values.type_id != TypeId::kNumeric) {
      std::ranges::transform(typed_values, keys.begin(),
                             [&](T value) { return get_order_key(values.type_id, value); });
    } else if constexpr (!std::is_same_v<T, std::string_view>) {
      const auto divisor = static_cast<double>(get_power_of_ten(values.scale));
      std::ranges::transform(typed_values, keys.begin(),
                             [&](T value) { return get_numeric_key(value, divisor, side); });
    }
  });
  for (uint32_t row = 0; values.nulls && row < input.row_count; ++row) {
    if (values.nulls[row] != 0) rows[row] = kNoRow;
  }
  return keys;
}

std::unique_ptr<ExpressionEvaluator> create_evaluator(const Expression* operand,
                                                      std::span<const ColumnId> columns,
                                                      const EvaluationContext& context) {
  return operand != nullptr ? ExpressionEvaluator::create(*operand, columns, context) : nullptr;
}

Batch gather_all_rows(const JoinTable& table, size_t column_count) {
  Batch batch{.row_count = table.get_row_count()};
  const std::shared_ptr<uint32_t[]> rows = allocate_array<uint32_t>(batch.row_count);
  std::iota(rows.get(), rows.get() + batch.row_count, 0);
  for (size_t index = 0; index < column_count; ++index) {
    batch.columns.push_back(table.gather_column(index, rows, batch.row_count));
  }
  return batch;
}

// A binary search without branches, which random probe keys would mispredict.
uint32_t count_keys_up_to(std::span<const int64_t> keys, int64_t max_key) {
  if (keys.empty()) return 0;
  const int64_t* last = keys.data();
  for (size_t count = keys.size(); count > 1; count -= count / 2) {
    last += last[count / 2] <= max_key ? count / 2 : 0;
  }
  return last - keys.data() + (*last <= max_key ? 1 : 0);
}

}  // namespace

bool has_range_conditions(const JoinLayout& layout) {
  const RangeConditions conditions = find_range_conditions(layout);
  return conditions.lower.build != nullptr || conditions.upper.build != nullptr;
}

std::unique_ptr<RangeIndex> RangeIndex::create(const JoinLayout& layout, const JoinTable& table,
                                               const EvaluationContext& context) {
  const KeyIndex& key_index = table.get_index(JoinTable::kKeys);
  const uint32_t row_count = table.get_row_count();
  if (row_count < kMinRowsPerKey || key_index.is_unique() || !has_range_conditions(layout)) {
    return nullptr;
  }
  const Batch rows = gather_all_rows(table, layout.build_columns.size());
  std::vector<Vector> keys;
  for (const size_t index : layout.build.key_indexes) keys.push_back(rows.columns[index]);
  std::vector<uint32_t> first_rows(row_count);
  key_index.find_rows(keys, first_rows);
  size_t key_count = 0;
  for (uint32_t row = 0; row < row_count; ++row) key_count += first_rows[row] == row ? 1 : 0;
  if (key_count * kMinRowsPerKey > row_count) return nullptr;

  const RangeConditions conditions = find_range_conditions(layout);
  const auto compute_build_keys = [&](const Bound& bound, Side side) {
    return compute_keys(create_evaluator(bound.build, layout.build_columns, context).get(), rows,
                        side, first_rows);
  };
  const std::vector<int64_t> lower_keys = compute_build_keys(conditions.lower, Side::kLesser);
  const std::vector<int64_t> upper_keys = compute_build_keys(conditions.upper, Side::kGreater);

  auto index = std::make_unique<RangeIndex>();
  index->offsets_.resize(row_count + 1);
  std::vector<hwy::K64V64> order;
  for (uint32_t row = 0; row < row_count; ++row) {
    if (first_rows[row] == kNoRow) continue;
    ++index->offsets_[first_rows[row] + 1];
    order.push_back({.value = row, .key = static_cast<uint64_t>(lower_keys[row] ^ INT64_MIN)});
  }
  hwy::VQSort(order.data(), order.size(), hwy::SortAscending());
  std::partial_sum(index->offsets_.begin(), index->offsets_.end(), index->offsets_.begin());
  index->lower_keys_.resize(order.size());
  index->entries_.resize(order.size());
  std::vector<uint32_t> next_positions = index->offsets_;
  for (const hwy::K64V64& element : order) {
    const auto row = static_cast<uint32_t>(element.value);
    const uint32_t position = next_positions[first_rows[row]]++;
    const uint32_t previous = position == index->offsets_[first_rows[row]] ? kNoRow : position - 1;
    const int64_t upper_key = upper_keys[row];
    index->lower_keys_[position] = lower_keys[row];
    index->entries_[position] = {
        upper_key, row, previous,
        upper_key == INT64_MAX ? kNoRow : index->find_reaching(previous, upper_key + 1)};
  }
  return index;
}

size_t RangeIndex::get_byte_count() const {
  return entries_.size() * (sizeof(Entry) + sizeof(int64_t)) + offsets_.size() * sizeof(uint32_t);
}

RangeIndex::Cursor::Cursor(const RangeIndex& index, const JoinLayout& layout,
                           const EvaluationContext& context)
    : index_(index) {
  const RangeConditions conditions = find_range_conditions(layout);
  max_lower_evaluator_ = create_evaluator(conditions.lower.probe, layout.probe_columns, context);
  min_upper_evaluator_ = create_evaluator(conditions.upper.probe, layout.probe_columns, context);
}

void RangeIndex::Cursor::find_first_positions(const Batch& input, std::span<uint32_t> rows) {
  const std::vector<int64_t> max_lower_keys =
      compute_keys(max_lower_evaluator_.get(), input, Side::kGreater, rows);
  min_upper_keys_ = compute_keys(min_upper_evaluator_.get(), input, Side::kLesser, rows);
  for (size_t probe_row = 0; probe_row < rows.size(); ++probe_row) {
    uint32_t& row = rows[probe_row];
    if (row == kNoRow) continue;
    const uint32_t begin = index_.offsets_[row];
    const uint32_t count = count_keys_up_to(
        std::span(index_.lower_keys_).subspan(begin, index_.offsets_[row + 1] - begin),
        max_lower_keys[probe_row]);
    row = count == 0 ? kNoRow : index_.find_reaching(begin + count - 1, min_upper_keys_[probe_row]);
  }
}

}  // namespace mpp
