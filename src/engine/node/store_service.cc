#include "engine/node/store_service.h"

#include <algorithm>
#include <random>

#include "common/fault_point.h"
#include "engine/store/storage_usage.h"

namespace mpp {
namespace {

constexpr auto kTimeoutCheckInterval = std::chrono::milliseconds(200);
// A peer that still sends heartbeats may take this multiple of the peer timeout to read its disk.
constexpr int kPeerReplyTimeoutFactor = 6;
// A thread holds several forms of one column of up to a million rows, and its heap retains them.
constexpr uint64_t kWriteBufferBytesPerColumnThread = uint64_t{32} << 20;

// The handshake, and the peers' messages that rely on no committed state of this node.
template <typename Body>
constexpr bool kIsServedBeforeActivation =
    std::is_same_v<Body, GetNodeState> || std::is_same_v<Body, ActivateNode> ||
    std::is_same_v<Body, ProbeWriteSets> || std::is_same_v<Body, ReadSegmentBytes>;

uint64_t generate_incarnation() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

SynchronizeNodeReply report_undecided(const Participant& participant) {
  SynchronizeNodeReply reply{.vote_number = participant.get_vote_number()};
  for (const auto& [gxid, entry] : participant.get_entries()) {
    reply.undecided_transactions.push_back({gxid, entry.prepared_at});
  }
  return reply;
}

constexpr uint64_t kMinRecordBudgetBytes = uint64_t{16} << 20;
// Each transfer holds a segment in memory, and its pending chunks delay the votes on its
// connection.
constexpr size_t kMaxTransferThreadCount = 4;

// Returns `versions`, unless the records of `store` are too new for them.
ClusterVersionRange check_versions(ClusterVersionRange versions, NodeStore& store) {
  const NodeStore::Lock lock = store.acquire_lock();
  check_stored_version("the data node's directory", store.get_node_record().epoch.cluster_version,
                       versions);
  return versions;
}

}  // namespace

StoreService::StoreService(const EngineOptions& options, DurableStore& durable_store,
                           Transport& transport)
    : transport_(transport),
      group_commit_(durable_store, options.wake_main_thread),
      replies_(options.mesh.data_nodes.at(options.mesh.node_index).name, transport, group_commit_),
      files_({.directory = options.segment_directory,
              .row_id_directory = options.row_id_directory,
              .incarnation = generate_incarnation(),
              .reserved_disk_bytes = options.reserved_disk_bytes,
              .release_file = std::bind_front(&GroupCommit::release_file, &group_commit_),
              .scrub = options.scrub}),
      column_runner_("mpp-column", options.queries.thread_count,
                     options.write_buffer_bytes / kWriteBufferBytesPerColumnThread),
      builder_(files_, options.segment_file_min_rows,
               std::max(get_max_segment_bytes(options.write_buffer_bytes), kMinRecordBudgetBytes),
               column_runner_),
      store_(options.mesh.node_index, generate_incarnation(), durable_store, files_),
      versions_(check_versions(options.mesh.versions, store_)),
      captures_(store_, 2 * options.mesh.peer_timeout,
                std::bind_front(&StoreService::request_outcomes, this)),
      write_environment_{options.mesh.node_index,
                         store_,
                         files_,
                         builder_,
                         options.write_buffer_bytes,
                         [this](WorkerPool::Task task) { build_threads_.submit(std::move(task)); },
                         std::bind_front(&VoteService::offer_file, &votes_),
                         options.queries.spill_directory},
      // One encodes while another waits for its file to be flushed.
      build_threads_("mpp-build", 2 * options.queries.thread_count),
      compactor_(store_, builder_, options.write_buffer_bytes, options.queries.thread_count,
                 std::bind_front(&MergeFollower::may_run_large_merges, &merge_follower_)),
      directory_builder_(store_, files_, options.key_file_directory),
      transactions_(write_environment_, options.queries.thread_count),
      rows_(write_environment_, transactions_, captures_, compactor_, replies_),
      exporter_(options.segment_directory),
      peers_(transport, generate_incarnation() / 2 + 1,
             kPeerReplyTimeoutFactor * options.mesh.peer_timeout),
      transfer_runner_("mpp-transfer", options.queries.thread_count, kMaxTransferThreadCount),
      replication_environment_{options.mesh.node_index,
                               store_,
                               files_,
                               builder_,
                               exporter_,
                               peers_,
                               replies_,
                               transfer_runner_,
                               options.mesh.peer_timeout,
                               std::bind_front(&StoreService::request_outcomes, this)},
      votes_(replication_environment_, transactions_, options.queries.thread_count),
      replicas_(replication_environment_, options.segment_directory, options.reserved_disk_bytes) {}

void StoreService::stop() {
  // Each step ends the waits of the threads that the next one joins.
  replies_.end_connection();
  group_commit_.stop();
  peers_.stop();
  build_threads_.stop();
  transactions_.stop();
  votes_.stop();
  replicas_.stop();
  merge_follower_.stop();
  compactor_.stop();
  directory_builder_.stop();
}

void StoreService::handle_request(Address source, ControlMessage request) {
  if (std::holds_alternative<GetNodeState>(request.body)) handle_coordinator_disconnect();
  if (peers_.handle_reply(source.node_index, request)) return;
  const Requester requester = replies_.make_requester(source, request.request_id);
  const auto dispatch = [&]<typename Body>(Body& body) {
    if constexpr (!kIsServedBeforeActivation<Body>) replies_.check_is_active();
    if constexpr (requires { this->handle(requester, std::move(body)); }) {
      this->handle(requester, std::move(body));
    } else if constexpr (requires { rows_.handle(requester, std::move(body)); }) {
      rows_.handle(requester, std::move(body));
    } else if constexpr (requires { votes_.handle(requester, std::move(body)); }) {
      votes_.handle(requester, std::move(body));
    } else if constexpr (requires { replicas_.handle(requester, std::move(body)); }) {
      replicas_.handle(requester, std::move(body));
    } else {
      throw_error(sqlstate::kProtocolViolation, "control message type {} is not a request",
                  request.body.index());
    }
  };
  replies_.serve_request(requester, [&] { std::visit(dispatch, request.body); });
}

void StoreService::handle_peer_disconnect(NodeIndex node_index, const std::string& reason) {
  const ErrorInfo error{
      std::string(sqlstate::kConnectionFailure),
      fmt::format("the connection to the data node with index {} was lost", node_index), reason};
  peers_.handle_disconnect(node_index, error);
  votes_.handle_peer_disconnect(node_index, error);
}

void StoreService::handle_coordinator_disconnect() {
  replies_.end_connection();
  captures_.fail_captures(
      {std::string(sqlstate::kConnectionFailure), "the connection to the coordinator was lost"});
}

void StoreService::capture_tables(const TransactionContext& transaction,
                                  std::vector<TableRead> reads, CaptureQueue::Callback done) {
  try {
    replies_.check_is_active();
  } catch (const Error& error) {
    return done({}, replies_.add_node_name(error.get_info()));
  }
  compactor_.note_query();
  captures_.capture_tables(
      transaction, std::move(reads),
      [this, done = std::move(done)](TableSnapshots tables, std::optional<ErrorInfo> error) {
        if (error) error = replies_.add_node_name(std::move(*error));
        done(std::move(tables), std::move(error));
      });
}

void StoreService::buffer_rows(const WriteOperator& write, BufferedRows rows,
                               BufferRowsCallback done) {
  rows_.buffer_rows(write, std::move(rows), std::move(done));
}

void StoreService::claim_rows(const ClaimOperator& claim, ShardReplica replica,
                              std::span<RowClaim> claims) {
  rows_.claim_rows(claim, replica, claims);
}

std::chrono::milliseconds StoreService::run_main_thread_work() {
  group_commit_.flush_changes(store_, files_);
  captures_.retry_captures();
  votes_.probe_late_write_sets();
  return kTimeoutCheckInterval;
}

std::vector<UndecidedTransaction> StoreService::get_undecided_transactions() const {
  const NodeStore::Lock lock = store_.acquire_lock();
  return report_undecided(store_.get_participant()).undecided_transactions;
}

GetNodeStateReply StoreService::get_node_state() {
  const NodeStore::Lock lock = store_.acquire_lock();
  const Participant& participant = store_.get_participant();
  return {participant.get_incarnation(), participant.get_vote_number(),
          store_.get_node_record().epoch, versions_, was_activated_};
}

void StoreService::handle(const Requester& requester, GetNodeState /*request*/) {
  replies_.send_reply_after_flush(requester, get_node_state());
}

void StoreService::handle(const Requester& requester, const ActivateNode& request) {
  const NodeStore::Lock lock = store_.acquire_lock();
  if (request.is_disk_outdated) {
    store_.invalidate_replicas();
  } else if (store_.get_node_record().epoch.epoch_id == 0) {
    for (const ShardId shard_id : request.initial_shard_ids) {
      store_.install_replica({shard_id, kInitialReplicaId}, {});
    }
  }
  store_.raise_vote_number(request.min_vote_number);
  store_.set_epoch(request.epoch);
  replies_.activate_connection();
  was_activated_ = true;
  // Only now is it known whether the records are current. If they are not, a file that they do not
  // name may be the last intact copy of a commit.
  std::vector<std::string> file_names = store_.take_orphan_file_names();
  if (request.is_disk_outdated) {
    group_commit_.salvage_files(std::move(file_names));
  } else {
    for (std::string& file_name : file_names) group_commit_.release_file(std::move(file_name));
  }
  replies_.send_reply_after_flush(requester, EmptyReply{});
}

void StoreService::handle(const Requester& requester, const SynchronizeNode& request) {
  {
    const NodeStore::Lock lock = store_.acquire_lock();
    store_.set_epoch(request.epoch);
    store_.synchronize(request.live_snapshots);
    replies_.send_reply_after_flush(requester, report_undecided(store_.get_participant()));
  }
  discard_ended_buffers();
  votes_.forget_ended_transactions();
  replicas_.discard_idle_builds();
  merge_follower_.start_poll();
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
    votes_.forget_transactions({&outcome.gxid, 1});
    if (outcome.is_committed) compactor_.note_change();
  }
  if (!std::ranges::all_of(request.outcomes, &TransactionOutcome::is_committed)) {
    discard_ended_buffers();
  }
}

void StoreService::handle(const Requester& requester, StoreCommitPosition request) {
  const NodeStore::Lock lock = store_.acquire_lock();
  if (EpochPosition epoch = store_.get_node_record().epoch;
      epoch.commit_position < request.position) {
    epoch.commit_position = request.position;
    store_.set_epoch(epoch);
  }
  replies_.send_reply_after_flush(requester, EmptyReply{});
}

void StoreService::handle(const Requester& requester, ListUndecidedTransactions /*request*/) {
  replies_.send_reply(requester,
                      SynchronizeNodeReply{.undecided_transactions = get_undecided_transactions()});
}

void StoreService::handle(const Requester& requester, const CompactStorage& request) {
  if (request.is_deferred) {
    compactor_.adopt_design(request.schema);
    return replies_.send_reply_after_flush(requester, EmptyReply{});
  }
  if (request.is_adoption) {
    hit_fault_point("vacuum_before_adoption");
    return merge_follower_.adopt_storage(request.schema.storage_id, [this, requester] {
      replies_.send_reply_after_flush(requester, EmptyReply{});
    });
  }
  const auto is_follower = std::bind_front(&MergeFollower::is_follower, &merge_follower_);
  compactor_.vacuum_storage(request.schema, is_follower,
                            [this, requester](std::optional<ErrorInfo> error) {
                              merge_follower_.reset_cursors();
                              // The flush also removes the replaced files.
                              if (!error)
                                return replies_.send_reply_after_flush(requester, EmptyReply{});
                              replies_.send_reply(requester, std::move(*error));
                            });
}

void StoreService::handle(const Requester& requester, const GetStorageSizes& request) {
  NodeStore::Lock lock = store_.acquire_lock();
  GetStorageSizesReply reply = measure_storage_sizes(store_, request);
  lock.unlock();
  replies_.send_reply(requester, std::move(reply));
}

void StoreService::handle(const Requester& requester, const GetStorageUsage& request) {
  NodeStore::Lock lock = store_.acquire_lock();
  auto usage = measure_storage_usage(store_, request, compactor_.get_max_merge_bytes());
  lock.unlock();
  usage.usable_bytes = files_.measure_usable_bytes();
  replies_.send_reply(requester, usage);
}

void StoreService::handle(const Requester& requester, const GetRetainedBytes& request) {
  NodeStore::Lock lock = store_.acquire_lock();
  const uint64_t byte_count = measure_retained_bytes(store_, request.snapshot);
  lock.unlock();
  replies_.send_reply(requester, GetRetainedBytesReply{byte_count});
}

void StoreService::request_outcomes(std::vector<Gxid> gxids) {
  transport_.send(encode_control_message({}, {.body = RequestOutcomes{std::move(gxids)}}));
}

void StoreService::discard_ended_buffers() {
  transactions_.discard_buffers([this](Gxid gxid) {
    const NodeStore::Lock lock = store_.acquire_lock();
    return !store_.get_participant().get_entries().contains(gxid);
  });
}

}  // namespace mpp
