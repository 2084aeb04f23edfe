#pragma once

// Reads system catalogs in a given snapshot, which the system caches cannot. A null snapshot
// selects the latest rows. Functions throw PostgresError.

#include <absl/functional/function_ref.h>

#include <string>

#include "postgres/postgres_objects.h"

extern "C" {
#include "access/htup_details.h"
}

namespace mpp {

// Returns the fixed-length columns of `row`, as a FormData struct.
template <typename Form>
const Form& get_form(HeapTuple row) {
  return *static_cast<const Form*>(GETSTRUCT(row));
}

// Copies of the rows whose `key_column`, the first of the index, is `oid`.
class CatalogRows {
 public:
  CatalogRows(Oid catalog_oid, Oid index_oid, AttrNumber key_column, Oid oid, Snapshot snapshot);

  [[nodiscard]] auto begin() const { return rows_.begin(); }
  [[nodiscard]] auto end() const { return rows_.end(); }
  // Returns null if there is no row.
  [[nodiscard]] HeapTuple find_first() const { return rows_.empty() ? nullptr : rows_.front(); }
  // Returns the content of a variable-length column without its length word; empty for NULL.
  [[nodiscard]] std::string read_bytes(HeapTuple row, AttrNumber column) const;

 private:
  OpenRelation catalog_;
  std::vector<HeapTuple> rows_;
};

// Visits all rows of a catalog. Each is valid only during its call.
void visit_catalog_rows(Oid catalog_oid, Snapshot snapshot,
                        absl::FunctionRef<void(HeapTuple)> visit);
// The same for the latest rows. Does not keep the catalog's lock until the transaction ends.
void visit_latest_catalog_rows(Oid catalog_oid, absl::FunctionRef<void(HeapTuple)> visit);

// Returns null if `snapshot` lacks the relation.
const FormData_pg_class* find_relation_row(Oid relation_oid, Snapshot snapshot);
// Includes the system columns and the dropped ones.
CatalogRows read_attribute_rows(Oid relation_oid, Snapshot snapshot);

}  // namespace mpp
