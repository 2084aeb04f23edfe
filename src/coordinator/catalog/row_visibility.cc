#include "coordinator/catalog/row_visibility.h"

extern "C" {
#include "access/relation.h"
#include "nodes/execnodes.h"
#include "utils/acl.h"
#include "utils/rel.h"
#include "utils/rls.h"
}

namespace mpp {
namespace {

bool has_relation(const EState& executor, bool (*predicate)(Relation)) {
  foreach_node(RTEPermissionInfo, permission, executor.es_rteperminfos) {
    Relation relation = try_relation_open(permission->relid, AccessShareLock);
    // The transaction has dropped the view of an open cursor, which may have been a barrier.
    if (relation == nullptr) return true;
    const bool is_match = predicate(relation);
    relation_close(relation, NoLock);
    if (is_match) return true;
  }
  return false;
}

}  // namespace

bool can_read_all_rows(Oid relation_oid) {
  bool is_missing = false;
  return pg_class_aclcheck_ext(relation_oid, GetUserId(), ACL_SELECT, &is_missing) == ACLCHECK_OK &&
         check_enable_rls(relation_oid, InvalidOid, true) != RLS_ENABLED;
}

bool can_role_read_table(Oid role_oid, Relation table) {
  return has_privs_of_role(role_oid, table->rd_rel->relowner) ||
         (pg_class_aclcheck(table->rd_id, role_oid, ACL_SELECT) == ACLCHECK_OK &&
          (!table->rd_rel->relrowsecurity || has_bypassrls_privilege(role_oid)));
}

bool has_row_barrier(const EState& executor) {
  return has_relation(executor, [](Relation relation) -> bool {
    return relation->rd_rel->relrowsecurity ||
           (relation->rd_rel->relkind == RELKIND_VIEW && RelationIsSecurityView(relation)) ||
           (relation->rd_rel->relkind == RELKIND_MATVIEW &&
            !has_privs_of_role(GetUserId(), relation->rd_rel->relowner));
  });
}

bool has_stored_expressions(const EState& executor) {
  return executor.es_plannedstmt->commandType != CMD_SELECT ||
         executor.es_plannedstmt->hasModifyingCTE || has_relation(executor, [](Relation relation) {
           return relation->rd_rel->relrowsecurity || relation->rd_rel->relhasrules;
         });
}

}  // namespace mpp
