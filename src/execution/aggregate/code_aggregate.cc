#include "execution/aggregate/code_aggregate.h"

#include <algorithm>
#include <utility>

#include "execution/aggregate/key_column.h"

namespace mpp {
namespace {

constexpr uint32_t kMinLargeDictionaryEntryCount = 4096;
// Bounds the groups that are held before it is known whether entries of a dictionary are equal.
constexpr uint64_t kMaxGroupCount = 1 << 18;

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

// `codes` is part of a result with `group_count` rows.
Vector look_up_codes(const Vector& codes, const std::shared_ptr<const Vector>& dictionary,
                     uint64_t group_count) {
  const Vector flat = flatten_vector(codes);
  const auto indexes = allocate_array<uint32_t>(flat.row_count);
  std::copy_n(flat.get_values<int64_t>(), flat.row_count, indexes.get());
  // A consumer gains from a dictionary only if its rows repeat.
  return 2 * uint64_t{dictionary->row_count} <= group_count
             ? make_dictionary_vector(dictionary, indexes, flat.row_count)
             : select_rows(*dictionary, {indexes.get(), flat.row_count});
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
  table_.emplace(code_aggregation_, budget_);
  if (table_count_ > 0) {
    table_->table.expect_input(input_row_count_ / table_count_, group_count_ / table_count_);
  }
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
  is_table_closed_ = !table_->add_batch(input) || table_->table.get_group_count() >= kMaxGroupCount;
  return TransformResult::kNeedsInput;
}

bool CodeAggregate::flush(Batch& output) {
  if (!table_) return false;
  is_table_closed_ = true;
  Batch results;
  if (!table_->table.read_results(results)) {
    input_row_count_ += table_->table.get_input_row_count();
    group_count_ += std::exchange(table_group_count_, 0);
    ++table_count_;
    table_.reset();
    return false;
  }
  table_group_count_ += results.row_count;
  for (size_t index = 0; index < dictionaries_.size(); ++index) {
    if (!dictionaries_[index]) continue;
    results.columns[index] = look_up_codes(results.columns[index], dictionaries_[index],
                                           table_->table.get_group_count());
  }
  emitted_keys_.add_rows(std::span(results.columns).first(dictionaries_.size()));
  output = aggregation_.select_output_columns(results);
  return true;
}

double CodeAggregate::get_removed_fraction() const {
  return 1 - static_cast<double>(group_count_) / static_cast<double>(input_row_count_ + 1);
}

}  // namespace mpp
