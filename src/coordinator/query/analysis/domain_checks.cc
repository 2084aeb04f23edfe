#include "coordinator/query/analysis/domain_checks.h"

extern "C" {
#include "access/transam.h"
#include "catalog/pg_type.h"
#include "utils/lsyscache.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

// C-style code. The result may contain InvalidOid.
List* list_component_types(Oid type_oid) {
  const Oid base_oid = getBaseType(type_oid);
  List* oids = lappend_oid(NIL, get_element_type(base_oid));
  oids = lappend_oid(oids, get_range_subtype(base_oid));
  oids = lappend_oid(oids, get_multirange_range(base_oid));
  if (get_typtype(base_oid) != TYPTYPE_COMPOSITE) return oids;
  // Unlike the type cache, the system cache takes no lock on the table of a row type.
  const Oid relation_oid = get_typ_typrelid(base_oid);
  for (AttrNumber number = 1; get_attname(relation_oid, number, true) != nullptr; ++number) {
    oids = lappend_oid(oids, get_atttype(relation_oid, number));
  }
  return oids;
}

}  // namespace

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
  List* checks = list_domain_checks(type_oid);
  const List* component_oids = call_postgres([&] { return list_component_types(type_oid); });
  foreach_oid(component_oid, component_oids) {
    const List* component_checks = list_nested_domain_checks(component_oid);
    checks = call_postgres([&] { return list_concat(checks, component_checks); });
  }
  return checks;
}

}  // namespace mpp
