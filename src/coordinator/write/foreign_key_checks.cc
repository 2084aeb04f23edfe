#include "coordinator/write/foreign_key_checks.h"

#include <algorithm>

#include "coordinator/write/row_wait.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "commands/trigger.h"
#include "executor/tuptable.h"
#include "utils/fmgrprotos.h"
}

namespace mpp {
namespace {

// With more rows than this, the row cache would evict the first ones before their triggers run.
constexpr size_t kMaxPendingRowCount = 100'000;
// For fewer keys, a batch takes no fewer round trips than the triggers' own lookups.
constexpr size_t kMinPendingRowCount = 3;

std::vector<ColumnSchema> select_columns(Relation relation, const ForeignKey& key) {
  const std::shared_ptr<const TableDescriptor> table = describe_table(relation);
  std::vector<ColumnSchema> columns;
  for (const ColumnNumber column : key.columns)
    columns.push_back(table->schema.columns[table->get_column_index(column)]);
  return columns;
}

// Returns nullopt if the data nodes cannot compare the values with the unique key directly.
std::optional<Batch> convert_to_unique_key(const ForeignKey& key, const Batch& values,
                                           const TableDescriptor& table,
                                           const UniqueKey& unique_key) {
  if (!std::ranges::is_permutation(unique_key.columns, key.referenced_columns)) return std::nullopt;
  Batch keys{.row_count = values.row_count};
  for (const ColumnNumber column : unique_key.columns) {
    Vector& vector =
        keys.columns.emplace_back(values.columns[std::ranges::find(key.referenced_columns, column) -
                                                 key.referenced_columns.begin()]);
    const Type type = table.schema.columns[table.get_column_index(column)].type;
    if (is_integer(vector.type_id) && is_integer(type.id)) vector.type_id = type.id;
    if (vector.type_id != type.id || type.id == TypeId::kOpaque) return std::nullopt;
  }
  return keys;
}

}  // namespace

Batch lock_referenced_rows(const ForeignKey& key, const Batch& values) {
  const OpenRelation relation(key.referenced_table_oid, RowShareLock);
  if (!is_distributed_table(relation.get())) return values;
  const std::shared_ptr<const TableDescriptor> table = describe_table(relation.get());
  for (const UniqueKey& unique_key : table->schema.unique_keys) {
    const std::optional<Batch> keys = convert_to_unique_key(key, values, *table, unique_key);
    // MATCH FULL refuses a partly NULL key, even if a row has it.
    if (!keys || !unique_key.are_nulls_distinct) continue;
    note_row_lock_request(RowLockMode::kKeyShare, 0);
    return select_rows(values,
                       get_row_cache(relation.get()).lock_referenced_keys(unique_key, *keys));
  }
  return values;
}

void run_foreign_key_trigger(Relation relation, const ForeignKey& key, const Batch& values) {
  const RowConverter converter(select_columns(relation, key));
  TriggerData data{.type = T_TriggerData,
                   .tg_event = TRIGGER_EVENT_INSERT | TRIGGER_EVENT_ROW | TRIGGER_EVENT_AFTER,
                   .tg_relation = relation};
  call_postgres([&] {
    const TriggerDesc* triggers = CopyTriggerDesc(relation->trigdesc);
    data.tg_trigger = &*std::ranges::find(std::span(triggers->triggers, triggers->numtriggers),
                                          key.trigger_oid, &Trigger::tgoid);
    data.tg_trigslot = MakeSingleTupleTableSlot(RelationGetDescr(relation), &TTSOpsVirtual);
  });
  MemoryContext row_context = make_memory_context(CurrentMemoryContext);
  for (uint32_t row = 0; row < values.row_count; ++row) {
    MemoryContextReset(row_context);
    const MemoryContextScope scope(row_context);
    // The access method takes a slot without a ctid for a live row.
    converter.store_row(values, row, data.tg_trigslot);
    call_postgres([&] {
      LOCAL_FCINFO(call, 0);
      InitFunctionCallInfoData(*call, nullptr, 0, InvalidOid, reinterpret_cast<Node*>(&data),
                               nullptr);
      RI_FKey_check_ins(call);
    });
  }
  MemoryContextDelete(row_context);
  call_postgres([&] { ExecDropSingleTupleTableSlot(data.tg_trigslot); });
}

void note_pending_references(Relation relation, TupleTableSlot* slot) {
  if (relation->trigdesc == nullptr) return;
  const auto [entry, is_first_row] =
      get_transaction_writes().pending_references.try_emplace(RelationGetRelid(relation));
  if (is_first_row) {
    for (ForeignKey& key : list_foreign_keys(relation)) {
      const RowConverter converter(select_columns(relation, key));
      entry->second.push_back({std::move(key), converter, converter.make_builder()});
    }
  }
  for (PendingReferences& references : entry->second) {
    if (references.values.get_row_count() < kMaxPendingRowCount)
      references.converter.append_slot(slot, references.values);
  }
}

void lock_pending_references() {
  for (auto& [relation_oid, keys] :
       std::exchange(get_transaction_writes().pending_references, {})) {
    for (PendingReferences& references : keys) {
      if (references.values.get_row_count() >= kMinPendingRowCount)
        lock_referenced_rows(references.key, references.values.finish());
    }
  }
}

}  // namespace mpp
