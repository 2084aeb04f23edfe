#include "engine/store/segment_insertion.h"

#include <algorithm>

#include "engine/store/key_checks.h"

namespace mpp {

void SegmentInsertion::build(Batch batch, Numbering numbering) {
  NumberedRows rows{.batch = std::move(batch)};
  for (Vector& column : rows.batch.columns) column = flatten_vector(column);
  build_segments(std::move(rows), numbering);
}

void SegmentInsertion::build(CompactRows compact_rows) {
  std::vector<ColumnNumber> key_columns = target_.schema.order_by;
  for (const UniqueKey& key : target_.schema.unique_keys) {
    key_columns.insert(key_columns.end(), key.columns.begin(), key.columns.end());
  }
  NumberedRows rows{.batch = {.row_count = compact_rows.get_row_count()}};
  // The other columns are loaded while they are encoded.
  for (const TypeId type_id : compact_rows.get_type_ids()) {
    const size_t index = rows.batch.columns.size();
    const bool is_loaded =
        index == target_.schema.columns.size() || rows.batch.row_count > kMaxSegmentRowCount ||
        std::ranges::count(key_columns, target_.schema.columns[index].column_number) > 0;
    rows.batch.columns.push_back(is_loaded ? flatten_vector(compact_rows.read_column(index))
                                           : Vector{type_id});
  }
  rows.read_deferred_column = [&](size_t index) { return compact_rows.read_column(index); };
  build_segments(std::move(rows), Numbering::kStoredOrder);
}

void SegmentInsertion::collect_keys(const NumberedRows& rows) {
  for (const UniqueKey& key : target_.schema.unique_keys) {
    std::vector<Vector> key_columns;
    for (const ColumnNumber column_number : key.columns) {
      if (const Vector* column = rows.find_column(column_number)) key_columns.push_back(*column);
    }
    const UniqueKeySet& key_set =
        key_sets_.emplace_back(target_.schema, key, std::move(key_columns));
    if (!key_set.get_duplicates().empty()) {
      duplicate_key_ = {key.key_id, key_set.get_key_values(key_set.get_duplicates().front().first)};
      return;
    }
  }
}

void SegmentInsertion::build_segments(NumberedRows rows, Numbering numbering) {
  for (const ColumnSchema& column : target_.schema.columns)
    rows.column_numbers.push_back(column.column_number);
  rows.column_numbers.push_back(kOriginColumn);
  const uint32_t row_count = rows.batch.row_count;
  if (!target_.are_keys_unchanged) collect_keys(rows);
  if (duplicate_key_) return;
  {
    NodeStore& store = environment_.store;
    const NodeStore::Lock lock = store.acquire_lock();
    first_row_id_ =
        store.open_table(target_.transaction, target_.get_table_id()).allocate_row_ids(row_count);
  }
  if (numbering == Numbering::kInputOrder) assign_row_ids(rows, first_row_id_);
  std::vector<ColumnNumber> order_by = target_.schema.order_by;
  // An integer key compresses better and is faster to look up if it ascends among tied rows. Row
  // ids in input order would lose what it gains.
  if (numbering == Numbering::kStoredOrder && !order_by.empty() &&
      !target_.schema.unique_keys.empty()) {
    const ColumnNumber key_column = target_.schema.unique_keys.front().columns.front();
    const Vector* keys = rows.find_column(key_column);
    if (keys != nullptr && is_integer(keys->type_id)) order_by.push_back(key_column);
  }
  sort_rows(rows, order_by, environment_.builder.get_column_runner(row_count));
  if (numbering == Numbering::kStoredOrder) assign_row_ids(rows, first_row_id_);

  if (row_count <= kMaxSegmentRowCount) {
    return segments_.push_back(environment_.builder.build_segment(
        target_.schema.storage_id, rows, get_segment_design(target_.schema)));
  }
  for (uint32_t offset = 0; offset < row_count; offset += kMaxSegmentRowCount) {
    const NumberedRows part{
        rows.column_numbers,
        slice_rows(rows.batch, offset, std::min(kMaxSegmentRowCount, row_count - offset))};
    segments_.push_back(environment_.builder.build_segment(target_.schema.storage_id, part,
                                                           get_segment_design(target_.schema)));
  }
}

void SegmentInsertion::inherit_keys(std::span<const ReplacedRows> replaced_rows) {
  std::erase_if(key_sets_, [&](const UniqueKeySet& key_set) {
    PositionSet inheriting_rows;
    for (const auto& [stored, positions] : replaced_rows) {
      for (const UniqueKeySet::Match& match : key_set.match_positions(*stored, positions)) {
        inheriting_rows.add(match.row_index);
      }
    }
    return inheriting_rows.cardinality() == key_set.get_key_count();
  });
}

WriteRowsReply SegmentInsertion::install() {
  constexpr uint32_t kMinBulkRowCount = 1 << 16;
  if (duplicate_key_) return {.duplicate_key = duplicate_key_};
  NodeStore& store = environment_.store;
  NodeStore::Lock lock = store.acquire_lock();
  store.observe_transaction(target_.transaction);
  if (auto conflict = find_key_conflict(store, lock, target_.get_table_id(),
                                        target_.transaction.gxid, key_sets_)) {
    return *conflict;
  }
  Table& table = store.open_table(target_.transaction, target_.get_table_id());
  for (const auto& stored : segments_) {
    // A load's next segment would search this one for as many keys.
    if (const uint32_t row_count = stored->metadata.row_count; row_count >= kMinBulkRowCount) {
      for (const UniqueKeySet& key_set : key_sets_) {
        store.note_key_searches(target_.get_table_id(), key_set.get_columns(),
                                {row_count, row_count});
      }
    }
    table.insert_segment(target_.transaction, stored);
  }
  lock.unlock();
  for (const auto& stored : std::exchange(segments_, {})) {
    if (stored->metadata.file_name.empty() || !environment_.offer_file) continue;
    environment_.offer_file(target_.transaction.gxid, target_.replica.shard_id, stored);
  }
  return {.first_row_id = first_row_id_};
}

}  // namespace mpp
