#include "coordinator/failover/monitoring_query.h"

#include <string_view>

#include "coordinator/analysis/function_properties.h"
#include "coordinator/catalog/extension.h"

extern "C" {
#include "catalog/catalog.h"
#include "catalog/pg_authid_d.h"
#include "catalog/pg_class_d.h"
#include "nodes/plannodes.h"
#include "utils/acl.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

bool is_extension_function(Oid function_oid) {
  return get_func_namespace(function_oid) == find_extension_schema();
}

}  // namespace

bool is_status_query(const PlannedStmt& plan) {
  bool has_function = false;
  bool has_shared_catalog = false;
  foreach_node(RangeTblEntry, entry, plan.rtable) {
    has_function |= entry->rtekind == RTE_FUNCTION;
    if (entry->rtekind != RTE_RELATION || entry->relkind == RELKIND_VIEW) continue;
    if (!IsSharedRelation(entry->relid)) return false;
    has_shared_catalog = true;
  }
  return has_function || !has_shared_catalog;
}

bool is_monitoring_query(const PlannedStmt& plan) {
  return is_status_query(plan) && has_privs_of_role(GetUserId(), ROLE_PG_MONITOR);
}

// A promotion may undo the data that a volatile function such as pg_xact_status() returns.
bool is_monitoring_function(Oid function_oid) {
  return !call_cpp([&] { return analyze_function(function_oid).reads_volatile_data; }) ||
         is_extension_function(function_oid);
}

bool may_run_query(Oid function_oid) {
  return call_cpp([&] {
           const FunctionProperties properties = analyze_function(function_oid);
           // PostgreSQL lets even an immutable function run a query.
           return !properties.is_volatile() &&
                  (properties.may_run_query || properties.is_user_defined);
         }) &&
         !is_extension_function(function_oid);
}

}  // namespace mpp
