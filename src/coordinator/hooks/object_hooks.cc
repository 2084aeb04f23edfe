// The stages of a function call and of an access to a catalog object.

#include <utility>

#include "coordinator/access/page_functions.h"
#include "coordinator/access/size_functions.h"
#include "coordinator/analysis/function_properties.h"
#include "coordinator/analysis/user_code_check.h"
#include "coordinator/ddl/dump_restore.h"
#include "coordinator/ddl/utility_statement.h"
#include "coordinator/derived/copy_ddl/copy_statements.h"
#include "coordinator/derived_catalog/write_protection.h"
#include "coordinator/failover/replay_wait.h"
#include "coordinator/failover/result_gate.h"
#include "coordinator/hooks/hooks.h"
#include "coordinator/query/changes/time_travel.h"
#include "coordinator/query/executor/rescans.h"
#include "coordinator/query/planning/change_view_dependencies.h"
#include "coordinator/query/planning/late_renames.h"
#include "coordinator/query/planning/repeated_functions.h"
#include "coordinator/time_travel/retired_storages.h"
#include "coordinator/write/foreign_commits.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "catalog/pg_rewrite_d.h"
}

namespace mpp {
namespace {

// The hooks of the libraries that were loaded earlier. Each may be null.
struct {
  needs_fmgr_hook_type needs_function_hook;
  fmgr_hook_type observe_function;
  object_access_hook_type observe_object;
} previous_hooks;

bool needs_function_hook(Oid function_oid) {
  note_foreign_data_handler(function_oid);
  return is_tracked_function(function_oid) ||
         (previous_hooks.needs_function_hook != nullptr &&
          previous_hooks.needs_function_hook(function_oid)) ||
         may_call_size_function(function_oid) || is_repeated_function(function_oid) ||
         is_page_function(function_oid);
}

void observe_function(FmgrHookEventType event, FmgrInfo* function, Datum* hook_state) {
  call_if_set(previous_hooks.observe_function, event, function, hook_state);
  track_page_function(event, *function);
  track_function_call(event);
}

void observe_object(ObjectAccessType access, Oid class_oid, Oid object_oid, int column_number,
                    void* argument) {
  call_if_set(previous_hooks.observe_object, access, class_oid, object_oid, column_number,
              argument);
  if (access == OAT_FUNCTION_EXECUTE) {
    check_user_code(object_oid);
    request_function_confirmation(object_oid);
    note_function_initialization(object_oid);
    note_random_seed(object_oid);
    prevent_past_writes();
  }
  if (access == OAT_NAMESPACE_SEARCH) {
    await_replay_before_lookup();
    // The computation of the search path does not ask for errors, and would lose an invalidation.
    if (as<ObjectAccessNamespaceSearch>(argument)->ereport_on_violation)
      refresh_caches_for_lookup(object_oid);
  }
  check_internal_access(access, object_oid);
  note_object_access(access, class_oid, object_oid, column_number);
  if (access == OAT_POST_CREATE && class_oid == RewriteRelationId)
    replace_row_type_dependencies(object_oid);
  if (class_oid != RelationRelationId || column_number != 0) return;
  if (access == OAT_POST_CREATE) update_local_label(object_oid);
  if (access == OAT_DROP) call_cpp([&] { record_table_drop(object_oid); });
  note_derived_relation_access(access, object_oid);
}

}  // namespace

void install_object_hooks() {
  previous_hooks = {std::exchange(needs_fmgr_hook, needs_function_hook),
                    std::exchange(fmgr_hook, observe_function),
                    std::exchange(object_access_hook, observe_object)};
}

}  // namespace mpp
