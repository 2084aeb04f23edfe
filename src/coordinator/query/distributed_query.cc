#include "coordinator/query/distributed_query.h"

#include <algorithm>
#include <optional>

#include "common/serialization.h"
#include "coordinator/cluster/admission.h"
#include "coordinator/cluster/node_client.h"
#include "coordinator/cluster/read_retry.h"
#include "coordinator/cluster/transaction.h"
#include "coordinator/query/plan_placement.h"
#include "coordinator/query/query_settings.h"
#include "coordinator/query/session_memory.h"
#include "coordinator/query/source_recorder.h"
#include "coordinator/table/table_descriptor.h"
#include "host/error_boundary.h"
#include "host/host_expression.h"
#include "host/settings.h"
#include "planner/memory_estimate.h"
#include "planner/node_placeholders.h"

namespace mpp {
namespace {

// The server removes the files of this directory at startup, and base backups skip it.
constexpr const char* kSpillDirectory = "base/pgsql_tmp";

double sum_estimated_rows(const PlanNode& node) {
  double row_count = node.estimated_row_count;
  for (const PlanNode& child : node.children) row_count += sum_estimated_rows(child);
  return row_count;
}

class RunningQuery final : public DistributedQuery {
 public:
  RunningQuery(std::shared_ptr<const QueryPlan> plan, TransactionContext transaction,
               std::vector<ExternalSource> external_sources, bool is_analyzed)
      : is_analyzed_(is_analyzed) {
    double row_count = 0;
    visit_roots(*plan, [&](const PlanNode& root) { row_count += sum_estimated_rows(root); });
    grant_.emplace(AdmissionRequest{estimate_node_memory(*plan), row_count});
    if (plan->shards.empty()) {
      auto placed_plan = std::make_shared<QueryPlan>(*plan);
      place_plan_on_replicas(*placed_plan);
      plan = std::move(placed_plan);
    }
    node_indexes_ = list_participants(*plan);
    registration_.emplace(node_indexes_);
    SessionSettings settings = capture_session_settings();
    if (!node_indexes_.empty()) {
      notify_nodes(node_indexes_, StartQuery{registration_->get_query_id(), std::move(transaction),
                                             serialize(*plan), settings, is_analyzed, MyProcPid});
    }
    execution_ =
        RootExecution::create(std::move(plan), {.query_id = registration_->get_query_id(),
                                                .streams = &get_session_streams(),
                                                .memory_budget = &memory_budget_,
                                                .spill_directory = kSpillDirectory,
                                                .host_evaluator = host_evaluator_.get(),
                                                .settings = std::move(settings),
                                                .is_timed = is_analyzed,
                                                .external_sources = std::move(external_sources)});
  }

  bool fetch_batch(Batch& batch) override {
    while (execution_) {
      check_for_interrupts();
      switch (execution_->fetch(batch)) {
        case FetchResult::kBatch:
          return true;
        case FetchResult::kYielded:
          registration_->check_for_errors();
          break;
        case FetchResult::kBlocked:
          registration_->check_for_errors();
          wait_for_messages();
          break;
        case FetchResult::kFinished:
          stop_execution();
          break;
      }
    }
    return false;
  }

  FetchResult try_fetch_batch(Batch& batch) override {
    registration_->check_for_errors();
    return execution_->fetch(batch);
  }

  [[nodiscard]] QueryId get_query_id() const override { return registration_->get_query_id(); }

  std::vector<OperatorStatistics> collect_statistics() override {
    if (execution_) stop_execution();
    return statistics_;
  }

 private:
  void stop_execution() {
    if (is_analyzed_) statistics_ = execution_->get_statistics();
    // This closes the session's receivers, which ends the slices that are still running.
    execution_.reset();
    if (is_analyzed_) collect_node_statistics();
    registration_.reset();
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
  std::unique_ptr<HostEvaluator> host_evaluator_ = make_local_host_evaluator();
  std::optional<AdmissionGrant> grant_;
  std::optional<QueryRegistration> registration_;
  std::unique_ptr<RootExecution> execution_;
};

// Runs the query again, with the same snapshot, if a node is lost before the first row is returned.
class RetryingQuery final : public DistributedQuery {
 public:
  RetryingQuery(std::shared_ptr<const QueryPlan> plan, TransactionContext transaction,
                std::vector<ExternalSource> external_sources, bool is_analyzed)
      : plan_(std::move(plan)),
        transaction_(std::move(transaction)),
        is_analyzed_(is_analyzed),
        sources_(std::move(external_sources), get_session_memory_limit_bytes()) {
    start_attempt();
  }

  bool fetch_batch(Batch& batch) override {
    while (true) {
      try {
        const bool has_batch = attempt_->fetch_batch(batch);
        sources_.stop_recording();
        return has_batch;
      } catch (const Error& error) {
        if (!sources_.can_replay() || !retry_.should_retry(error)) throw;
      }
      start_attempt();
    }
  }

  // The plans that are run in steps write rows, and are never repeated.
  FetchResult try_fetch_batch(Batch& batch) override {
    sources_.stop_recording();
    return attempt_->try_fetch_batch(batch);
  }

  [[nodiscard]] QueryId get_query_id() const override { return attempt_->get_query_id(); }

  std::vector<OperatorStatistics> collect_statistics() override {
    return attempt_ ? attempt_->collect_statistics() : std::vector<OperatorStatistics>();
  }

 private:
  void start_attempt() {
    attempt_.emplace(plan_, transaction_, sources_.create_readers(), is_analyzed_);
  }

  const std::shared_ptr<const QueryPlan> plan_;
  const TransactionContext transaction_;
  const bool is_analyzed_;
  SourceRecorder sources_;
  ReadRetry retry_;
  std::optional<RunningQuery> attempt_;
};

}  // namespace

std::unique_ptr<DistributedQuery> DistributedQuery::start(
    std::shared_ptr<const QueryPlan> plan, Snapshot snapshot,
    std::vector<ExternalSource> external_sources, bool is_analyzed) {
  TransactionContext transaction = make_read_context(snapshot);
  if (!get_mirrors().empty()) {
    return std::make_unique<RetryingQuery>(std::move(plan), std::move(transaction),
                                           std::move(external_sources), is_analyzed);
  }
  return std::make_unique<RunningQuery>(std::move(plan), std::move(transaction),
                                        std::move(external_sources), is_analyzed);
}

std::unique_ptr<DistributedQuery> DistributedQuery::start_table_scan(
    Relation relation, Snapshot snapshot, std::vector<ColumnSchema> columns,
    double sample_fraction) {
  check_storage_is_visible(relation, snapshot);
  const std::shared_ptr<const TableDescriptor> table = describe_table(relation);
  auto plan = std::make_shared<QueryPlan>();
  ScanOperator scan{.storage_id = table->schema.storage_id, .sample_fraction = sample_fraction};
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
