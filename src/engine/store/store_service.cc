#include "engine/store/store_service.h"

#include <algorithm>
#include <random>

#include "common/batch_codec.h"
#include "common/fault_point.h"
#include "common/log.h"
#include "engine/store/key_checks.h"
#include "engine/store/key_reader.h"
#include "engine/store/row_claimer.h"
#include "engine/store/row_locker.h"
#include "engine/store/segment_insertion.h"
#include "engine/store/storage_usage.h"

namespace mpp {
namespace {

using Cost = TransactionQueues::Cost;

constexpr auto kTimeoutCheckInterval = std::chrono::milliseconds(200);
// A request above either limit counts as bulk work.
constexpr size_t kMaxShortRowCount = 256;
constexpr size_t kMaxShortByteCount = size_t{64} << 10;
constexpr size_t kMaxInlineByteCount = 4096;

uint64_t generate_incarnation() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

// Returns the host's TimestampTz: microseconds since 2000-01-01.
int64_t get_current_timestamp() {
  using namespace std::chrono;
  return duration_cast<microseconds>(system_clock::now() - sys_days(2000y / January / 1)).count();
}

Cost estimate_cost(size_t row_count, size_t byte_count) {
  return row_count > kMaxShortRowCount || byte_count > kMaxShortByteCount ? Cost::kBulk
                                                                          : Cost::kShort;
}

SynchronizeNodeReply report_undecided(const Participant& participant) {
  SynchronizeNodeReply reply{.vote_number = participant.get_vote_number()};
  for (const auto& [gxid, entry] : participant.get_entries()) {
    reply.undecided_transactions.push_back({gxid, entry.prepared_at});
  }
  return reply;
}

StorageSize measure_table(const Table& table) {
  StorageSize size{.storage_id = table.get_storage_id()};
  for (const auto& [segment_id, segment] : table.get_segments()) {
    const SegmentMetadata& metadata = segment.stored->metadata;
    ++size.segment_count;
    size.byte_count += metadata.byte_count;
    if (segment.versions.get_owner() != kInvalidGxid) continue;
    size.row_count += metadata.row_count - segment.versions.get_deleted_count();
    size.dead_row_count += segment.versions.get_deleted_count();
  }
  return size;
}

}  // namespace

StoreService::StoreService(const EngineOptions& options, DurableStore& durable_store,
                           Transport& transport)
    : node_name_(options.mesh.data_nodes.at(options.mesh.node_index).name),
      transport_(transport),
      mirror_timeout_(options.mesh.mirrors.empty() ? std::nullopt
                                                   : std::optional(options.mirror_timeout)),
      group_commit_(durable_store, options.wake_main_thread),
      files_({.directory = options.segment_directory,
              .incarnation = generate_incarnation(),
              .reserved_disk_bytes = options.reserved_disk_bytes,
              .log_file = std::bind_front(&GroupCommit::log_file, &group_commit_),
              .release_file = std::bind_front(&GroupCommit::release_file, &group_commit_),
              .scrub = options.scrub}),
      builder_(files_, options.segment_file_min_rows),
      store_(options.mesh.node_index, generate_incarnation(), durable_store, files_),
      captures_(store_, 2 * options.mesh.peer_timeout,
                [this](std::vector<Gxid> gxids) {
                  transport_.send(
                      encode_control_message({}, {.body = RequestOutcomes{std::move(gxids)}}));
                }),
      write_environment_{options.mesh.node_index,
                         store_,
                         files_,
                         builder_,
                         options.write_buffer_bytes,
                         [this](WorkerPool::Task task) { build_threads_.submit(std::move(task)); }},
      build_threads_("mpp-build", options.queries.thread_count),
      compactor_(store_, builder_, options.write_buffer_bytes),
      directory_builder_(store_, options.queries.spill_directory),
      transactions_(write_environment_, options.queries.thread_count) {}

void StoreService::stop() {
  // Each step ends the waits of the threads that the next one joins.
  group_commit_.stop();
  build_threads_.stop();
  transactions_.stop();
  compactor_.stop();
  directory_builder_.stop();
}

void StoreService::handle_request(Address source, ControlMessage request) {
  if (std::holds_alternative<GetNodeState>(request.body)) handle_coordinator_disconnect();
  const Requester requester{source, request.request_id, connection_number_};
  try {
    std::visit(
        [&]<typename Body>(Body& body) {
          if constexpr (!std::is_same_v<Body, GetNodeState> &&
                        !std::is_same_v<Body, ActivateNode>) {
            check_is_active();
          }
          if constexpr (requires { this->handle(requester, std::move(body)); }) {
            this->handle(requester, std::move(body));
          } else {
            throw_error(sqlstate::kProtocolViolation, "control message type {} is not a request",
                        request.body.index());
          }
        },
        request.body);
  } catch (...) {
    send_reply(requester, describe_current_exception());
  }
}

void StoreService::handle_coordinator_disconnect() {
  is_active_ = false;
  is_replication_configured_ = false;
  ++connection_number_;
  // The replies that this releases belong to the previous connection, and are dropped.
  if (mirror_timeout_) group_commit_.set_mirror_required(false);
  captures_.fail_captures(
      {std::string(sqlstate::kConnectionFailure), "the connection to the coordinator was lost"});
}

void StoreService::capture_tables(const TransactionContext& transaction,
                                  std::vector<StorageId> storage_ids, CaptureQueue::Callback done) {
  try {
    check_is_active();
  } catch (const Error& error) {
    return done({}, add_node_name(error.get_info()));
  }
  captures_.capture_tables(
      transaction, std::move(storage_ids),
      [this, done = std::move(done)](TableSnapshots tables, std::optional<ErrorInfo> error) {
        if (error) error = add_node_name(std::move(*error));
        done(std::move(tables), std::move(error));
      });
}

void StoreService::buffer_rows(const WriteOperator& write, BufferedRows rows,
                               BufferRowsCallback done) {
  WriteRows request{
      .transaction = write.transaction,
      .schema = write.schema,
      .origins = std::move(rows.origins),
      .has_more_rows = true,
      .are_keys_unchanged = write.claimed_input && write.claimed_input->are_keys_unchanged};
  transactions_.submit(write.transaction.gxid, Cost::kBulk,
                       [this, request = std::move(request), batch = std::move(rows.rows),
                        done = std::move(done)](RowWriter& writer) mutable {
                         std::optional<ErrorInfo> error;
                         try {
                           hit_fault_point("write_before_apply");
                           if (has_conflict(writer.write_rows(request, batch)))
                             encode_batch(batch, request.rows);
                         } catch (...) {
                           error = add_node_name(describe_current_exception());
                         }
                         done(std::move(request.rows), std::move(error));
                       });
}

// A claim is not ordered among the transaction's requests. One that follows the cancellation of its
// query belongs to an aborted subtransaction, which the store refuses or rolls back.
void StoreService::claim_rows(const ClaimOperator& claim, std::span<RowClaim> claims) {
  try {
    check_is_active();
    hit_fault_point("write_before_apply");
    mpp::claim_rows(store_, claim.transaction, claim.storage_id, claims);
  } catch (const Error& error) {
    throw Error(add_node_name(error.get_info()));
  }
}

std::chrono::milliseconds StoreService::run_main_thread_work() {
  const bool has_more_work = group_commit_.run_round(store_, files_);
  captures_.retry_captures();
  if (mirror_timeout_ && is_replication_configured_) {
    if (const auto report = group_commit_.get_mirror_queue().make_report(MirrorQueue::Clock::now(),
                                                                         *mirror_timeout_)) {
      transport_.send(encode_control_message({}, {.body = *report}));
    }
  }
  return has_more_work ? std::chrono::milliseconds(0) : kTimeoutCheckInterval;
}

std::vector<UndecidedTransaction> StoreService::get_undecided_transactions() const {
  const NodeStore::Lock lock = store_.acquire_lock();
  return report_undecided(store_.get_participant()).undecided_transactions;
}

void StoreService::handle(const Requester& requester, GetNodeState /*request*/) {
  const NodeStore::Lock lock = store_.acquire_lock();
  const Participant& participant = store_.get_participant();
  send_reply_after_flush(
      requester, GetNodeStateReply{participant.get_incarnation(), participant.get_vote_number(),
                                   store_.get_node_record().epoch});
}

void StoreService::handle(const Requester& requester, ActivateNode request) {
  const NodeStore::Lock lock = store_.acquire_lock();
  store_.set_epoch(request.epoch);
  is_active_ = true;
  // Only now is it known that the records are current, so that no file is the last copy of a
  // commit.
  for (std::string& file_name : store_.take_orphan_file_names()) {
    group_commit_.release_file(std::move(file_name));
  }
  send_reply_after_flush(requester, EmptyReply{});
}

void StoreService::handle(const Requester& requester, const ConfigureReplication& request) {
  group_commit_.set_mirror_required(request.is_mirror_required);
  is_replication_configured_ = true;
  const NodeStore::Lock lock = store_.acquire_lock();
  store_.raise_vote_number(get_first_vote_number(request.terms.at(write_environment_.node_index)));
  send_reply_after_flush(requester, EmptyReply{});
}

void StoreService::handle(const Requester& requester, const SynchronizeNode& request) {
  {
    const NodeStore::Lock lock = store_.acquire_lock();
    store_.set_epoch(request.epoch);
    store_.synchronize(request.live_snapshots);
    send_reply_after_flush(requester, report_undecided(store_.get_participant()));
  }
  discard_ended_buffers();
  compactor_.start_maintenance();
}

void StoreService::handle(const Requester& /*requester*/, const SettleTransactions& request) {
  hit_fault_point("settle_before_apply");
  {
    const NodeStore::Lock lock = store_.acquire_lock();
    for (const TransactionOutcome& outcome : request.outcomes) {
      store_.settle(outcome.gxid, outcome.is_committed);
    }
    EpochPosition epoch = store_.get_node_record().epoch;
    epoch.commit_position = request.commit_position;
    store_.set_epoch(epoch);
  }
  hit_fault_point("settle_after_apply");
  captures_.retry_captures();
  for (const TransactionOutcome& outcome : request.outcomes) {
    if (outcome.is_committed) compactor_.note_change();
  }
  if (!std::ranges::all_of(request.outcomes, &TransactionOutcome::is_committed)) {
    discard_ended_buffers();
  }
}

void StoreService::handle(const Requester& requester, ListUndecidedTransactions /*request*/) {
  send_reply(requester,
             SynchronizeNodeReply{.undecided_transactions = get_undecided_transactions()});
}

template <typename Request, typename Serve>
void StoreService::submit(const Requester& requester, Cost cost, Request request, Serve serve) {
  const Gxid gxid = request.transaction.gxid;
  transactions_.submit(gxid, cost,
                       [this, requester, request = std::move(request), serve](RowWriter& writer) {
                         try {
                           if constexpr (std::is_void_v<decltype(serve(request, writer))>) {
                             serve(request, writer);
                           } else {
                             send_reply(requester, serve(request, writer));
                           }
                         } catch (...) {
                           send_reply(requester, describe_current_exception());
                         }
                       });
}

void StoreService::handle(const Requester& requester, PrepareTransaction request) {
  submit(requester, Cost::kTrivial, std::move(request),
         [this, requester](const PrepareTransaction& vote, RowWriter& writer) {
           hit_fault_point("vote_before_prepare");
           writer.roll_back(vote.transaction);
           if (writer.has_buffered_rows()) {
             throw_error(sqlstate::kProtocolViolation,
                         "transaction {} has not ended a statement whose rows are buffered",
                         vote.transaction.gxid);
           }
           NodeStore::Lock lock = store_.acquire_lock();
           store_.prepare(vote.transaction, get_current_timestamp());
           const PrepareTransactionReply reply{store_.get_participant().get_vote_number()};
           // The main thread needs the lock as soon as it wakes.
           lock.unlock();
           send_reply_after_flush(requester, reply);
         });
}

void StoreService::handle(const Requester& requester, RollbackSubtransactions request) {
  // The locks go at once, also if the transaction has a long request running.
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

Cost StoreService::estimate_single_row_cost(StorageId storage_id) {
  const NodeStore::Lock lock = store_.acquire_lock();
  const Table* table = store_.find_table(storage_id);
  return table != nullptr && inline_policy_.can_run_inline(
                                 table->get_key_directories() ? 1 : table->get_segments().size())
             ? Cost::kTrivial
             : Cost::kShort;
}

void StoreService::handle(const Requester& requester, WriteRows request) {
  const size_t removed_count = request.deleted_row_ids.size() + request.moved_row_ids.size();
  Cost cost = estimate_cost(removed_count, request.rows.size());
  if (request.has_more_rows) {
    cost = Cost::kBulk;
  } else if (removed_count == 1 && request.origins.size() == 1 &&
             request.rows.size() <= kMaxInlineByteCount && builder_.get_file_min_rows() > 1) {
    cost = estimate_single_row_cost(request.schema.storage_id);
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

void StoreService::handle(const Requester& requester, AcquireRowLocks request) {
  const bool is_by_key = !request.keys.empty() && request.keys.size() <= kMaxInlineByteCount;
  const Cost cost = is_by_key ? estimate_single_row_cost(request.schema.storage_id)
                              : estimate_cost(request.row_ids.size(), 0);
  submit(requester, cost, std::move(request), [=, this](const AcquireRowLocks& locks, RowWriter&) {
    std::optional<InlinePolicy::Measurement> measurement;
    if (is_by_key) measurement.emplace(inline_policy_);
    return acquire_row_locks(store_, locks);
  });
}

void StoreService::handle(const Requester& requester, FindKeys request) {
  const Cost cost = estimate_cost(0, request.keys.size());
  submit(requester, cost, std::move(request),
         [this](const FindKeys& keys, RowWriter&) { return find_keys(store_, keys); });
}

void StoreService::handle(const Requester& requester, ReadByKey request) {
  const auto read = std::make_shared<const ReadByKey>(std::move(request));
  const auto serve = [this, requester, read](TableSnapshots tables,
                                             std::optional<ErrorInfo> error) {
    if (error) return send_reply(requester, std::move(*error));
    const std::shared_ptr<const TableSnapshot>& table = tables.at(read->storage_id);
    const bool is_inline =
        inline_policy_.can_run_inline(table->key_directories ? 1 : table->segments.size());
    const auto read_rows = [this, requester, read, table](RowWriter&) {
      ControlBody reply;
      try {
        const InlinePolicy::Measurement measurement(inline_policy_);
        reply = read_rows_by_key(*table, *read, store_);
      } catch (...) {
        reply = describe_current_exception();
      }
      send_reply(requester, std::move(reply));
    };
    transactions_.submit(kInvalidGxid, is_inline ? Cost::kTrivial : Cost::kShort, read_rows);
  };
  captures_.capture_tables(read->transaction, {read->storage_id}, serve);
}

void StoreService::handle(const Requester& requester, DropStorages request) {
  submit(requester, Cost::kTrivial, std::move(request),
         [this](const DropStorages& drop, RowWriter&) {
           const NodeStore::Lock lock = store_.acquire_lock();
           store_.drop_storages(drop.transaction, drop.storage_ids);
           return EmptyReply{};
         });
}

void StoreService::handle(const Requester& requester, const CompactStorage& request) {
  compactor_.vacuum_storage(request.schema, [this, requester](std::optional<ErrorInfo> error) {
    // The flush also removes the replaced files.
    if (!error) return send_reply_after_flush(requester, EmptyReply{});
    send_reply(requester, std::move(*error));
  });
}

void StoreService::handle(const Requester& requester, const GetStorageSizes& request) {
  GetStorageSizesReply reply;
  {
    const NodeStore::Lock lock = store_.acquire_lock();
    if (request.storage_ids.empty()) {
      for (const auto& [id, table] : store_.get_tables())
        reply.storages.push_back(measure_table(table));
    }
    for (const StorageId id : request.storage_ids) {
      if (const Table* table = store_.find_table(id))
        reply.storages.push_back(measure_table(*table));
    }
  }
  send_reply(requester, std::move(reply));
}

void StoreService::handle(const Requester& requester, const GetStorageUsage& request) {
  NodeStore::Lock lock = store_.acquire_lock();
  const auto usage = measure_storage_usage(store_, request, compactor_.get_max_merge_bytes());
  lock.unlock();
  send_reply(requester, usage);
}

void StoreService::handle(const Requester& requester, const GetRetainedBytes& request) {
  NodeStore::Lock lock = store_.acquire_lock();
  const uint64_t byte_count = measure_retained_bytes(store_, request.snapshot);
  lock.unlock();
  send_reply(requester, GetRetainedBytesReply{byte_count});
}

void StoreService::send_reply(const Requester& requester, ControlBody reply) {
  if (auto* error = std::get_if<ErrorInfo>(&reply)) {
    if (requester.request_id == 0 && is_active_) write_log(error->message);
    *error = add_node_name(std::move(*error));
  }
  // A later connection may reuse the request id.
  if (requester.request_id == 0 || requester.connection_number != connection_number_) return;
  transport_.send(
      encode_control_message(requester.address, {requester.request_id, std::move(reply)}));
}

void StoreService::send_reply_after_flush(const Requester& requester, ControlBody reply) {
  const bool is_vote = std::holds_alternative<PrepareTransactionReply>(reply);
  group_commit_.run_after_flush(
      [this, requester, reply = std::move(reply)] { send_reply(requester, reply); }, is_vote);
}

ErrorInfo StoreService::add_node_name(ErrorInfo error) const {
  error.message = fmt::format("data node \"{}\": {}", node_name_, error.message);
  return error;
}

void StoreService::check_is_active() const {
  if (!is_active_) {
    throw_error(sqlstate::kConnectionFailure, "the coordinator has not completed its handshake");
  }
}

void StoreService::discard_ended_buffers() {
  transactions_.discard_buffers([this](Gxid gxid) {
    const NodeStore::Lock lock = store_.acquire_lock();
    return !store_.get_participant().get_entries().contains(gxid);
  });
}

}  // namespace mpp
