#include "planner/cardinality.h"

#include <absl/container/btree_map.h>

#include <cmath>

#include "common/hash.h"
#include "planner/plan_tree.h"
#include "planner/predicates.h"

namespace mpp {
namespace {

constexpr double kDefaultDistinctCount = 200;
constexpr double kDefaultSelectivity = 1.0 / 3;
constexpr double kMinRangeSelectivity = 0.001;
// Beyond this length the values of an IN list are not looked up one by one.
constexpr size_t kMaxEstimatedListLength = 16;

bool is_range_comparison(const Expression& filter) {
  return is_constant_comparison(filter) && filter.kind == ExpressionKind::kCompare &&
         filter.comparison >= Comparison::kLess;
}

bool is_inequality(const Expression& filter) {
  return filter.kind == ExpressionKind::kCompare && filter.comparison == Comparison::kNotEqual;
}

// Returns whether the function maps many values to one, as date_trunc, extract and substr do.
bool is_bucketing_function(std::string_view name) {
  constexpr std::string_view kNameParts[] = {"trunc", "extract",    "_part",       "substr",
                                             "mod",   "stamp_date", "stamptz_date"};
  return std::ranges::any_of(kNameParts, [&](auto part) { return name.find(part) != name.npos; });
}

double get_default_byte_count(TypeId type_id) {
  if (type_id == TypeId::kBool) return 1;
  const PhysicalType physical_type = get_physical_type(type_id);
  return physical_type == PhysicalType::kInt64    ? 4
         : physical_type == PhysicalType::kDouble ? 8
                                                  : 16;
}

}  // namespace

CardinalityEstimator::CardinalityEstimator(const QueryPlan& plan, const OptimizerInput& input)
    : plan_(plan), input_(input), scan_row_counts_(input.tables.size()) {}

ColumnEstimate& CardinalityEstimator::get_column(ColumnId column_id) {
  while (columns_.size() <= column_id) {
    columns_.push_back(
        {.distinct_count = kDefaultDistinctCount,
         .byte_count = get_default_byte_count(plan_.column_types[columns_.size()].id)});
  }
  return columns_[column_id];
}

double CardinalityEstimator::describe_scan(const ScanOperator& scan) {
  const TableInfo& table = input_.tables.at(scan.table_index);
  const double table_row_count = std::max(table.row_count, 1.0);
  for (const auto& [column_id, schema] : scan.columns) {
    ColumnEstimate& column = get_column(column_id);
    column.statistics_table_index = column.table_index = scan.table_index;
    column.column_number = schema.column_number;
    // Without statistics, a column is assumed to refer to a much smaller table.
    column.distinct_count = std::max(kDefaultDistinctCount, std::sqrt(table_row_count));
    const auto statistics = table.column_statistics.find(schema.column_number);
    if (statistics != table.column_statistics.end()) {
      const auto& [null_fraction, distinct_count, byte_count, max_frequency] = statistics->second;
      column.max_frequency = max_frequency;
      column.null_fraction = null_fraction;
      if (distinct_count > 0) column.distinct_count = distinct_count;
      const bool is_dictionary_coded = distinct_count > 0 && distinct_count < 256;
      if (get_physical_type(schema.type.id) == PhysicalType::kString)
        column.byte_count = byte_count;
      if (is_dictionary_coded) column.byte_count = 1;
    }
    if (contains(table.unique_keys, std::vector{schema.column_number})) {
      column.distinct_count = table_row_count;
    }
    column.distinct_count = std::min(column.distinct_count, table_row_count);
  }

  absl::btree_map<ColumnId, std::vector<Expression>> column_filters;
  double selectivity = 1;
  for (const Expression& filter : scan.filters) {
    if (is_constant_comparison(filter)) {
      column_filters[filter.arguments[0].column_id].push_back(filter);
    } else {
      selectivity *= estimate_selectivity(filter);
    }
  }
  for (const auto& [column_id, filters] : column_filters) {
    const double column_selectivity = estimate_selectivity(filters);
    selectivity *= column_selectivity;
    ColumnEstimate& column = get_column(column_id);
    if (filters.size() > 1 || !is_inequality(filters[0])) {
      column.distinct_count = std::max(column.distinct_count * column_selectivity, 1.0);
      continue;
    }
    // One value is removed, however many rows have it. It is often a dominant placeholder.
    column.distinct_count = std::max(column.distinct_count - 1, 1.0);
    const bool removes_most_common_value = column_selectivity <= 1 - 0.99 * column.max_frequency;
    const double share = column_selectivity / input_.node_count / 2;
    if (removes_most_common_value && column.max_frequency > share && input_.estimator != nullptr &&
        input_.estimator->list_frequent_values(scan.table_index, column.column_number, share)
                .size() == 1) {
      column.max_frequency = 0;
    }
  }
  return scan_row_counts_[scan.table_index] = std::max(table_row_count * selectivity, 1.0);
}

void CardinalityEstimator::describe_expression(ColumnId column_id, const Expression& expression,
                                               double row_count) {
  describe_column(column_id, std::min(estimate_distinct_count(expression), row_count));
  get_column(column_id).is_computed = true;
}

void CardinalityEstimator::describe_column(ColumnId column_id, double distinct_count) {
  get_column(column_id).distinct_count = std::max(distinct_count, 1.0);
}

double CardinalityEstimator::estimate_distinct_count(const Expression& expression) {
  if (expression.kind == ExpressionKind::kColumn) {
    return get_column(expression.column_id).distinct_count;
  }
  if (expression.kind == ExpressionKind::kConstant) return 1;
  if (expression.type.id == TypeId::kBool) return 2;
  if (expression.text == "find_key_range") return kMaxSampledKeyCount;
  if (expression.text == "find_hash_bucket") {
    return static_cast<double>(std::get<int64_t>(expression.arguments[0].value));
  }
  const bool is_choice =
      expression.kind == ExpressionKind::kCase || expression.kind == ExpressionKind::kCoalesce;
  double count = is_choice ? 0 : 1;
  for (const Expression& argument : expression.arguments) {
    const double argument_count = estimate_distinct_count(argument);
    count = is_choice ? count + argument_count : std::min(count * argument_count, 1e18);
  }
  const bool is_bucketing =
      expression.kind == ExpressionKind::kFunction && is_bucketing_function(expression.text);
  return is_bucketing ? std::sqrt(count) : count;
}

double CardinalityEstimator::estimate_comparison(const Expression& operand, Comparison comparison,
                                                 const Expression& constant) {
  if (is_null(constant.value)) return 0;
  if (operand.kind == ExpressionKind::kColumn && input_.estimator != nullptr) {
    const ColumnEstimate& column = get_column(operand.column_id);
    const double selectivity =
        column.table_index ? input_.estimator->estimate_comparison(
                                 *column.table_index, column.column_number, comparison, constant)
                           : -1;
    if (selectivity >= 0) return selectivity;
  }
  if (comparison >= Comparison::kLess) return kDefaultSelectivity;
  const double equal_fraction = 1 / estimate_distinct_count(operand);
  return comparison == Comparison::kEqual ? equal_fraction : std::max(1 - equal_fraction, 0.5);
}

double CardinalityEstimator::estimate_selectivity(std::span<const Expression> conjuncts) {
  double selectivity = 1;
  // An upper and a lower bound on one column are not independent, so the tightest pair is combined
  // as one range instead of being multiplied.
  absl::btree_map<ColumnId, std::pair<double, double>> bounds;
  for (const Expression& filter : conjuncts) {
    const double fraction = estimate_selectivity(filter);
    if (!is_range_comparison(filter)) {
      selectivity *= fraction;
      continue;
    }
    auto& [upper, lower] = bounds.try_emplace(filter.arguments[0].column_id, 1, 1).first->second;
    double& bound = filter.comparison <= Comparison::kLessEqual ? upper : lower;
    bound = std::min(bound, fraction);
  }
  for (const auto& [column_id, fractions] : bounds) {
    const auto [upper, lower] = fractions;
    const bool is_guess = upper == kDefaultSelectivity && lower == kDefaultSelectivity;
    selectivity *= is_guess || upper == 1 || lower == 1
                       ? upper * lower
                       : std::max(upper + lower - 1 + get_column(column_id).null_fraction,
                                  kMinRangeSelectivity);
  }
  return std::min(selectivity, 1.0);
}

double CardinalityEstimator::estimate_selectivity(const Expression& filter) {
  const std::vector<Expression>& arguments = filter.arguments;
  switch (filter.kind) {
    case ExpressionKind::kConstant:
      return filter.value == Value(int64_t{1}) ? 1 : 0;
    case ExpressionKind::kColumn:
      return estimate_comparison(filter, Comparison::kEqual, make_constant(int64_t{1}, kBoolType));
    case ExpressionKind::kAnd:
      return estimate_selectivity(arguments);
    case ExpressionKind::kCase: {
      if (arguments.size() != 3) return kDefaultSelectivity;
      const double fraction = estimate_selectivity(arguments[0]);
      return fraction * estimate_selectivity(arguments[1]) +
             (1 - fraction) * estimate_selectivity(arguments[2]);
    }
    case ExpressionKind::kOr: {
      double rejected_fraction = 1;
      for (const Expression& branch : arguments)
        rejected_fraction *= 1 - estimate_selectivity(branch);
      return 1 - rejected_fraction;
    }
    case ExpressionKind::kNot:
      return std::max(1 - estimate_selectivity(arguments[0]), 0.01);
    case ExpressionKind::kIsNull:
      return arguments[0].kind == ExpressionKind::kColumn
                 ? std::max(get_column(arguments[0].column_id).null_fraction, 0.01)
                 : 0.1;
    case ExpressionKind::kInList: {
      const size_t length = arguments.size() - 1;
      const size_t sample_length = std::min(length, kMaxEstimatedListLength);
      double fraction = 0;
      for (size_t index = 1; index <= sample_length; ++index) {
        fraction += estimate_comparison(arguments[0], Comparison::kEqual, arguments[index]);
      }
      return std::min(fraction * length / std::max<size_t>(sample_length, 1), 1.0);
    }
    case ExpressionKind::kCompare:
      if (arguments[1].kind == ExpressionKind::kConstant) {
        return estimate_comparison(arguments[0], filter.comparison, arguments[1]);
      }
      if (filter.comparison == Comparison::kEqual) {
        return 1 / std::max(estimate_distinct_count(arguments[0]),
                            estimate_distinct_count(arguments[1]));
      }
      return filter.comparison == Comparison::kNotEqual ? 0.9 : kDefaultSelectivity;
    case ExpressionKind::kFunction:
      if (filter.text.ends_with("nlike")) return 0.9;
      return filter.text.ends_with("like") ? 0.1 : kDefaultSelectivity;
    default:
      return kDefaultSelectivity;
  }
}

double CardinalityEstimator::estimate_shared_domain(ColumnId left, ColumnId right) {
  // A sample counts this many distinct values reliably, even if they are skewed.
  constexpr double kMaxReliableDistinctCount = 5000;
  ColumnEstimate narrow = get_column(left);
  ColumnEstimate wide = get_column(right);
  if (narrow.distinct_count > wide.distinct_count) std::swap(narrow, wide);
  // An expression, such as the date of a timestamp, is taken to yield the keys of the other side.
  if (wide.is_computed && narrow.table_index) return narrow.distinct_count;
  // A dimension can have far more keys than the fact table uses, as a calendar that spans centuries
  // does. A filter that leaves few of its rows is assumed to select keys that are in use.
  const bool is_filtered_to_used_keys = wide.table_index &&
                                        narrow.distinct_count <= kMaxReliableDistinctCount &&
                                        scan_row_counts_[*wide.table_index] < narrow.distinct_count;
  return is_filtered_to_used_keys ? narrow.distinct_count : wide.distinct_count;
}

double CardinalityEstimator::estimate_group_count(std::span<const ColumnId> keys,
                                                  double row_count) {
  if (keys.empty()) return 1;
  // The columns of one scan cannot have more combinations than the scan has rows.
  absl::btree_map<uint32_t, double> table_domains;
  double domain = 1;
  for (const ColumnId key : keys) {
    const ColumnEstimate& column = get_column(key);
    double& product = column.table_index
                          ? table_domains.try_emplace(*column.table_index, 1).first->second
                          : domain;
    product = std::min(product * column.distinct_count, 1e18);
  }
  for (const auto& [table_index, product] : table_domains) {
    domain = std::min(domain * std::min(product, scan_row_counts_[table_index]), 1e18);
  }
  return std::max(-domain * std::expm1(-row_count / domain), 1.0);
}

double CardinalityEstimator::estimate_row_bytes(std::span<const ColumnId> columns) {
  double byte_count = 0;
  for (const ColumnId column_id : columns) byte_count += get_column(column_id).byte_count;
  return byte_count;
}

std::vector<uint64_t> CardinalityEstimator::hash_frequent_values(ColumnId column_id,
                                                                 double min_fraction) {
  const auto [entry, is_new] = frequent_hashes_.try_emplace(column_id);
  const ColumnEstimate& column = get_column(column_id);
  if (is_new && column.statistics_table_index && input_.estimator != nullptr) {
    const Vector values =
        make_vector(plan_.column_types[column_id].id,
                    input_.estimator->list_frequent_values(*column.statistics_table_index,
                                                           column.column_number, min_fraction));
    entry->second.resize(values.row_count);
    hash_keys({&values, 1}, entry->second);
  }
  return entry->second;
}

}  // namespace mpp
