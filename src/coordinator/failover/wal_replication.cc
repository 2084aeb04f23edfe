#include "coordinator/failover/wal_replication.h"

#include <libpq-fe.h>

#include <csignal>

#include "datanode/worker.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xlogrecovery.h"
#include "nodes/makefuncs.h"
#include "utils/guc.h"
}

namespace mpp {
std::string get_partner_parameter(std::string_view name) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(
      PQconninfoParse(PrimaryConnInfo, nullptr), PQconninfoFree);
  for (auto* option = options.get(); option != nullptr && option->keyword != nullptr; ++option) {
    if (option->val != nullptr && option->keyword == name) {
      return option->val;
    }
  }
  throw_error(sqlstate::kInvalidParameterValue, "primary_conninfo has no {}", name);
}

void alter_system_setting(const char* name, const std::string& value) {
  run_in_transaction([&] {
    call_postgres([&] {
      SetConfigOption("allow_alter_system", "on", PGC_SIGHUP, PGC_S_OVERRIDE);
      VariableSetStmt assignment{.type = T_VariableSetStmt,
                                 .kind = VAR_SET_VALUE,
                                 .name = pstrdup(name),
                                 .args = lappend(NIL, makeStringConst(pstrdup(value.c_str()), -1))};
      AlterSystemStmt statement{.type = T_AlterSystemStmt, .setstmt = &assignment};
      AlterSystemSetConfigFile(&statement);
    });
  });
  kill(PostmasterPid, SIGHUP);
  call_postgres([] { ProcessConfigFile(PGC_SIGHUP); });
}

}  // namespace mpp
