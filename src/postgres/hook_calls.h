#pragma once

// The arguments of PostgreSQL's planner, executor and utility hooks, for code that passes them
// through several stages. A stage does its own work around a call of the next stage.

#include "postgres/server.h"

extern "C" {
#include "executor/execdesc.h"
#include "tcop/utility.h"
}

namespace mpp {

struct PlannerCall {
  ::Query* query;
  const char* query_text;
  int cursor_options;
  ParamListInfo parameters;
};
using PlannerStage = PlannedStmt* (*)(PlannerCall);

struct ExecutorRunCall {
  QueryDesc* query;
  ScanDirection direction;
  // 0 for all rows.
  uint64 row_limit;
};
using ExecutorRunStage = void (*)(ExecutorRunCall);

struct UtilityCall {
  PlannedStmt* plan;
  const char* query_text;
  bool is_read_only_tree;
  ProcessUtilityContext context;
  ParamListInfo parameters;
  ::QueryEnvironment* environment;
  DestReceiver* receiver;
  QueryCompletion* completion;
};
using UtilityStage = void (*)(UtilityCall);

}  // namespace mpp
