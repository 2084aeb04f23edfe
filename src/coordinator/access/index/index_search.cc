#include "coordinator/access/index/index_search.h"

#include <algorithm>
#include <functional>
#include <span>

#include "coordinator/write/key_lookup.h"
#include "postgres/datum_conversion.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/amapi.h"
#include "executor/spi.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

std::span<const ScanKeyData> get_scan_keys(IndexScanDesc scan) {
  return {scan->keyData, static_cast<size_t>(scan->numberOfKeys)};
}

bool is_null_key(const ScanKeyData& key) { return (key.sk_flags & SK_ISNULL) != 0; }

// Returns InvalidAttrNumber for a key on an expression.
AttrNumber get_table_column(Relation index, const ScanKeyData& key) {
  return index->rd_index->indkey.values[key.sk_attno - 1];
}

bool is_column_equality(Relation index, const ScanKeyData& key) {
  return get_table_column(index, key) > 0 && call_postgres([&] {
           return IndexAmTranslateCompareType(COMPARE_EQ, index->rd_rel->relam,
                                              index->rd_opfamily[key.sk_attno - 1],
                                              true) == key.sk_strategy;
         });
}

// Asks the leader of the key's shard, and waits for its undecided writers.
std::vector<ItemPointerData> search_unique_key(IndexScanDesc scan, const TableDescriptor& table,
                                               const UniqueKey& key) {
  Batch keys{.row_count = 1};
  for (const ScanKeyData& scan_key : get_scan_keys(scan)) {
    const ColumnNumber column = key.columns.at(scan_key.sk_attno - 1);
    const Type type = table.schema.columns[table.get_column_index(column)].type;
    VectorBuilder builder(type.id);
    DatumConverter(type).append_datum(builder, scan_key.sk_argument, is_null_key(scan_key));
    keys.columns.push_back(builder.finish());
  }
  const std::optional<int64_t> locator = find_key_holders(table, key, keys).front();
  if (!locator) return {};
  return {make_item_pointer(*locator)};
}

// C-style code. Returns a query for the ctids of the matching rows, with a parameter for each key.
const char* make_search_query(IndexScanDesc scan, Oid* parameter_types) {
  Relation table = scan->heapRelation;
  Relation index = scan->indexRelation;
  StringInfo text = makeStringInfo();
  appendStringInfo(text, "SELECT ctid FROM ONLY %s WHERE true",
                   quote_qualified_identifier(get_namespace_name(RelationGetNamespace(table)),
                                              RelationGetRelationName(table)));
  for (int position = 0; position < scan->numberOfKeys; ++position) {
    const ScanKeyData& key = scan->keyData[position];
    const Form_pg_attribute attribute =
        TupleDescAttr(RelationGetDescr(table), get_table_column(index, key) - 1);
    const char* column = quote_identifier(NameStr(attribute->attname));
    // A domain cannot be cast to the operator's type if that is anyenum.
    const Oid type_oid = parameter_types[position] = getBaseType(attribute->atttypid);
    appendStringInfoString(text, " AND ");
    if (is_null_key(key)) {
      // Unlike IS NULL, this is false for a composite value whose fields are all NULL.
      appendStringInfo(text, "%s IS NOT DISTINCT FROM NULL", column);
      continue;
    }
    const Oid input_type = index->rd_opcintype[key.sk_attno - 1];
    const Oid operator_oid = get_opfamily_member(index->rd_opfamily[key.sk_attno - 1], input_type,
                                                 input_type, static_cast<int16>(key.sk_strategy));
    if (type_oid != attribute->atttypid) {
      column = psprintf("%s::%s", column,
                        format_type_extended(
                            type_oid, -1, FORMAT_TYPE_TYPEMOD_GIVEN | FORMAT_TYPE_FORCE_QUALIFY));
    }
    generate_operator_clause(text, column, type_oid, operator_oid, psprintf("$%d", position + 1),
                             type_oid);
  }
  return text->data;
}

// The planner lets the data nodes evaluate the conditions. A row that an undecided transaction has
// inserted is not found, as if that transaction had started later.
std::vector<ItemPointerData> search_with_query(IndexScanDesc scan) {
  std::vector<ItemPointerData> item_pointers;
  const LatestSnapshot snapshot;
  call_postgres([&] {
    Oid types[INDEX_MAX_KEYS] = {};
    Datum values[INDEX_MAX_KEYS] = {};
    char nulls[INDEX_MAX_KEYS] = {};
    for (int position = 0; position < scan->numberOfKeys; ++position) {
      values[position] = scan->keyData[position].sk_argument;
      nulls[position] = is_null_key(scan->keyData[position]) ? 'n' : ' ';
    }
    SPI_connect();
    const char* query = make_search_query(scan, types);
    if (SPI_execute_snapshot(SPI_prepare(query, scan->numberOfKeys, types), values, nulls,
                             snapshot.get(), InvalidSnapshot, true, false, 0) != SPI_OK_SELECT) {
      elog(ERROR, "%s failed", query);
    }
    for (HeapTuple row : std::span(SPI_tuptable->vals, SPI_processed)) {
      bool is_null = false;
      item_pointers.push_back(
          *DatumGetItemPointer(SPI_getbinval(row, SPI_tuptable->tupdesc, 1, &is_null)));
    }
    SPI_finish();
  });
  return item_pointers;
}

}  // namespace

std::vector<ItemPointerData> search_index(IndexScanDesc scan) {
  Relation index = scan->indexRelation;
  const std::span<const ScanKeyData> scan_keys = get_scan_keys(scan);
  if (scan->xs_snapshot->snapshot_type != SNAPSHOT_DIRTY ||
      !std::ranges::all_of(scan_keys, std::bind_front(is_column_equality, index))) {
    throw_error(sqlstate::kFeatureNotSupported,
                "index \"{}\" of a distributed table cannot be read",
                RelationGetRelationName(index));
  }
  const std::shared_ptr<const TableDescriptor> table = describe_table(scan->heapRelation);
  const auto key =
      std::ranges::find(table->schema.unique_keys, RelationGetRelid(index), &UniqueKey::key_id);
  const bool is_unique = key != table->schema.unique_keys.end() &&
                         key->columns.size() == scan_keys.size() &&
                         (!key->are_nulls_distinct || std::ranges::none_of(scan_keys, is_null_key));
  return is_unique ? search_unique_key(scan, *table, *key) : search_with_query(scan);
}

}  // namespace mpp
