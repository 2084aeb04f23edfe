#include "coordinator/catalog/extension.h"

#include "coordinator/catalog/table_descriptor.h"

extern "C" {
#include "access/htup_details.h"
#include "access/xact.h"
#include "catalog/pg_am.h"
#include "commands/defrem.h"
#include "commands/extension.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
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

// Only a superuser can create an access method.
Oid find_extension_schema() {
  HeapTuple tuple = SearchSysCache1(AMNAME, CStringGetDatum(kAccessMethodName));
  if (tuple == nullptr) return InvalidOid;
  const Oid handler_oid = static_cast<Form_pg_am>(GETSTRUCT(tuple))->amhandler;
  ReleaseSysCache(tuple);
  return get_func_namespace(handler_oid);
}

Oid find_internal_table(const char* name) {
  const Oid schema_oid = find_extension_schema();
  return schema_oid == InvalidOid ? InvalidOid : get_relname_relid(name, schema_oid);
}

}  // namespace mpp
