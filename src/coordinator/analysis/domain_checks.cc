#include "coordinator/analysis/domain_checks.h"

#include "postgres/nested_types.h"

extern "C" {
#include "access/transam.h"
#include "catalog/pg_type.h"
#include "utils/lsyscache.h"
#include "utils/typcache.h"
}

namespace mpp {

List* list_domain_checks(Oid type_oid) {
  return call_postgres([&] {
    check_stack_depth();
    List* checks = NIL;
    if (get_typtype(type_oid) != TYPTYPE_DOMAIN) return checks;
    // The memory context's reset callback reads the reference.
    auto* reference = palloc_object(DomainConstraintRef);
    InitDomainConstraintRef(type_oid, reference, CurrentMemoryContext, false);
    foreach_node(DomainConstraintState, constraint, reference->constraints) {
      if (constraint->check_expr != nullptr) checks = lappend(checks, constraint->check_expr);
    }
    return checks;
  });
}

List* list_nested_domain_checks(Oid type_oid) {
  if (type_oid < FirstNormalObjectId) return NIL;
  List* checks = NIL;
  const List* component_oids = call_postgres([&] { return list_nested_types(type_oid); });
  foreach_oid(component_oid, component_oids) {
    const List* component_checks = list_domain_checks(component_oid);
    checks = call_postgres([&] { return list_concat(checks, component_checks); });
  }
  return checks;
}

}  // namespace mpp
