#include "datanode/superuser_password.h"

#include "datanode/worker.h"
#include "postgres/error_boundary.h"
#include "postgres/superuser.h"

extern "C" {
#include "access/xact.h"
#include "catalog/pg_authid.h"
#include "commands/user.h"
#include "nodes/makefuncs.h"
#include "utils/snapmgr.h"
}

namespace mpp {

void store_superuser_password(const std::string& verifier) {
  run_in_transaction([&] {
    if (read_superuser_password() == verifier) return;
    call_postgres([&] {
      AlterRoleStmt* statement = makeNode(AlterRoleStmt);
      statement->role = makeNode(RoleSpec);
      statement->role->rolename = GetUserNameFromId(BOOTSTRAP_SUPERUSERID, false);
      String* value = verifier.empty() ? nullptr : makeString(pstrdup(verifier.c_str()));
      statement->options =
          lappend(NIL, makeDefElem(pstrdup("password"), reinterpret_cast<Node*>(value), -1));
      PushActiveSnapshot(GetTransactionSnapshot());
      AlterRole(make_parsestate(nullptr), statement);
      PopActiveSnapshot();
      // A crash must not make the previous password valid again.
      ForceSyncCommit();
    });
  });
}

}  // namespace mpp
