#pragma once

// A copy of a table's catalog entries, which can outlive them. Functions throw Error or
// PostgresError.

#include <optional>
#include <string>
#include <vector>

#include "coordinator/catalog/placement_labels.h"
#include "coordinator/cluster/session/retained_snapshots.h"

extern "C" {
#include "utils/snapshot.h"
}

namespace mpp {

// These structs are stored in mpp.retired_storages; append new fields last.
struct ColumnDefinition {
  std::string name;
  // InvalidOid for a dropped column.
  Oid type_oid = InvalidOid;
  int32_t type_modifier = -1;
  Oid collation_oid = InvalidOid;
  // See describe_type_layout().
  std::vector<Oid> type_layout;
  // The value of attgenerated.
  uint8_t generation_kind = 0;
  // The default or generation expression as a pg_node_tree, or empty.
  std::string expression;
  // The bytes of attmissingval, or empty.
  std::string missing_array;
  // From cluster version 7: the type modifiers of the fields in `type_layout`.
  std::optional<std::vector<int32_t>> field_modifiers;
};

// A NOT NULL, CHECK, PRIMARY KEY or UNIQUE constraint.
struct ConstraintDefinition {
  std::string name;
  // The value of contype.
  uint8_t kind = 0;
  std::vector<ColumnNumber> columns;
  // A pg_node_tree, for CHECK.
  std::string expression;
  bool are_nulls_distinct = true;
  // A plain constraint holds in every snapshot whose xmin exceeds this id.
  Gxid creator_gxid = kInvalidGxid;
  // From cluster version 7.
  bool is_validated = true;
  bool is_enforced = true;
  bool is_deferrable = false;
  bool is_deferred = false;
  // The last column of the key is WITHOUT OVERLAPS.
  bool has_period = false;
  bool is_inherited_by_children = true;
  // Those of INCLUDE.
  std::vector<ColumnNumber> included_columns;

  [[nodiscard]] bool is_plain() const { return is_validated && !is_deferrable && !has_period; }
};

struct TableDefinition {
  std::string schema_name;
  std::string table_name;
  Oid owner_oid = InvalidOid;
  // By attribute number minus one.
  std::vector<ColumnDefinition> columns;
  std::vector<ConstraintDefinition> constraints;
  PlacementLabels placement;
  // From cluster version 7: the table's objects that this struct lacks, such as `index "by_day"`.
  std::vector<std::string> omitted_objects;
};

// Sets only the names and the owner.
TableDefinition describe_table_identity(const FormData_pg_class& table);

// Reads the catalog in `snapshot`, except for the placement, which is the current one. Returns
// nullopt for a table that `snapshot` lacks, and for an unpopulated materialized view.
std::optional<TableDefinition> read_table_definition(Oid table_oid, Snapshot snapshot);

// Returns the bytes of a record that every server of the cluster can read.
std::string serialize_definition(TableDefinition definition);

// Returns why the column's stored values cannot be read in `past`, or nullopt. Once no table uses a
// type, PostgreSQL allows changes to it that those values contradict.
std::optional<std::string> describe_type_change(const ColumnDefinition& column,
                                                const RetainedSnapshot& past);

// Returns nullopt for NULL. Precondition: describe_type_change() finds no change.
std::optional<Datum> decode_missing_value(const ColumnDefinition& column);

// Returns the name of a domain that `type_oid` is or contains, and that has a constraint which may
// be newer than `past`, or else nullptr.
const char* find_domain_constrained_since(Oid type_oid, const RetainedSnapshot& past);

}  // namespace mpp
