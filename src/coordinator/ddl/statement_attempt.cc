#include "coordinator/ddl/statement_attempt.h"

#include "postgres/error_boundary.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "catalog/pg_class.h"
#include "executor/spi.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
}

namespace mpp {

void alter_table(Oid table_oid, const char* action) {
  const char* name = quote_qualified_identifier(get_namespace_name(get_rel_namespace(table_oid)),
                                                get_rel_name(table_oid));
  const char* kind = get_rel_relkind(table_oid) == RELKIND_MATVIEW ? "MATERIALIZED VIEW" : "TABLE";
  const char* statement = psprintf("ALTER %s %s %s", kind, name, action);
  SPI_connect();
  if (SPI_execute(statement, false, 0) != SPI_OK_UTILITY) elog(ERROR, "%s failed", statement);
  SPI_finish();
}

const char* try_statement(UtilityCall call, UtilityStage next_stage, Oid table_oid,
                          const char* action) {
  call.is_read_only_tree = true;
  return call_cpp([&]() -> const char* {
    try {
      run_in_subtransaction([&] {
        call_postgres([&] {
          if (action != nullptr) alter_table(table_oid, action);
          next_stage(call);
        });
      });
      return nullptr;
    } catch (const PostgresError& error) {
      const std::string& code = error.get_info().sqlstate;
      if (code != sqlstate::kFeatureNotSupported && code != sqlstate::kOutOfMemory) throw;
      return call_postgres([&] { return pstrdup(error.get_info().message.c_str()); });
    }
  });
}

}  // namespace mpp
