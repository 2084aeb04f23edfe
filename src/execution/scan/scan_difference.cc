#include "execution/scan/scan_difference.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>

#include "common/hash.h"
#include "common/vector_builder.h"
#include "execution/expression/vector_operations.h"

namespace mpp {
namespace {

constexpr size_t kMaxSegmentBytes = size_t{16} << 20;
// The hash with its index, the integer and the filter.
constexpr size_t kIndexBytesPerDeletedRow = 32;
// More deleted rows leave few row groups without one.
constexpr uint32_t kMaxLocatedRowCount = 512;

std::vector<uint64_t> hash_rows(std::span<const Vector> columns) {
  std::vector<uint64_t> hashes(columns.front().row_count);
  hash_keys(columns, hashes);
  return hashes;
}

template <typename T>
std::vector<T> sort_distinct_values(std::vector<T> values) {
  hwy::VQSort(values.data(), values.size(), hwy::SortAscending());
  values.erase(std::ranges::unique(values).begin(), values.end());
  return values;
}

bool has_null(const Vector& flat) {
  return flat.nulls && std::count(flat.nulls.get(), flat.nulls.get() + flat.row_count, 1) > 0;
}

// Returns 0 if the column has a NULL, which no KeyFilter passes.
size_t count_filter_keys(const Vector& column) {
  if (has_null(column)) return 0;
  return sort_distinct_values(hash_rows({&column, 1})).size();
}

void copy_selection(const RowSelection& source, RowSelection& target) {
  target.select_range(source.get_begin_word(), source.get_end_word() * 64);
  std::copy(source.get_words() + source.get_begin_word(),
            source.get_words() + source.get_end_word(),
            target.get_mutable_words() + source.get_begin_word());
  target.finish_update();
}

}  // namespace

DifferenceRows::DifferenceRows(const ScanOperator& scan, std::span<const Batch> batches) {
  std::vector<TypeId> type_ids;
  for (const ScanColumn& column : scan.columns) type_ids.push_back(column.schema.type.id);
  std::vector<TypeId> identity_type_ids;
  for (const ColumnId column_id : scan.difference.value().identity_columns) {
    identity_indexes_.push_back(find_column_index(scan, column_id));
    identity_type_ids.push_back(type_ids[identity_indexes_.back()]);
  }
  BatchBuilder inserted(type_ids);
  BatchBuilder deleted(identity_type_ids);
  BatchBuilder located(type_ids);
  for (Batch batch : batches) {
    const Vector signs = flatten_vector(batch.columns.back());
    batch.columns.pop_back();
    std::vector<uint32_t> inserted_rows;
    std::vector<uint32_t> deleted_rows;
    for (uint32_t row = 0; row < batch.row_count; ++row) {
      (signs.get_values<int64_t>()[row] < 0 ? deleted_rows : inserted_rows).push_back(row);
    }
    if (!deleted_rows.empty()) {
      Batch identities{.row_count = batch.row_count};
      for (const size_t index : identity_indexes_)
        identities.columns.push_back(batch.columns[index]);
      deleted.append_batch(select_rows(identities, deleted_rows));
      if (deleted.get_row_count() <= kMaxLocatedRowCount) {
        located.append_batch(select_rows(batch, deleted_rows));
      }
    }
    if (!inserted_rows.empty()) inserted.append_batch(select_rows(batch, inserted_rows));
    if (inserted.get_byte_count() >= kMaxSegmentBytes ||
        inserted.get_row_count() >= kMaxSegmentRowCount / 2) {
      store_inserted_rows(scan, inserted.finish());
    }
  }
  if (inserted.get_row_count() > 0) store_inserted_rows(scan, inserted.finish());
  if (deleted.get_row_count() > 0) {
    byte_count_ += deleted.get_byte_count() + deleted.get_row_count() * kIndexBytesPerDeletedRow;
    locating_columns_.resize(scan.columns.size());
    if (deleted.get_row_count() <= kMaxLocatedRowCount)
      store_locating_columns(scan, located.finish());
    deleted_identities_ = deleted.finish();
    index_deleted_rows();
  }
  total_bytes_ += byte_count_;
}

void DifferenceRows::store_locating_columns(const ScanOperator& scan, const Batch& rows) {
  for (size_t index = 0; index < scan.columns.size(); ++index) {
    const TypeId type_id = scan.columns[index].schema.type.id;
    if (type_id == TypeId::kNumeric || get_physical_type(type_id) != PhysicalType::kInt64) continue;
    const Vector column = flatten_vector(rows.columns[index]);
    if (has_null(column)) continue;
    const int64_t* values = column.get_values<int64_t>();
    locating_columns_[index].assign(values, values + column.row_count);
  }
}

void DifferenceRows::store_inserted_rows(const ScanOperator& scan, const Batch& rows) {
  std::vector<ColumnNumber> column_numbers;
  for (const ScanColumn& column : scan.columns)
    column_numbers.push_back(column.schema.column_number);
  const std::string bytes = encode_segment(column_numbers, rows, {});
  byte_count_ += bytes.size();
  inserted_rows_.segments.insert_segment({.segment = Segment::from_bytes(bytes),
                                          .shard_id = kInvalidShardId,
                                          .segment_id = inserted_rows_.segments.get_last_id() + 1,
                                          .row_count = rows.row_count},
                                         {});
}

void DifferenceRows::index_deleted_rows() {
  const std::vector<Vector>& columns = deleted_identities_.columns;
  const auto column = std::ranges::max_element(columns, {}, count_filter_keys);
  candidate_filter_ = {.column_indexes = {identity_indexes_[column - columns.begin()]},
                       .key_filter = KeyFilter::create({&*column, 1})};
  if (candidate_filter_.key_filter->get_integer_predicate() != nullptr) {
    const int64_t* values = column->get_values<int64_t>();
    deleted_integers_ = sort_distinct_values(std::vector(values, values + column->row_count));
  }
  are_candidates_deleted_ = columns.size() == 1 && candidate_filter_.key_filter->is_exact();
  if (are_candidates_deleted_) return;
  for (const uint64_t hash : hash_rows(columns)) {
    deleted_hashes_.emplace_back(hash, deleted_hashes_.size());
  }
  std::ranges::sort(deleted_hashes_);
}

std::shared_ptr<const TableSnapshot> DifferenceRows::add_inserted_rows(
    std::shared_ptr<const TableSnapshot> table) const {
  if (inserted_rows_.segments.get_last_id() == 0) return table;
  auto result = std::make_shared<TableSnapshot>(table->shards);
  result->shards.push_back(inserted_rows_);
  return result;
}

bool DifferenceRows::is_deleted(const Batch& identities, uint32_t row, uint64_t hash) const {
  const auto is_same_row = [&](const std::pair<uint64_t, uint32_t>& entry) {
    return std::ranges::equal(identities.columns, deleted_identities_.columns,
                              [&](const Vector& stored, const Vector& deleted) {
                                if (stored.is_null(row) || deleted.is_null(entry.second))
                                  return stored.is_null(row) == deleted.is_null(entry.second);
                                return compare_values(stored.type_id, stored.get_value(row),
                                                      deleted.get_value(entry.second)) == 0;
                              });
  };
  return std::ranges::any_of(
      std::ranges::equal_range(deleted_hashes_, hash, {}, &std::pair<uint64_t, uint32_t>::first),
      is_same_row);
}

DeletedRowFilter::DeletedRowFilter(const DifferenceRows& difference,
                                   std::span<const FilterDefinition> filters,
                                   const EvaluationContext& evaluation)
    : difference_(difference), candidate_filter_(difference.candidate_filter_, evaluation) {
  for (const FilterDefinition& filter : filters) {
    for (const size_t index : filter.column_indexes) {
      if (!difference.locating_columns_[index].empty()) locating_indexes_.push_back(index);
    }
  }
}

bool DeletedRowFilter::may_have_deleted_rows(SegmentCursor& cursor, uint32_t group_index) {
  if (locating_indexes_.empty()) return true;
  const size_t row_count = difference_.deleted_identities_.row_count;
  are_rows_within_bounds_.assign(row_count, 1);
  for (const size_t index : locating_indexes_) {
    const EncodedColumn* column = cursor.find_encoded_column(index);
    if (column == nullptr || column->has_dictionary()) continue;
    for_each_row(row_count, [bounds = column->get_group_bounds(group_index),
                             values = difference_.locating_columns_[index].data(),
                             flags = are_rows_within_bounds_.data()](size_t row) {
      flags[row] &= (values[row] >= bounds.min) & (values[row] <= bounds.max);
    });
  }
  return std::ranges::count(are_rows_within_bounds_, 1) > 0;
}

void DeletedRowFilter::apply(SegmentCursor& cursor, uint32_t group_index, RowSelection& selection) {
  if (!may_have_deleted_rows(cursor, group_index)) return;
  if (try_compare_integers(cursor, group_index, selection)) return;
  if (!std::exchange(is_segment_bound_, true)) candidate_filter_.begin_segment(cursor);
  if (candidate_filter_.match_group(group_index) == Match::kNone) return;
  copy_selection(selection, candidates_);
  candidate_filter_.apply(cursor, group_index, candidates_);
  remove_deleted_candidates(cursor, group_index, selection);
}

bool DeletedRowFilter::try_compare_integers(SegmentCursor& cursor, uint32_t group_index,
                                            RowSelection& selection) {
  // This many comparisons of the packed values cost about as much as one test of a Bloom filter.
  constexpr size_t kMaxComparisonCount = 8;
  const std::vector<int64_t>& integers = difference_.deleted_integers_;
  const EncodedColumn* column =
      cursor.find_encoded_column(difference_.candidate_filter_.column_indexes.front());
  if (integers.empty() || column == nullptr || column->has_dictionary()) return false;
  const IntegerRange bounds = column->get_group_bounds(group_index);
  const auto first = std::ranges::lower_bound(integers, bounds.min);
  const std::span values(first, std::upper_bound(first, integers.end(), bounds.max));
  if (values.size() > kMaxComparisonCount) return false;
  for (const int64_t value : values) {
    if (selection.is_empty()) break;
    copy_selection(selection, candidates_);
    column->filter_group(group_index, IntegerPredicate::from_range({value, value}), false,
                         candidates_);
    remove_deleted_candidates(cursor, group_index, selection);
  }
  return true;
}

void DeletedRowFilter::remove_deleted_candidates(SegmentCursor& cursor, uint32_t group_index,
                                                 RowSelection& selection) {
  if (candidates_.is_empty()) return;
  if (difference_.are_candidates_deleted_) {
    for (const uint32_t row : candidates_.get_row_indexes()) selection.remove_rows(row, row + 1);
    return selection.finish_update();
  }
  Batch identities{.row_count = candidates_.get_row_count()};
  for (const size_t index : difference_.identity_indexes_) {
    ColumnCollector collector(cursor.get_column(index).schema.type.id, identities.row_count);
    cursor.read_group(index, group_index, candidates_, collector);
    identities.columns.push_back(collector.finish());
  }
  const std::vector<uint64_t> hashes = hash_rows(identities.columns);
  const std::span<const uint16_t> rows = candidates_.get_row_indexes();
  for (uint32_t index = 0; index < rows.size(); ++index) {
    if (difference_.is_deleted(identities, index, hashes[index])) {
      selection.remove_rows(rows[index], rows[index] + 1);
    }
  }
  selection.finish_update();
}

}  // namespace mpp
