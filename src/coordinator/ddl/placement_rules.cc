#include "coordinator/ddl/placement_rules.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "coordinator/catalog/checked_indexes.h"
#include "coordinator/catalog/table_descriptor.h"
#include "postgres/datum_conversion.h"
#include "postgres/dump_settings.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/nbtree.h"
#include "catalog/pg_am_d.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

constexpr char kLocalTableHint[] =
    "Create the table with USING heap to keep it on the coordinator.";

const FormData_pg_attribute& get_attribute(Relation table, ColumnNumber column) {
  return *TupleDescAttr(RelationGetDescr(table), column - 1);
}

bool is_opaque(const FormData_pg_attribute& attribute) {
  return get_engine_type(attribute.atttypid, -1).id == TypeId::kOpaque;
}

// Returns whether the nodes' comparison agrees with the type's equality operator. They compare the
// bytes of a type that has no native vector.
bool is_comparable_on_nodes(const FormData_pg_attribute& attribute, Oid collation) {
  const bool is_native = !is_opaque(attribute);
  return call_postgres([&] {
    if (collation != InvalidOid && !get_collation_isdeterministic(collation)) return false;
    if (is_native) return true;
    const TypeCacheEntry* type = lookup_type_cache(attribute.atttypid, TYPECACHE_BTREE_OPFAMILY);
    const Oid function = get_opfamily_proc(type->btree_opf, type->btree_opintype,
                                           type->btree_opintype, BTEQUALIMAGE_PROC);
    return function != InvalidOid &&
           DatumGetBool(
               OidFunctionCall1Coll(function, collation, ObjectIdGetDatum(type->btree_opintype)));
  });
}

[[noreturn]] void refuse_column(const FormData_pg_attribute& attribute, std::string_view usage) {
  const char* type_name = call_postgres([&] { return format_type_be(attribute.atttypid); });
  throw Error(sqlstate::kFeatureNotSupported,
              fmt::format("column \"{}\" cannot be used in {} of a distributed table",
                          NameStr(attribute.attname), usage),
              attribute.attgenerated == ATTRIBUTE_GENERATED_VIRTUAL
                  ? "The column is virtual."
                  : fmt::format("The data nodes cannot compare its values of type {}.", type_name),
              kLocalTableHint);
}

bool has_default_equality(Relation index, int position, const FormData_pg_attribute& attribute) {
  const Oid type_oid = index->rd_opcintype[position];
  return call_postgres([&] {
    return get_opfamily_member(index->rd_opfamily[position], type_oid, type_oid,
                               BTEqualStrategyNumber) ==
           lookup_type_cache(attribute.atttypid, TYPECACHE_EQ_OPR)->eq_opr;
  });
}

// Returns null if the nodes or the session can enforce the index's constraint.
const char* describe_unsupported_constraint(Relation index) {
  if (!index->rd_index->indimmediate) return "deferrable unique or exclusion constraints";
  if (!index->rd_index->indisexclusion && index->rd_rel->relam != BTREE_AM_OID)
    return "unique indexes other than btree";
  if (is_checked_index(index->rd_indextuple) && !describe_conflict_rule(index))
    return "exclusion constraints with other operators than = and one && of ranges";
  return nullptr;
}

std::string format_columns(Relation table, const std::vector<ColumnNumber>& columns) {
  return absl::StrJoin(columns, ", ", [&](std::string* text, ColumnNumber column) {
    text->append(get_column_name(table, column));
  });
}

bool contains_column(const UniqueKey& key, ColumnNumber column) {
  return std::ranges::count(key.columns, column) != 0;
}

bool is_in_all_keys(const std::vector<ColumnNumber>& columns, std::span<const UniqueKey> keys) {
  return !columns.empty() && std::ranges::all_of(keys, [&](const UniqueKey& key) {
    return std::ranges::all_of(columns,
                               [&](ColumnNumber column) { return contains_column(key, column); });
  });
}

}  // namespace

bool check_index_definition(Relation table, Relation index) {
  if (!index->rd_index->indisunique && !index->rd_index->indisexclusion) return false;
  if (const char* constraint = describe_unsupported_constraint(index)) {
    throw Error(sqlstate::kFeatureNotSupported,
                fmt::format("distributed table \"{}\" does not support {}",
                            RelationGetRelationName(table), constraint),
                "", kLocalTableHint);
  }
  if (is_checked_index(index->rd_indextuple)) return true;
  for (int position = 0; position < index->rd_index->indnkeyatts; ++position) {
    const FormData_pg_attribute& attribute =
        get_attribute(table, index->rd_index->indkey.values[position]);
    if (!is_comparable_on_nodes(attribute, index->rd_indcollation[position]) ||
        !has_default_equality(index, position, attribute)) {
      refuse_column(attribute, "a unique key");
    }
  }
  return true;
}

void derive_distribution(Relation table, PlacementLabels& labels) {
  if (labels.is_replicated ||
      (!labels.distribution_columns.empty() && !labels.is_derived_from_keys)) {
    return;
  }
  const std::vector<UniqueKey> keys = describe_table(table)->schema.unique_keys;
  if (keys.empty()) return;
  // A restore adds the keys after the labels, whose columns may come from a key that was dropped.
  if (has_dump_settings() && is_in_all_keys(labels.distribution_columns, keys)) return;
  const Oid primary_key_oid =
      call_postgres([&] { return RelationGetPrimaryKeyIndex(table, false); });
  const auto primary_key = std::ranges::find(keys, primary_key_oid, &UniqueKey::key_id);
  const UniqueKey& first_key = primary_key != keys.end() ? *primary_key : keys.front();
  std::vector<ColumnNumber> shared_columns;
  for (const ColumnNumber column : first_key.columns) {
    if (std::ranges::count(shared_columns, column) == 0 && is_in_all_keys({column}, keys)) {
      shared_columns.push_back(column);
    }
  }
  // Without a shared column, check_placement() reports the key that does not fit.
  labels.distribution_columns = shared_columns.empty() ? first_key.columns : shared_columns;
  labels.is_derived_from_keys = true;
}

void check_placement(Relation table, const PlacementLabels& labels) {
  if (labels.is_replicated && !labels.distribution_columns.empty()) {
    throw_error(sqlstate::kInvalidParameterValue,
                "replicated table \"{}\" cannot have a distribution key",
                RelationGetRelationName(table));
  }
  for (const ColumnNumber column : labels.distribution_columns) {
    const FormData_pg_attribute& attribute = get_attribute(table, column);
    if (attribute.attgenerated == ATTRIBUTE_GENERATED_VIRTUAL ||
        !is_comparable_on_nodes(attribute, attribute.attcollation)) {
      refuse_column(attribute, "mpp.distributed_by");
    }
  }
  for (const ColumnNumber column : labels.order_by) {
    const FormData_pg_attribute& attribute = get_attribute(table, column);
    if (attribute.attgenerated == ATTRIBUTE_GENERATED_VIRTUAL || is_opaque(attribute)) {
      refuse_column(attribute, "mpp.order_by");
    }
  }
  if (!is_distributed_table(table) || !table->rd_rel->relhasindex) return;
  const std::shared_ptr<const TableDescriptor> descriptor = describe_table(table);
  if (descriptor->has_checked_index && (!labels.is_replicated || table->rd_rel->relispartition)) {
    throw Error(sqlstate::kFeatureNotSupported,
                fmt::format("distributed table \"{}\" cannot have a partial or expression unique "
                            "index, an exclusion constraint or a key WITHOUT OVERLAPS",
                            RelationGetRelationName(table)),
                "Only a replicated table that is not a partition can.",
                "Create the table with mpp.replicated or USING heap.");
  }
  if (labels.is_replicated) return;
  for (const UniqueKey& key : descriptor->schema.unique_keys) {
    if (is_in_all_keys(labels.distribution_columns, {&key, 1})) continue;
    throw Error(
        sqlstate::kFeatureNotSupported,
        fmt::format("a unique key of table \"{}\" must contain the distribution key",
                    RelationGetRelationName(table)),
        fmt::format("Key \"{}\" has the columns ({}), and the distribution key is ({}).",
                    call_postgres([&] { return get_rel_name(key.key_id); }),
                    format_columns(table, key.columns),
                    format_columns(table, labels.distribution_columns)),
        "Change mpp.distributed_by or the key, or create the table with mpp.replicated or USING "
        "heap.");
  }
}

}  // namespace mpp
