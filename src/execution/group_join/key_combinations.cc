#include "execution/group_join/key_combinations.h"

namespace mpp {
namespace {

// The combinations may outlive the query, and no budget counts them.
constexpr size_t kMaxStringBytes = 256;

bool is_long_string(const Value& value) {
  const auto* text = std::get_if<std::string>(&value);
  return text != nullptr && text->size() > kMaxStringBytes;
}

Aggregation group_by_other_keys(const Aggregation& aggregation, size_t key_index) {
  Aggregation result = aggregation.get_merging_aggregation();
  result.key_indexes.erase(result.key_indexes.begin() + static_cast<ptrdiff_t>(key_index));
  result.key_types.erase(result.key_types.begin() + static_cast<ptrdiff_t>(key_index));
  return result;
}

}  // namespace

std::optional<uint32_t> KeyCombinations::find_or_add(std::vector<Value> values) {
  const MutexLock lock(mutex_);
  const size_t index = std::ranges::find(combinations_, values) - combinations_.begin();
  if (index == kMaxCount || std::ranges::any_of(values, is_long_string)) return std::nullopt;
  if (index == combinations_.size()) combinations_.push_back(std::move(values));
  return index;
}

std::shared_ptr<const Vector> KeyCombinations::make_dictionary(size_t value_index,
                                                               TypeId type_id) const {
  const MutexLock lock(mutex_);
  std::vector<Value> values;
  values.reserve(combinations_.size());
  for (const std::vector<Value>& each : combinations_) values.push_back(each[value_index]);
  return std::make_shared<Vector>(make_vector(type_id, values));
}

CombinationEncoder::CombinationEncoder(const Aggregation& aggregation, size_t key_index,
                                       KeyCombinations& combinations)
    : combinations_(combinations),
      aggregation_(group_by_other_keys(aggregation, key_index)),
      table_(std::make_unique<AggregationTable>(aggregation_, /*reports_groups=*/true)) {}

bool CombinationEncoder::try_encode_rows(const Batch& results, int64_t* states) {
  if (!table_) return false;
  const GroupedRows rows = table_->add_batch(results);
  for (const uint32_t row : rows.first_rows) {
    std::vector<Value> values;
    values.reserve(aggregation_.key_indexes.size());
    for (const size_t index : aggregation_.key_indexes)
      values.push_back(results.columns[index].get_value(row));
    const std::optional<uint32_t> bit_index = combinations_.find_or_add(std::move(values));
    if (!bit_index) {
      table_ = nullptr;
      return false;
    }
    bits_.push_back(int64_t{1} << *bit_index);
  }
#pragma GCC unroll 4
  for (uint32_t row = 0; row < rows.row_count; ++row) states[row] = bits_[rows.groups[row]];
  return true;
}

}  // namespace mpp
