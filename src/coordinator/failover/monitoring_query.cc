#include "coordinator/failover/monitoring_query.h"

#include <algorithm>
#include <string_view>

extern "C" {
#include "access/transam.h"
#include "catalog/catalog.h"
#include "catalog/pg_authid_d.h"
#include "catalog/pg_class_d.h"
#include "catalog/pg_proc_d.h"
#include "nodes/plannodes.h"
#include "utils/acl.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// The volatile functions that read or control the state of the server itself. Any other one may
// return data that a promotion undoes, as pg_xact_status, nextval and lo_get do.
constexpr std::string_view kMonitoringFunctionPrefixes[] = {"clock_timestamp",
                                                            "pg_backup_",
                                                            "pg_blocking_pids",
                                                            "pg_cancel_backend",
                                                            "pg_control_",
                                                            "pg_current_logfile",
                                                            "pg_current_wal_",
                                                            "pg_database_size",
                                                            "pg_drop_replication_slot",
                                                            "pg_get_",
                                                            "pg_is_",
                                                            "pg_last_wal_",
                                                            "pg_last_xact_replay_timestamp",
                                                            "pg_lock_status",
                                                            "pg_log_",
                                                            "pg_logical_emit_message",
                                                            "pg_ls_",
                                                            "pg_promote",
                                                            "pg_read_",
                                                            "pg_reload_conf",
                                                            "pg_rotate_logfile",
                                                            "pg_show_",
                                                            "pg_sleep",
                                                            "pg_stat_",
                                                            "pg_switch_wal",
                                                            "pg_terminate_backend",
                                                            "pg_wal_replay_",
                                                            "set_config"};

bool is_extension_function(Oid function_oid) {
  return std::string_view(get_namespace_name(get_func_namespace(function_oid))) == "mpp";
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

bool is_monitoring_function(Oid function_oid) {
  if (func_volatile(function_oid) != PROVOLATILE_VOLATILE || is_extension_function(function_oid))
    return true;
  const std::string_view name = get_func_name(function_oid);
  return name != "pg_get_sequence_data" &&
         std::ranges::any_of(kMonitoringFunctionPrefixes,
                             [&](std::string_view prefix) { return name.starts_with(prefix); });
}

bool may_run_query(Oid function_oid) {
  if (func_volatile(function_oid) == PROVOLATILE_VOLATILE) return false;
  if (function_oid >= FirstNormalObjectId) return !is_extension_function(function_oid);
  return std::string_view(get_func_name(function_oid)).find("_to_xml") != std::string_view::npos;
}

}  // namespace mpp
