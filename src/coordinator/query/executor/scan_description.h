#pragma once

#include "coordinator/query/executor/statement_context.h"
#include "coordinator/query/scan_plan.h"

extern "C" {
#include "utils/resowner.h"
}

namespace mpp {

// The query of an EngineScan and the state of its statement, which the scan's planners and sources
// share. Methods throw Error or PostgresError.
struct ScanDescription {
  explicit ScanDescription(CustomScanState* scan_state);

  [[nodiscard]] EState& get_executor() const { return *state->ss.ps.state; }
  [[nodiscard]] bool is_analyzed() const { return state->ss.ps.instrument != nullptr; }
  [[nodiscard]] bool is_table_scan() const { return state->ss.ss_currentRelation != nullptr; }
  // Returns whether the transaction has begun no further command since the scan was created.
  [[nodiscard]] bool is_in_start_command() const;
  // Returns the conditions that only a repetition by PostgreSQL's executor applies.
  [[nodiscard]] List* get_repetition_filters() const;

  // False for a plain table scan. It is the precondition of the four methods that follow.
  [[nodiscard]] bool has_query() const { return query_fields != NIL; }
  [[nodiscard]] Query* get_query() const { return get_field<Query>(query_fields, kQueryField); }
  [[nodiscard]] List* get_postgres_sources() const {
    return get_field<List>(query_fields, kPostgresSourcesField);
  }
  [[nodiscard]] bool is_query_volatile() const;
  // Does not change `node`, which may belong to a cached plan.
  void replace_query(Query* query);

  CustomScanState* const state;
  CustomScan* const node;
  // The copy of a scan for EvalPlanQual starts later, and has these two of its original.
  StatementContext context;
  CommandId start_command_id;
  ResourceOwner resource_owner = CurrentResourceOwner;
  // A child of the executor's context, which is reset before each new plan.
  MemoryContext planning_memory;
  // The fields of the Query that is run, or NIL for a plain table scan.
  List* query_fields;
  // Empty if all rows are needed.
  std::vector<int64_t> needed_locators;
  bool may_stop_early = true;
  // The query returns the operands of a FetchProjection, instead of the scan's columns.
  bool returns_operands = false;
  bool have_parameters_changed = false;
  // Set by RepetitionPlanner::save_plan().
  bool are_partitions_changed = false;
};

}  // namespace mpp
