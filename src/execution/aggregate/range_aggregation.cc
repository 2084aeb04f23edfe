#include "execution/aggregate/range_aggregation.h"

#include <algorithm>

#include "common/integer_range.h"

namespace mpp {
namespace {

// With a narrower range of keys and fewer groups, a lookup array stays in the cache.
constexpr uint64_t kMinKeySpan = 1 << 18;
constexpr uint64_t kMinGroupCountOfNarrowKeys = 1 << 16;

}  // namespace

bool RangeAggregation::supports_aggregation(const Aggregation& aggregation) {
  if (!aggregation.calls.empty()) {
    return aggregation.is_sum_by_integer() && aggregation.calls.size() <= RangeTable::kMaxSumCount;
  }
  // Equal values of these types are identical, so any row can represent a code.
  return std::ranges::any_of(aggregation.key_types, is_plain_integer) &&
         std::ranges::all_of(aggregation.key_types, [](TypeId type_id) {
           return is_plain_integer(type_id) || type_id == TypeId::kText;
         });
}

std::optional<size_t> RangeAggregation::choose_ordered_key(const Aggregation& aggregation,
                                                           const Batch& results,
                                                           uint64_t group_count) {
  size_t widest_index = 0;
  uint64_t max_span = 0;
  for (size_t index = 0; index < aggregation.key_types.size(); ++index) {
    if (!is_plain_integer(aggregation.key_types[index])) continue;
    const uint64_t span = get_span(compute_bounds(decode_dictionary(results.columns[index])));
    if (span > max_span) widest_index = index;
    max_span = std::max(max_span, span);
  }
  if (max_span < (group_count < kMinGroupCountOfNarrowKeys ? kMinKeySpan : 1)) return std::nullopt;
  const Vector key = flatten_vector(results.columns[widest_index]);
  if (!RangeTable::has_suitable_runs({key.get_values<int64_t>(), key.row_count})) {
    return std::nullopt;
  }
  return widest_index;
}

RangeAggregation::RangeAggregation(const Aggregation& aggregation, size_t ordered_key_index)
    : ordered_key_index_(ordered_key_index),
      code_aggregation_(aggregation.get_merging_aggregation()),
      table_(aggregation.calls.size()) {
  if (aggregation.key_types.size() == 1) return;
  const auto offset = static_cast<ptrdiff_t>(ordered_key_index);
  code_aggregation_.key_indexes.erase(code_aggregation_.key_indexes.begin() + offset);
  code_aggregation_.key_types.erase(code_aggregation_.key_types.begin() + offset);
  code_table_.emplace(code_aggregation_, /*reports_groups=*/true);
}

bool RangeAggregation::try_add_results(const Batch& results) {
  if (!code_table_) return table_.try_add_batch(results, nullptr, 0);
  const GroupedRows codes = code_table_->add_batch(results);
  return table_.try_add_batch({{results.columns[ordered_key_index_]}, results.row_count},
                              codes.groups, codes.group_count);
}

bool RangeAggregation::read_results(Batch& results, uint32_t max_row_count) {
  CodedResults groups;
  if (!table_.take_results(groups, max_row_count)) return false;
  results = std::move(groups.results);
  if (!code_table_) return true;
  if (Batch keys; dictionaries_.empty() && code_table_->read_results(keys, UINT32_MAX)) {
    for (const Vector& key : keys.columns) {
      dictionaries_.push_back(std::make_shared<const Vector>(flatten_vector(key)));
    }
  }
  Vector ordered_key = std::move(results.columns[0]);
  results.columns.clear();
  for (const auto& dictionary : dictionaries_) {
    results.columns.push_back(make_dictionary_vector(dictionary, groups.codes, results.row_count));
  }
  results.columns.insert(results.columns.begin() + static_cast<ptrdiff_t>(ordered_key_index_),
                         std::move(ordered_key));
  return true;
}

}  // namespace mpp
