#include "postgres/inheritors.h"

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "postgres/error_boundary.h"

extern "C" {
#include "catalog/pg_inherits.h"
#include "utils/lsyscache.h"
}

namespace mpp {

List* list_inheritors(Oid table_oid) {
  return call_cpp([&] {
    List* existing_oids = NIL;
    std::vector<Oid> oids{table_oid};
    absl::flat_hash_set<Oid> known_oids{table_oid};
    for (size_t index = 0; index < oids.size(); ++index) {
      const List* child_oids = call_postgres([&]() -> List* {
        // No invalidation is processed between this lookup and that of find_inheritance_children().
        if (get_rel_relkind(oids[index]) == '\0') return NIL;
        existing_oids = lappend_oid(existing_oids, oids[index]);
        return find_inheritance_children(oids[index], NoLock);
      });
      foreach_oid(child_oid, child_oids) {
        if (known_oids.insert(child_oid).second) oids.push_back(child_oid);
      }
    }
    return existing_oids;
  });
}

}  // namespace mpp
