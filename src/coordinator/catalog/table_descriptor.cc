#include "coordinator/catalog/table_descriptor.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "coordinator/catalog/checked_indexes.h"
#include "coordinator/catalog/placement_labels.h"
#include "coordinator/catalog/storage_file.h"
#include "coordinator/catalog/uncommitted_rewrites.h"
#include "coordinator/cluster/session/transaction.h"
#include "postgres/datum_conversion.h"
#include "postgres/postgres_objects.h"
#include "storage/locator_dictionary.h"

extern "C" {
#include "access/htup_details.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/pg_inherits.h"
#include "commands/defrem.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

constexpr int kOffsetBits = LocatorDictionary::kOffsetBits;

// Lasts as long as the session, so that a ctid stays valid for the session's later transactions.
LocatorDictionary locator_dictionary;

absl::flat_hash_map<Oid, std::shared_ptr<const TableDescriptor>> descriptors;
uint64_t invalidation_count = 0;
std::shared_ptr<const TableDescriptor> (*describe_past_table)(Relation) = nullptr;

void invalidate_descriptor(Datum /*argument*/, Oid relation_oid) {
  ++invalidation_count;
  if (relation_oid == InvalidOid) {
    descriptors.clear();
  } else {
    descriptors.erase(relation_oid);
  }
}

void describe_index(Oid index_oid, bool has_storage, TableDescriptor& table) {
  HeapTuple tuple =
      call_postgres([&] { return SearchSysCacheCopy1(INDEXRELID, ObjectIdGetDatum(index_oid)); });
  if (tuple == nullptr) return;
  const auto* index = reinterpret_cast<Form_pg_index>(GETSTRUCT(tuple));
  const std::vector<ColumnNumber> columns(index->indkey.values,
                                          index->indkey.values + index->indnkeyatts);
  const bool is_checked = is_checked_index(tuple);
  table.has_checked_index |= is_checked;
  // As in PostgreSQL, a key is enforced until DROP INDEX CONCURRENTLY marks it as not ready.
  const bool is_enforced =
      index->indisvalid || (has_storage && index->indisready && table.can_route_key(columns));
  if (!index->indisunique || !is_enforced || (is_checked && !index->indisexclusion)) return;
  table.key_columns.insert(table.key_columns.end(), columns.begin(), columns.end());
  if (!is_checked)
    table.schema.unique_keys.push_back({index_oid, columns, !index->indnullsnotdistinct});
}

TableDescriptor build_descriptor(Relation relation) {
  // The transient table of a rewrite has the original's column numbers, but no labels or indexes.
  const Oid original_oid = relation->rd_rel->relrewrite;
  TableDescriptor table{.relation_oid =
                            original_oid != InvalidOid ? original_oid : relation->rd_id};
  const OpenRelation original(table.relation_oid, NoLock);
  PlacementLabels labels =
      read_placement_labels(table.relation_oid, RelationGetNumberOfAttributes(relation));
  if (RELKIND_HAS_STORAGE(relation->rd_rel->relkind)) {
    table.schema.storage_id = read_storage_id(relation);
    if (!RELATION_IS_OTHER_TEMP(relation))
      table.schema.design_version += read_order_version(relation);
  }
  table.schema.columns = describe_columns(RelationGetDescr(relation));
  table.schema.order_by = std::move(labels.order_by);
  // DROP COLUMN also changes `order_by` without a new storage, so the dropped columns are counted.
  table.schema.design_version +=
      RelationGetNumberOfAttributes(relation) - table.schema.columns.size();
  table.placement = choose_placement(labels.is_replicated, labels.distribution_columns);
  if (!labels.is_replicated)
    table.schema.distribution_columns = table.distribution_columns = labels.distribution_columns;
  List* index_oids = call_postgres([&] { return RelationGetIndexList(original.get()); });
  foreach_oid(index_oid, index_oids)
      describe_index(index_oid, RELKIND_HAS_STORAGE(relation->rd_rel->relkind), table);
  // PostgreSQL builds, and so validates, the indexes after a rewrite.
  table.has_checked_index &= original_oid == InvalidOid;
  return table;
}

}  // namespace

size_t TableDescriptor::get_column_index(ColumnNumber column_number) const {
  return std::ranges::lower_bound(schema.columns, column_number, {}, &ColumnSchema::column_number) -
         schema.columns.begin();
}

bool TableDescriptor::can_route_key(std::span<const ColumnNumber> key) const {
  return placement != Placement::kRoundRobin &&
         std::ranges::all_of(distribution_columns, [&](ColumnNumber column) {
           return std::ranges::count(key, column) > 0;
         });
}

bool is_distributed_table(Relation relation) { return relation->rd_tableam == get_access_method(); }

bool may_be_distributed(Oid table_oid, bool includes_children) {
  return table_oid != InvalidOid && call_postgres([&] {
           const Oid access_method_oid = get_table_am_oid(kAccessMethodName, true);
           // The caller need not have a lock, and the transaction may have dropped the table.
           return access_method_oid != InvalidOid && get_rel_relkind(table_oid) != '\0' &&
                  (get_rel_relam(table_oid) == access_method_oid ||
                   (includes_children && has_subclass(table_oid)));
         });
}

std::shared_ptr<const TableDescriptor> describe_table(Relation relation) {
  // Every read and write of a table needs its description.
  if (!RelationUsesLocalBuffers(relation)) note_shared_table_use();
  if (const auto found = descriptors.find(relation->rd_id); found != descriptors.end()) {
    return found->second;
  }
  static bool is_callback_registered = false;
  if (!is_callback_registered) {
    call_postgres([] { CacheRegisterRelcacheCallback(invalidate_descriptor, 0); });
    is_callback_registered = true;
  }
  const uint64_t initial_invalidation_count = invalidation_count;
  auto table = std::make_shared<const TableDescriptor>(build_descriptor(relation));
  if (invalidation_count == initial_invalidation_count) descriptors[relation->rd_id] = table;
  return table;
}

std::vector<ColumnSchema> describe_columns(TupleDesc tuple_descriptor) {
  std::vector<ColumnSchema> columns;
  for (int index = 0; index < tuple_descriptor->natts; ++index) {
    const FormData_pg_attribute* attribute = TupleDescAttr(tuple_descriptor, index);
    if (attribute->attisdropped || attribute->attgenerated == ATTRIBUTE_GENERATED_VIRTUAL) continue;
    ColumnSchema column{.column_number = static_cast<ColumnNumber>(index + 1),
                        .type = get_engine_type(attribute->atttypid, attribute->atttypmod)};
    if (attribute->atthasmissing) {
      bool is_null = false;
      const Datum datum =
          call_postgres([&] { return getmissingattr(tuple_descriptor, index + 1, &is_null); });
      column.missing_value = DatumConverter(column.type).to_value(datum, is_null);
    }
    columns.push_back(std::move(column));
  }
  return columns;
}

bool is_finished_in_snapshot(Gxid gxid, Snapshot snapshot) {
  if (gxid == GetTopFullTransactionIdIfAny().value) return true;
  const FullTransactionId next_xid = ReadNextFullTransactionId();
  // A gxid below xmin may be too old for a comparison of 32-bit ids.
  if (gxid < FullTransactionIdFromAllowableAt(next_xid, snapshot->xmin).value) return true;
  return !call_postgres(
      [&] { return XidInMVCCSnapshot(static_cast<TransactionId>(gxid), snapshot); });
}

bool is_storage_visible(StorageId storage_id, Snapshot snapshot) {
  return is_finished_in_snapshot(get_creator_gxid(storage_id), snapshot) &&
         !is_older_than_own_rewrite(storage_id, snapshot);
}

void check_storage_is_visible(Relation relation, Snapshot snapshot) {
  if (!is_storage_visible(describe_table(relation)->schema.storage_id, snapshot))
    throw_outdated_snapshot(relation);
}

void throw_outdated_snapshot(Relation relation) {
  throw Error(sqlstate::kSerializationFailure,
              fmt::format("could not serialize access to table \"{}\" due to concurrent DDL",
                          RelationGetRelationName(relation)),
              "The table was created, truncated or rewritten after the snapshot was taken.",
              "Retry the transaction.");
}

std::shared_ptr<const TableDescriptor> describe_visible_table(Relation relation,
                                                              Snapshot snapshot) {
  if (is_reading_past()) return describe_past_table(relation);
  std::shared_ptr<const TableDescriptor> table = describe_table(relation);
  while (const auto source = find_replaced_storage(table->schema.storage_id, snapshot)) {
    table = std::make_shared<const TableDescriptor>(TableDescriptor{
        .schema = {.storage_id = source->storage_id, .columns = table->schema.columns},
        .placement = choose_placement(source->is_replicated, {}),
        .relation_oid = table->relation_oid});
  }
  if (!is_storage_visible(table->schema.storage_id, snapshot))
    check_storage_is_visible(relation, snapshot);
  return table;
}

void set_past_table_callback(std::shared_ptr<const TableDescriptor> (*describe)(Relation)) {
  describe_past_table = describe;
}

ItemPointerData make_item_pointer(int64_t row_locator) {
  static_assert(LocatorDictionary::kCodeBits == 32 + kOffsetBits);
  const int64_t code = locator_dictionary.encode_locator(row_locator);
  ItemPointerData item_pointer;
  ItemPointerSet(&item_pointer, static_cast<BlockNumber>(code >> kOffsetBits),
                 static_cast<OffsetNumber>((code & ((1 << kOffsetBits) - 1)) + kFirstRowOffset));
  return item_pointer;
}

int64_t get_row_locator(const ItemPointerData& item_pointer) {
  const OffsetNumber offset = ItemPointerGetOffsetNumberNoCheck(&item_pointer);
  if (offset < kFirstRowOffset) return make_row_locator(0, kInvalidRowId);
  return locator_dictionary.decode_locator(
      (int64_t{ItemPointerGetBlockNumberNoCheck(&item_pointer)} << kOffsetBits) + offset -
      kFirstRowOffset);
}

}  // namespace mpp
