#include "engine/replication/change_capture.h"

#include "common/log.h"
#include "engine/change_log/changed_rows.h"
#include "storage/hidden_columns.h"

namespace mpp {
namespace {

// Of the decoded rows of one vote.
constexpr size_t kMaxCapturedBytes = size_t{16} << 20;
// Bounds the memory that very long strings take before the limit is checked.
constexpr size_t kRowsPerRead = 256;

std::vector<ColumnSchema> list_stored_columns(const Segment& segment,
                                              std::span<const ColumnNumber> numbers) {
  std::vector<ColumnSchema> columns = {get_hidden_column(kRowIdColumn)};
  for (ColumnSchema& column : segment.get_columns()) {
    if (std::ranges::binary_search(numbers, column.column_number))
      columns.push_back(std::move(column));
  }
  return columns;
}

}  // namespace

PendingCapture::PendingCapture(NodeStore& store, const PrepareTransaction& request) {
  if (request.captures.empty()) return;
  const NodeStore::Lock lock = store.acquire_lock();
  for (const ChangeCapture& capture : request.captures) {
    std::vector<ChangedSegment> segments;
    uint64_t row_count = 0;
    for (const LedShard& shard : request.led_shards) {
      store.check_replica(shard.replica);
      Table* table = store.find_table({shard.replica, capture.storage_id});
      if (table == nullptr) continue;
      const auto add_rows = [&](SegmentRows& rows, bool is_deleted) {
        if (rows.positions.isEmpty()) return;
        row_count += rows.positions.cardinality();
        segments.push_back({std::move(rows), make_change_tag(shard.replica.shard_id, is_deleted)});
      };
      TableWrites writes = table->export_row_changes(request.transaction.gxid);
      for (SegmentRows& rows : writes.inserted_segments) {
        rows.positions.flip(0, rows.stored->metadata.row_count);
        add_rows(rows, false);
      }
      for (SegmentRows& rows : writes.deleted_rows) add_rows(rows, true);
      for (SegmentRows& rows : writes.moved_rows) add_rows(rows, true);
    }
    StorageChanges& storage = storages_.emplace_back(capture.columns);
    if (row_count_ + row_count > request.max_captured_row_count) continue;
    row_count_ += row_count;
    storage.segments = std::move(segments);
  }
}

CapturedChanges PendingCapture::read_storage_changes(const StorageChanges& storage,
                                                     size_t& byte_budget) {
  if (!storage.segments) return {};
  ChangedRows changes;
  for (const auto& [rows, change_tag] : *storage.segments) {
    const Segment& segment = *rows.stored->segment;
    const std::vector<ColumnSchema> columns = list_stored_columns(segment, storage.columns);
    RowLayout layout;
    for (const ColumnSchema& column : columns)
      layout.emplace_back(column.column_number, column.type.id);
    std::vector<uint32_t> all_positions(rows.positions.cardinality());
    rows.positions.toUint32Array(all_positions.data());
    for (std::span<const uint32_t> unread = all_positions; !unread.empty();) {
      const std::span positions = unread.first(std::min(unread.size(), kRowsPerRead));
      unread = unread.subspan(positions.size());
      segment.prefetch_rows(columns, positions);
      Batch batch{.row_count = static_cast<uint32_t>(positions.size())};
      for (const ColumnSchema& column : columns)
        batch.columns.push_back(flatten_vector(segment.read_rows(column, positions)));
      batch.columns.push_back(make_constant_vector(TypeId::kInt64, change_tag, batch.row_count));
      const size_t byte_count = batch.get_byte_count();
      if (byte_count > byte_budget) return {};
      byte_budget -= byte_count;
      changes.append_rows(layout, batch);
    }
  }
  return {true, changes.get_row_count(), changes.encode()};
}

std::vector<CapturedChanges> PendingCapture::read_changes() const {
  std::vector<CapturedChanges> changes(storages_.size());
  size_t byte_budget = kMaxCapturedBytes;
  for (size_t index = 0; index < storages_.size(); ++index) {
    try {
      changes[index] = read_storage_changes(storages_[index], byte_budget);
    } catch (const std::exception& error) {
      write_log(fmt::format("could not read rows for the change log: {}", error.what()));
    }
  }
  return changes;
}

}  // namespace mpp
