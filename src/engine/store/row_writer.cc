#include "engine/store/row_writer.h"

#include <algorithm>
#include <future>

#include "common/batch_codec.h"
#include "engine/store/row_lookup.h"
#include "engine/store/segment_insertion.h"

namespace mpp {
namespace {

// Returns `rows` with the request's origins as the last column.
Batch add_origins(const WriteRows& request, Batch rows) {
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
    environment.store.check_coverage(request.transaction.snapshot);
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

std::vector<TypeId> get_type_ids(const Batch& rows) {
  std::vector<TypeId> type_ids;
  for (const Vector& column : rows.columns) type_ids.push_back(column.type_id);
  return type_ids;
}

}  // namespace

// The rows of one command for one storage that are acknowledged but not yet in the table.
class RowWriter::Buffer {
 public:
  Buffer(WriteEnvironment& environment, const WriteRows& request, const Batch& rows)
      : environment_(environment),
        storage_id_(request.schema.storage_id),
        command_id_(request.transaction.command_id),
        subtransaction_id_(request.transaction.subtransaction_id),
        are_keys_unchanged_(request.are_keys_unchanged),
        type_ids_(get_type_ids(rows)),
        rows_(type_ids_) {
    ++environment_.buffer_count;
  }
  Buffer(const Buffer&) = delete;
  ~Buffer() { --environment_.buffer_count; }

  [[nodiscard]] bool belongs_to(const WriteRows& request) const {
    return storage_id_ == request.schema.storage_id &&
           command_id_ == request.transaction.command_id &&
           subtransaction_id_ == request.transaction.subtransaction_id;
  }

  // Returns whether the buffer is obsolete. Its build must not install rows between the store's
  // rollback and a later vote, so this waits for it.
  bool roll_back(const AbortedSubtransactions& aborted) {
    if (!aborted.contains(subtransaction_id_)) return false;
    if (build_.valid()) build_.wait();
    return true;
  }

  // Takes `rows` unless the reply names a conflict of earlier rows.
  WriteRowsReply append_rows(const WriteRows& request, const Batch& rows) {
    if (get_type_ids(rows) != type_ids_) {
      throw_error(sqlstate::kProtocolViolation, "the columns of storage {} changed during a load",
                  storage_id_);
    }
    // Each load holds up to two buffers.
    const uint64_t max_bytes = environment_.write_buffer_bytes;
    const uint64_t limit_bytes =
        std::clamp(3 * max_bytes / (2 * environment_.buffer_count), max_bytes / 16, max_bytes);
    if (rows_.get_row_count() + rows.row_count > kMaxSegmentRowCount ||
        rows_.get_byte_count() >= limit_bytes) {
      if (WriteRowsReply reply = start_build(request); has_conflict(reply)) return reply;
    }
    return run_or_fail([&] {
      rows_.append_batch(rows);
      return WriteRowsReply{};
    });
  }

  // Returns when all rows are in the table, unless the reply names a conflict.
  WriteRowsReply flush(const WriteRows& request) {
    const WriteRowsReply reply = start_build(request);
    return has_conflict(reply) ? reply : await_build();
  }

 private:
  // After a failure acknowledged rows may be missing, so every later request fails too.
  template <typename Action>
  WriteRowsReply run_or_fail(Action action) {
    if (error_) throw Error(*error_);
    try {
      return action();
    } catch (...) {
      error_ = describe_current_exception();
      throw;
    }
  }

  WriteRowsReply await_build() {
    return run_or_fail([&] {
      if (build_.valid()) conflicting_insertion_ = build_.get();
      if (!conflicting_insertion_) return WriteRowsReply{};
      WriteRowsReply reply = conflicting_insertion_->install();
      if (!has_conflict(reply)) conflicting_insertion_.reset();
      return reply;
    });
  }

  // Waits for the previous build first, and returns its conflict.
  WriteRowsReply start_build(const WriteRows& request) {
    if (WriteRowsReply reply = await_build(); has_conflict(reply)) return reply;
    if (rows_.get_row_count() == 0) return {};
    return run_or_fail([&] {
      std::packaged_task<std::unique_ptr<SegmentInsertion>()> task(
          [&builder = environment_.builder, rows = std::exchange(rows_, CompactRows(type_ids_)),
           are_keys_unchanged = are_keys_unchanged_,
           insertion = std::make_unique<SegmentInsertion>(environment_.store, request)]() mutable {
            // The future keeps the captures alive, so they are moved out.
            auto pending = std::move(insertion);
            if (are_keys_unchanged) pending->skip_key_checks();
            pending->build(std::move(rows), builder);
            return has_conflict(pending->install()) ? std::move(pending) : nullptr;
          });
      build_ = task.get_future();
      environment_.run_build(std::move(task));
      return WriteRowsReply{};
    });
  }

  WriteEnvironment& environment_;
  const StorageId storage_id_;
  const uint32_t command_id_;
  const uint32_t subtransaction_id_;
  const bool are_keys_unchanged_;
  const std::vector<TypeId> type_ids_;
  CompactRows rows_;
  // The rows before those. The result is null if they were installed.
  std::future<std::unique_ptr<SegmentInsertion>> build_;
  std::unique_ptr<SegmentInsertion> conflicting_insertion_;
  std::optional<ErrorInfo> error_;
};

RowWriter::RowWriter(WriteEnvironment& environment) : environment_(environment) {}

RowWriter::~RowWriter() = default;

bool RowWriter::has_buffered_rows() const { return !buffers_.empty(); }

void RowWriter::roll_back(const TransactionContext& transaction) {
  if (buffers_.empty()) return;
  AbortedSubtransactions aborted;
  aborted.add_ranges(transaction.aborted_subtransactions);
  std::erase_if(buffers_, [&](const auto& buffer) { return buffer->roll_back(aborted); });
}

WriteRowsReply RowWriter::write_rows(const WriteRows& request) {
  return write_rows(request, request.rows.empty() ? Batch() : decode_batch(request.rows));
}

WriteRowsReply RowWriter::write_rows(const WriteRows& request, Batch new_rows) {
  roll_back(request.transaction);
  Batch rows = add_origins(request, std::move(new_rows));
  if (rows.row_count > 0) environment_.files.check_free_space(rows.get_byte_count());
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

  // A buffered row may take the key of a row that this request has deleted.
  if (!buffers_.empty()) replaced_rows.clear();
  auto buffer =
      std::ranges::find_if(buffers_, [&](const auto& each) { return each->belongs_to(request); });
  if (request.has_more_rows && !request.is_replicated) {
    if (rows.row_count == 0) return {};
    if (buffer == buffers_.end()) {
      buffer = buffers_.insert(buffer, std::make_unique<Buffer>(environment_, request, rows));
    }
    return (*buffer)->append_rows(request, rows);
  }
  // The last request's rows get their own segment, because after a conflict they are sent again.
  if (buffer != buffers_.end()) {
    if (WriteRowsReply reply = (*buffer)->flush(request); has_conflict(reply)) return reply;
    buffers_.erase(buffer);
  }
  if (rows.row_count == 0) return {};
  SegmentInsertion insertion(environment_.store, request);
  insertion.build(std::move(rows), SegmentInsertion::Numbering::kInputOrder, environment_.builder);
  insertion.inherit_keys(replaced_rows);
  return insertion.install();
}

}  // namespace mpp
