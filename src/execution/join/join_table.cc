#include "execution/join/join_table.h"

#include <utility>

#include "common/error.h"
#include "common/table_lookup.h"
#include "common/vector_builder.h"
#include "execution/containers/batch_buffer.h"

namespace mpp {
namespace {

// Each row needs its hash, a sixth of a hash table bucket, and its link to the next row with that
// key.
constexpr size_t kIndexBytesPerRow = 23;
constexpr size_t kFilterBytesPerRow = 4;
constexpr size_t kMaxRowCount = size_t{1} << 30;

}  // namespace

size_t JoinTable::estimate_byte_count(const Batch& batch) {
  size_t byte_count = batch.row_count * kIndexBytesPerRow;
  for (const Vector& column : batch.columns) {
    byte_count +=
        sizeof(Vector) + std::max(column.get_byte_count(), batch.row_count * sizeof(int64_t));
  }
  return byte_count;
}

JoinTable::JoinTable(BuildLayout layout, std::vector<Batch> batches, size_t max_task_count)
    : layout_(std::move(layout)),
      max_task_count_(max_task_count),
      batches_(std::move(batches)),
      columns_(layout_.type_ids.size()),
      filters_(layout_.key_indexes.size()) {
  size_t row_count = 0;
  for (const Batch& batch : batches_) row_count += batch.row_count;
  if (row_count > kMaxRowCount) {
    throw_error(sqlstate::kProgramLimitExceeded, "a join has more than {} build rows in memory",
                kMaxRowCount);
  }
  row_count_ = row_count;
  has_slots_ =
      layout_.expects_slots && chunk_rows_.try_index_build_slots(batches_, layout_.key_indexes[0]);
  if (!layout_.has_null_row) return;
  Batch& null_row = batches_.emplace_back(Batch{.row_count = 1});
  for (const TypeId type_id : layout_.type_ids) {
    null_row.columns.push_back(make_constant_vector(type_id, {}, 1));
  }
}

std::vector<BuildJob> JoinTable::get_next_jobs() {
  std::vector<BuildJob> jobs;
  if (!std::exchange(are_columns_started_, true) && !columns_.empty()) {
    for (size_t index = 0; index < columns_.size(); ++index) jobs.push_back(make_column_job(index));
    return jobs;
  }
  if (indexes_.empty()) create_indexes(jobs);
  for (const auto& index : indexes_) {
    std::ranges::move(index->get_next_jobs(), std::back_inserter(jobs));
  }
  if (jobs.empty()) finish_build();
  return jobs;
}

// The job frees each input vector as soon as it has copied it.
BuildJob JoinTable::make_column_job(size_t column_index) {
  const auto make_job = [this, column_index](auto builder) {
    return [this, column_index, builder, batch_index = size_t{0}]() mutable {
      if (batch_index < batches_.size()) {
        builder->append_vector(std::exchange(batches_[batch_index++].columns[column_index], {}));
        return false;
      }
      Vector vector = builder->finish();
      Column& column = columns_[column_index];
      if (vector.layout == Layout::kFlat) {
        column.values = std::make_shared<Vector>(std::move(vector));
      } else {
        // Codes are assigned in order, so without duplicates they equal the row indexes.
        column = {vector.dictionary,
                  vector.dictionary->row_count == vector.row_count ? nullptr : vector.codes};
      }
      return true;
    };
  };
  const TypeId type_id = layout_.type_ids[column_index];
  const uint32_t stored_row_count = row_count_ + (layout_.has_null_row ? 1 : 0);
  if (layout_.is_payload[column_index] && get_physical_type(type_id) == PhysicalType::kString) {
    return make_job(std::make_shared<StringDictionaryBuilder>(type_id, stored_row_count));
  }
  auto builder = std::make_shared<VectorBuilder>(type_id);
  builder->reserve_rows(stored_row_count);
  return make_job(std::move(builder));
}

Vector JoinTable::get_flat_column(size_t column_index) const {
  const auto& [values, codes, array] = columns_[column_index];
  return codes ? select_rows(*values, std::span(codes.get(), row_count_))
               : slice_rows(*values, 0, row_count_);
}

void JoinTable::create_indexes(std::vector<BuildJob>& jobs) {
  batches_ = {};
  std::vector<Vector> keys;
  for (const size_t column_index : layout_.key_indexes)
    keys.push_back(get_flat_column(column_index));
  for (size_t index = 0; index < keys.size(); ++index) {
    if (!layout_.needs_filter[index]) continue;
    jobs.emplace_back([this, index, key = keys[index]] {
      filters_[index] = KeyFilter::create(std::span(&key, 1));
      return true;
    });
  }
  indexes_.push_back(std::make_unique<KeyIndex>(keys, row_count_, nullptr, max_task_count_));
  if (has_slots_) indexes_[kKeys]->defer_build();
  if (!layout_.in_column_index) return;
  std::vector<Vector> extended_keys = keys;
  const Vector& in_column = extended_keys.emplace_back(get_flat_column(*layout_.in_column_index));
  indexes_.push_back(
      std::make_unique<KeyIndex>(extended_keys, row_count_, nullptr, max_task_count_));
  const uint32_t candidate_count = in_column.nulls ? row_count_ : 0;
  for (Vector& key : keys) key.row_count = candidate_count;
  indexes_.push_back(
      std::make_unique<KeyIndex>(keys, candidate_count, in_column.nulls, max_task_count_));
}

bool JoinTable::try_create_payload_arrays() {
  if (filters_.size() != 1 || !filters_[0] || !filters_[0]->is_exact() ||
      !indexes_[kKeys]->is_unique() || indexes_[kKeys]->is_empty()) {
    return false;
  }
  const Vector keys = get_flat_column(layout_.key_indexes[0]);
  if (keys.nulls) return false;
  for (size_t index = 0; index < columns_.size(); ++index) {
    if (!layout_.is_payload[index]) continue;
    auto& [values, codes, array] = columns_[index];
    array = PayloadArray::create({keys.get_values<int64_t>(), row_count_},
                                 filters_[0]->get_order_key_bounds(), values, codes.get());
    if (!array) return false;
  }
  return true;
}

void JoinTable::finish_build() {
  has_payload_arrays_ = try_create_payload_arrays();
  for (size_t index = 0; index < columns_.size(); ++index) {
    Column& column = columns_[index];
    if (!layout_.is_payload[index]) column = {};
    if (!has_payload_arrays_) column.array.reset();
    if (column.array) byte_count_ += column.array->get_byte_count();
    if (column.values) byte_count_ += column.values->get_byte_count();
    if (column.codes) byte_count_ += row_count_ * sizeof(uint32_t);
  }
  byte_count_ += chunk_rows_.get_byte_count();
  for (const auto& index : indexes_) byte_count_ += index->get_byte_count();
  for (const auto& filter : filters_) byte_count_ += filter ? row_count_ * kFilterBytesPerRow : 0;
}

Vector JoinTable::gather_column(size_t column_index, const std::shared_ptr<uint32_t[]>& rows,
                                uint32_t row_count) const {
  const auto& [values, codes, array] = columns_[column_index];
  if (values->row_count == 1) {
    Vector constant = *values;
    constant.layout = Layout::kConstant;
    constant.row_count = row_count;
    return constant;
  }
  if (!codes) return make_dictionary_vector(values, rows, row_count);
  std::shared_ptr<uint32_t[]> gathered_codes = allocate_array<uint32_t>(row_count);
  look_up_rows({codes.get(), row_count_ + (layout_.has_null_row ? 1 : 0)}, rows.get(), row_count,
               gathered_codes.get());
  return make_dictionary_vector(values, std::move(gathered_codes), row_count);
}

}  // namespace mpp
