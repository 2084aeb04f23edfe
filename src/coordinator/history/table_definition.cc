#include "coordinator/history/table_definition.h"

#include <algorithm>

#include "coordinator/query/analysis/nested_types.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/transam.h"
#include "catalog/pg_attrdef.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_index.h"
#include "catalog/pg_type.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
#include "varatt.h"
}

namespace mpp {
namespace {

// C-style code. Returns copies of the rows whose `key_column`, the first of the index, is `oid`.
List* list_catalog_rows(Relation catalog, Oid index_oid, AttrNumber key_column, Oid oid,
                        Snapshot snapshot) {
  ScanKeyData key;
  ScanKeyInit(&key, key_column, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(oid));
  SysScanDesc scan = systable_beginscan(catalog, index_oid, true, snapshot, 1, &key);
  List* rows = NIL;
  while (HeapTuple row = systable_getnext(scan)) rows = lappend(rows, heap_copytuple(row));
  systable_endscan(scan);
  return rows;
}

class CatalogRows {
 public:
  CatalogRows(Oid catalog_oid, Oid index_oid, AttrNumber key_column, Oid oid, Snapshot snapshot)
      : catalog_(catalog_oid), rows_(call_postgres([&] {
          return list_catalog_rows(catalog_.get(), index_oid, key_column, oid, snapshot);
        })) {}

  [[nodiscard]] const List* get_rows() const { return rows_; }
  // Returns the content of a variable-length column without its length word; empty for NULL.
  [[nodiscard]] std::string read_bytes(HeapTuple row, AttrNumber column) const {
    return std::string(call_postgres([&] {
      bool is_null = false;
      const Datum datum = heap_getattr(row, column, catalog_->rd_att, &is_null);
      if (is_null) return std::string_view();
      const bytea* bytes = DatumGetByteaPP(datum);
      return std::string_view(VARDATA_ANY(bytes), VARSIZE_ANY_EXHDR(bytes));
    }));
  }

 private:
  OpenRelation catalog_;
  List* rows_;
};

CatalogRows read_attributes(Oid relation_oid, Snapshot snapshot) {
  return {AttributeRelationId, AttributeRelidNumIndexId, Anum_pg_attribute_attrelid, relation_oid,
          snapshot};
}

// C-style code.
ArrayType* make_array(const std::string& bytes) {
  return reinterpret_cast<ArrayType*>(
      cstring_to_text_with_len(bytes.data(), static_cast<int>(bytes.size())));
}

// A retained snapshot does not prevent freezing, which preserves only the raw xmin. The result is
// too high for a row that is older than 2^32 transactions.
Gxid get_inserter_gxid(HeapTuple row) {
  const Gxid next_gxid = U64FromFullTransactionId(ReadNextFullTransactionId());
  return next_gxid - (static_cast<uint32>(next_gxid) - HeapTupleHeaderGetRawXmin(row->t_data));
}

// Returns the existing types that `type_oid` is or contains, each followed by those of its fields.
std::vector<Oid> describe_type_layout(Oid type_oid, Snapshot snapshot) {
  std::vector<Oid> layout;
  foreach_oid(oid, call_postgres([&] { return list_nested_types(type_oid); })) {
    if (!call_postgres([&] { return SearchSysCacheExists1(TYPEOID, oid); })) continue;
    layout.push_back(oid);
    const Oid relation_oid = call_postgres([&] { return get_typ_typrelid(oid); });
    if (relation_oid == InvalidOid) continue;
    const CatalogRows fields = read_attributes(relation_oid, snapshot);
    foreach_ptr(HeapTupleData, row, fields.get_rows())
        layout.push_back(static_cast<Form_pg_attribute>(GETSTRUCT(row))->atttypid);
  }
  return layout;
}

void read_columns(Oid table_oid, Snapshot snapshot, std::vector<ColumnDefinition>& columns) {
  const CatalogRows attributes = read_attributes(table_oid, snapshot);
  foreach_ptr(HeapTupleData, row, attributes.get_rows()) {
    const auto* attribute = static_cast<Form_pg_attribute>(GETSTRUCT(row));
    if (attribute->attnum <= 0 || attribute->attisdropped) continue;
    columns.at(attribute->attnum - 1) = {
        .name = NameStr(attribute->attname),
        .type_oid = attribute->atttypid,
        .type_modifier = attribute->atttypmod,
        .collation_oid = attribute->attcollation,
        .type_layout = describe_type_layout(attribute->atttypid, snapshot),
        .generation_kind = static_cast<uint8_t>(attribute->attgenerated),
        .missing_array = attribute->atthasmissing
                             ? attributes.read_bytes(row, Anum_pg_attribute_attmissingval)
                             : ""};
  }
  const CatalogRows defaults(AttrDefaultRelationId, AttrDefaultIndexId, Anum_pg_attrdef_adrelid,
                             table_oid, snapshot);
  foreach_ptr(HeapTupleData, row, defaults.get_rows()) {
    columns.at(static_cast<Form_pg_attrdef>(GETSTRUCT(row))->adnum - 1).expression =
        defaults.read_bytes(row, Anum_pg_attrdef_adbin);
  }
}

bool are_nulls_distinct(Oid index_oid, Snapshot snapshot) {
  const CatalogRows indexes(IndexRelationId, IndexRelidIndexId, Anum_pg_index_indexrelid, index_oid,
                            snapshot);
  return indexes.get_rows() == NIL ||
         !static_cast<Form_pg_index>(
              GETSTRUCT(static_cast<HeapTuple>(linitial(indexes.get_rows()))))
              ->indnullsnotdistinct;
}

std::vector<ConstraintDefinition> read_constraints(Oid table_oid, Snapshot snapshot) {
  constexpr char kKinds[] = {CONSTRAINT_NOTNULL, CONSTRAINT_CHECK, CONSTRAINT_PRIMARY,
                             CONSTRAINT_UNIQUE};
  std::vector<ConstraintDefinition> definitions;
  const CatalogRows constraints(ConstraintRelationId, ConstraintRelidTypidNameIndexId,
                                Anum_pg_constraint_conrelid, table_oid, snapshot);
  foreach_ptr(HeapTupleData, row, constraints.get_rows()) {
    const auto* constraint = static_cast<Form_pg_constraint>(GETSTRUCT(row));
    if (std::ranges::count(kKinds, constraint->contype) == 0 || !constraint->convalidated ||
        constraint->condeferrable || constraint->conperiod)
      continue;
    ConstraintDefinition& definition = definitions.emplace_back(ConstraintDefinition{
        .name = NameStr(constraint->conname),
        .kind = static_cast<uint8_t>(constraint->contype),
        .expression = constraints.read_bytes(row, Anum_pg_constraint_conbin),
        .are_nulls_distinct = are_nulls_distinct(constraint->conindid, snapshot),
        .creator_gxid = get_inserter_gxid(row)});
    if (constraint->contype == CONSTRAINT_CHECK) continue;
    const std::string key = constraints.read_bytes(row, Anum_pg_constraint_conkey);
    ArrayType* array = call_postgres([&] { return make_array(key); });
    const auto* numbers = reinterpret_cast<const ColumnNumber*>(ARR_DATA_PTR(array));
    definition.columns.assign(numbers, numbers + ARR_DIMS(array)[0]);
  }
  return definitions;
}

// C-style code.
bool has_constraint_since(Oid domain_oid, Gxid first_gxid) {
  Relation catalog = table_open(ConstraintRelationId, AccessShareLock);
  bool is_found = false;
  foreach_ptr(HeapTupleData, row,
              list_catalog_rows(catalog, ConstraintTypidIndexId, Anum_pg_constraint_contypid,
                                domain_oid, nullptr)) is_found |=
      get_inserter_gxid(row) >= first_gxid;
  table_close(catalog, AccessShareLock);
  return is_found;
}

}  // namespace

std::optional<TableDefinition> read_table_definition(Oid table_oid, Snapshot snapshot) {
  const CatalogRows classes(RelationRelationId, ClassOidIndexId, Anum_pg_class_oid, table_oid,
                            snapshot);
  if (classes.get_rows() == NIL) return std::nullopt;
  const auto* table =
      static_cast<Form_pg_class>(GETSTRUCT(static_cast<HeapTuple>(linitial(classes.get_rows()))));
  if (!table->relispopulated) return std::nullopt;
  // The transaction may have moved the table, and dropped its previous schema.
  const char* schema_name = call_postgres([&] { return get_namespace_name(table->relnamespace); });
  TableDefinition definition{.schema_name = schema_name != nullptr ? schema_name : "",
                             .table_name = NameStr(table->relname),
                             .owner_oid = table->relowner,
                             .columns = std::vector<ColumnDefinition>(table->relnatts),
                             .constraints = read_constraints(table_oid, snapshot),
                             .placement = read_placement_labels(table_oid, table->relnatts)};
  read_columns(table_oid, snapshot, definition.columns);
  return definition;
}

std::optional<std::string> describe_type_change(const ColumnDefinition& column,
                                                const DistributedSnapshot& past) {
  if (column.type_layout.empty() ||
      column.type_layout != describe_type_layout(column.type_oid, nullptr))
    return fmt::format(R"(The type of column "{}" was dropped or altered.)", column.name);
  const char* domain_name = call_postgres(
      [&] { return find_domain_constrained_since(column.type_oid, past.get_xmin()); });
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

const char* find_domain_constrained_since(Oid type_oid, Gxid first_gxid) {
  foreach_oid(oid, list_nested_types(type_oid)) {
    if (oid >= FirstNormalObjectId && get_typtype(oid) == TYPTYPE_DOMAIN &&
        has_constraint_since(oid, first_gxid)) {
      return format_type_be(oid);
    }
  }
  return nullptr;
}

}  // namespace mpp
