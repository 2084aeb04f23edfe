#include "engine/store/row_service.h"

#include "common/batch_codec.h"
#include "common/fault_point.h"
#include "engine/store/key_checks.h"
#include "engine/store/key_reader.h"
#include "engine/store/row_claimer.h"
#include "engine/store/row_locker.h"
#include "engine/store/segment_insertion.h"
#include "engine/store/storage_cloner.h"
#include "execution/time_slice.h"

namespace mpp {
namespace {

using Cost = TransactionQueues::Cost;

// A request above either limit counts as bulk work.
constexpr size_t kMaxShortRowCount = 256;
constexpr size_t kMaxShortByteCount = size_t{64} << 10;
constexpr size_t kMaxInlineByteCount = 4096;
// For fewer rows, an arena of their own would waste too much memory.
constexpr uint32_t kMinPreparedRowCount = 256;

Cost estimate_cost(size_t row_count, size_t byte_count) {
  return row_count > kMaxShortRowCount || byte_count > kMaxShortByteCount ? Cost::kBulk
                                                                          : Cost::kShort;
}

}  // namespace

template <typename Request, typename Serve>
void RowService::submit(const Requester& requester, Cost cost, Request request, Serve serve) {
  const Gxid gxid = request.transaction.gxid;
  transactions_.submit(gxid, cost,
                       [this, requester, request = std::move(request), serve](RowWriter& writer) {
                         replies_.serve_request(requester, [&] { return serve(request, writer); });
                       });
}

Cost RowService::estimate_single_row_cost(TableId table_id) {
  const NodeStore::Lock lock = store_.acquire_lock();
  const Table* table = store_.find_table(table_id);
  return table != nullptr && inline_policy_.can_run_inline(
                                 table->get_key_directories() ? 1 : table->get_segments().size())
             ? Cost::kTrivial
             : Cost::kShort;
}

void RowService::handle(const Requester& requester, WriteRows request) {
  const size_t removed_count = request.deleted_row_ids.size() + request.moved_row_ids.size();
  Cost cost = estimate_cost(removed_count, request.rows.size());
  if (removed_count == 1 && request.origins.size() == 1 &&
      request.rows.size() <= kMaxInlineByteCount && builder_.get_file_min_rows() > 1) {
    cost = estimate_single_row_cost({request.replica, request.schema.storage_id});
  }
  submit(requester, cost, std::move(request), [this](const WriteRows& write, RowWriter& writer) {
    hit_fault_point("write_before_apply");
    std::optional<InlinePolicy::Measurement> measurement;
    if (write.origins.size() == 1) measurement.emplace(inline_policy_);
    WriteRowsReply reply = writer.write_rows(write);
    // A transaction of many commands has its own segments merged; the first waits for the commit.
    if (write.transaction.command_id > 1) compactor_.note_change();
    return reply;
  });
}

void RowService::handle(const Requester& requester, WriteShards request) {
  const bool is_bulk = std::ranges::any_of(request.shards, [](const ShardRows& shard) {
    return estimate_cost(shard.deleted_row_ids.size() + shard.moved_row_ids.size(),
                         shard.rows.size()) == Cost::kBulk;
  });
  const Cost cost = is_bulk ? Cost::kBulk : Cost::kShort;
  submit(requester, cost, std::move(request), [this](const WriteShards& write, RowWriter& writer) {
    WriteShardsReply reply;
    for (const ShardRows& shard : write.shards) {
      hit_fault_point("write_before_apply");
      reply.shards.push_back(
          writer.write_rows({write.transaction, shard.replica, write.schema, shard.deleted_row_ids,
                             shard.moved_row_ids, shard.rows, shard.origins, kInvalidRowId,
                             shard.key_update_origins}));
    }
    if (write.transaction.command_id > 1) compactor_.note_change();
    return reply;
  });
}

void RowService::handle(const Requester& requester, AppendBufferedRows request) {
  submit(requester, Cost::kBulk, std::move(request),
         [](const AppendBufferedRows& append, RowWriter& writer) {
           hit_fault_point("write_before_apply");
           return writer.append_rows({append.transaction, append.replica, append.schema},
                                     decode_batch(append.rows));
         });
}

void RowService::handle(const Requester& requester, FlushBufferedRows request) {
  // TransactionQueues raises the cost if the transaction has buffered rows.
  submit(requester, Cost::kTrivial, std::move(request),
         [this](const FlushBufferedRows& flush, RowWriter& writer) {
           hit_fault_point("write_before_apply");
           WriteRowsReply reply = writer.flush_rows(flush);
           if (flush.transaction.command_id > 1) compactor_.note_change();
           return reply;
         });
}

void RowService::handle(const Requester& requester, AcquireRowLocks request) {
  const Cost cost = estimate_cost(request.row_ids.size(), 0);
  submit(requester, cost, std::move(request), [this](const AcquireRowLocks& locks, RowWriter&) {
    return acquire_row_locks(store_, locks);
  });
}

void RowService::handle(const Requester& requester, LockRowByKey request) {
  const Cost cost = request.key.size() <= kMaxInlineByteCount
                        ? estimate_single_row_cost({request.replica, request.schema.storage_id})
                        : Cost::kShort;
  submit(requester, cost, std::move(request), [this](const LockRowByKey& lock, RowWriter&) {
    const InlinePolicy::Measurement measurement(inline_policy_);
    return lock_row_by_key(store_, lock);
  });
}

void RowService::handle(const Requester& requester, ReadRowVersions request) {
  const Cost cost = estimate_cost(request.row_ids.size(), 0);
  submit(requester, cost, std::move(request), [this](const ReadRowVersions& read, RowWriter&) {
    return read_row_versions(store_, read);
  });
}

void RowService::handle(const Requester& requester, FindKeys request) {
  const Cost cost = estimate_cost(0, request.keys.size());
  submit(requester, cost, std::move(request),
         [this](const FindKeys& keys, RowWriter&) { return find_keys(store_, keys); });
}

void RowService::handle(const Requester& requester, ReadByKey request) {
  const auto read = std::make_shared<const ReadByKey>(std::move(request));
  const auto serve = [this, requester, read](TableSnapshots tables,
                                             std::optional<ErrorInfo> error) {
    if (error) return replies_.send_reply(requester, std::move(*error));
    const std::shared_ptr<const TableSnapshot>& table = tables.at({read->storage_id});
    const bool is_inline = std::ranges::all_of(table->shards, [this](const ShardSnapshot& shard) {
      return inline_policy_.can_run_inline(
          shard.key_directories ? 1 : shard.segments.get_totals().segment_count);
    });
    const auto read_rows = [this, requester, read, table](RowWriter&) {
      replies_.serve_request(requester, [&] {
        const InlinePolicy::Measurement measurement(inline_policy_);
        return read_rows_by_key(*table, *read, store_);
      });
    };
    transactions_.submit(kInvalidGxid, is_inline ? Cost::kTrivial : Cost::kShort, read_rows);
  };
  captures_.capture_tables(read->transaction, {{read->storage_id, {read->replica}}}, serve);
}

void RowService::handle(const Requester& requester, DropStorages request) {
  submit(requester, Cost::kTrivial, std::move(request),
         [this](const DropStorages& drop, RowWriter&) {
           const NodeStore::Lock lock = store_.acquire_lock();
           for (const ShardReplica replica : drop.replicas) {
             for (const StorageId storage_id : drop.storage_ids) {
               store_.drop_table(drop.transaction, {replica, storage_id}, drop.is_retired);
             }
           }
           return EmptyReply{};
         });
}

void RowService::handle(const Requester& requester, CloneStorage request) {
  const auto serve = [this, requester, request](const TableSnapshots&,
                                                std::optional<ErrorInfo> error) {
    if (error) return replies_.send_reply(requester, std::move(*error));
    submit(requester, Cost::kBulk, request, [this](const CloneStorage& clone, RowWriter&) {
      hit_fault_point("write_before_apply");
      return clone_storage(store_, builder_, clone);
    });
  };
  captures_.capture_tables(
      request.transaction,
      {{request.source_id, request.replicas, {.to_snapshot = std::move(request.past_snapshot)}}},
      serve);
}

void RowService::handle(const Requester& requester, RollbackSubtransactions request) {
  // The row locks are released immediately, even if a long request of the transaction is still
  // running.
  {
    const NodeStore::Lock lock = store_.acquire_lock();
    store_.observe_transaction(request.transaction);
  }
  submit(requester, Cost::kTrivial, std::move(request),
         [this](const RollbackSubtransactions& rollback, RowWriter& writer) {
           writer.roll_back(rollback.transaction);
           const NodeStore::Lock lock = store_.acquire_lock();
           store_.observe_transaction(rollback.transaction);
         });
}

void RowService::buffer_rows(const WriteOperator& write, BufferedRows rows,
                             BufferRowsCallback done) {
  InsertionTarget target{write.transaction, rows.replica, write.schema,
                         write.claimed_input && write.claimed_input->are_keys_unchanged};
  // A transaction's requests run one at a time, so the executor threads do what they can before.
  auto prepared = get_pool_thread_count() > 1 && rows.rows.row_count >= kMinPreparedRowCount
                      ? CompactRows::prepare_columns(rows.rows)
                      : nullptr;
  transactions_.submit(
      write.transaction.gxid, Cost::kBulk,
      [this, target = std::move(target), rows = std::move(rows), prepared = std::move(prepared),
       done = std::move(done)](RowWriter& writer) {
        std::string unwritten_rows;
        std::optional<ErrorInfo> error;
        try {
          hit_fault_point("write_before_apply");
          if (has_conflict(writer.append_rows(target, rows.rows, rows.origins, prepared.get()))) {
            encode_batch(rows.rows, unwritten_rows);
          }
        } catch (...) {
          error = replies_.add_node_name(describe_current_exception());
        }
        done(std::move(unwritten_rows), std::move(error));
      });
}

// A claim is not ordered among the transaction's requests. One that follows the cancellation of its
// query belongs to an aborted subtransaction, which the store refuses or rolls back.
void RowService::claim_rows(const ClaimOperator& claim, ShardReplica replica,
                            std::span<RowClaim> claims) {
  try {
    replies_.check_is_active();
    hit_fault_point("write_before_apply");
    mpp::claim_rows(store_, claim.transaction, {replica, claim.storage_id}, claims);
  } catch (const Error& error) {
    throw Error(replies_.add_node_name(error.get_info()));
  }
}

}  // namespace mpp
