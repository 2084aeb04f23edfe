#include "execution/aggregate/code_aggregate.h"

#include <algorithm>
#include <utility>

#include "execution/aggregate/key_column.h"

namespace mpp {
namespace {

constexpr uint32_t kMinLargeDictionaryEntryCount = 4096;
// Bounds the groups that are held before it is known whether entries of a dictionary are equal.
constexpr uint64_t kMaxGroupCount = 1 << 18;
constexpr uint64_t kMaxCachedGroupCount = 1 << 14;

// Returns the dictionary of each key that a table would intern, and null for the others.
std::vector<std::shared_ptr<const Vector>> list_dictionaries(const Aggregation& aggregation,
                                                             const Batch& input) {
  std::vector<std::shared_ptr<const Vector>> dictionaries;
  for (const size_t index : aggregation.key_indexes) {
    const Vector& key = input.columns[index];
    const bool is_interned = key.physical_type == PhysicalType::kString || has_wide_dictionary(key);
    dictionaries.push_back(is_interned ? key.dictionary : nullptr);
  }
  return dictionaries;
}

Vector widen_codes(const Vector& key) {
  Vector codes = generate_vector<int64_t>(
      TypeId::kInt64, key.row_count, [codes = key.codes.get()](size_t row) { return codes[row]; });
  codes.range = IntegerRange{0, key.dictionary->row_count - 1};
  return codes;
}

}  // namespace

bool CodeAggregate::has_large_dictionary(const Aggregation& aggregation, const Batch& input) {
  return std::ranges::any_of(list_dictionaries(aggregation, input), [](const auto& dictionary) {
    return dictionary && dictionary->row_count >= kMinLargeDictionaryEntryCount;
  });
}

void CodeAggregate::start_table(Dictionaries dictionaries, size_t input_column_count) {
  dictionaries_ = std::move(dictionaries);
  code_aggregation_ = aggregation_;
  for (size_t index = 0; index < dictionaries_.size(); ++index) {
    if (!dictionaries_[index]) continue;
    code_aggregation_.key_indexes[index] = input_column_count++;
    code_aggregation_.key_types[index] = TypeId::kInt64;
  }
  table_.emplace(code_aggregation_);
  table_->allow_repeated_groups(was_caching_);
  table_->expect_input(input_row_count_ / std::max<uint64_t>(table_count_, 1), 0);
  table_row_count_ = 0;
}

TransformResult CodeAggregate::transform(Batch& input, Batch& output) {
  Dictionaries dictionaries = list_dictionaries(aggregation_, input);
  if ((is_table_closed_ || dictionaries != dictionaries_) && flush(output)) {
    return TransformResult::kHasMoreOutput;
  }
  if (!table_) start_table(std::move(dictionaries), input.columns.size());
  for (size_t index = 0; index < dictionaries_.size(); ++index) {
    if (!dictionaries_[index]) continue;
    input.columns.push_back(widen_codes(input.columns[aggregation_.key_indexes[index]]));
  }
  table_->add_batch(input);
  table_row_count_ += input.row_count;
  was_caching_ = table_->is_caching();
  is_table_closed_ =
      !reservation_.resize(table_->get_byte_count()) ||
      table_->get_group_count() >= (was_caching_ ? kMaxCachedGroupCount : kMaxGroupCount);
  return TransformResult::kNeedsInput;
}

bool CodeAggregate::flush(Batch& output) {
  if (!table_) return false;
  is_table_closed_ = true;
  if (!table_->read_results(output)) {
    input_row_count_ += table_row_count_;
    group_count_ += table_->get_group_count();
    ++table_count_;
    table_.reset();
    reservation_.resize(0);
    return false;
  }
  for (size_t index = 0; index < dictionaries_.size(); ++index) {
    const std::shared_ptr<const Vector>& dictionary = dictionaries_[index];
    if (!dictionary) continue;
    // Later tables will repeat a string that is not the only key.
    const bool repeats =
        dictionaries_.size() > 1 && dictionary->physical_type == PhysicalType::kString;
    output.columns[index] =
        look_up_ids(output.columns[index], dictionary, repeats ? UINT64_MAX : 0);
  }
  return true;
}

double CodeAggregate::get_removed_fraction() const {
  if (group_count_ < kMinGroupCount) return 1;
  return 1 - static_cast<double>(group_count_) / static_cast<double>(input_row_count_);
}

}  // namespace mpp
