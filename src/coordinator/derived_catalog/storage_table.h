#pragma once

// The hidden table that holds the rows of a derived table. Functions throw Error or PostgresError.

#include <string>
#include <vector>

#include "coordinator/catalog/placement_labels.h"

namespace mpp {

// pg_dump omits a schema with this prefix. No role has the USAGE privilege on it.
inline constexpr char kStorageSchemaName[] = "pg_mpp_derived";

struct StorageTableColumn {
  std::string name;
  // A domain is stored as its base type.
  Oid type_oid = InvalidOid;
  int32_t type_modifier = -1;
  Oid collation_oid = InvalidOid;
};

struct StorageDefinition {
  std::vector<StorageTableColumn> columns;
  // Column `index` has the number `index + 1`. The creator calls check_placement() on the result.
  PlacementLabels placement;
};

// C-style code.
bool is_storage_table(Oid relation_oid);

// Creates a table that is dropped with the relation `object_oid`, and only with it, and returns its
// oid.
Oid create_storage_table(Oid object_oid, const StorageDefinition& definition);
StorageDefinition describe_storage_table(Oid storage_oid);
StorageTableColumn describe_storage_column(Relation table, ColumnNumber column);
bool is_replicated_table(Oid table_oid);
// Drops each storage table that depends on the relation `object_oid`.
void drop_storage_tables(Oid object_oid);

// These handle the storage tables of the object other than `current_oid`, which builds have
// replaced. The second drops those that no other transaction has locked. Any role can make its own
// object depend on one, by a constant of type regclass. That table is only emptied, and only by a
// transaction that has written nothing before.
bool has_replaced_storage(Oid object_oid, Oid current_oid);
void drop_replaced_storage(Oid object_oid, Oid current_oid);

}  // namespace mpp
