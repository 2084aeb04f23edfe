#include "coordinator/derived_catalog/write_protection.h"

#include "coordinator/catalog/extension.h"
#include "coordinator/derived_catalog/storage_table.h"

extern "C" {
#include "catalog/dependency.h"
#include "catalog/namespace.h"
#include "catalog/pg_class.h"
#include "replication/logicalworker.h"
#include "utils/acl.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// A superuser may have created further tables in the schema mpp.
bool is_internal_table(Oid relation_oid) {
  return is_storage_table(relation_oid) ||
         (get_rel_namespace(relation_oid) == find_extension_schema() &&
          getExtensionOfObject(RelationRelationId, relation_oid) != InvalidOid);
}

void refuse_table(Oid table_oid) {
  aclcheck_error(ACLCHECK_NO_PRIV, OBJECT_TABLE, get_rel_name(table_oid));
}

}  // namespace

bool check_internal_writes(const List* permissions, bool should_report_error) {
  foreach_node(RTEPermissionInfo, permission, permissions) {
    if ((permission->requiredPerms & ~ACL_SELECT) == 0 ||
        superuser_arg(OidIsValid(permission->checkAsUser) ? permission->checkAsUser
                                                          : GetUserId()) ||
        !is_internal_table(permission->relid))
      continue;
    if (should_report_error) refuse_table(permission->relid);
    return false;
  }
  return true;
}

void check_internal_access(ObjectAccessType access, Oid object_oid) {
  if (access == OAT_TRUNCATE && is_internal_table(object_oid) && !superuser())
    refuse_table(object_oid);
  // A subscription finds each table by its qualified name. The tables in mpp have triggers instead,
  // because a trigger of a subscribed table may call a function of that schema.
  if (access == OAT_NAMESPACE_SEARCH && IsLogicalWorker() &&
      object_oid == get_namespace_oid(kStorageSchemaName, true) && !superuser())
    aclcheck_error(ACLCHECK_NO_PRIV, OBJECT_SCHEMA, kStorageSchemaName);
}

}  // namespace mpp
