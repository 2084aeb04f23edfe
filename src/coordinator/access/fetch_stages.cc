#include "coordinator/access/fetch_stages.h"

#include "coordinator/access/prefetch/plan_effects.h"
#include "coordinator/access/prefetch/row_prefetch.h"
#include "coordinator/query/executor/engine_scan.h"
#include "coordinator/query/executor/rescans.h"
#include "postgres/cursor_failures.h"

extern "C" {
#include "access/xact.h"
#include "tcop/pquery.h"
}

namespace mpp {
namespace {

bool is_active_portal_query(const QueryDesc* query) {
  return ActivePortal != nullptr && ActivePortal->queryDesc == query;
}

}  // namespace

void prepare_fetch(ExecutorRunCall call) {
  PlanState* root = call.query->planstate;
  const bool has_limit = call.row_limit != 0;
  if (ScanDirectionIsNoMovement(call.direction)) return;
  if (EngineScan* scan = find_engine_scan(root); scan != nullptr && !has_limit)
    scan->expect_all_rows();
  if (is_active_portal_query(call.query))
    start_cursor_fetch(root, has_limit && !call.query->already_executed);
  install_row_prefetch(call.query, !has_limit);
}

void track_fetch_failure(ExecutorRunCall call, ExecutorRunStage next_stage) {
  track_cursor_fetch(
      is_active_portal_query(call.query) ? ActivePortal->createSubid : GetCurrentSubTransactionId(),
      [&] { next_stage(call); });
}

void track_plan_run(ExecutorRunCall call, ExecutorRunStage next_stage) {
  const auto find_effect = [&] { return find_plan_effect(call.query->planstate); };
  track_statement_run(call.query->snapshot, [&] { next_stage(call); }, find_effect);
}

}  // namespace mpp
