#include "coordinator/time_travel/table_definition.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "common/serialization.h"
#include "coordinator/cluster/session/snapshot_catalog.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "postgres/catalog_rows.h"
#include "postgres/nested_types.h"

extern "C" {
#include "access/transam.h"
#include "catalog/pg_attrdef.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_index.h"
#include "catalog/pg_policy.h"
#include "catalog/pg_rewrite.h"
#include "catalog/pg_trigger.h"
#include "catalog/pg_type.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

constexpr uint32_t kFullDefinitionVersion = 7;

// C-style code.
ArrayType* make_array(const std::string& bytes) {
  return reinterpret_cast<ArrayType*>(
      cstring_to_text_with_len(bytes.data(), static_cast<int>(bytes.size())));
}

struct TypeLayout {
  // The existing types that a type is or contains, each followed by those of its fields.
  std::vector<Oid> type_oids;
  std::vector<int32_t> field_modifiers;
};

TypeLayout describe_type_layout(Oid type_oid, Snapshot snapshot) {
  TypeLayout layout;
  foreach_oid(oid, call_postgres([&] { return list_nested_types(type_oid); })) {
    if (!call_postgres([&] { return SearchSysCacheExists1(TYPEOID, oid); })) continue;
    layout.type_oids.push_back(oid);
    const Oid relation_oid = call_postgres([&] { return get_typ_typrelid(oid); });
    if (relation_oid == InvalidOid) continue;
    for (HeapTuple row : read_attribute_rows(relation_oid, snapshot)) {
      layout.type_oids.push_back(get_form<FormData_pg_attribute>(row).atttypid);
      layout.field_modifiers.push_back(get_form<FormData_pg_attribute>(row).atttypmod);
    }
  }
  return layout;
}

void add_omitted_object(TableDefinition& table, std::string_view kind, const NameData& name) {
  table.omitted_objects.push_back(fmt::format(R"({} "{}")", kind, NameStr(name)));
}

void read_columns(Oid table_oid, Snapshot snapshot, TableDefinition& table) {
  const CatalogRows attributes = read_attribute_rows(table_oid, snapshot);
  for (HeapTuple row : attributes) {
    const auto& attribute = get_form<FormData_pg_attribute>(row);
    if (attribute.attnum <= 0 || attribute.attisdropped) continue;
    TypeLayout layout = describe_type_layout(attribute.atttypid, snapshot);
    table.columns.at(attribute.attnum - 1) = {
        .name = NameStr(attribute.attname),
        .type_oid = attribute.atttypid,
        .type_modifier = attribute.atttypmod,
        .collation_oid = attribute.attcollation,
        .type_layout = std::move(layout.type_oids),
        .generation_kind = static_cast<uint8_t>(attribute.attgenerated),
        .missing_array = attribute.atthasmissing
                             ? attributes.read_bytes(row, Anum_pg_attribute_attmissingval)
                             : "",
        .field_modifiers = std::move(layout.field_modifiers)};
    if (attribute.attidentity != '\0')
      add_omitted_object(table, "the identity of column", attribute.attname);
  }
  const CatalogRows defaults(AttrDefaultRelationId, AttrDefaultIndexId, Anum_pg_attrdef_adrelid,
                             table_oid, snapshot);
  for (HeapTuple row : defaults) {
    table.columns.at(get_form<FormData_pg_attrdef>(row).adnum - 1).expression =
        defaults.read_bytes(row, Anum_pg_attrdef_adbin);
  }
}

// Also lists the indexes that belong to no constraint.
void read_constraints(Oid table_oid, Snapshot snapshot, TableDefinition& table) {
  constexpr char kKinds[] = {CONSTRAINT_NOTNULL, CONSTRAINT_CHECK, CONSTRAINT_PRIMARY,
                             CONSTRAINT_UNIQUE};
  std::map<Oid, const FormData_pg_index*> indexes;
  const CatalogRows index_rows(IndexRelationId, IndexIndrelidIndexId, Anum_pg_index_indrelid,
                               table_oid, snapshot);
  for (HeapTuple row : index_rows) {
    const auto& index = get_form<FormData_pg_index>(row);
    indexes[index.indexrelid] = &index;
  }
  const CatalogRows constraints(ConstraintRelationId, ConstraintRelidTypidNameIndexId,
                                Anum_pg_constraint_conrelid, table_oid, snapshot);
  for (HeapTuple row : constraints) {
    const auto& constraint = get_form<FormData_pg_constraint>(row);
    const auto index = indexes.extract(
        constraint.contype == CONSTRAINT_FOREIGN ? InvalidOid : constraint.conindid);
    if (std::ranges::count(kKinds, constraint.contype) == 0) {
      add_omitted_object(table, "constraint", constraint.conname);
      continue;
    }
    ConstraintDefinition& definition = table.constraints.emplace_back(ConstraintDefinition{
        .name = NameStr(constraint.conname),
        .kind = static_cast<uint8_t>(constraint.contype),
        .expression = constraints.read_bytes(row, Anum_pg_constraint_conbin),
        .are_nulls_distinct = index.empty() || !index.mapped()->indnullsnotdistinct,
        .creator_gxid = get_inserter_gxid(row),
        .is_validated = constraint.convalidated,
        .is_enforced = constraint.conenforced,
        .is_deferrable = constraint.condeferrable,
        .is_deferred = constraint.condeferred,
        .has_period = constraint.conperiod,
        // PostgreSQL marks each key as NO INHERIT.
        .is_inherited_by_children = !index.empty() || !constraint.connoinherit});
    if (!index.empty()) {
      const int16* numbers = &index.mapped()->indkey.values[0];
      definition.included_columns.assign(numbers + index.mapped()->indnkeyatts,
                                         numbers + index.mapped()->indnatts);
    }
    if (constraint.contype == CONSTRAINT_CHECK) continue;
    const std::string key = constraints.read_bytes(row, Anum_pg_constraint_conkey);
    ArrayType* array = call_postgres([&] { return make_array(key); });
    const auto* numbers = reinterpret_cast<const ColumnNumber*>(ARR_DATA_PTR(array));
    definition.columns.assign(numbers, numbers + ARR_DIMS(array)[0]);
  }
  for (const Oid index_oid : std::views::keys(indexes)) {
    if (const FormData_pg_class* index = find_relation_row(index_oid, snapshot))
      add_omitted_object(table, "index", index->relname);
  }
}

// SET EXPRESSION on a virtual column rewrites no row, and validates only the current ones. So a
// constraint that may read the column is no older than its expression.
void add_virtual_column_gxids(Oid table_oid, Snapshot snapshot, TableDefinition& table) {
  for (HeapTuple row : CatalogRows(AttrDefaultRelationId, AttrDefaultIndexId,
                                   Anum_pg_attrdef_adrelid, table_oid, snapshot)) {
    const AttrNumber number = get_form<FormData_pg_attrdef>(row).adnum;
    if (table.columns.at(number - 1).generation_kind != ATTRIBUTE_GENERATED_VIRTUAL) continue;
    for (ConstraintDefinition& constraint : table.constraints) {
      if (constraint.kind == CONSTRAINT_CHECK || std::ranges::count(constraint.columns, number) > 0)
        constraint.creator_gxid = std::max(constraint.creator_gxid, get_inserter_gxid(row));
    }
  }
}

void list_triggers_policies_and_rules(Oid table_oid, Snapshot snapshot, TableDefinition& table) {
  for (HeapTuple row : CatalogRows(TriggerRelationId, TriggerRelidNameIndexId,
                                   Anum_pg_trigger_tgrelid, table_oid, snapshot)) {
    const auto& trigger = get_form<FormData_pg_trigger>(row);
    if (trigger.tgconstraint == InvalidOid && !trigger.tgisinternal)
      add_omitted_object(table, "trigger", trigger.tgname);
  }
  for (HeapTuple row : CatalogRows(PolicyRelationId, PolicyPolrelidPolnameIndexId,
                                   Anum_pg_policy_polrelid, table_oid, snapshot))
    add_omitted_object(table, "policy", get_form<FormData_pg_policy>(row).polname);
  for (HeapTuple row : CatalogRows(RewriteRelationId, RewriteRelRulenameIndexId,
                                   Anum_pg_rewrite_ev_class, table_oid, snapshot)) {
    const auto& rule = get_form<FormData_pg_rewrite>(row);
    if (rule.ev_type != '0' + CMD_SELECT) add_omitted_object(table, "rule", rule.rulename);
  }
}

}  // namespace

TableDefinition describe_table_identity(const FormData_pg_class& table) {
  // The transaction may have moved the table, and dropped its previous schema.
  const char* schema_name = call_postgres([&] { return get_namespace_name(table.relnamespace); });
  return {.schema_name = schema_name != nullptr ? schema_name : "",
          .table_name = NameStr(table.relname),
          .owner_oid = table.relowner};
}

std::optional<TableDefinition> read_table_definition(Oid table_oid, Snapshot snapshot) {
  const FormData_pg_class* table = find_relation_row(table_oid, snapshot);
  if (table == nullptr || !table->relispopulated) return std::nullopt;
  TableDefinition definition = describe_table_identity(*table);
  definition.columns.resize(table->relnatts);
  definition.placement = read_placement_labels(table_oid, table->relnatts);
  read_columns(table_oid, snapshot, definition);
  read_constraints(table_oid, snapshot, definition);
  add_virtual_column_gxids(table_oid, snapshot, definition);
  list_triggers_policies_and_rules(table_oid, snapshot, definition);
  if (table->relrowsecurity) definition.omitted_objects.emplace_back("row security");
  return definition;
}

std::string serialize_definition(TableDefinition definition) {
  if (get_cluster_version() < kFullDefinitionVersion) {
    for (ColumnDefinition& column : definition.columns) column.field_modifiers.reset();
    std::erase_if(definition.constraints, std::not_fn(&ConstraintDefinition::is_plain));
    for (ConstraintDefinition& constraint : definition.constraints) {
      constraint.is_inherited_by_children = true;
      constraint.included_columns.clear();
    }
    definition.omitted_objects.clear();
  }
  return serialize(definition);
}

std::optional<std::string> describe_type_change(const ColumnDefinition& column,
                                                const RetainedSnapshot& past) {
  const TypeLayout layout = describe_type_layout(column.type_oid, nullptr);
  if (column.type_layout.empty() || column.type_layout != layout.type_oids ||
      (column.field_modifiers && *column.field_modifiers != layout.field_modifiers))
    return fmt::format(R"(The type of column "{}" was dropped or altered.)", column.name);
  const char* domain_name = find_domain_constrained_since(column.type_oid, past);
  if (domain_name == nullptr) return std::nullopt;
  return fmt::format(R"(Domain "{}" has a constraint that may be newer than the snapshot.)",
                     domain_name);
}

std::optional<Datum> decode_missing_value(const ColumnDefinition& column) {
  if (column.missing_array.empty()) return std::nullopt;
  return call_postgres([&] {
    int16 length = 0;
    bool is_by_value = false;
    char alignment = 0;
    get_typlenbyvalalign(column.type_oid, &length, &is_by_value, &alignment);
    int subscript = 1;
    bool is_null = false;
    const Datum value = array_get_element(PointerGetDatum(make_array(column.missing_array)), 1,
                                          &subscript, -1, length, is_by_value, alignment, &is_null);
    return is_null ? std::nullopt : std::optional(value);
  });
}

const char* find_domain_constrained_since(Oid type_oid, const RetainedSnapshot& past) {
  foreach_oid(oid, call_postgres([&] { return list_nested_types(type_oid); })) {
    if (oid < FirstNormalObjectId) continue;
    for (HeapTuple row : CatalogRows(ConstraintRelationId, ConstraintTypidIndexId,
                                     Anum_pg_constraint_contypid, oid, nullptr)) {
      if (!is_row_in_snapshot(row, past)) return call_postgres([&] { return format_type_be(oid); });
    }
  }
  return nullptr;
}

}  // namespace mpp
