#include "coordinator/catalog/extension.h"

#include "coordinator/catalog/table_descriptor.h"

extern "C" {
#include "access/xact.h"
#include "commands/defrem.h"
#include "commands/extension.h"
}

namespace mpp {

bool is_extension_installed() { return OidIsValid(get_table_am_oid(kAccessMethodName, true)); }

void ensure_extension_exists() {
  if (is_extension_installed()) return;
  if (!superuser()) {
    ereport(ERROR, errcode(ERRCODE_UNDEFINED_OBJECT),
            errmsg("access method \"mpp\" does not exist in this database"),
            errhint("Have a superuser run CREATE EXTENSION pg_mpp, or use USING heap."));
  }
  CreateExtensionStmt* statement = makeNode(CreateExtensionStmt);
  statement->extname = pstrdup("pg_mpp");
  CreateExtension(make_parsestate(nullptr), statement);
  CommandCounterIncrement();
}

}  // namespace mpp
