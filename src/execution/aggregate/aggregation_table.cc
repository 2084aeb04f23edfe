#include "execution/aggregate/aggregation_table.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "execution/aggregate/percentile_accumulator.h"
#include "execution/pipeline/columns.h"

namespace mpp {

Aggregation::Aggregation(const OperatorContext& context, std::span<const ColumnId> output_columns) {
  const auto& operation = std::get<AggregateOperator>(context.node.operation);
  const std::vector<ColumnId>& input_columns = context.node.children.at(0).output_columns;
  std::vector<ColumnId> result_columns = operation.keys;
  for (const ColumnId key : operation.keys) {
    key_indexes.push_back(find_column_index(input_columns, key));
    key_types.push_back(context.plan.column_types.at(key).id);
  }
  for (const Aggregate& aggregate : operation.aggregates) {
    AggregateDefinition& call = calls.emplace_back();
    call.function = aggregate.function;
    call.collator = find_collator(aggregate.collation);
    call.max_value_bytes = context.evaluation.max_value_bytes;
    call.result_type = context.plan.column_types.at(aggregate.column_id).id;
    if (aggregate.argument)
      call.argument_index = find_column_index(input_columns, *aggregate.argument);
    if (aggregate.filter) call.filter_index = find_column_index(input_columns, *aggregate.filter);
    if (aggregate.weight) call.weight_index = find_column_index(input_columns, *aggregate.weight);
    call.percentile = aggregate.percentile;
    result_columns.push_back(aggregate.column_id);
  }
  output_indexes = find_column_indexes(result_columns, output_columns);
}

Aggregation Aggregation::get_merging_aggregation() const {
  Aggregation merging = *this;
  size_t column_index = 0;
  for (size_t& key_index : merging.key_indexes) key_index = column_index++;
  for (AggregateDefinition& call : merging.calls) {
    if (call.function == AggregateFunction::kCountRows ||
        call.function == AggregateFunction::kCount) {
      call.function = AggregateFunction::kSum;
    }
    call.argument_index = column_index++;
    call.filter_index.reset();
  }
  return merging;
}

Batch Aggregation::aggregate_single_rows(const Batch& input) const {
  Batch results{.row_count = input.row_count};
  for (const size_t index : key_indexes) results.columns.push_back(input.columns[index]);
  for (const AggregateDefinition& call : calls) {
    results.columns.push_back(call.aggregate_single_rows(input));
  }
  return results;
}

Batch Aggregation::select_output_columns(const Batch& results) const {
  Batch output{.row_count = results.row_count};
  for (const size_t index : output_indexes) output.columns.push_back(results.columns[index]);
  return output;
}

bool Aggregation::is_sum_by_integer() const {
  const auto is_sum = [](const AggregateDefinition& call) {
    return call.function == AggregateFunction::kSum || call.function == AggregateFunction::kCount ||
           call.function == AggregateFunction::kCountRows;
  };
  return key_types.size() == 1 && is_plain_integer(key_types[0]) && !calls.empty() &&
         std::ranges::all_of(calls, is_sum);
}

AggregationTable::AggregationTable(const Aggregation& aggregation, bool reports_groups)
    : aggregation_(aggregation), accumulators_(make_percentile_accumulators(aggregation.calls)) {
  size_t part_count = 0;
  for (const TypeId type_id : aggregation.key_types) {
    part_count += key_columns_.emplace_back(type_id, part_count).get_part_count();
  }
  index_.emplace(part_count, reports_groups || !aggregation.calls.empty());
  for (size_t index = 0; index < accumulators_.size(); ++index) {
    if (!accumulators_[index])
      accumulators_[index] = make_accumulator(aggregation.calls[index], counters_);
  }
}

void AggregationTable::allow_duplicates() {
  if (accumulators_.empty() &&
      std::ranges::none_of(key_columns_, &KeyColumn::has_representatives)) {
    index_->allow_duplicates();
  }
}

GroupedRows AggregationTable::add_batch(const Batch& batch) {
  if (batch.row_count == 0) return {};
  absl::InlinedVector<Vector, 4> keys;
  for (const size_t index : aggregation_.key_indexes) keys.push_back(batch.columns[index]);
  const bool has_runs = key_runs_.try_collapse_runs(keys);
  parts_.clear();
  for (size_t index = 0; index < key_columns_.size(); ++index) {
    key_columns_[index].encode_keys(keys[index], parts_);
  }
  GroupedRows rows = index_->find_groups(parts_, has_runs ? keys[0].row_count : batch.row_count);
  for (size_t index = 0; index < key_columns_.size(); ++index) {
    key_columns_[index].add_groups(keys[index], rows.first_rows);
  }
  if (has_runs) rows = key_runs_.expand_groups(rows);
  for (const auto& accumulator : accumulators_) accumulator->add_batch(batch, rows);
  counters_.add_batch(rows);
  return rows;
}

uint32_t AggregationTable::get_group_count() const {
  return key_columns_.empty() ? 1 : index_->get_group_count();
}

uint32_t AggregationTable::get_max_interned_count() const {
  uint32_t count = 0;
  for (const KeyColumn& column : key_columns_) count = std::max(count, column.get_interned_count());
  return count;
}

size_t AggregationTable::get_byte_count() const {
  size_t byte_count = index_->get_byte_count() + counters_.get_byte_count();
  for (const KeyColumn& column : key_columns_) byte_count += column.get_byte_count();
  for (const auto& accumulator : accumulators_) byte_count += accumulator->get_byte_count();
  return byte_count;
}

bool AggregationTable::read_results(Batch& results, uint32_t max_row_count) {
  remove_duplicates();
  const uint32_t first_group = next_result_group_;
  const uint32_t group_count = std::min(get_group_count() - first_group, max_row_count);
  if (group_count == 0) return false;
  next_result_group_ += group_count;
  results = {.row_count = group_count};
  for (KeyColumn& column : key_columns_) {
    results.columns.push_back(column.read_keys(*index_, first_group, group_count));
  }
  for (const auto& accumulator : accumulators_) {
    results.columns.push_back(accumulator->read_results(first_group, group_count));
  }
  return true;
}

}  // namespace mpp
