#include "engine/query_manager.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <ctime>
#include <deque>
#include <utility>

#include "common/fault_point.h"
#include "common/mutex.h"
#include "engine/plan_codec.h"
#include "engine/protocol.h"
#include "execution/exchange/exchange.h"
#include "execution/join/join_table_cache.h"
#include "execution/pipeline/blocked_task_memory.h"
#include "execution/runtime/executor_pool.h"
#include "execution/runtime/plan_validation.h"
#include "execution/runtime/query_runtime.h"
#include "execution/scan/partitioned_tables.h"
#include "execution/scan/segment_loader.h"
#include "network/send_delay.h"
#include "storage/io/segment_cache.h"

namespace mpp {
namespace {

// While memory is short, rows that have not moved for this long are spilled.
constexpr TaskClock::duration kSpillInterval = std::chrono::milliseconds(100);

// A resize adds nodes without changing the configuration of the running ones.
std::vector<Endpoint> add_future_nodes(std::vector<Endpoint> nodes) {
  while (nodes.size() < kMaxNodeCount) nodes.push_back({fmt::format("#{}", nodes.size())});
  return nodes;
}

// Returns the CPU time of the calling thread since its previous call.
uint64_t take_thread_cpu_nanoseconds() {
  thread_local uint64_t previous_total = 0;
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  const auto total = static_cast<uint64_t>((time.tv_sec * 1'000'000'000) + time.tv_nsec);
  return total - std::exchange(previous_total, total);
}

// What the slices of one node depend on.
struct QueryDependencies {
  std::vector<TableRead> reads;
  // One entry per scan.
  std::vector<CaptureKey> scan_keys;
  // Indexed by data node: whether this node exchanges rows with it.
  std::vector<bool> is_peer;
};

// Returns the replicas that `scan` reads on the node.
std::vector<ShardReplica> list_read_replicas(const QueryPlan& plan, const ScanOperator& scan,
                                             NodeIndex node_index) {
  if (scan.is_replicated) {
    // The store refuses replica id 0.
    const std::vector<ReplicaId>& ids = plan.replicated_replica_ids;
    return {{kReplicatedShardId, node_index < ids.size() ? ids[node_index] : 0}};
  }
  std::vector<ShardReplica> replicas;
  for (const ShardRoute& route : plan.shards) {
    if (route.node_index == node_index) replicas.push_back(route.replica);
  }
  return replicas;
}

void collect_dependencies(const QueryPlan& plan, const PlanNode& node, NodeIndex node_index,
                          bool is_local, QueryDependencies& dependencies) {
  const auto add_peers = [&](std::span<const NodeIndex> peers) {
    for (const NodeIndex peer : peers) {
      if (peer != kCoordinatorIndex && peer != node_index) dependencies.is_peer[peer] = true;
    }
  };
  if (const auto* exchange = std::get_if<ExchangeOperator>(&node.operation)) {
    if (is_local) add_peers(exchange->senders);
    is_local = std::ranges::count(exchange->senders, node_index) > 0;
    if (is_local) add_peers(exchange->receivers);
    if (is_local) add_peers(get_relay_group(*exchange, node_index));
  }
  const auto* scan = std::get_if<ScanOperator>(&node.operation);
  if (is_local && scan != nullptr) {
    dependencies.scan_keys.push_back(scan->get_capture_key());
    const std::vector<ShardReplica> replicas = list_read_replicas(plan, *scan, node_index);
    for (const StorageId storage_id : list_storage_ids(*scan)) {
      if (std::ranges::none_of(dependencies.reads, [&](const TableRead& read) {
            return read.storage_id == storage_id && read.versions == scan->versions;
          })) {
        dependencies.reads.push_back({storage_id, replicas, scan->versions});
      }
    }
  }
  for (const PlanNode& child : node.children) {
    collect_dependencies(plan, child, node_index, is_local, dependencies);
  }
}

class NodeQueryManager final : public QueryManager {
 public:
  NodeQueryManager(const MeshOptions& mesh_options, Mesh& mesh, QueryManagerOptions options,
                   PostgresEvaluator& postgres_evaluator, CaptureTables capture_tables,
                   BufferRows buffer_rows, ClaimRows claim_rows)
      : data_nodes_(add_future_nodes(mesh_options.data_nodes)),
        node_index_(mesh_options.node_index),
        retention_time_(2 * mesh_options.peer_timeout),
        mesh_(mesh),
        options_(std::move(options)),
        postgres_evaluator_(postgres_evaluator),
        capture_tables_(std::move(capture_tables)),
        buffer_rows_(std::move(buffer_rows)),
        claim_rows_(std::move(claim_rows)),
        memory_budget_(options_.memory_limit_bytes),
        join_table_cache_(options_.is_join_cache_enabled ? options_.memory_limit_bytes / 4 : 0),
        streams_(StreamManager::create(mesh, options_.streams)),
        pool_(std::make_shared<ExecutorPool>(options_.thread_count)) {
    resize_segment_cache();
  }
  ~NodeQueryManager() override;

  void start_query(StartQuery request) override;
  void cancel_query(QueryId query_id) override;
  std::vector<QueryProgress> list_progress() override;
  NodeActivity take_activity() override;
  void handle_stream_message(Message message) override {
    streams_->handle_message(std::move(message));
  }
  void handle_disconnect(NodeIndex node_index, const std::string& reason) override;

 private:
  class Query;
  struct FinishedQuery {
    QueryId query_id;
    TaskClock::time_point time;
    std::vector<bool> is_peer;
  };

  // Returns the queries whose ids are in [first, last].
  std::vector<std::shared_ptr<Query>> get_queries(QueryId first = {},
                                                  QueryId last = {UINT64_MAX, UINT64_MAX});
  void finish_query(QueryFinished result, std::vector<bool> is_peer);
  void send_result(QueryFinished result);
  // Makes each query spill its idle rows, if waiting rows or pinned columns take too much memory.
  void request_spills();
  // Gives the segment cache the part of the memory limit that the operators do not use.
  void resize_segment_cache() const {
    const size_t limit = options_.memory_limit_bytes;
    set_segment_cache_capacity(limit - std::min(memory_budget_.get_used_bytes(), limit / 8 * 7));
  }
  [[nodiscard]] Error make_disconnect_error(NodeIndex peer, const std::string& reason) const {
    return {sqlstate::kConnectionFailure,
            fmt::format("data node \"{}\" has no connection to {}", data_nodes_[node_index_].name,
                        peer == kCoordinatorIndex
                            ? "the coordinator"
                            : fmt::format("data node \"{}\"", data_nodes_[peer].name)),
            reason};
  }

  const std::vector<Endpoint> data_nodes_;
  const NodeIndex node_index_;
  // How long a finished query is remembered; a lost connection is detected sooner.
  const TaskClock::duration retention_time_;
  Mesh& mesh_;
  const QueryManagerOptions options_;
  PostgresEvaluator& postgres_evaluator_;
  const CaptureTables capture_tables_;
  const BufferRows buffer_rows_;
  const ClaimRows claim_rows_;
  MemoryBudget memory_budget_;
  JoinTableCache join_table_cache_;
  SegmentLoader segment_loader_{3 + options_.thread_count, options_.row_group_filter_scan_count};
  const std::unique_ptr<StreamManager> streams_;
  // Shared with the queries, because a capture may complete after this object is destroyed.
  const std::shared_ptr<ExecutorPool> pool_;
  // At the last call of take_activity().
  TaskClock::time_point activity_time_ = TaskClock::now();
  ExecutorPool::WorkTimes work_times_;
  std::clock_t processor_time_ = std::clock();
  std::atomic<TaskClock::time_point> next_spill_time_ = TaskClock::now();

  Mutex mutex_;
  std::map<QueryId, std::shared_ptr<Query>> queries_ ABSL_GUARDED_BY(mutex_);
  // Those that succeeded and exchanged rows with other data nodes, oldest first.
  std::deque<FinishedQuery> finished_queries_ ABSL_GUARDED_BY(mutex_);
};

// Only run() uses the manager, so the other methods are safe after the pool has stopped.
class NodeQueryManager::Query final : public ExecutorPool::Job,
                                      public std::enable_shared_from_this<Query> {
 public:
  Query(NodeQueryManager& manager, StartQuery request)
      : Job(request.priority, std::chrono::microseconds(request.expected_microseconds)),
        manager_(manager),
        pool_(manager.pool_),
        request_(std::move(request)),
        memory_budget_(manager.memory_budget_.get_limit_bytes(), &manager.memory_budget_) {}

  bool run(TaskClock::time_point deadline) override {
    take_thread_cpu_nanoseconds();
    const absl::Cleanup add_cpu_time = [&] { cpu_nanoseconds_ += take_thread_cpu_nanoseconds(); };
    MutexLock lock(mutex_);
    if (state_ == State::kReceived) {
      state_ = State::kPreparing;
      lock.unlock();
      const std::exception_ptr error = try_prepare();
      lock.lock();
      if (!error_) error_ = error;
      state_ = is_capture_done_ ? State::kCaptured : State::kCapturing;
    }
    if (state_ == State::kCaptured && !error_) create_runtime();
    if (error_ && (state_ == State::kCapturing || state_ == State::kCaptured)) {
      state_ = State::kFailed;
      tables_.clear();
      const std::exception_ptr error = error_;
      lock.unlock();
      finish(error, {});
      return false;
    }
    if (state_ != State::kRunning) return false;
    lock.unlock();
    const SendDelay::Scope delay_scope(request_.shares_packets ? &pool_->get_send_delay()
                                                               : nullptr);
    if (is_spill_requested_.exchange(false)) runtime_->spill_idle_rows();
    const bool is_ready = runtime_->run_tasks(deadline);
    manager_.resize_segment_cache();
    manager_.request_spills();
    return is_ready;
  }

  void request_spill() {
    is_spill_requested_ = true;
    pool_->schedule(shared_from_this(), false);
  }

  void cancel(const Error& error) {
    MutexLock lock(mutex_);
    is_cancelled_ = true;
    const bool is_running = state_ == State::kRunning;
    if (!is_running && !error_) error_ = std::make_exception_ptr(error);
    lock.unlock();
    if (is_running) runtime_->cancel(std::make_exception_ptr(error));
    pool_->schedule(shared_from_this(), true);
  }

  // Fails the query if it exchanges rows with that node. Rows may arrive before the plan is
  // decoded, so the decision about an earlier disconnect is made then.
  void handle_disconnect(NodeIndex node_index, const Error& error) {
    if (node_index != kCoordinatorIndex) {
      const MutexLock lock(mutex_);
      if (is_peer_.empty()) early_disconnects_.try_emplace(node_index, error);
      if (is_peer_.empty() || !is_peer_[node_index]) return;
    }
    cancel(error);
  }

  [[nodiscard]] QueryProgress get_progress() {
    const MutexLock lock(mutex_);
    QueryProgress progress{.pid = request_.pid,
                           .memory_bytes = memory_budget_.get_used_bytes(),
                           .row_group_count = row_group_count_};
    if (state_ != State::kRunning) return progress;
    for (const OperatorStatistics& statistics : runtime_->get_statistics()) {
      progress.spilled_bytes += statistics.spilled_byte_count;
      progress.finished_row_group_count +=
          statistics.scanned_row_group_count + statistics.pruned_row_group_count;
    }
    return progress;
  }

 private:
  enum class State { kReceived, kPreparing, kCapturing, kCaptured, kRunning, kFailed };

  std::exception_ptr try_prepare() try {
    decode_plan_and_capture();
    return nullptr;
  } catch (...) {
    return std::current_exception();
  }

  void decode_plan_and_capture() {
    hit_fault_point("query_start");
    plan_ = std::make_shared<QueryPlan>(decode_plan(std::exchange(request_.plan, {})));
    validate_plan(*plan_, manager_.data_nodes_.size());
    QueryDependencies dependencies{.is_peer = std::vector<bool>(manager_.data_nodes_.size())};
    for (const SharedPlan& shared : plan_->shared_plans) {
      const bool is_local = std::ranges::count(shared.processes, manager_.node_index_) > 0;
      collect_dependencies(*plan_, shared.root, manager_.node_index_, is_local, dependencies);
    }
    collect_dependencies(*plan_, plan_->root, manager_.node_index_, false, dependencies);
    {
      const MutexLock lock(mutex_);
      is_peer_ = dependencies.is_peer;
      scan_keys_ = std::move(dependencies.scan_keys);
      for (const auto& [node_index, error] : early_disconnects_) {
        if (is_peer_[node_index]) throw Error(error);
      }
    }
    manager_.capture_tables_(
        request_.transaction, std::move(dependencies.reads),
        [weak_query = weak_from_this()](TableSnapshots tables, std::optional<ErrorInfo> error) {
          if (const auto query = weak_query.lock()) {
            query->complete_capture(std::move(tables), std::move(error));
          }
        });
  }

  void complete_capture(TableSnapshots tables, std::optional<ErrorInfo> error) {
    {
      const MutexLock lock(mutex_);
      tables_ = std::move(tables);
      is_capture_done_ = true;
      if (error && !error_) error_ = std::make_exception_ptr(Error(std::move(*error)));
      if (state_ != State::kCapturing) return;
      state_ = State::kCaptured;
    }
    pool_->schedule(shared_from_this(), false);
  }

  // A write that followed the cancellation could also follow the transaction's vote.
  void buffer_rows(const WriteOperator& write, BufferedRows rows, BufferRowsCallback done) {
    const MutexLock lock(mutex_);
    if (is_cancelled_) throw Error(sqlstate::kQueryCanceled, "the query was cancelled");
    manager_.buffer_rows_(write, std::move(rows), std::move(done));
  }

  void create_runtime() MPP_REQUIRES(mutex_) {
    try {
      add_partitioned_tables(*plan_, tables_);
      for (const CaptureKey& key : scan_keys_) {
        const auto table = tables_.find(key);
        // The scan reports a missing table.
        if (table == tables_.end()) continue;
        row_group_count_ += table->second->get_totals().row_group_count;
      }
      runtime_ = QueryRuntime::create(
          std::move(plan_),
          {.query_id = request_.query_id,
           .node_index = manager_.node_index_,
           .streams = manager_.streams_.get(),
           .memory_budget = &memory_budget_,
           .spill_directory = manager_.options_.spill_directory,
           .postgres_evaluator = &manager_.postgres_evaluator_,
           .settings = std::move(request_.settings),
           .is_timed = request_.is_analyzed,
           .tables = std::move(tables_),
           .buffer_rows = std::bind_front(&Query::buffer_rows, this),
           .claim_rows = manager_.claim_rows_,
           .join_table_cache = &manager_.join_table_cache_,
           .segment_loader = &manager_.segment_loader_,
           .fence_gxid = request_.fence_gxid},
          manager_.options_.thread_count,
          {.on_ready =
               [weak_query = weak_from_this()] {
                 if (const auto query = weak_query.lock()) query->pool_->schedule(query, false);
               },
           .on_finished =
               [this](const QueryRuntime& runtime, const std::exception_ptr& error) {
                 finish(error, runtime.get_statistics());
               }});
      state_ = State::kRunning;
    } catch (...) {
      error_ = std::current_exception();
    }
  }

  void finish(const std::exception_ptr& error, std::vector<OperatorStatistics> statistics) {
    QueryUsage usage{cpu_nanoseconds_ + take_thread_cpu_nanoseconds()};
    for (const OperatorStatistics& entry : statistics) {
      usage.sent_byte_count += entry.sent_byte_count;
      usage.spilled_byte_count += entry.spilled_byte_count;
    }
    QueryFinished result{.query_id = request_.query_id, .usage = usage};
    if (request_.is_analyzed) result.statistics = std::move(statistics);
    try {
      if (error) std::rethrow_exception(error);
    } catch (...) {
      result.error = describe_current_exception();
    }
    manager_.finish_query(std::move(result), is_peer_);
  }

  NodeQueryManager& manager_;
  const std::shared_ptr<ExecutorPool> pool_;
  StartQuery request_;
  MemoryBudget memory_budget_;
  std::shared_ptr<const QueryPlan> plan_;
  // Of the completed calls of run().
  std::atomic<uint64_t> cpu_nanoseconds_ = 0;
  std::atomic<bool> is_spill_requested_ = false;

  Mutex mutex_;
  State state_ ABSL_GUARDED_BY(mutex_) = State::kReceived;
  // Set once, under `mutex_`, before the query can finish.
  std::vector<bool> is_peer_;
  std::map<NodeIndex, Error> early_disconnects_ ABSL_GUARDED_BY(mutex_);
  std::vector<CaptureKey> scan_keys_ ABSL_GUARDED_BY(mutex_);
  uint64_t row_group_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_capture_done_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_cancelled_ ABSL_GUARDED_BY(mutex_) = false;
  TableSnapshots tables_ ABSL_GUARDED_BY(mutex_);
  // The first error before kRunning.
  std::exception_ptr error_ ABSL_GUARDED_BY(mutex_);
  // Set under `mutex_`, and constant from kRunning on.
  std::shared_ptr<QueryRuntime> runtime_;
};

NodeQueryManager::~NodeQueryManager() {
  for (const auto& query : get_queries()) {
    query->cancel(
        Error(sqlstate::kConnectionFailure,
              fmt::format("data node \"{}\" is shutting down", data_nodes_[node_index_].name)));
  }
  pool_->stop();
  segment_loader_.stop();
  // Releases the operators while the streams and the memory budget exist.
  for (const auto& query : get_queries()) query->run(TaskClock::now());
}

std::vector<std::shared_ptr<NodeQueryManager::Query>> NodeQueryManager::get_queries(QueryId first,
                                                                                    QueryId last) {
  const MutexLock lock(mutex_);
  std::vector<std::shared_ptr<Query>> queries;
  for (auto entry = queries_.lower_bound(first); entry != queries_.end() && entry->first <= last;
       ++entry) {
    queries.push_back(entry->second);
  }
  return queries;
}

void NodeQueryManager::start_query(StartQuery request) {
  const QueryId query_id = request.query_id;
  auto query = std::make_shared<Query>(*this, std::move(request));
  {
    const MutexLock lock(mutex_);
    if (!queries_.try_emplace(query_id, query).second) return;
  }
  streams_->open_query(query_id);
  pool_->schedule(query, false);
}

void NodeQueryManager::cancel_query(QueryId query_id) {
  const QueryId last = query_id.sequence == 0 ? QueryId{query_id.session_id, UINT64_MAX} : query_id;
  for (const auto& query : get_queries(query_id, last)) {
    query->cancel(Error(sqlstate::kQueryCanceled, "the query was cancelled by its session"));
  }
}

std::vector<QueryProgress> NodeQueryManager::list_progress() {
  std::vector<QueryProgress> progress;
  for (const auto& query : get_queries()) progress.push_back(query->get_progress());
  return progress;
}

void NodeQueryManager::request_spills() {
  const TaskClock::time_point now = TaskClock::now();
  TaskClock::time_point due_time = next_spill_time_;
  if (now < due_time || !next_spill_time_.compare_exchange_strong(due_time, now + kSpillInterval))
    return;
  // The first limit is half of BlockedTaskMemory's, so that running queries keep large messages.
  const size_t margin_bytes = options_.memory_limit_bytes / 8;
  if (BlockedTaskMemory::get_total_bytes() <= margin_bytes &&
      streams_->get_buffered_bytes() <= options_.streams.budget_bytes &&
      get_segment_cache_usage() <= get_segment_cache_capacity() + margin_bytes)
    return;
  for (const auto& query : get_queries()) query->request_spill();
}

NodeActivity NodeQueryManager::take_activity() {
  // The coordinator's probes also arrive while all queries are stalled.
  request_spills();
  using Seconds = std::chrono::duration<double>;
  const TaskClock::time_point now = TaskClock::now();
  const Seconds elapsed = now - std::exchange(activity_time_, now);
  const ExecutorPool::WorkTimes previous = std::exchange(work_times_, pool_->get_work_times());
  const auto thread_count = static_cast<double>(options_.thread_count);
  const Seconds busy = segment_loader_.is_reading()
                           ? elapsed
                           : Seconds(work_times_.busy_time - previous.busy_time) / thread_count;
  // A node whose other threads use the processor, as in a load or a copy, is busy but not stalled.
  const std::clock_t processor_time = std::clock();
  const Seconds running(
      static_cast<double>(processor_time - std::exchange(processor_time_, processor_time)) /
      CLOCKS_PER_SEC / thread_count);
  return {elapsed.count(),
          busy.count(),
          std::max((busy - running).count(), 0.0),
          segment_loader_.count_waiting_scans(),
          (work_times_.queued_time - previous.queued_time) / elapsed,
          static_cast<double>(memory_budget_.get_used_bytes()) /
              static_cast<double>(options_.memory_limit_bytes),
          options_.thread_count,
          options_.memory_limit_bytes};
}

void NodeQueryManager::handle_disconnect(NodeIndex node_index, const std::string& reason) {
  const Error error = make_disconnect_error(node_index, reason);
  for (const auto& query : get_queries()) query->handle_disconnect(node_index, error);
  if (node_index == kCoordinatorIndex) return;
  // The last rows of a finished query may be lost. A peer that starts the query only now has not
  // noticed that, and would wait for them for ever.
  const SendBatch send_batch;
  const MutexLock lock(mutex_);
  std::erase_if(finished_queries_, [&](const FinishedQuery& query) {
    if (query.is_peer[node_index]) send_result({query.query_id, error.get_info()});
    return query.is_peer[node_index];
  });
}

void NodeQueryManager::finish_query(QueryFinished result, std::vector<bool> is_peer) {
  const QueryId query_id = result.query_id;
  streams_->close_query(query_id);
  {
    const MutexLock lock(mutex_);
    queries_.erase(query_id);
    const TaskClock::time_point now = TaskClock::now();
    while (!finished_queries_.empty() && finished_queries_.front().time + retention_time_ < now) {
      finished_queries_.pop_front();
    }
    if (!result.error && std::ranges::count(is_peer, true) > 0) {
      finished_queries_.push_back({query_id, now, std::move(is_peer)});
    }
  }
  send_result(std::move(result));
}

void NodeQueryManager::send_result(QueryFinished result) {
  const QueryId query_id = result.query_id;
  mesh_.send(encode_control_message({kCoordinatorIndex, query_id.session_id},
                                    {.body = std::move(result)}));
}

}  // namespace

std::unique_ptr<QueryManager> QueryManager::create(const MeshOptions& mesh_options, Mesh& mesh,
                                                   QueryManagerOptions options,
                                                   PostgresEvaluator& postgres_evaluator,
                                                   CaptureTables capture_tables,
                                                   BufferRows buffer_rows, ClaimRows claim_rows) {
  return std::make_unique<NodeQueryManager>(mesh_options, mesh, std::move(options),
                                            postgres_evaluator, std::move(capture_tables),
                                            std::move(buffer_rows), std::move(claim_rows));
}

}  // namespace mpp
