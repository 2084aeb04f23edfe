// mpp.create_snapshot(), mpp.drop_snapshot(), and the function behind the view mpp.snapshots.

#include "coordinator/cluster/session/retained_snapshots.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/session/view_rows.h"
#include "coordinator/time_travel/automatic_snapshots.h"
#include "coordinator/time_travel/partition_reads.h"
#include "coordinator/time_travel/retired_storages.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/snapmgr.h"
}

namespace mpp {
namespace {

// Checks that the session may change a snapshot, and returns the argument `name`. Uses ereport.
const char* prepare_snapshot_change(FunctionCallInfo fcinfo, const char* function_name) {
  if (get_node_role() != NodeRole::kCoordinator) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("%s can run only on the coordinator", function_name));
  }
  PreventCommandIfReadOnly(function_name);
  PreventCommandIfParallelMode(function_name);
  if (PG_ARGISNULL(0)) {
    ereport(ERROR, errcode(ERRCODE_NULL_VALUE_NOT_ALLOWED),
            errmsg("snapshot name must not be null"));
  }
  return TextDatumGetCString(PG_GETARG_DATUM(0));
}

// A DistributedSnapshot cannot see a part of a transaction, so it omits the caller's writes. A
// consumer of changes needs exactly that at REPEATABLE READ, where it stores what it has read and
// then retains the snapshot of that read. At READ COMMITTED, it would skip concurrent commits.
void check_own_writes(const char* name) {
  if (make_read_context(GetActiveSnapshot()).gxid == kInvalidGxid) return;
  if (!IsolationUsesXactSnapshot()) {
    throw Error(
        sqlstate::kObjectNotInPrerequisiteState,
        fmt::format("cannot create snapshot \"{}\" after its READ COMMITTED transaction has "
                    "changed or locked rows of distributed tables",
                    name),
        "A snapshot contains only committed changes.",
        "Commit first. To retain the state before the transaction's changes, use "
        "REPEATABLE READ.");
  }
  call_postgres([&] {
    ereport(NOTICE,
            errmsg("snapshot \"%s\" does not contain the changes of this transaction", name));
  });
}

void check_owner(const SnapshotEntry& entry) {
  if (!call_postgres([&] { return has_privs_of_role(GetUserId(), entry.owner_oid); }))
    throw_error(sqlstate::kInsufficientPrivilege, "must be owner of snapshot \"{}\"",
                entry.key.name);
}

void write_named_snapshots(RowWriter write_row) {
  for (const SnapshotEntry& entry :
       list_retained_snapshots(SnapshotKind::kNamed, GetActiveSnapshot())) {
    write_row({make_text(entry.key.name), ObjectIdGetDatum(entry.owner_oid),
               make_timestamp(entry.creation_time), make_snapshot_text(entry.snapshot)});
  }
}

}  // namespace
}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_create_snapshot);
Datum mpp_create_snapshot(PG_FUNCTION_ARGS) {
  const char* name = mpp::prepare_snapshot_change(fcinfo, "mpp.create_snapshot()");
  mpp::call_cpp([&] {
    const mpp::SnapshotKey key = mpp::make_named_snapshot_key(name);
    mpp::check_name_is_unreserved(key.name);
    mpp::check_own_writes(name);
    mpp::create_retained_snapshot(key, GetActiveSnapshot());
    mpp::check_partition_reads(GetActiveSnapshot());
  });
  PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(mpp_drop_snapshot);
Datum mpp_drop_snapshot(PG_FUNCTION_ARGS) {
  const char* name = mpp::prepare_snapshot_change(fcinfo, "mpp.drop_snapshot()");
  mpp::call_cpp([&] {
    mpp::drop_retained_snapshot(mpp::make_named_snapshot_key(name), mpp::check_owner);
    mpp::delete_expired_storage_records();
  });
  PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(mpp_get_snapshots);
Datum mpp_get_snapshots(PG_FUNCTION_ARGS) {
  return mpp::return_rows(fcinfo, mpp::write_named_snapshots);
}
}
