#include "engine/store/row_writer.h"

#include <algorithm>

#include "common/batch_codec.h"
#include "engine/store/load_buffer.h"

namespace mpp {
namespace {

// Returns `rows` with their origins as the last column.
Batch add_origins(const TableSchema& schema, Batch rows, std::span<const RowId> origins) {
  const auto has_type = [](const Vector& values, const ColumnSchema& column) {
    return values.type_id == column.type.id;
  };
  if (!std::ranges::equal(rows.columns, schema.columns, has_type) ||
      (!origins.empty() && origins.size() != rows.row_count)) {
    throw_error(sqlstate::kProtocolViolation, "the rows for storage {} do not match its schema",
                schema.storage_id);
  }
  rows.columns.push_back(origins.empty()
                             ? make_constant_vector(TypeId::kInt64, kInvalidRowId, rows.row_count)
                             : make_row_id_vector(origins));
  return rows;
}

// Throws unless the transaction may write the table, and the disk has space for `rows`.
void admit_write(WriteEnvironment& environment, const TransactionContext& transaction,
                 TableId table_id, const Batch& rows) {
  if (rows.row_count > 0) environment.files.check_free_space(rows.get_byte_count());
  const NodeStore::Lock lock = environment.store.acquire_lock();
  environment.store.open_table(transaction, table_id);
}

void mark_key_updates(NodeStore& store, const WriteRows& request, TableId table_id) {
  if (request.key_update_origins.empty()) return;
  RowLocks::OriginSet origins;
  for (const RowId origin : request.key_update_origins) origins.add(static_cast<uint64_t>(origin));
  const TransactionContext& transaction = request.transaction;
  const NodeStore::Lock lock = store.acquire_lock();
  if (!store.may_store_origins()) return;
  store.open_table(transaction, table_id)
      .get_locks()
      .mark_key_updates(transaction.gxid, transaction.subtransaction_id, origins);
}

}  // namespace

RowWriter::RowWriter(WriteEnvironment& environment) : environment_(environment) {}

RowWriter::~RowWriter() = default;

void RowWriter::roll_back(const TransactionContext& transaction) {
  if (buffers_.empty() || transaction.aborted_subtransactions.empty()) return;
  AbortedSubtransactions aborted;
  aborted.add_ranges(transaction.aborted_subtransactions);
  std::erase_if(buffers_, [&](const auto& entry) { return entry.second->roll_back(aborted); });
}

WriteRowsReply RowWriter::write_rows(const WriteRows& request) {
  roll_back(request.transaction);
  const TableId table_id{request.replica, request.schema.storage_id};
  Batch rows = request.rows.empty() ? Batch() : decode_batch(request.rows);
  if (rows.row_count > 0) rows = add_origins(request.schema, std::move(rows), request.origins);
  admit_write(environment_, request.transaction, table_id, rows);
  if (request.min_row_id != kInvalidRowId) {
    const NodeStore::Lock lock = environment_.store.acquire_lock();
    environment_.store.open_table(request.transaction, table_id).skip_row_ids(request.min_row_id);
  }

  RowDeleter deleter(environment_.store, request.transaction, table_id, RowDeleter::Role::kLeader);
  Gxid blocking_gxid = deleter.delete_rows(request.deleted_row_ids, false);
  if (blocking_gxid == kInvalidGxid)
    blocking_gxid = deleter.delete_rows(request.moved_row_ids, true);
  if (blocking_gxid != kInvalidGxid || rows.row_count == 0) return {.blocking_gxid = blocking_gxid};
  mark_key_updates(environment_.store, request, table_id);

  SegmentInsertion insertion(environment_, {request.transaction, request.replica, request.schema});
  insertion.build(std::move(rows), SegmentInsertion::Numbering::kInputOrder);
  // A buffered row may take the key of a row that this request has deleted.
  if (buffers_.empty()) insertion.inherit_keys(deleter.get_replaced_rows());
  return insertion.install();
}

WriteRowsReply RowWriter::append_rows(const InsertionTarget& target, Batch rows,
                                      std::span<const RowId> origins,
                                      const CompactRows::PreparedColumns* prepared) {
  roll_back(target.transaction);
  if (rows.row_count == 0) return {};
  rows = add_origins(target.schema, std::move(rows), origins);
  admit_write(environment_, target.transaction, target.get_table_id(), rows);
  // A buffer that receives no more rows keeps the larger share that it had among fewer buffers.
  if (environment_.collected_bytes > environment_.get_max_load_bytes()) {
    for (const auto& [storage_id, buffer] : buffers_) buffer->release_memory();
  }
  const auto [begin, end] = buffers_.equal_range(target.schema.storage_id);
  auto entry = std::find_if(begin, end, [&](const auto& each) {
    return each.second->get_replica() == target.replica &&
           each.second->belongs_to(target.transaction);
  });
  if (entry == end) {
    entry = buffers_.emplace(target.schema.storage_id,
                             std::make_unique<LoadBuffer>(environment_, target, rows));
  }
  return entry->second->append_rows(rows, prepared);
}

WriteRowsReply RowWriter::flush_rows(const FlushBufferedRows& request) {
  roll_back(request.transaction);
  {
    // This checks the transaction's incarnation, because a restart of the node would have lost its
    // buffers.
    const NodeStore::Lock lock = environment_.store.acquire_lock();
    environment_.store.observe_transaction(request.transaction);
  }
  const auto [begin, end] = buffers_.equal_range(request.storage_id);
  // The builds of all shards start before the first is awaited, so that they run in parallel.
  for (const auto step : {&LoadBuffer::start_build, &LoadBuffer::await_build}) {
    for (auto entry = begin; entry != end; ++entry) {
      if (!entry->second->belongs_to(request.transaction)) continue;
      if (WriteRowsReply reply = std::invoke(step, entry->second); has_conflict(reply))
        return reply;
    }
  }
  for (auto entry = begin; entry != end;)
    entry =
        entry->second->belongs_to(request.transaction) ? buffers_.erase(entry) : std::next(entry);
  return {};
}

}  // namespace mpp
