#include "coordinator/failover/deferred_role_check.h"

#include <set>

#include "postgres/error_boundary.h"

extern "C" {
#include "storage/fd.h"
#include "storage/proc.h"
#include "storage/procarray.h"
#include "utils/acl.h"
}

namespace mpp {
namespace {

// The name of each file begins with the exporter's process number, in hexadecimal.
constexpr char kSnapshotDirectory[] = "pg_snapshots";

std::set<Oid> unchecked_role_oids;

}  // namespace

bool may_import_snapshot() {
  bool has_exporter = false;
  DIR* directory = AllocateDir(kSnapshotDirectory);
  while (const dirent* entry = ReadDir(directory, kSnapshotDirectory)) {
    if (entry->d_name[0] == '.') continue;
    const PGPROC* exporter =
        ProcNumberGetProc(static_cast<ProcNumber>(strtol(entry->d_name, nullptr, 16)));
    has_exporter |= exporter != nullptr && exporter != MyProc &&
                    exporter->roleId == MyProc->roleId && exporter->databaseId == MyDatabaseId;
  }
  FreeDir(directory);
  return has_exporter;
}

void defer_role_check(const char* role_name) {
  if (const Oid role_oid = get_role_oid(role_name, true); OidIsValid(role_oid))
    call_cpp([&] { unchecked_role_oids.insert(role_oid); });
}

void run_deferred_role_check() {
  const Oid role_oid = GetCurrentRoleId();
  if (!unchecked_role_oids.contains(role_oid)) return;
  if (!call_postgres([&] {
        return GetUserNameFromId(role_oid, true) != nullptr &&
               member_can_set_role(GetSessionUserId(), role_oid);
      })) {
    throw Error(sqlstate::kInsufficientPrivilege,
                fmt::format("the session's role with OID {} has been dropped or revoked", role_oid),
                {}, "Run SET ROLE NONE.");
  }
  unchecked_role_oids.erase(role_oid);
}

}  // namespace mpp
