#include "coordinator/query/distributed_query.h"
#include "coordinator/catalog/row_visibility.h"

#include <algorithm>
#include <optional>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/session/read_retry.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/shared/admission.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/node_use.h"
#include "coordinator/cluster/shared/query_costs.h"
#include "coordinator/cluster/shared/query_history.h"
#include "coordinator/query/log_delivery.h"
#include "coordinator/query/node_assignment.h"
#include "coordinator/query/query_settings.h"
#include "coordinator/query/session_memory.h"
#include "coordinator/query/source_recorder.h"
#include "engine/plan_codec.h"
#include "execution/operators/returned_rows.h"
#include "execution/spill_file.h"
#include "planner/cached_broadcasts.h"
#include "planner/cost_history.h"
#include "planner/exchange_limits.h"
#include "planner/memory_estimate.h"
#include "planner/node_placeholders.h"
#include "planner/plan_tree.h"
#include "postgres/error_boundary.h"
#include "postgres/postgres_expression.h"
#include "postgres/settings.h"

extern "C" {
#include "tcop/pquery.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

// With fewer running queries, the nodes have idle time, and a delay would only add latency.
constexpr uint32_t kMinSharingQueryCount = 16;
// Without spare replicas, only a refusal is repeated, and that comes within the first rows.
constexpr size_t kMaxUnreplicatedHistoryBytes = size_t{1} << 20;

bool has_copy_scan(const PlanNode& node) {
  return std::holds_alternative<CopyScanOperator>(node.operation) ||
         std::ranges::any_of(node.children, has_copy_scan);
}

// Even a stable function can give another result in a later statement, and the math library of
// another node in its last bits.
bool may_vary_between_attempts(const Expression& expression) {
  return has_subexpression(expression, [](const Expression& node) {
    const bool is_float = node.type.id == TypeId::kFloat32 || node.type.id == TypeId::kFloat64;
    return node.is_volatile || node.kind == ExpressionKind::kPostgresCall ||
           (is_float && node.kind == ExpressionKind::kFunction);
  });
}

// Returns true only if every attempt on one snapshot produces the same rows, provided that only the
// expressions for which `may_vary` is true can change their results.
bool has_fixed_rows(const PlanNode& node, bool (*may_vary)(const Expression&)) {
  bool is_fixed = std::holds_alternative<ExchangeOperator>(node.operation) ||
                  std::holds_alternative<AppendOperator>(node.operation);
  if (const auto* scan = std::get_if<ScanOperator>(&node.operation)) {
    is_fixed = scan->sample_fraction == 1 && !scan->emits_distinct_samples &&
               std::ranges::none_of(scan->filters, may_vary) &&
               std::ranges::none_of(scan->columns, [](const ScanColumn& column) {
                 return column.schema.column_number == kRowLocatorColumn;
               });
  } else if (const auto* projection = std::get_if<ProjectOperator>(&node.operation)) {
    is_fixed =
        std::ranges::none_of(projection->expressions, may_vary, &NamedExpression::expression);
  }
  return is_fixed && std::ranges::all_of(node.children, [&](const PlanNode& child) {
           return has_fixed_rows(child, may_vary);
         });
}

bool has_sort(const PlanNode& node) {
  return std::holds_alternative<SortOperator>(node.operation) ||
         std::holds_alternative<WindowOperator>(node.operation) ||
         std::ranges::any_of(node.children, has_sort);
}

// Only a cursor can stay open without a limit, and a statement would pay for hashing all its rows.
// Under temp_file_limit, the repetition could fail where a planned stop would have waited.
std::optional<ReturnedRows::SpillOptions> get_spill_options() {
  if (ActivePortal == nullptr || ActivePortal->name[0] == '\0' || temp_file_limit >= 0)
    return std::nullopt;
  return ReturnedRows::SpillOptions{make_session_spill_directory(), check_for_interrupts};
}

// What a query is expected to need. All its attempts share it.
struct QueryEstimate {
  explicit QueryEstimate(const QueryPlan& plan)
      : shape(hash_plan_shape(plan)),
        request{estimate_node_memory(plan), sum_estimated_rows(plan), has_copy_scan(plan.root)} {
    // The plan of a load says nothing about the size of its input.
    if (!request.is_load) request.measured_time = find_measured_time(shape);
  }

  // Returns StartQuery::expected_microseconds.
  [[nodiscard]] uint32_t get_node_microseconds(size_t node_count) const {
    if (get_cluster_version() < kExpectedTimeVersion) return 0;
    return std::clamp<int64_t>(
        request.estimate_node_time(node_count) / std::chrono::microseconds(1), 1, UINT32_MAX);
  }

  uint64_t shape;
  AdmissionRequest request;
};

// One attempt to run a plan whose nodes have been chosen.
class RunningQuery final : public DistributedQuery {
 public:
  RunningQuery(std::shared_ptr<const QueryPlan> plan, const QueryEstimate& estimate,
               TransactionContext transaction, std::vector<ExternalSource> external_sources,
               SessionSettings settings, bool is_analyzed, bool is_read_only)
      : is_analyzed_(is_analyzed) {
    node_indexes_ = list_participants(*plan);
    use_.emplace(node_indexes_);
    grant_.emplace(estimate.request);
    const bool shares_packets = is_read_only && !estimate.request.is_small() &&
                                node_indexes_.size() >= get_packet_sharing_node_count() &&
                                estimate_running_query_count() >= kMinSharingQueryCount;
    Urgency urgency = is_read_only ? Urgency::kLowPriority : Urgency::kImmediate;
    log_delivery_.send_entries(*plan, urgency);
    if (shares_packets) urgency = Urgency::kDelayable;
    registration_.emplace(node_indexes_);
    record_query_dispatch(registration_->get_query_id(), node_indexes_.size());
    if (!node_indexes_.empty()) {
      measurement_.emplace(registration_->get_query_id(), estimate.shape, node_indexes_.size());
      notify_nodes(node_indexes_,
                   StartQuery{registration_->get_query_id(), std::move(transaction),
                              encode_plan(*plan), settings, is_analyzed, MyProcPid, shares_packets,
                              grant_->get_node_priority(), get_shard_map()->fence_gxid,
                              estimate.get_node_microseconds(node_indexes_.size())},
                   urgency);
    }
    execution_ =
        RootExecution::create(std::move(plan), {.query_id = registration_->get_query_id(),
                                                .streams = &get_session_streams(),
                                                .memory_budget = &memory_budget_,
                                                .spill_directory = kSpillDirectory,
                                                .postgres_evaluator = postgres_evaluator_.get(),
                                                .settings = std::move(settings),
                                                .is_timed = is_analyzed,
                                                .external_sources = std::move(external_sources)});
  }

  bool fetch_batch(Batch& batch) override {
    FetchResult result = FetchResult::kBlocked;
    while (result == FetchResult::kBlocked) result = fetch_or_wait(batch);
    return result == FetchResult::kBatch;
  }

  // Runs until there is a batch or the end, or returns kBlocked after one wait for messages.
  FetchResult fetch_or_wait(Batch& batch) {
    while (execution_) {
      check_for_interrupts();
      switch (execution_->fetch(batch)) {
        case FetchResult::kBatch:
          return FetchResult::kBatch;
        case FetchResult::kYielded:
          registration_->check_for_errors();
          break;
        case FetchResult::kBlocked:
          registration_->check_for_errors();
          wait_for_messages();
          return FetchResult::kBlocked;
        case FetchResult::kFinished:
          if (measurement_) measurement_->mark_complete();
          stop_execution();
          break;
      }
    }
    return FetchResult::kFinished;
  }

  [[nodiscard]] std::span<const NodeIndex> get_nodes() const { return node_indexes_; }

  [[nodiscard]] bool has_lost_node() const { return registration_->has_lost_connection(); }

  // Lets the nodes be stopped until reclaim_nodes().
  void release_nodes() { use_.reset(); }
  // Returns whether the query still needs its nodes, and had released them.
  bool reclaim_nodes() {
    if (use_ || !execution_) return false;
    use_.emplace(node_indexes_);
    return true;
  }

  FetchResult try_fetch_batch(Batch& batch) override {
    registration_->check_for_errors();
    const FetchResult result = execution_->fetch(batch);
    if (result == FetchResult::kFinished && measurement_) measurement_->mark_complete();
    if (result == FetchResult::kFinished) log_delivery_.confirm_delivery();
    return result;
  }

  [[nodiscard]] QueryId get_query_id() const override { return registration_->get_query_id(); }

  std::vector<OperatorStatistics> collect_statistics() override {
    if (execution_) stop_execution();
    return statistics_;
  }

 private:
  void stop_execution() {
    log_delivery_.confirm_delivery();
    if (is_analyzed_) statistics_ = execution_->get_statistics();
    // This closes the session's receivers, which ends the slices that are still running.
    execution_.reset();
    if (is_analyzed_) collect_node_statistics();
    registration_.reset();
    measurement_.reset();
    use_.reset();
    grant_.reset();
  }

  void collect_node_statistics() {
    if (!registration_->have_all_nodes_finished()) {
      notify_nodes(node_indexes_, CancelQuery{registration_->get_query_id()});
    }
    while (!registration_->have_all_nodes_finished()) {
      try {
        registration_->check_for_errors();
      } catch (const Error& error) {
        if (error.get_info().sqlstate != sqlstate::kQueryCanceled) throw;
      }
      wait_for_messages();
    }
    const std::vector<OperatorStatistics>& node_statistics = registration_->get_statistics();
    statistics_.insert(statistics_.end(), node_statistics.begin(), node_statistics.end());
  }

  const bool is_analyzed_;
  std::vector<NodeIndex> node_indexes_;
  std::vector<OperatorStatistics> statistics_;
  MemoryBudget memory_budget_{get_session_memory_limit_bytes(), &get_session_memory_budget()};
  std::unique_ptr<PostgresEvaluator> postgres_evaluator_ = make_local_postgres_evaluator();
  LogDelivery log_delivery_;
  std::optional<AdmissionGrant> grant_;
  std::optional<NodeUse> use_;
  std::optional<CostMeasurement> measurement_;
  std::optional<QueryRegistration> registration_;
  std::unique_ptr<RootExecution> execution_;
};

// Runs a read again, with the same snapshot and on other replicas, if a node fails or lags. The new
// attempt skips the rows that the earlier ones have returned.
class RetryingQuery final : public DistributedQuery {
 public:
  RetryingQuery(std::shared_ptr<const QueryPlan> plan, TransactionContext transaction,
                std::vector<ExternalSource> external_sources, bool is_analyzed,
                bool has_arbitrary_rows)
      : plan_(std::move(plan)),
        transaction_(std::move(transaction)),
        is_analyzed_(is_analyzed),
        has_arbitrary_rows_(has_arbitrary_rows),
        is_deterministic_(has_fixed_rows(plan_->root, may_vary_between_attempts)),
        estimate_(*plan_),
        grant_(estimate_.request),
        sources_(std::move(external_sources), get_session_memory_limit_bytes()),
        returned_rows_(retry_.has_spare_replicas()
                           ? ReturnedRows(get_session_memory_limit_bytes(), get_spill_options())
                           : ReturnedRows(kMaxUnreplicatedHistoryBytes)) {}

  bool fetch_batch(Batch& batch) override {
    const bool had_released_nodes = attempt_ && attempt_->reclaim_nodes();
    if (had_released_nodes) retry_.reset_limits_after_map_change();
    // The buffered rows of a lost attempt could exceed what a repetition is able to skip.
    if (had_released_nodes && (retry_.has_retired_node(attempt_->get_nodes()) ||
                               (retry_.has_map_changed() && attempt_->has_lost_node()))) {
      last_error_ = {std::string(sqlstate::kConnectionFailure),
                     "a data node of the query was stopped, and its repetition has other rows"};
      attempt_.reset();
      discard_held_rows();
    }
    const auto hold = std::bind_front(&RetryingQuery::hold_new_rows, this);
    const auto refuse = [this](const Batch& unexpected_rows) {
      if (unexpected_rows.row_count > 0) throw Error(last_error_);
    };
    while (true) {
      if (held_batch_) {
        batch = *std::exchange(held_batch_, std::nullopt);
        break;
      }
      if (!returned_rows_.has_unmatched_rows()) expected_rows_.reset();
      if (held_rows_ && (can_return_new_rows() || !returned_rows_.has_unmatched_rows())) {
        if (held_rows_->read_batch(batch)) break;
        held_rows_.reset();
      }
      if (!fetch_from_any_attempt(batch)) {
        if (expected_rows_) expected_rows_->match_deferred_rows(refuse);
        returned_rows_.match_deferred_rows(hold);
        if (returned_rows_.has_unmatched_rows()) throw Error(last_error_);
        grant_.reset();
        if (held_batch_ || held_rows_) continue;
        return false;
      }
      if (!returned_rows_.has_unmatched_rows()) break;
      if (expected_rows_) expected_rows_->match_rows(batch, refuse);
      try {
        returned_rows_.match_rows(batch, hold);
      } catch (const Error& error) {
        if (!try_record_expected_rows(error)) throw;
      }
    }
    returned_rows_.add_rows(batch);
    // An idle cursor that can continue on other nodes need not delay a planned stop.
    if (can_continue_on_other_nodes()) attempt_->release_nodes();
    return true;
  }

  FetchResult try_fetch_batch(Batch& batch) override {
    if (!attempt_) start_attempt();
    return attempt_->try_fetch_batch(batch);
  }

  [[nodiscard]] QueryId get_query_id() const override { return attempt_->get_query_id(); }

  std::vector<OperatorStatistics> collect_statistics() override {
    std::vector<OperatorStatistics> statistics;
    if (attempt_) statistics = attempt_->collect_statistics();
    grant_.reset();
    return statistics;
  }

 private:
  [[nodiscard]] bool can_continue_on_other_nodes() const {
    // A plan for one node is refused once the cluster has grown.
    if (plan_->node_count == 1) return false;
    if (is_deterministic_) return returned_rows_.is_complete();
    // The file of held rows could exceed the limit.
    return temp_file_limit < 0 && !returned_rows_.exceeds_memory_limit() &&
           has_fixed_rows(plan_->root, is_volatile);
  }

  [[nodiscard]] std::shared_ptr<const QueryPlan> assign_nodes() const {
    auto assigned_plan = std::make_shared<QueryPlan>(*plan_);
    // After the first row, a cache miss could not be answered with another plan. Nor could an
    // exceeded row limit, although fewer nodes now send the same rows.
    if (!returned_rows_.is_empty()) {
      remove_broadcast_caching(*assigned_plan);
      remove_row_limits(*assigned_plan);
    }
    assign_plan_to_replicas(*assigned_plan);
    return assigned_plan;
  }

  // Returns whether the new rows so far are known not to be other forms of returned ones.
  [[nodiscard]] bool can_return_new_rows() const {
    return is_deterministic_ || (expected_rows_ && !expected_rows_->has_deferred_rows());
  }

  // If `error` says that the held rows exceed the disk, runs the query to its end, and keeps only
  // the hashes of its rows. That result must have all returned rows. The next attempt can then
  // return each new row that it has too. Returns false if that does not apply.
  bool try_record_expected_rows(const Error& error) {
    if (dynamic_cast<const PostgresError*>(&error) != nullptr ||
        !error.get_info().sqlstate.starts_with("53") || is_deterministic_ || expected_rows_ ||
        !sources_.can_replay() || !has_fixed_rows(plan_->root, is_volatile))
      return false;
    const auto ignore = [](const Batch&) {};
    attempt_.reset();
    std::optional<ReturnedRows> result;
    std::optional<uint64_t> recorded_attempt_count;
    for (Batch batch; fetch_from_any_attempt(batch);) {
      if (std::exchange(recorded_attempt_count, attempt_count_) != attempt_count_)
        result.emplace(get_session_memory_limit_bytes(), get_spill_options());
      result->add_rows(batch);
      if (!result->is_complete()) return false;
      returned_rows_.match_rows(batch, ignore);
    }
    returned_rows_.match_deferred_rows(ignore);
    if (returned_rows_.has_unmatched_rows()) throw Error(last_error_);
    expected_rows_.emplace(std::move(*result));
    attempt_.reset();
    start_matching();
    return true;
  }

  void hold_new_rows(const Batch& new_rows) {
    // In a sorted result, a new row before a returned one is a tie only if the rows are the same.
    if (returned_rows_.has_early_new_row() && has_arbitrary_rows_ && has_sort(plan_->root))
      throw Error(last_error_);
    if (new_rows.row_count == 0) return;
    if (can_return_new_rows() && !held_batch_ && !held_rows_) {
      held_batch_ = new_rows;
      return;
    }
    if (!held_rows_) held_rows_ = SpillFile::create(make_session_spill_directory());
    held_rows_->write_batch(new_rows);
  }

  void discard_held_rows() {
    held_batch_.reset();
    held_rows_.reset();
  }

  void start_matching() {
    discard_held_rows();
    returned_rows_.start_matching();
    if (expected_rows_) expected_rows_->start_matching();
  }

  void start_attempt() {
    ++attempt_count_;
    start_matching();
    retry_.start_attempt();
    if (!settings_) settings_ = capture_session_settings();
    attempt_.emplace(assign_nodes(), estimate_, transaction_, sources_.create_readers(), *settings_,
                     is_analyzed_,
                     /*is_read_only=*/true);
  }

  bool fetch_from_any_attempt(Batch& batch) {
    while (true) {
      try {
        if (!attempt_) start_attempt();
        const FetchResult result = attempt_->fetch_or_wait(batch);
        if (result != FetchResult::kBlocked) return result == FetchResult::kBatch;
        // A query that has returned rows cannot always be repeated, so it waits for a real failure.
        if (!returned_rows_.is_empty() || !sources_.can_replay() ||
            !retry_.should_move(attempt_->get_nodes(),
                                [this] { return list_participants(*assign_nodes()); })) {
          continue;
        }
      } catch (const Error& error) {
        if (!sources_.can_replay() || !returned_rows_.is_complete() || !retry_.should_retry(error))
          throw;
        last_error_ = error.get_info();
      }
      attempt_.reset();
    }
  }

  const std::shared_ptr<const QueryPlan> plan_;
  const TransactionContext transaction_;
  const bool is_analyzed_;
  const bool has_arbitrary_rows_;
  // A repetition returns its new rows at once, so it needs no disk space for the whole result.
  const bool is_deterministic_;
  const QueryEstimate estimate_;
  // Spans all attempts, so that nodes are chosen after admission, and a repetition does not queue.
  std::optional<AdmissionGrant> grant_;
  // Those of the first attempt, since the session of a cursor can change its own.
  std::optional<SessionSettings> settings_;
  ReadRetry retry_;
  SourceRecorder sources_;
  ReturnedRows returned_rows_;
  // The new rows of an attempt that has not yet produced all returned rows again.
  std::unique_ptr<SpillFile> held_rows_;
  // The first of them, if they can be returned at once. That needs no file under temp_file_limit.
  std::optional<Batch> held_batch_;
  // See try_record_expected_rows(). Reset once an attempt has produced all returned rows.
  std::optional<ReturnedRows> expected_rows_;
  uint64_t attempt_count_ = 0;
  ErrorInfo last_error_;
  std::optional<RunningQuery> attempt_;
};

}  // namespace

std::unique_ptr<DistributedQuery> DistributedQuery::start(
    std::shared_ptr<const QueryPlan> plan, Snapshot snapshot,
    std::vector<ExternalSource> external_sources, bool is_analyzed, bool has_arbitrary_rows) {
  TransactionContext transaction = make_read_context(snapshot);
  if (plan->shards.empty()) {
    return std::make_unique<RetryingQuery>(std::move(plan), std::move(transaction),
                                           std::move(external_sources), is_analyzed,
                                           has_arbitrary_rows);
  }
  const QueryEstimate estimate(*plan);
  return std::make_unique<RunningQuery>(std::move(plan), estimate, std::move(transaction),
                                        std::move(external_sources), capture_session_settings(),
                                        is_analyzed,
                                        /*is_read_only=*/false);
}

std::unique_ptr<DistributedQuery> DistributedQuery::start_table_scan(
    Relation relation, Snapshot snapshot, std::vector<ColumnSchema> columns, double sample_fraction,
    bool emits_distinct_samples, VersionRange versions) {
  const std::shared_ptr<const TableDescriptor> table = describe_visible_table(relation, snapshot);
  if (!call_postgres([&] { return can_read_all_rows(relation->rd_id); })) record_hidden_row_read();
  auto plan = std::make_shared<QueryPlan>();
  ScanOperator scan{.storage_id = table->schema.storage_id,
                    .sample_fraction = sample_fraction,
                    .emits_distinct_samples = emits_distinct_samples,
                    .versions = std::move(versions)};
  std::vector<ColumnId> output_columns;
  for (ColumnSchema& column : columns) {
    output_columns.push_back(plan->add_column(column.type));
    scan.columns.push_back({output_columns.back(), std::move(column)});
  }

  scan.is_replicated = table->placement == Placement::kReplicated;
  ExchangeOperator gather{.senders = {scan.is_replicated ? kAnyNode : kShardNodes},
                          .receivers = {kCoordinatorIndex}};
  const double row_count = std::max<double>(relation->rd_rel->reltuples, 1) * sample_fraction;
  plan->root = {std::move(gather), {}, output_columns, 0, row_count};
  plan->root.children.push_back({std::move(scan), {}, output_columns, 1, row_count});
  return start(std::move(plan), snapshot);
}

}  // namespace mpp
