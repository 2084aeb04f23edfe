#include "coordinator/derived_catalog/copy_definition.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "coordinator/catalog/table_descriptor.h"
#include "postgres/datum_conversion.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/htup_details.h"
#include "access/reloptions.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_partitioned_table.h"
#include "parser/parse_relation.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

using Columns = std::vector<ColumnNumber>;

bool has_descriptor(Relation table) {
  return is_distributed_table(table) || table->rd_rel->relkind == RELKIND_PARTITIONED_TABLE;
}

void append_missing_columns(Columns& target, std::span<const ColumnNumber> columns) {
  for (const ColumnNumber column : columns) {
    if (!absl::c_linear_search(target, column)) target.push_back(column);
  }
}

// Returns the columns that select a row's partition or shard, or nullopt if no columns do.
std::optional<Columns> find_routing_columns(Relation member) {
  if (member->rd_rel->relkind == RELKIND_PARTITIONED_TABLE) {
    // RelationGetPartitionKey() would evaluate the key's expressions.
    const auto* key = static_cast<Form_pg_partitioned_table>(GETSTRUCT(call_postgres(
        [&] { return SearchSysCacheCopy1(PARTRELID, ObjectIdGetDatum(member->rd_id)); })));
    Columns columns(key->partattrs.values, key->partattrs.values + key->partnatts);
    if (absl::c_linear_search(columns, InvalidAttrNumber)) return std::nullopt;
    return columns;
  }
  const std::shared_ptr<const TableDescriptor> table = describe_table(member);
  if (table->placement == Placement::kRoundRobin) return std::nullopt;
  return table->distribution_columns;
}

// Neither a scan's difference nor the join of a lookup can compare such values.
bool has_opaque_column(Relation source, const Columns& columns) {
  return std::ranges::any_of(columns, [&](ColumnNumber column) {
    return get_engine_type(TupleDescAttr(source->rd_att, column - 1)->atttypid, -1).id ==
           TypeId::kOpaque;
  });
}

// A row id is unique within a partition and shard. Unlike a locator, it survives a split.
std::optional<Columns> find_row_id_key(Relation source) {
  Columns key;
  const List* member_oids =
      call_postgres([&] { return find_all_inheritors(source->rd_id, AccessShareLock, nullptr); });
  foreach_oid(member_oid, member_oids) {
    const OpenRelation member(member_oid, NoLock);
    const std::optional<Columns> columns =
        has_descriptor(member.get()) ? find_routing_columns(member.get()) : std::nullopt;
    if (!columns) return std::nullopt;
    for (const ColumnNumber column : *columns) {
      const auto number = static_cast<ColumnNumber>(
          attnameAttNum(source, get_column_name(member.get(), column), false));
      if (number == InvalidAttrNumber) return std::nullopt;
      append_missing_columns(key, {&number, 1});
    }
  }
  if (has_opaque_column(source, key)) return std::nullopt;
  key.push_back(kRowIdColumn);
  return key;
}

std::vector<Columns> list_identity_keys(Relation source) {
  std::vector<Columns> keys;
  if (!has_descriptor(source)) return keys;
  const std::shared_ptr<const TableDescriptor> table = describe_table(source);
  for (const UniqueKey& key : table->schema.unique_keys) {
    if (!has_opaque_column(source, key.columns) &&
        std::ranges::all_of(key.columns, [&](ColumnNumber column) {
          return TupleDescCompactAttr(source->rd_att, column - 1)->attnullability ==
                 ATTNULLABLE_VALID;
        }))
      keys.push_back(key.columns);
  }
  if (auto key = keys.empty() ? find_row_id_key(source) : std::nullopt) keys.push_back(*key);
  return keys;
}

size_t count_missing_columns(const Columns& columns, const Columns& available_columns) {
  return std::ranges::count_if(columns, [&](ColumnNumber column) {
    return !absl::c_linear_search(available_columns, column);
  });
}

CopyColumns choose_columns(Relation source, const FormData_pg_index& index) {
  CopyColumns copy;
  const std::span<const ColumnNumber> index_columns(index.indkey.values, index.indnatts);
  append_missing_columns(copy.source_columns, index_columns.first(index.indnkeyatts));
  copy.key_column_count = copy.source_columns.size();
  append_missing_columns(copy.source_columns, index_columns);
  const std::vector<Columns> keys = list_identity_keys(source);
  const auto key = std::ranges::min_element(keys, {}, [&](const Columns& columns) {
    return count_missing_columns(columns, copy.source_columns);
  });
  if (key != keys.end()) append_missing_columns(copy.identity_columns, *key);
  append_missing_columns(copy.source_columns, copy.identity_columns);
  return copy;
}

Datum read_options(Oid index_oid) {
  return call_postgres([&] {
    bool is_null = false;
    const Datum options =
        SysCacheGetAttr(RELOID, SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(index_oid)),
                        Anum_pg_class_reloptions, &is_null);
    return is_null ? Datum{0} : options;
  });
}

// Returns column numbers of the storage table.
Columns resolve_order(Relation index, const CopyDefinition& copy) {
  const std::vector<StorageTableColumn>& columns = copy.storage.columns;
  Columns order;
  for (const std::string& name : read_copy_order(index->rd_id)) {
    const auto column = std::ranges::find(columns, name, &StorageTableColumn::name);
    if (column != columns.end())
      order.push_back(static_cast<ColumnNumber>(column - columns.begin() + 1));
  }
  if (!order.empty()) return order;
  order = copy.storage.placement.distribution_columns;
  std::erase_if(order, [&](ColumnNumber column) {
    return get_engine_type(columns[column - 1].type_oid, -1).id == TypeId::kOpaque;
  });
  return order;
}

bool is_stored_as(StorageTableColumn source, const StorageTableColumn& stored) {
  // A dropped column has no type.
  return source.type_oid != InvalidOid && call_postgres([&] {
           return getBaseTypeAndTypmod(source.type_oid, &source.type_modifier) == stored.type_oid;
         }) &&
         source.type_modifier == stored.type_modifier &&
         source.collation_oid == stored.collation_oid;
}

}  // namespace

std::vector<std::string> parse_copy_order(Datum options) {
  std::vector<std::string> column_names;
  const List* definitions = call_postgres([&] { return untransformRelOptions(options); });
  foreach_node(DefElem, option, definitions) {
    if (std::string_view(option->defname) != "order_by") {
      throw Error(sqlstate::kInvalidParameterValue,
                  fmt::format("unrecognized parameter \"{}\"", option->defname), "",
                  "The only option of mpp_copy is order_by.");
    }
    if (!column_names.empty()) {
      throw Error(sqlstate::kInvalidParameterValue,
                  "parameter \"order_by\" specified more than once");
    }
    column_names = parse_column_names(option, "order_by");
  }
  return column_names;
}

std::vector<std::string> read_copy_order(Oid index_oid) {
  return parse_copy_order(read_options(index_oid));
}

CopyDefinition define_copy(Oid index_oid) {
  const OpenRelation index(index_oid);
  const OpenRelation source(index->rd_index->indrelid);
  CopyDefinition copy{.columns = choose_columns(source.get(), *index->rd_index)};
  for (const ColumnNumber column : copy.columns.source_columns)
    copy.storage.columns.push_back(describe_storage_column(source.get(), column));
  copy.storage.placement.distribution_columns.resize(copy.columns.key_column_count);
  absl::c_iota(copy.storage.placement.distribution_columns, 1);
  copy.storage.placement.order_by = resolve_order(index.get(), copy);
  return copy;
}

std::optional<std::string> find_missing_identity(Oid source_oid) {
  const OpenRelation source(source_oid);
  if (!list_identity_keys(source.get()).empty()) return std::nullopt;
  return fmt::format(
      "\"{}\" has no primary key of sortable types, and its columns do not determine the partition "
      "and shard of a "
      "row",
      RelationGetRelationName(source));
}

std::optional<std::string> find_copy_mismatch(const DerivedTable& copy) {
  const OpenRelation source(copy.sources.front().table_oid);
  const OpenRelation storage(copy.storage_oid);
  ColumnNumber stored_column = 0;
  for (const ColumnNumber column : copy.copy.source_columns) {
    if (!is_stored_as(describe_storage_column(source.get(), column),
                      describe_storage_column(storage.get(), ++stored_column)))
      return "a column was dropped or has another type";
  }
  for (const Columns& key : list_identity_keys(source.get())) {
    if (count_missing_columns(key, copy.copy.identity_columns) == 0) return std::nullopt;
  }
  return "its columns no longer identify a row";
}

}  // namespace mpp
