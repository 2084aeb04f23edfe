#include "postgres/nested_types.h"

extern "C" {
#include "access/htup_details.h"
#include "catalog/pg_type.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {

List* list_nested_types(Oid type_oid) {
  List* oids = lappend_oid(NIL, type_oid);
  const auto add_type = [&](Oid oid) {
    if (oid != InvalidOid) oids = list_append_unique_oid(oids, oid);
  };
  // The loop also visits the elements that it appends.
  foreach_oid(oid, oids) {
    HeapTuple tuple = SearchSysCacheCopy1(TYPEOID, ObjectIdGetDatum(oid));
    if (tuple == nullptr) continue;
    const auto* type = reinterpret_cast<Form_pg_type>(GETSTRUCT(tuple));
    add_type(type->typbasetype);
    add_type(get_element_type(oid));
    if (type->typtype == TYPTYPE_RANGE) add_type(get_range_subtype(oid));
    if (type->typtype == TYPTYPE_MULTIRANGE) add_type(get_multirange_range(oid));
    // Unlike the type cache, the system cache takes no lock on the table of a row type.
    for (AttrNumber number = 1; get_attname(type->typrelid, number, true) != nullptr; ++number) {
      add_type(get_atttype(type->typrelid, number));
    }
  }
  return oids;
}

}  // namespace mpp
