#include "coordinator/query/analysis/domain_checks.h"

extern "C" {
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

}  // namespace mpp
