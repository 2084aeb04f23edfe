#include "coordinator/query/executor/retrying_source.h"

#include <absl/cleanup/cleanup.h>

#include "coordinator/cluster/shared/admission.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/query/binder/arbitrary_results.h"
#include "coordinator/query/binder/binder.h"
#include "coordinator/query/executor/speculative_run.h"
#include "coordinator/query/node_assignment.h"
#include "coordinator/query/query_settings.h"

extern "C" {
#include "utils/memutils.h"
}

namespace mpp {
namespace {

// The part of a result that is held back in memory.
constexpr size_t kMaxHeldBytes = size_t{64} << 20;
// The memory that ReturnedRows needs for each row.
constexpr size_t kFingerprintBytes = 16;

class DistributedSource final : public BatchSource {
 public:
  // finish() appends to `statistics`, which is null without EXPLAIN ANALYZE.
  DistributedSource(const std::shared_ptr<const QueryPlan>& plan, Snapshot snapshot,
                    std::vector<ExternalSource> readers,
                    std::vector<OperatorStatistics>* statistics, bool has_arbitrary_rows)
      : query_(DistributedQuery::start(plan, snapshot, std::move(readers), statistics != nullptr,
                                       has_arbitrary_rows)),
        statistics_(statistics) {}

  bool read_batch(Batch& batch) override { return query_->fetch_batch(batch); }
  void finish() override {
    if (statistics_ != nullptr)
      std::ranges::move(query_->collect_statistics(), std::back_inserter(*statistics_));
  }

 private:
  const std::unique_ptr<DistributedQuery> query_;
  std::vector<OperatorStatistics>* const statistics_;
};

}  // namespace

bool RetryingSource::read_batch(Batch& batch) {
  if (state_ == State::kIdle) start_query();
  if (state_ == State::kSpeculative) hold_back_next_batch();
  if (state_ != State::kRedirected) return read_held_batch(batch) || source_->read_batch(batch);
  state_ = State::kIdle;
  return false;
}

void RetryingSource::finish() {
  const std::unique_ptr<BatchSource> source = std::move(source_);
  discard_attempt();
  if (source) source->finish();
}

void RetryingSource::cancel_query() {
  if (!is_repeating()) source_.reset();
  finish();
}

void RetryingSource::discard_attempt() {
  state_ = State::kIdle;
  source_.reset();
  held_batches_.reset();
  speculation_.reset();
}

void RetryingSource::start_query() {
  if (repetition_planner_.has_used_filters()) {
    MemoryContextReset(scan_.planning_memory);
    return start_repetition();
  }
  // This empty request does not wait. It keeps the session's grant between attempts, so that a
  // restart does not queue again.
  const AdmissionGrant retained_grant(AdmissionRequest{});
  if (!scan_.has_query() && !planner_.get_plan()) run_reached_initplans();
  while (true) {
    try {
      start_attempt();
      if (!is_plan_outgrown()) break;
    } catch (const Error& error) {
      if (dynamic_cast<const PostgresError*>(&error) != nullptr ||
          !planner_.avoid_plan_failure(error.get_info().sqlstate)) {
        throw;
      }
    }
    discard_attempt();
    planner_.discard_plan();
  }
  planner_.record_plan_success();
}

// A plan for one data node has no exchanges, and the cluster may grow during its admission.
bool RetryingSource::is_plan_outgrown() const {
  return state_ == State::kFinal && planner_.get_plan()->node_count == 1 && get_node_count() > 1;
}

// An initplan may fail or have a side effect, so it runs only if a row reaches it. The session
// applies the filters to the first batch. If that runs the initplans, the nodes get their values.
void RetryingSource::run_reached_initplans() {
  converter_.set_node_filter_count(converter_.count_ready_filters());
  if (!converter_.has_session_filters()) return;
  start_attempt();
  if (Batch batch; source_->read_batch(batch)) converter_.run_initplans(batch);
  discard_attempt();
  planner_.discard_plan();
  converter_.set_node_filter_count(converter_.count_ready_filters());
}

void RetryingSource::start_attempt() {
  if (!planner_.get_plan()) {
    if (const std::optional<Error> error = planner_.prepare_plan()) return repeat_query(*error);
  }
  // An export on the nodes would refuse the rows of PostgreSQL's executor, and forwards its own.
  const RowDestination* destination = planner_.get_destination();
  if (scan_.has_query() && (destination == nullptr || destination->is_repeatable()) &&
      needs_cut_link(*planner_.get_plan())) {
    return repeat_query(Error(sqlstate::kConnectionFailure,
                              "the data nodes that reach each other do not have every shard"));
  }
  inputs_.start_statements();
  // When an exchange fails, the nodes that do not need it may have written their rows already.
  const bool may_undo_writes =
      planner_.get_destination() != nullptr && planner_.get_restart_risk() != RestartRisk::kNone;
  if (!planner_.is_speculative() && !may_undo_writes && !planner_.reads_derived_tables())
    return start_engine_query();
  const auto is_recoverable = [&](const Error& error) {
    return planner_.may_be_derived_table_error(error) ||
           (planner_.is_speculative() && planner_.can_repeat_after(error));
  };
  const std::optional<Error> error =
      run_speculatively([&] { start_engine_query(); }, is_recoverable);
  if (!error) return;
  if (!planner_.may_be_derived_table_error(*error)) return repeat_query(*error);
  discard_attempt();
  planner_.avoid_derived_tables();
  planner_.discard_plan();
  start_attempt();
}

void RetryingSource::start_engine_query() {
  std::vector<ExternalSource> readers = inputs_.create_readers(
      planner_.get_bound_query().postgres_source_indexes, planner_.may_skip_source_rows());
  if (RowDestination* destination = planner_.get_destination()) {
    statistics_ =
        destination->run_plan(*planner_.get_plan(), std::move(readers), scan_.is_analyzed());
    state_ = State::kRedirected;
    return;
  }
  source_ = std::make_unique<DistributedSource>(
      planner_.get_plan(), scan_.get_executor().es_snapshot, std::move(readers),
      scan_.is_analyzed() ? &statistics_ : nullptr,
      scan_.has_query() && call_postgres([&] { return has_arbitrary_result(scan_.get_query()); }));
  state_ = State::kFinal;
  const RestartRisk risk = planner_.get_restart_risk();
  if (!planner_.is_speculative() && risk == RestartRisk::kNone) return;
  const bool has_more_rows =
      hold_back_batches(risk == RestartRisk::kAfterAnyRow ? SIZE_MAX : kMaxHeldBytes);
  if (has_more_rows && planner_.is_speculative()) start_speculation();
}

void RetryingSource::start_speculation() {
  const bool can_match_rows =
      planner_.get_receiver() == nullptr && scan_.get_repetition_filters() == NIL &&
      !call_postgres([&] { return has_arbitrary_result(scan_.get_query()); });
  if (!can_match_rows && planner_.get_bound_query().has_multiplied_rows) {
    discard_attempt();
    throw UnsupportedQuery("the first rows of a series or a cross join that must be held back");
  }
  speculation_ = std::make_unique<Speculation>();
  speculation_->can_match_rows = can_match_rows;
  state_ = State::kSpeculative;
}

bool RetryingSource::hold_back_batches(size_t byte_count) {
  // A failed query must end before its subtransaction is rolled back.
  absl::Cleanup discard_source = [&] {
    source_.reset();
    state_ = State::kIdle;
  };
  if (!held_batches_) {
    held_batches_.emplace(kMaxHeldBytes);
    next_held_index_ = 0;
  }
  Batch batch;
  while (held_batches_->get_byte_count() < byte_count && source_->read_batch(batch)) {
    held_batches_->add_batch(std::exchange(batch, {}));
  }
  std::move(discard_source).Cancel();
  return held_batches_->get_byte_count() >= byte_count;
}

// A repetition can skip only the rows that are remembered. Before the scan returns any others, it
// holds back the whole rest of the result.
void RetryingSource::hold_back_next_batch() {
  const bool can_remember =
      speculation_->can_match_rows &&
      speculation_->returned_row_count * kFingerprintBytes < get_session_memory_limit_bytes();
  if (can_remember && held_batches_) return;
  const std::optional<Error> error = run_speculatively(
      [&] {
        if (!hold_back_batches(can_remember ? 1 : SIZE_MAX)) state_ = State::kFinal;
      },
      // The temporary file may have exceeded a limit, and the repetition needs none.
      [&](const Error& cause) {
        return cause.get_info().sqlstate.starts_with("53") || planner_.can_repeat_after(cause);
      });
  if (state_ == State::kSpeculative && !error) return;
  const std::unique_ptr<Speculation> speculation = std::move(speculation_);
  if (!error) return;
  repeat_query(*error);
  skip_returned_rows(speculation->returned_rows, *error);
}

bool RetryingSource::read_held_batch(Batch& batch) {
  if (!held_batches_) return false;
  const bool has_batch = held_batches_->read_batch(next_held_index_++, batch);
  if (next_held_index_ >= held_batches_->get_batch_count()) held_batches_.reset();
  if (has_batch && state_ == State::kSpeculative) {
    speculation_->returned_rows.add_rows(batch);
    speculation_->returned_row_count += batch.row_count;
  }
  return has_batch;
}

void RetryingSource::repeat_query(const Error& error) {
  call_postgres([&] {
    // The binder can refuse a query in each call of a stable function.
    if (error.get_info().sqlstate == sqlstate::kFeatureNotSupported) return;
    // The message may have a value of a row that the client must not see.
    ereport(LOG_SERVER_ONLY,
            errmsg("repeating a query on the coordinator after error: %s", error.what()));
  });
  discard_attempt();
  inputs_.abandon_statements();
  if (scan_.is_table_scan()) {
    // PostgreSQL's own join does not need the reduction.
    scan_.query_fields = NIL;
    planner_.discard_plan();
    return start_query();
  }
  // EXPLAIN shows their plans.
  if (planner_.get_plan()) inputs_.start_statements();
  if (RowDestination* destination = planner_.get_destination();
      destination != nullptr && destination->take_over_after_error()) {
    state_ = State::kRedirected;
    return;
  }
  planner_.set_destination(nullptr);
  start_repetition();
}

void RetryingSource::start_repetition() {
  source_ = repetition_planner_.start_repetition();
  state_ = State::kRepeating;
}

// Raises `error` if the repetition does not have all `rows`.
void RetryingSource::skip_returned_rows(ReturnedRows& rows, const Error& error) {
  BatchStore new_batches(kMaxHeldBytes);
  rows.start_matching();
  for (Batch batch; rows.has_unmatched_rows();) {
    if (!read_batch(batch)) throw Error(error.get_info());
    batch = rows.remove_matching_rows(batch);
    if (batch.row_count > 0) new_batches.add_batch(batch);
  }
  held_batches_ = std::move(new_batches);
  next_held_index_ = 0;
}

}  // namespace mpp
