#pragma once

// Follows one utility statement and its subcommands. PostgreSQL reports each object that it
// creates, alters or drops; finish() then makes the nodes' storage agree with the catalog. All
// methods throw Error or PostgresError.

#include <map>
#include <set>
#include <vector>

#include "coordinator/ddl/placement_options.h"
#include "storage/schema.h"

extern "C" {
#include "catalog/objectaddress.h"
}

namespace mpp {

class DdlStatement {
 public:
  // The next table with this name that PostgreSQL creates gets the placement of `source_oid`, if
  // that is valid, and then the options.
  void expect_table(std::string name, PlacementOptions options, Oid source_oid);
  // Sets the sort order of that table, unless its options have one.
  void set_default_order(std::vector<ColumnNumber> columns) {
    if (expected_table_) expected_table_->default_order = std::move(columns);
  }
  void change_placement(Oid table_oid, bool includes_partitions, const PlacementOptions& options);

  // `catalog_oid` is the system catalog in which an object was created or altered.
  void note_catalog_change(Oid catalog_oid, Oid object_oid);
  void note_created_relation(Oid relation_oid);
  void note_altered_column(Oid relation_oid);
  void note_attached_partition(Oid table_oid) { table_changes_.try_emplace(table_oid); }
  // See ValidationScope.
  std::vector<Oid> take_unchecked_keys();
  void finish();

 private:
  struct ExpectedTable {
    std::string name;
    PlacementOptions options;
    Oid source_oid = InvalidOid;
    std::vector<ColumnNumber> default_order;
  };

  struct TableChange {
    PlacementOptions options;
    // Has no rows, unless an event trigger has written some.
    bool is_new = false;
    bool has_new_key = false;
    // PostgreSQL has copied the rows into a storage that has all current keys.
    bool is_rewritten = false;
    bool was_distributed = false;
    bool has_new_persistence = false;
    // ALTER COLUMN TYPE creates these keys anew, although the rows already satisfy them.
    std::vector<UniqueKey> old_keys;
    // The columns before the statement first altered one of them.
    std::vector<ColumnSchema> old_columns;
  };

  void note_created_table(Relation table);
  void note_old_keys(Relation table);
  [[nodiscard]] bool has_widened_column(Oid table_oid) const;
  void inspect_new_index(Oid index_oid);
  static void inspect_altered_index(Oid index_oid);
  static void apply_change(Relation table, const TableChange& change);

  std::optional<ExpectedTable> expected_table_;
  std::vector<Oid> new_index_oids_;
  size_t taken_index_count_ = 0;
  // The objects that were created or altered, by system catalog.
  std::map<Oid, std::set<Oid>> changed_objects_;
  std::map<Oid, TableChange> table_changes_;
  bool may_publish_table_ = false;
};

// Prepares the relation that PostgreSQL has just created, if it is the target of a rewrite.
void prepare_transient_table(Oid relation_oid);

// Releases what depends on a relation, column or database that PostgreSQL is about to drop.
void prepare_object_drop(const ObjectAddress& object);

// Sets a label of the provider "mpp", and moves the rows accordingly. `label` is null to remove it.
void apply_security_label(const ObjectAddress& object, const char* label);

}  // namespace mpp
