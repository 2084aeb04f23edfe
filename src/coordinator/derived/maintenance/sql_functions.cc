// mpp.advance_view(), mpp.fold_view(), and the functions behind the view mpp.incremental_views.

#include "coordinator/catalog/table_size.h"
#include "coordinator/cluster/session/view_rows.h"
#include "coordinator/derived/maintenance/change_counts.h"
#include "coordinator/derived/maintenance/maintenance.h"
#include "coordinator/derived_catalog/derived_activity.h"
#include "coordinator/derived_catalog/derived_lookup.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "catalog/objectaddress.h"
#include "catalog/pg_authid_d.h"
#include "postgres/restricted_role_scope.h"
#include "storage/lmgr.h"
#include "utils/acl.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// Checks that the session may maintain the argument `name`, and returns it. Uses ereport.
Oid check_maintained_table(FunctionCallInfo fcinfo, const char* function_name) {
  PreventCommandIfReadOnly(function_name);
  PreventCommandIfParallelMode(function_name);
  const Oid object_oid = PG_GETARG_OID(0);
  const char* name = get_rel_name(object_oid);
  if (name == nullptr) {
    ereport(ERROR, errcode(ERRCODE_UNDEFINED_TABLE),
            errmsg("relation with OID %u does not exist", object_oid));
  }
  if (!call_cpp([&] { return is_derived_table(object_oid); })) {
    ereport(ERROR, errcode(ERRCODE_WRONG_OBJECT_TYPE),
            errmsg("\"%s\" is neither a copy nor an incremental view", name));
  }
  if (!object_ownercheck(RelationRelationId, object_oid, GetUserId()))
    aclcheck_error(ACLCHECK_NOT_OWNER, get_relkind_objtype(get_rel_relkind(object_oid)), name);
  return object_oid;
}

// An error message or a count can reveal rows.
bool may_inspect(const DerivedTable& table) {
  return call_postgres([&] {
    return has_privs_of_role(GetUserId(), table.owner_oid) ||
           has_privs_of_role(GetUserId(), ROLE_PG_READ_ALL_STATS);
  });
}

const char* get_state_name(const DerivedTable& table, bool is_usable) {
  if (!is_usable) return "invalid";
  return table.last_error.empty() ? "valid" : "suspended";
}

void write_derived_tables(RowWriter write_row) {
  for (const DerivedTable& table : list_derived_tables(GetActiveSnapshot())) {
    const std::optional<UnusableReason> reason = find_unusable_reason(table, GetActiveSnapshot());
    const std::string& error = reason && table.last_error.empty() ? reason->text : table.last_error;
    write_row({ObjectIdGetDatum(table.object_oid),
               make_text(table.kind == DerivedKind::kCopy ? "copy" : "view"),
               make_text(get_state_name(table, !reason)),
               table.is_valid ? make_timestamp(table.base_time) : std::nullopt,
               table.is_valid ? make_snapshot_text(table.base) : std::nullopt,
               UInt64GetDatum(get_derived_activity(table.object_oid).use_count),
               may_inspect(table) ? make_text(error) : std::nullopt});
  }
}

// Called from C-style code. Returns NULL unless the argument is a usable derived table that the
// user may inspect.
Datum return_measurement(FunctionCallInfo fcinfo, uint64_t (*measure)(const DerivedTable&)) {
  return call_cpp([&] {
    const auto table = find_derived_table(PG_GETARG_OID(0), GetActiveSnapshot());
    if (!table || !may_inspect(*table) || find_unusable_reason(*table, GetActiveSnapshot()))
      PG_RETURN_NULL();
    const RestrictedRoleScope scope(table->owner_oid, UserCode::kRefused);
    return UInt64GetDatum(measure(*table));
  });
}

}  // namespace
}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_advance_view);
Datum mpp_advance_view(PG_FUNCTION_ARGS) {
  const Oid object_oid = mpp::check_maintained_table(fcinfo, "mpp.advance_view()");
  mpp::call_cpp([&] { mpp::advance_derived_table(object_oid); });
  PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(mpp_fold_view);
Datum mpp_fold_view(PG_FUNCTION_ARGS) {
  const Oid object_oid = mpp::check_maintained_table(fcinfo, "mpp.fold_view()");
  mpp::call_cpp([&] { mpp::fold_derived_table(object_oid, mpp::FoldExtent::kAllGroups); });
  PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(mpp_get_incremental_views);
Datum mpp_get_incremental_views(PG_FUNCTION_ARGS) {
  return mpp::return_rows(fcinfo, mpp::write_derived_tables);
}

PG_FUNCTION_INFO_V1(mpp_get_pending_row_count);
Datum mpp_get_pending_row_count(PG_FUNCTION_ARGS) {
  return mpp::return_measurement(fcinfo, mpp::count_pending_rows);
}

PG_FUNCTION_INFO_V1(mpp_get_derived_table_size);
Datum mpp_get_derived_table_size(PG_FUNCTION_ARGS) {
  return mpp::return_measurement(fcinfo, [](const mpp::DerivedTable& table) {
    return mpp::measure_table(mpp::OpenRelation(table.storage_oid).get()).byte_count;
  });
}
}
