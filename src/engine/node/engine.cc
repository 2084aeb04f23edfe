#include "engine/node/engine.h"

#include "common/backup_and_standby.h"
#include "common/log.h"
#include "common/mutex.h"
#include "common/serialization.h"
#include "engine/change_log/log_cache.h"
#include "engine/node/store_service.h"
#include "engine/protocol.h"
#include "network/tcp_mesh.h"
#include "transaction/failover/vote_file.h"

namespace mpp {
namespace {

constexpr size_t kMemoryLimitPerLogCache = 16;

// Routes the mesh's messages to the store and to the queries.
class NodeEngine final : public Engine {
 public:
  NodeEngine(const EngineOptions& options, DurableStore& durable_store,
             PostgresEvaluator& postgres_evaluator)
      : node_index_(options.mesh.node_index),
        configured_nodes_(options.mesh.data_nodes),
        mesh_(std::make_unique<TcpMesh>(
            options.mesh,
            MeshCallbacks{
                .on_message = std::bind_front(&NodeEngine::handle_message, this),
                .on_connect = [](NodeIndex) {},
                .on_disconnect = std::bind_front(&NodeEngine::handle_disconnect, this),
                .answer_candidate = std::bind_front(&NodeEngine::answer_candidate, this)})),
        store_(options, durable_store, *mesh_),
        log_cache_(options.queries.memory_limit_bytes / kMemoryLimitPerLogCache),
        queries_(QueryManager::create(options.mesh, *mesh_, options.queries, postgres_evaluator,
                                      std::bind_front(&NodeEngine::capture_tables, this),
                                      std::bind_front(&StoreService::buffer_rows, &store_),
                                      std::bind_front(&StoreService::claim_rows, &store_))) {
    mesh_->start();
  }

  // The mesh must outlive the threads that send, so its callbacks are disabled instead.
  ~NodeEngine() override {
    {
      const MutexLock lock(callback_mutex_);
      is_stopped_ = true;
    }
    store_.handle_coordinator_disconnect();
    store_.stop();
    mesh_->stop();
  }

  std::chrono::milliseconds run_main_thread_work() override {
    return store_.run_main_thread_work();
  }

  [[nodiscard]] std::vector<UndecidedTransaction> get_undecided_transactions() const override {
    return store_.get_undecided_transactions();
  }

  std::optional<std::string> take_superuser_password() override {
    const std::shared_ptr<std::string> verifier = superuser_password_.exchange(nullptr);
    return verifier ? std::optional(*verifier) : std::nullopt;
  }

 private:
  // See CaptureTables.
  void capture_tables(const TransactionContext& transaction, std::vector<TableRead> reads,
                      CaptureQueue::Callback done) {
    TableSnapshots logged_tables;
    for (const auto& [storage_id, replicas, versions] : reads) {
      if (versions.log_selection)
        logged_tables[{storage_id, versions}] = log_cache_.capture_entries(*versions.log_selection);
    }
    std::erase_if(reads, [](const TableRead& read) { return read.versions.log_selection; });
    store_.capture_tables(transaction, std::move(reads),
                          [logged_tables = std::move(logged_tables), done = std::move(done)](
                              TableSnapshots tables, std::optional<ErrorInfo> error) {
                            tables.insert(logged_tables.begin(), logged_tables.end());
                            done(std::move(tables), std::move(error));
                          });
  }

  void handle_message(Message message) {
    const MutexLock lock(callback_mutex_);
    if (is_stopped_) return;
    const Address source = message.source;
    try {
      if (message.channel == Channel::kControl) {
        handle_control_message(source, decode_control_message(message));
      } else {
        queries_->handle_stream_message(std::move(message));
      }
    } catch (...) {
      write_log(fmt::format("could not handle a message from node index {}: {}", source.node_index,
                            describe_current_exception().message));
      // The mesh closes the connection, so that the sender does not wait for a reply.
      if (source.node_index != node_index_) throw;
    }
  }

  void handle_control_message(Address source, ControlMessage control) {
    if (auto* start = std::get_if<StartQuery>(&control.body)) {
      return queries_->start_query(std::move(*start));
    }
    if (auto* delivery = std::get_if<DeliverLogEntries>(&control.body)) {
      return log_cache_.add_entries(std::move(*delivery));
    }
    if (const auto* cancel = std::get_if<CancelQuery>(&control.body)) {
      return queries_->cancel_query(cancel->query_id);
    }
    if (auto* probe = std::get_if<ProbeNode>(&control.body)) {
      mesh_->verify_connections(probe->reporting_peers);
      ProbeNodeReply reply{queries_->take_activity(), mesh_->list_unreachable_peers(),
                           std::move(probe->padding)};
      return mesh_->send(encode_control_message(source, {.body = std::move(reply)}));
    }
    if (std::holds_alternative<GetQueryProgress>(control.body)) {
      return mesh_->send(encode_control_message(
          source, {control.request_id, GetQueryProgressReply{queries_->list_progress()}}));
    }
    if (const auto* request = std::get_if<SynchronizeNode>(&control.body);
        request != nullptr && request->superuser_password) {
      superuser_password_ = std::make_shared<std::string>(*request->superuser_password);
    }
    if (std::holds_alternative<GetNodeState>(control.body)) {
      queries_->handle_disconnect(kCoordinatorIndex, "the coordinator has reconnected");
    }
    store_.handle_request(source, std::move(control));
  }

  void handle_disconnect(NodeIndex node_index, const std::string& reason) {
    const MutexLock lock(callback_mutex_);
    if (is_stopped_) return;
    queries_->handle_disconnect(node_index, reason);
    if (node_index != kCoordinatorIndex) return store_.handle_peer_disconnect(node_index, reason);
    store_.handle_coordinator_disconnect();
  }

  [[nodiscard]] std::vector<Voter> list_further_nodes(size_t known_node_count) const {
    std::vector<Voter> nodes;
    for (size_t index = known_node_count; index > 0 && index < configured_nodes_.size(); ++index)
      nodes.push_back({configured_nodes_[index].host, configured_nodes_[index].port});
    return nodes;
  }

  [[nodiscard]] std::string answer_candidate(std::string_view request) {
    const auto vote_request = deserialize<VoteRequest>(request);
    const auto [incarnation, vote_number, epoch, versions, was_activated] = store_.get_node_state();
    const CommitProgress progress{epoch.position, epoch.commit_position};
    if (vote_request.election_id == 0) {
      return serialize(DiskCheckReply{has_old_disk(vote_request, progress), epoch.epoch_id,
                                      incarnation, epoch.cluster_id, epoch.node_index, vote_number,
                                      list_further_nodes(vote_request.known_node_count)});
    }
    const Candidate candidate = cast_vote(kVoteFileName, vote_request, progress);
    return serialize(VoteReply{candidate, incarnation, epoch.epoch_id, epoch.commit_position});
  }

  const NodeIndex node_index_;
  const std::vector<Endpoint> configured_nodes_;
  Mutex callback_mutex_;
  bool is_stopped_ ABSL_GUARDED_BY(callback_mutex_) = false;
  std::atomic<std::shared_ptr<std::string>> superuser_password_;
  std::unique_ptr<TcpMesh> mesh_;
  StoreService store_;
  LogCache log_cache_;
  std::unique_ptr<QueryManager> queries_;
};

}  // namespace

std::unique_ptr<Engine> Engine::create(EngineOptions options, DurableStore& store,
                                       PostgresEvaluator& postgres_evaluator) {
  return std::make_unique<NodeEngine>(options, store, postgres_evaluator);
}

}  // namespace mpp
