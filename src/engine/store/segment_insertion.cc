#include "engine/store/segment_insertion.h"

#include <algorithm>

#include "engine/store/key_checks.h"

namespace mpp {

SegmentInsertion::SegmentInsertion(NodeStore& store, const WriteRows& request)
    : store_(store),
      transaction_(request.transaction),
      schema_(request.schema),
      is_replica_(request.is_replicated && request.first_row_id != kInvalidRowId),
      first_row_id_(request.first_row_id) {}

void SegmentInsertion::build(Batch batch, Numbering numbering, const SegmentBuilder& builder) {
  NumberedRows rows{.batch = std::move(batch)};
  for (Vector& column : rows.batch.columns) column = flatten_vector(column);
  build_segments(std::move(rows), numbering, builder);
}

void SegmentInsertion::build(CompactRows compact_rows, const SegmentBuilder& builder) {
  std::vector<ColumnNumber> key_columns = schema_.order_by;
  for (const UniqueKey& key : schema_.unique_keys) {
    key_columns.insert(key_columns.end(), key.columns.begin(), key.columns.end());
  }
  NumberedRows rows{.batch = {.row_count = compact_rows.get_row_count()}};
  // The other columns are loaded while they are encoded.
  for (const TypeId type_id : compact_rows.get_type_ids()) {
    const size_t index = rows.batch.columns.size();
    const bool is_loaded =
        index == schema_.columns.size() || rows.batch.row_count > kMaxSegmentRowCount ||
        std::ranges::count(key_columns, schema_.columns[index].column_number) > 0;
    rows.batch.columns.push_back(is_loaded ? compact_rows.read_column(index) : Vector{type_id});
  }
  rows.compact_rows = std::make_shared<CompactRows>(std::move(compact_rows));
  build_segments(std::move(rows), Numbering::kStoredOrder, builder);
}

void SegmentInsertion::build_segments(NumberedRows rows, Numbering numbering,
                                      const SegmentBuilder& builder) {
  for (const ColumnSchema& column : schema_.columns)
    rows.column_numbers.push_back(column.column_number);
  rows.column_numbers.push_back(kOriginColumn);
  const uint32_t row_count = rows.batch.row_count;
  if (!is_replica_) {
    for (const UniqueKey& key : schema_.unique_keys) {
      if (!are_keys_checked_) break;
      std::vector<Vector> key_columns;
      for (const ColumnNumber column_number : key.columns) {
        if (const Vector* column = rows.find_column(column_number)) key_columns.push_back(*column);
      }
      const UniqueKeySet& key_set = key_sets_.emplace_back(schema_, key, std::move(key_columns));
      if (!key_set.get_duplicates().empty()) {
        duplicate_key_ = {key.key_id,
                          key_set.get_key_values(key_set.get_duplicates().front().first)};
        return;
      }
    }
    const NodeStore::Lock lock = store_.acquire_lock();
    first_row_id_ = store_.open_table(transaction_, schema_.storage_id).allocate_row_ids(row_count);
  }
  if (numbering == Numbering::kInputOrder) assign_row_ids(rows, first_row_id_);
  std::vector<ColumnNumber> order_by = schema_.order_by;
  // An integer key compresses better and is faster to look up if it ascends among tied rows. Row
  // ids in input order would lose what it gains.
  if (numbering == Numbering::kStoredOrder && !order_by.empty() && !schema_.unique_keys.empty()) {
    const ColumnNumber key_column = schema_.unique_keys.front().columns.front();
    const Vector* keys = rows.find_column(key_column);
    if (keys != nullptr && is_integer(keys->type_id)) order_by.push_back(key_column);
  }
  sort_rows(rows, order_by);
  if (numbering == Numbering::kStoredOrder) assign_row_ids(rows, first_row_id_);

  if (row_count <= kMaxSegmentRowCount) {
    return segments_.push_back(
        builder.build_segment(schema_.storage_id, rows, get_segment_design(schema_)));
  }
  for (uint32_t offset = 0; offset < row_count; offset += kMaxSegmentRowCount) {
    const NumberedRows part{
        rows.column_numbers,
        slice_rows(rows.batch, offset, std::min(kMaxSegmentRowCount, row_count - offset))};
    segments_.push_back(
        builder.build_segment(schema_.storage_id, part, get_segment_design(schema_)));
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
  NodeStore::Lock lock = store_.acquire_lock();
  store_.observe_transaction(transaction_);
  if (auto conflict =
          find_key_conflict(store_, lock, schema_.storage_id, transaction_.gxid, key_sets_)) {
    return *conflict;
  }
  Table& table = store_.open_table(transaction_, schema_.storage_id);
  for (auto& stored : std::exchange(segments_, {})) {
    // A load's next segment would search this one for as many keys.
    if (const uint32_t row_count = stored->metadata.row_count; row_count >= kMinBulkRowCount) {
      for (const UniqueKeySet& key_set : key_sets_) {
        store_.note_key_searches(schema_.storage_id, key_set.get_columns(), {row_count, row_count});
      }
    }
    table.insert_segment(transaction_, std::move(stored));
  }
  return {.first_row_id = first_row_id_};
}

}  // namespace mpp
