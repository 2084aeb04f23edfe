#include "engine/store/row_writer.h"

#include <algorithm>
#include <future>

#include "common/batch_codec.h"
#include "engine/store/row_lookup.h"
#include "engine/store/segment_insertion.h"

namespace mpp {
namespace {

// Returns the request's rows, with their origins as the last column.
Batch decode_rows(const WriteRows& request) {
  if (request.rows.empty()) return {};
  Batch rows = decode_batch(request.rows);
  if (rows.row_count == 0) return {};
  const auto has_type = [](const Vector& values, const ColumnSchema& column) {
    return values.type_id == column.type.id;
  };
  if (!std::ranges::equal(rows.columns, request.schema.columns, has_type) ||
      (!request.origins.empty() && request.origins.size() != rows.row_count)) {
    throw_error(sqlstate::kProtocolViolation, "the rows for storage {} do not match its schema",
                request.schema.storage_id);
  }
  rows.columns.push_back(request.origins.empty()
                             ? make_constant_vector(TypeId::kInt64, kInvalidRowId, rows.row_count)
                             : make_row_id_vector(request.origins));
  return rows;
}

// The memory of the rows once they are flat.
uint64_t estimate_flat_bytes(const Batch& rows) {
  return std::max(rows.get_byte_count(), rows.row_count * rows.columns.size() * sizeof(int64_t));
}

// Returns an undecided transaction that has deleted one of `positions` too, or kInvalidGxid.
Gxid find_delete_conflict(const RowVersions& versions, const PositionSet& positions, Gxid gxid) {
  if (versions.get_deleted_positions() && versions.get_deleted_positions()->intersect(positions)) {
    throw_error(sqlstate::kSerializationFailure,
                "could not serialize access due to concurrent update");
  }
  for (const auto& [deleter, intents] : versions.get_deletion_intents()) {
    if (deleter != gxid && intents.get_positions().intersect(positions)) return deleter;
  }
  return kInvalidGxid;
}

// Marks the rows as deleted and adds them to `replaced_rows`, unless it returns a blocking
// transaction.
Gxid delete_rows(WriteEnvironment& environment, const WriteRows& request,
                 const std::vector<RowId>& deleted_row_ids, bool is_moved,
                 std::vector<ReplacedRows>& replaced_rows) {
  if (deleted_row_ids.empty()) return kInvalidGxid;
  const RowIdSet row_ids(deleted_row_ids);
  const StorageId storage_id = request.schema.storage_id;
  NodeStore::Lock lock = environment.store.acquire_lock();
  const auto results = probe_segments(
      environment.store, lock, storage_id,
      [&](const TableSegment& segment) { return row_ids.overlaps(segment.stored->metadata); },
      [&](const ProbeTarget& target) { return row_ids.find_by_row_id(*target.stored); });
  Table& table = environment.store.open_table(request.transaction, storage_id);

  // Node 0 decides the conflicts of a replicated table; the others may learn outcomes later.
  const bool checks_conflicts = !request.is_replicated || environment.node_index == 0;
  std::vector<std::pair<SegmentId, PositionSet>> marks;
  size_t found_count = 0;
  for (const auto& result : results) {
    // open_table() may have rolled a segment back.
    const auto segment = table.get_segments().find(result.segment_id);
    if (segment == table.get_segments().end()) continue;
    PositionSet positions(result.matches.size(), result.matches.data());
    if (checks_conflicts) {
      const Gxid deleter =
          find_delete_conflict(segment->second.versions, positions, request.transaction.gxid);
      if (deleter != kInvalidGxid) return deleter;
    }
    found_count += result.matches.size();
    marks.emplace_back(result.segment_id, std::move(positions));
  }
  if (found_count < row_ids.get_size()) {
    throw_error(sqlstate::kDataCorrupted, "storage {} has only {} of the {} rows to delete",
                storage_id, found_count, row_ids.get_size());
  }
  for (auto& [segment_id, positions] : marks) {
    const TableSegment& segment = table.get_segments().at(segment_id);
    const auto& intents = segment.versions.get_deletion_intents();
    if (const auto own = intents.find(request.transaction.gxid); own != intents.end()) {
      positions -= own->second.get_positions();
    }
    replaced_rows.push_back({segment.stored, {positions.begin(), positions.end()}});
    table.delete_rows(request.transaction, segment_id, std::move(positions), is_moved);
  }
  return kInvalidGxid;
}

WriteRowsReply insert_rows(WriteEnvironment& environment, const WriteRows& request,
                           std::vector<Batch> batches, SegmentInsertion::Numbering numbering,
                           std::span<const ReplacedRows> replaced_rows = {}) {
  std::erase_if(batches, [](const Batch& batch) { return batch.row_count == 0; });
  if (batches.empty()) return {};
  SegmentInsertion insertion(environment.store, request);
  insertion.build(std::move(batches), numbering, environment.builder);
  insertion.inherit_keys(replaced_rows);
  return insertion.install();
}

// Rows that count toward WriteEnvironment::buffered_byte_count while they exist.
struct BufferedRows {
  explicit BufferedRows(std::atomic<uint64_t>& total) : total_byte_count(total) {}
  BufferedRows(const BufferedRows&) = delete;
  ~BufferedRows() { total_byte_count -= byte_count; }

  void append(Batch rows) {
    const uint64_t added_byte_count = estimate_flat_bytes(rows);
    byte_count += added_byte_count;
    total_byte_count += added_byte_count;
    row_count += rows.row_count;
    batches.push_back(std::move(rows));
  }

  std::atomic<uint64_t>& total_byte_count;
  std::vector<Batch> batches;
  uint64_t row_count = 0;
  uint64_t byte_count = 0;
};

}  // namespace

// The rows of one command for one storage that are acknowledged but not yet in the table.
struct RowWriter::Buffer {
  StorageId storage_id;
  uint32_t command_id;
  uint32_t subtransaction_id;
  std::unique_ptr<BufferedRows> rows;
  // The rows before those. The result is null if they were installed; if they met a conflict, it
  // becomes `conflicting_insertion`.
  std::future<std::unique_ptr<SegmentInsertion>> build;
  std::unique_ptr<SegmentInsertion> conflicting_insertion;
  // Once a build has failed, acknowledged rows are missing and only a rollback removes the buffer.
  std::optional<ErrorInfo> error;

  // Waits until the earlier rows are installed, unless the reply names their conflict.
  WriteRowsReply await_build() {
    if (error) throw Error(*error);
    try {
      if (build.valid()) conflicting_insertion = build.get();
    } catch (...) {
      error = describe_current_exception();
      throw;
    }
    if (!conflicting_insertion) return {};
    WriteRowsReply reply = conflicting_insertion->install();
    if (!has_conflict(reply)) conflicting_insertion.reset();
    return reply;
  }
};

RowWriter::RowWriter(WriteEnvironment& environment) : environment_(environment) {}

RowWriter::~RowWriter() = default;

bool RowWriter::has_buffered_rows() const { return !buffers_.empty(); }

void RowWriter::roll_back(const TransactionContext& transaction) {
  if (buffers_.empty()) return;
  AbortedSubtransactions aborted;
  aborted.add_ranges(transaction.aborted_subtransactions);
  std::erase_if(buffers_, [&](const auto& buffer) {
    if (!aborted.contains(buffer->subtransaction_id)) return false;
    // The build must not install its rows between the store's rollback and a later vote.
    if (buffer->build.valid()) buffer->build.wait();
    return true;
  });
}

RowWriter::Buffer* RowWriter::find_buffer(const WriteRows& request) {
  for (const auto& buffer : buffers_) {
    if (buffer->storage_id == request.schema.storage_id &&
        buffer->command_id == request.transaction.command_id &&
        buffer->subtransaction_id == request.transaction.subtransaction_id) {
      return buffer.get();
    }
  }
  return nullptr;
}

WriteRowsReply RowWriter::write_rows(const WriteRows& request) {
  roll_back(request.transaction);
  Batch rows = decode_rows(request);
  if (rows.row_count > 0) environment_.files.check_free_space(request.rows.size());
  {
    const NodeStore::Lock lock = environment_.store.acquire_lock();
    environment_.store.open_table(request.transaction, request.schema.storage_id);
  }
  std::vector<ReplacedRows> replaced_rows;
  Gxid blocking_gxid =
      delete_rows(environment_, request, request.deleted_row_ids, false, replaced_rows);
  if (blocking_gxid == kInvalidGxid) {
    blocking_gxid = delete_rows(environment_, request, request.moved_row_ids, true, replaced_rows);
  }
  if (blocking_gxid != kInvalidGxid) return {.blocking_gxid = blocking_gxid};

  Buffer* buffer = find_buffer(request);
  if (request.has_more_rows && !request.is_replicated) {
    if (rows.row_count == 0) return {};
    if (buffer == nullptr) {
      buffers_.push_back(std::make_unique<Buffer>(
          request.schema.storage_id, request.transaction.command_id,
          request.transaction.subtransaction_id,
          std::make_unique<BufferedRows>(environment_.buffered_byte_count)));
      buffer = buffers_.back().get();
    }
    return append_rows(request, std::move(rows), *buffer);
  }
  if (buffer != nullptr) return finish_buffer(request, std::move(rows), *buffer);
  return insert_rows(environment_, request, {std::move(rows)},
                     SegmentInsertion::Numbering::kInputOrder, replaced_rows);
}

WriteRowsReply RowWriter::append_rows(const WriteRows& request, Batch rows, Buffer& buffer) {
  const uint64_t limit_bytes = environment_.write_buffer_bytes;
  const bool is_node_full = environment_.buffered_byte_count > 3 * limit_bytes;
  const bool is_full = buffer.rows->row_count + rows.row_count > kMaxSegmentRowCount ||
                       buffer.rows->byte_count >= (is_node_full ? limit_bytes / 16 : limit_bytes);
  if (is_full && buffer.rows->row_count > 0) {
    if (WriteRowsReply reply = buffer.await_build(); has_conflict(reply)) return reply;
    std::packaged_task<std::unique_ptr<SegmentInsertion>()> task(
        [&builder = environment_.builder,
         insertion = std::make_unique<SegmentInsertion>(environment_.store, request),
         full_rows = std::exchange(buffer.rows, std::make_unique<BufferedRows>(
                                                    environment_.buffered_byte_count))]() mutable {
          // The future keeps the captures alive, so they are moved out.
          auto pending = std::move(insertion);
          const auto input = std::move(full_rows);
          pending->build(std::move(input->batches), SegmentInsertion::Numbering::kStoredOrder,
                         builder);
          return has_conflict(pending->install()) ? std::move(pending) : nullptr;
        });
    buffer.build = task.get_future();
    environment_.run_build(std::move(task));
  }
  buffer.rows->append(std::move(rows));
  return {};
}

WriteRowsReply RowWriter::finish_buffer(const WriteRows& request, Batch rows, Buffer& buffer) {
  WriteRowsReply reply = buffer.await_build();
  if (has_conflict(reply)) return reply;
  // A copy, because the buffer must survive a conflict without this request's rows.
  std::vector<Batch> batches = buffer.rows->batches;
  batches.push_back(std::move(rows));
  reply = insert_rows(environment_, request, std::move(batches),
                      SegmentInsertion::Numbering::kStoredOrder);
  if (has_conflict(reply)) return reply;
  std::erase_if(buffers_, [&](const auto& each) { return each.get() == &buffer; });
  return {};
}

}  // namespace mpp
