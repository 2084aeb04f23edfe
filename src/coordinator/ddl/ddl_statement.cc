#include "coordinator/ddl/ddl_statement.h"

#include <algorithm>

#include "coordinator/access/table_storage.h"
#include "coordinator/catalog/checked_indexes.h"
#include "coordinator/catalog/logical_decoding.h"
#include "coordinator/catalog/storage_file.h"
#include "coordinator/cluster/session/retained_snapshots.h"
#include "coordinator/ddl/column_type_change.h"
#include "coordinator/ddl/placement_rules.h"
#include "coordinator/ddl/sort_order.h"
#include "coordinator/ddl/unlogged_tables.h"
#include "coordinator/derived_catalog/copy_definition.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "catalog/index.h"
#include "catalog/pg_constraint_d.h"
#include "catalog/pg_database_d.h"
#include "catalog/pg_extension_d.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_publication_d.h"
#include "catalog/pg_publication_namespace_d.h"
#include "catalog/pg_publication_rel_d.h"
#include "catalog/toasting.h"
#include "commands/defrem.h"
#include "commands/extension.h"
#include "commands/seclabel.h"
#include "commands/tablecmds.h"
#include "mb/pg_wchar.h"
#include "storage/bufmgr.h"
#include "storage/lmgr.h"
#include "utils/acl.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

constexpr std::string_view kWrongObjectType = "42809";

bool is_partitioned(Relation table) { return table->rd_rel->relkind == RELKIND_PARTITIONED_TABLE; }

// Returns '\0' if the relation does not exist.
char get_relation_kind(Oid relation_oid) {
  return call_postgres([&] { return get_rel_relkind(relation_oid); });
}

bool can_have_placement(char relation_kind) {
  return relation_kind == RELKIND_RELATION || relation_kind == RELKIND_MATVIEW ||
         relation_kind == RELKIND_PARTITIONED_TABLE;
}

PlacementLabels read_labels(Relation table) {
  return read_placement_labels(RelationGetRelid(table), RelationGetNumberOfAttributes(table));
}

// A partitioned table holds the placement of its future partitions.
void require_distributed_table(Relation table) {
  if (is_distributed_table(table) || is_partitioned(table)) return;
  throw Error(kWrongObjectType,
              fmt::format("\"{}\" is not a distributed table", RelationGetRelationName(table)), "",
              "The mpp options apply only to tables with USING mpp.");
}

// The checks that ALTER TABLE makes for each table and partition that it may rewrite. The caller
// must have opened the table once.
void check_placement_may_change(Relation table, const char* command_name) {
  call_postgres([&] {
    if (!object_ownercheck(RelationRelationId, RelationGetRelid(table), GetUserId())) {
      aclcheck_error(ACLCHECK_NOT_OWNER, get_relkind_objtype(table->rd_rel->relkind),
                     RelationGetRelationName(table));
    }
    CheckTableNotInUse(table, command_name);
  });
  require_distributed_table(table);
}

bool has_only_keys(Relation table, const std::vector<UniqueKey>& known_keys) {
  return std::ranges::all_of(describe_table(table)->schema.unique_keys, [&](const UniqueKey& key) {
    return std::ranges::any_of(known_keys, [&](const UniqueKey& known_key) {
      return known_key.columns == key.columns &&
             known_key.are_nulls_distinct == key.are_nulls_distinct;
    });
  });
}

void increment_command_counter() {
  call_postgres([] { CommandCounterIncrement(); });
}

// Rows that were placed by hash are a valid round-robin table. Every unique key contains the
// column, and is dropped with it.
void prepare_column_drop(Relation table, ColumnNumber column) {
  PlacementLabels labels = read_labels(table);
  if (std::ranges::count(labels.distribution_columns, column) == 0) return;
  if (!labels.is_derived_from_keys) {
    call_postgres([&] {
      ereport(NOTICE, errmsg("table \"%s\" becomes round-robin, because column \"%s\" is part of "
                             "its distribution key",
                             RelationGetRelationName(table), get_column_name(table, column)));
    });
  }
  write_placement_labels(table, {.order_by = std::move(labels.order_by)});
  increment_command_counter();
}

}  // namespace

void DdlStatement::expect_table(std::string name, PlacementOptions options, Oid source_oid) {
  expected_table_ = {std::move(name), std::move(options), source_oid};
}

void DdlStatement::change_placement(Oid table_oid, bool includes_partitions,
                                    const PlacementOptions& options) {
  const OpenRelation table(table_oid, AccessExclusiveLock);
  check_placement_may_change(table.get(), "ALTER TABLE");
  table_changes_[table_oid].options = options;
  if (!includes_partitions || !is_partitioned(table.get())) return;
  List* partitions =
      call_postgres([&] { return find_inheritance_children(table_oid, AccessExclusiveLock); });
  for (int index = 0; index < list_length(partitions); ++index) {
    change_placement(list_nth_oid(partitions, index), true, options);
  }
}

void DdlStatement::note_catalog_change(Oid catalog_oid, Oid object_oid) {
  changed_objects_[catalog_oid].insert(object_oid);
  constexpr Oid kCatalogOids[] = {RelationRelationId, InheritsRelationId, PublicationRelationId,
                                  PublicationRelRelationId, PublicationNamespaceRelationId};
  may_publish_table_ |= std::ranges::count(kCatalogOids, catalog_oid) != 0;
}

// The relation is in the relcache, but not yet visible in the catalog.
void DdlStatement::note_created_relation(Oid relation_oid) {
  const OpenRelation relation(relation_oid, NoLock);
  const char relation_kind = relation->rd_rel->relkind;
  if (relation_kind == RELKIND_INDEX) new_index_oids_.push_back(relation_oid);
  if (!can_have_placement(relation_kind)) return;
  if (is_distributed_table(relation.get()) && GetDatabaseEncoding() != PG_UTF8) {
    throw Error(sqlstate::kFeatureNotSupported,
                fmt::format("distributed tables need the database encoding UTF8, not {}",
                            GetDatabaseEncodingName()),
                "", "Create the database with ENCODING 'UTF8', or the table with USING heap.");
  }
  if (const Oid original_oid = relation->rd_rel->relrewrite; original_oid != InvalidOid) {
    TableChange& change = table_changes_[original_oid];
    change.is_rewritten = true;
    const OpenRelation original(original_oid, NoLock);
    change.was_distributed = is_distributed_table(original.get());
    change.has_new_persistence =
        relation->rd_rel->relpersistence != original->rd_rel->relpersistence;
  } else if (expected_table_ && expected_table_->name == RelationGetRelationName(relation.get())) {
    note_created_table(relation.get());
  }
}

// CREATE TABLE AS writes rows before the statement ends, so the labels are set now.
void DdlStatement::note_created_table(Relation table) {
  const ExpectedTable expected = *std::exchange(expected_table_, {});
  if (!expected.options.is_empty()) require_distributed_table(table);
  if (!is_distributed_table(table) && !is_partitioned(table)) return;
  PlacementLabels labels{.order_by = expected.default_order};
  if (expected.source_oid != InvalidOid) {
    const OpenRelation source(expected.source_oid, AccessShareLock);
    apply_placement_options(table, get_inherited_options(source.get()), labels);
  }
  apply_placement_options(table, expected.options, labels);
  check_placement(table, labels);
  write_placement_labels(table, labels);
  table_changes_[RelationGetRelid(table)].is_new = true;
}

void DdlStatement::note_altered_column(Oid relation_oid) {
  if (!can_have_placement(get_relation_kind(relation_oid))) return;
  const OpenRelation table(relation_oid, NoLock);
  note_old_keys(table.get());
  TableChange& change = table_changes_.at(relation_oid);
  if (is_distributed_table(table.get()) && change.old_columns.empty())
    change.old_columns = describe_columns(RelationGetDescr(table.get()));
}

void DdlStatement::note_old_keys(Relation table) {
  const auto [entry, is_first_change] = table_changes_.try_emplace(RelationGetRelid(table));
  if (!is_first_change || !new_index_oids_.empty()) return;
  if (is_distributed_table(table))
    entry->second.old_keys = describe_table(table)->schema.unique_keys;
  if (!is_partitioned(table)) return;
  // ALTER COLUMN TYPE drops the keys of the partitions before it alters their columns.
  List* partition_oids =
      call_postgres([&] { return find_inheritance_children(RelationGetRelid(table), NoLock); });
  foreach_oid(partition_oid, partition_oids) {
    if (CheckRelationOidLockedByMe(partition_oid, AccessExclusiveLock, /*orstronger=*/false) &&
        can_have_placement(get_relation_kind(partition_oid))) {
      note_old_keys(OpenRelation(partition_oid, NoLock).get());
    }
  }
}

void DdlStatement::inspect_new_index(Oid index_oid) {
  const Oid table_oid = call_postgres([&] { return IndexGetRelation(index_oid, true); });
  if (table_oid == InvalidOid) return;
  const OpenRelation table(table_oid, AccessShareLock);
  if (!is_distributed_table(table.get())) return;
  const OpenRelation index(index_oid, AccessShareLock);
  if (check_index_definition(table.get(), index.get())) {
    table_changes_[table_oid].has_new_key = true;
    return;
  }
  call_postgres([&] {
    if (index->rd_rel->relam == get_am_oid(kCopyAccessMethodName, true)) return;
    ereport(NOTICE,
            errmsg("index \"%s\" is recorded but not built, because \"%s\" is a distributed table",
                   RelationGetRelationName(index.get()), RelationGetRelationName(table.get())),
            errhint("Use mpp.order_by to let scans skip rows by a column, or CREATE INDEX ... "
                    "USING mpp_copy for a copy that is distributed and sorted by it."));
  });
}

// PostgreSQL rewrites such a table, and builds its indexes only after the validation.
bool DdlStatement::has_widened_column(Oid table_oid) const {
  const auto change = table_changes_.find(table_oid);
  if (change == table_changes_.end()) return false;
  const std::vector<ColumnSchema> columns = describe_columns(OpenRelation(table_oid)->rd_att);
  return std::ranges::any_of(change->second.old_columns, [&](const ColumnSchema& old_column) {
    const auto column =
        std::ranges::find(columns, old_column.column_number, &ColumnSchema::column_number);
    return column != columns.end() && column->type.id != old_column.type.id;
  });
}

std::vector<Oid> DdlStatement::take_unchecked_keys() {
  std::vector<Oid> key_oids;
  while (taken_index_count_ < new_index_oids_.size()) {
    const Oid index_oid = new_index_oids_[taken_index_count_++];
    const Oid table_oid = call_postgres([&] { return IndexGetRelation(index_oid, true); });
    if (!may_be_distributed(table_oid, false) || has_widened_column(table_oid)) continue;
    const OpenRelation index(index_oid, AccessShareLock);
    // The index of a table that PostgreSQL has yet to rewrite has no page.
    if (check_index_definition(OpenRelation(table_oid, AccessShareLock).get(), index.get()) &&
        !is_checked_index(index->rd_indextuple) &&
        call_postgres([&] { return RelationGetNumberOfBlocks(index.get()); }) > 0) {
      key_oids.push_back(index_oid);
    }
  }
  return key_oids;
}

// ADD CONSTRAINT ... USING INDEX can make an existing index deferrable.
void DdlStatement::inspect_altered_index(Oid index_oid) {
  const Oid table_oid = call_postgres([&] { return IndexGetRelation(index_oid, true); });
  if (!may_be_distributed(table_oid, false)) return;
  const OpenRelation index(index_oid, AccessShareLock);
  if (!index->rd_index->indimmediate)
    check_index_definition(OpenRelation(table_oid, AccessShareLock).get(), index.get());
}

void DdlStatement::apply_change(Relation table, const TableChange& change) {
  if (change.has_new_persistence) reset_owned_sequence_logs(table->rd_id);
  const bool is_distributed = is_distributed_table(table);
  if (!is_distributed && !is_partitioned(table)) {
    if (change.was_distributed) write_placement_labels(table, {});
    return;
  }
  if (!change.is_rewritten) check_stored_types(table, change.old_columns);
  const PlacementLabels old_labels = read_labels(table);
  PlacementLabels labels = old_labels;
  truncate_sort_order(table, labels.order_by);
  apply_placement_options(table, change.options, labels);
  const bool was_converted = change.is_rewritten && !change.was_distributed;
  if (was_converted) {
    List* index_oids = call_postgres([&] { return RelationGetIndexList(table); });
    for (int index = 0; index < list_length(index_oids); ++index) {
      check_index_definition(table,
                             OpenRelation(list_nth_oid(index_oids, index), AccessShareLock).get());
    }
  }
  if (is_distributed && (change.has_new_key || was_converted || !change.options.is_empty())) {
    derive_distribution(table, labels);
  }
  check_placement(table, labels);
  const auto write_labels = [&] { write_placement_labels(table, labels); };
  const bool has_unchecked_key =
      change.has_new_key && !change.is_rewritten && !has_only_keys(table, change.old_keys);
  if (labels == old_labels && !has_unchecked_key) return;
  const bool is_empty =
      change.is_new && !get_transaction_writes().written_table_oids.contains(table->rd_id);
  if (!is_distributed || is_empty) return write_labels();
  if (!has_unchecked_key && labels.is_replicated == old_labels.is_replicated &&
      labels.distribution_columns == old_labels.distribution_columns) {
    return change_sort_order(table, labels);
  }
  rewrite_storage(table, write_labels);
  // An index that was built before the table became replicated has not been validated.
  if (!old_labels.is_replicated && describe_table(table)->has_checked_index) {
    call_postgres([&] {
      const ReindexParams parameters{};
      reindex_relation(nullptr, RelationGetRelid(table), REINDEX_REL_CHECK_CONSTRAINTS,
                       &parameters);
    });
  }
}

void DdlStatement::finish() {
  if (changed_objects_.empty() && table_changes_.empty()) return;
  increment_command_counter();
  if (may_publish_table_ || !table_changes_.empty()) check_publications();
  std::map<Oid, std::set<Oid>> changed_objects = std::exchange(changed_objects_, {});
  std::ranges::for_each(changed_objects[IndexRelationId], inspect_altered_index);
  std::ranges::for_each(changed_objects[RelationRelationId], make_owned_sequences_logged);
  for (const Oid index_oid : std::exchange(new_index_oids_, {})) inspect_new_index(index_oid);
  for (const auto& [table_oid, change] : std::exchange(table_changes_, {})) {
    if (!can_have_placement(get_relation_kind(table_oid))) continue;
    const OpenRelation table(table_oid, AccessShareLock);
    apply_change(table.get(), change);
    if (!change.is_rewritten) continue;
    for (const Oid constraint_oid : list_foreign_key_constraints(table.get()))
      changed_objects[ConstraintRelationId].insert(constraint_oid);
  }
  std::ranges::for_each(changed_objects[ConstraintRelationId], make_referenced_table_logged);
  increment_command_counter();
}

void prepare_transient_table(Oid relation_oid) {
  const OpenRelation table(relation_oid, NoLock);
  if (table->rd_rel->relrewrite == InvalidOid || !can_have_placement(table->rd_rel->relkind))
    return;
  if (is_distributed_table(table.get())) return note_transient_table(table.get());
  if (!may_be_distributed(table->rd_rel->relrewrite, false)) return;
  // PostgreSQL gives the new heap a TOAST table only if the original has one.
  increment_command_counter();
  call_postgres([&] { NewHeapCreateToastTable(relation_oid, 0, AccessExclusiveLock, InvalidOid); });
  note_transient_heap(table.get());
}

void prepare_object_drop(const ObjectAddress& object) {
  if (object.classId == DatabaseRelationId) drop_database_storages(object.objectId);
  if (object.classId == ExtensionRelationId &&
      object.objectId == call_postgres([] { return get_extension_oid("pg_mpp", true); })) {
    drop_database_snapshots(MyDatabaseId);
  }
  if (object.classId != RelationRelationId ||
      !can_have_placement(get_relation_kind(object.objectId))) {
    return;
  }
  const OpenRelation table(object.objectId, NoLock);
  if (object.objectSubId == 0) {
    if (!is_distributed_table(table.get())) return;
    drop_table_storage(table.get());
    release_storage_file(table.get());
  } else if (is_distributed_table(table.get()) || is_partitioned(table.get())) {
    prepare_column_drop(table.get(), static_cast<ColumnNumber>(object.objectSubId));
  }
}

void apply_security_label(const ObjectAddress& object, const char* label) {
  if (object.classId != RelationRelationId || object.objectSubId < 0) {
    throw Error(kWrongObjectType, "mpp labels apply only to distributed tables and their columns");
  }
  // The SECURITY LABEL statement keeps the table open, and a second reference would count as a use.
  Relation table = OpenRelation(object.objectId, AccessExclusiveLock).get();
  check_placement_may_change(table, "SECURITY LABEL");
  if (label != nullptr) check_label_syntax(object.objectSubId, label);
  const auto set_label = [&] {
    call_postgres([&] {
      SetSecurityLabel(&object, kLabelProvider, label);
      CacheInvalidateRelcache(table);
      CommandCounterIncrement();
    });
    check_placement(table, read_labels(table));
  };
  if (is_partitioned(table)) return set_label();
  rewrite_storage(table, set_label);
}

}  // namespace mpp
