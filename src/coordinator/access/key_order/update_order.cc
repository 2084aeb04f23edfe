#include "coordinator/access/key_order/update_order.h"

#include <algorithm>

#include "coordinator/access/key_order/key_sorter.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/sysattr.h"
#include "catalog/partition.h"
}

namespace mpp {

void UpdateOrder::add_table(Relation relation, const Bitmapset* assigned_columns,
                            const List* slot_columns) {
  auto descriptor = std::make_shared<TableDescriptor>(*describe_table(relation));
  Table& table = tables_[relation->rd_id] = {relation, descriptor};
  const auto is_assigned = [&](ColumnNumber number) {
    return bms_is_member(number - FirstLowInvalidHeapAttributeNumber, assigned_columns);
  };
  for (const UniqueKey& declared_key : std::exchange(descriptor->schema.unique_keys, {})) {
    // The source has no generated values, but rows with equal inputs have equal ones.
    UniqueKey key = declared_key;
    key.columns.clear();
    for (const ColumnNumber number : declared_key.columns)
      std::ranges::copy(list_input_columns(relation, number), std::back_inserter(key.columns));
    // Rows may share the inputs of a generated key that is NULL, which would be false dependencies.
    if (std::ranges::none_of(key.columns, is_assigned)) continue;
    for (const ColumnNumber number : key.columns) table.source_indexes[number] = -1;
    // A row that moves takes its key in another partition.
    const List* ancestors = call_postgres([&] { return get_partition_ancestors(key.key_id); });
    if (ancestors != NIL) key.key_id = llast_oid(ancestors);
    has_plain_keys_ &= key.columns == declared_key.columns &&
                       (ancestors != NIL || !relation->rd_rel->relispartition);
    descriptor->schema.unique_keys.push_back(std::move(key));
  }
  has_plain_keys_ &= !table.source_indexes.empty();
  for (auto& [number, index] : table.source_indexes) {
    if (!is_assigned(number)) continue;
    if (slot_columns == NIL) index = number - 1;
    foreach_int(slot_column, slot_columns) {
      if (slot_column == number) index = foreach_current_index(slot_column);
    }
  }
}

void UpdateOrder::add_row(Relation relation, int64_t locator, TupleTableSlot* slot) {
  const int64_t row_number = row_count_++;
  if (relation == nullptr) return;
  Table& table = tables_.at(relation->rd_id);
  call_postgres([&] { slot_getallattrs(slot); });
  table.locators.push_back(locator);
  table.row_numbers.push_back(row_number);
  for (const auto& [number, index] : table.source_indexes) {
    if (index < 0) continue;
    const Type type =
        table.descriptor->schema.columns[table.descriptor->get_column_index(number)].type;
    table.assigned_values[number].push_back(
        DatumConverter(type).to_value(slot->tts_values[index], slot->tts_isnull[index]));
  }
}

void UpdateOrder::add_keys(Table& table) {
  const TableDescriptor& descriptor = *table.descriptor;
  const std::span<const int64_t> locators = table.locators;
  std::vector<ColumnNumber> numbers;
  std::vector<TypeId> type_ids;
  for (const auto& [number, index] : table.source_indexes) {
    numbers.push_back(number);
    type_ids.push_back(descriptor.schema.columns[descriptor.get_column_index(number)].type.id);
  }
  BatchBuilder builder(type_ids);
  RowCache& cache = get_row_cache(table.relation);
  cache.request_rows(locators, {});
  for (const int64_t locator : locators) {
    const CachedRow row = cache.load_row(locator);
    for (size_t index = 0; index < numbers.size(); ++index) {
      builder.get_column(index).append_row(
          row.batch->columns[descriptor.get_column_index(numbers[index])], row.row_index);
    }
    builder.end_row();
  }
  Batch keys = builder.finish();
  changes_.add_versions(table.descriptor, VersionKind::kOld, numbers, keys, table.row_numbers);
  for (size_t index = 0; index < numbers.size(); ++index) {
    const auto entry = table.assigned_values.extract(numbers[index]);
    if (!entry) continue;
    VectorBuilder values(type_ids[index]);
    for (const Value& value : entry.mapped()) values.append_value(value);
    keys.columns[index] = values.finish();
  }
  changes_.add_versions(table.descriptor, VersionKind::kNew, numbers, keys, table.row_numbers);
}

void UpdateOrder::finish_batch() {
  for (auto& [relation_oid, table] : tables_) {
    if (!table.row_numbers.empty() && !table.source_indexes.empty()) add_keys(table);
    table.locators.clear();
    table.row_numbers.clear();
  }
}

}  // namespace mpp
