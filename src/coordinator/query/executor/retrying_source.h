#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "coordinator/query/executor/batch_source.h"
#include "coordinator/query/executor/batch_store.h"
#include "coordinator/query/executor/postgres_inputs.h"
#include "coordinator/query/executor/repetition_planner.h"
#include "coordinator/query/executor/scan_planner.h"
#include "execution/operators/returned_rows.h"

namespace mpp {

// Returns the rows of a scan's query, and replaces a failed execution by another one.
//
// - After an error for which ScanPlanner::avoid_plan_failure() holds, it runs a new plan. It holds
//   back the rows for as long as the plan's RestartRisk requires.
// - After an evaluation error of a speculative plan, PostgreSQL's executor repeats the query, and
//   either returns the remaining rows or raises the error itself. A reduced table scan instead
//   runs again without its reduction.
// - The same happens instead of a plan that needs a cut link between two data nodes.
class RetryingSource final : public BatchSource {
 public:
  RetryingSource(ScanDescription& scan, SlotConverter& converter, ScanPlanner& planner,
                 RepetitionPlanner& repetition_planner, PostgresInputs& inputs)
      : scan_(scan),
        converter_(converter),
        planner_(planner),
        repetition_planner_(repetition_planner),
        inputs_(inputs) {}

  // The first call, also after finish(), starts the query.
  bool read_batch(Batch& batch) override;
  void finish() override;
  // As finish(), but does not wait for the statistics of the data nodes.
  void cancel_query();

  [[nodiscard]] bool is_repeating() const { return state_ == State::kRepeating; }
  // Of all executions so far.
  [[nodiscard]] const std::vector<OperatorStatistics>& get_statistics() const {
    return statistics_;
  }

 private:
  // A start leads from kIdle to any other state. kSpeculative leads to kFinal at the end of the
  // result, and to kRepeating after an error. finish() and a failed attempt lead to kIdle.
  enum class State : uint8_t {
    kIdle,
    // `source_` runs the engine's plan, and an evaluation error is followed by a repetition.
    kSpeculative,
    // `source_` runs the engine's plan, and any further error fails the statement.
    kFinal,
    // `source_` runs PostgreSQL's plan.
    kRepeating,
    // The RowDestination has received all rows. read_batch() then returns to kIdle, because a bulk
    // modification fetches again for its next attempt.
    kRedirected
  };

  // What a repetition needs to skip the rows that were returned in kSpeculative.
  struct Speculation {
    ReturnedRows returned_rows{SIZE_MAX};
    size_t returned_row_count = 0;
    // A repetition would have the same rows, in the same form.
    bool can_match_rows = false;
  };

  void start_query();
  [[nodiscard]] bool is_plan_outgrown() const;
  void run_reached_initplans();
  void start_attempt();
  void start_engine_query();
  void start_speculation();
  void discard_attempt();
  // Fetches batches until the held ones have `byte_count` bytes. Returns false at the query's end.
  bool hold_back_batches(size_t byte_count);
  void hold_back_next_batch();
  bool read_held_batch(Batch& batch);
  void repeat_query(const Error& error);
  void start_repetition();
  void skip_returned_rows(ReturnedRows& rows, const Error& error);

  ScanDescription& scan_;
  SlotConverter& converter_;
  ScanPlanner& planner_;
  RepetitionPlanner& repetition_planner_;
  PostgresInputs& inputs_;
  std::vector<OperatorStatistics> statistics_;

  State state_ = State::kIdle;
  // Null in kIdle and kRedirected.
  std::unique_ptr<BatchSource> source_;
  // These precede the next batch of `source_`.
  std::optional<BatchStore> held_batches_;
  size_t next_held_index_ = 0;
  // Set in kSpeculative.
  std::unique_ptr<Speculation> speculation_;
};

}  // namespace mpp
