#include "coordinator/modify/referencing_rows.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "coordinator/load/partitions.h"
#include "coordinator/query/query_settings.h"
#include "postgres/datum_conversion.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/xact.h"
#include "catalog/pg_inherits.h"
#include "commands/trigger.h"
#include "executor/spi.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// The limits of the keys of one join.
constexpr size_t kMaxKeyCount = 1 << 20;
constexpr size_t kMaxKeyBytes = size_t{64} << 20;

bool is_check(const ReferencingKey& key) {
  return key.action == FKCONSTR_ACTION_NOACTION || key.action == FKCONSTR_ACTION_RESTRICT;
}

// Such a trigger would observe that its table is changed by one statement instead of many.
bool has_user_trigger(Oid table_oid) {
  const List* member_oids =
      call_postgres([&] { return find_all_inheritors(table_oid, RowExclusiveLock, nullptr); });
  foreach_oid(member_oid, member_oids) {
    const OpenRelation member(member_oid, NoLock);
    const TriggerDesc* triggers = member->trigdesc;
    if (member->rd_rules != nullptr ||
        (triggers != nullptr &&
         std::ranges::any_of(std::span(triggers->triggers, triggers->numtriggers),
                             [](const Trigger& trigger) {
                               return RI_FKey_trigger_type(trigger.tgfoid) == RI_TRIGGER_NONE;
                             })))
      return true;
  }
  return false;
}

// Returns a statement with an array parameter for each column of the key. C-style code.
const char* make_action_statement(const ReferencingKey& key, Relation table, const Oid* key_types) {
  const auto get_name = [&](int number) {
    return quote_identifier(get_column_name(table, number));
  };
  StringInfo arrays = makeStringInfo();
  StringInfo names = makeStringInfo();
  StringInfo condition = makeStringInfo();
  for (int index = 0; index < std::ssize(key.columns); ++index) {
    appendStringInfo(arrays, "%spg_catalog.unnest($%d)", index > 0 ? ", " : "", index + 1);
    appendStringInfo(names, "%skey%d", index > 0 ? ", " : "", index);
    if (index > 0) appendStringInfoString(condition, " AND ");
    generate_operator_clause(condition, psprintf("deleted.key%d", index), key_types[index],
                             key.operator_oids[index],
                             psprintf("referencing.%s", get_name(key.columns[index])),
                             TupleDescAttr(table->rd_att, key.columns[index] - 1)->atttypid);
  }
  const char* keys =
      psprintf("ROWS FROM (%s) WITH ORDINALITY AS deleted (%s, number)", arrays->data, names->data);
  const char* rows =
      psprintf("%s%s AS referencing", is_partitioned_table(table) ? "" : "ONLY ",
               quote_qualified_identifier(get_namespace_name(RelationGetNamespace(table)),
                                          RelationGetRelationName(table)));
  if (is_check(key)) {
    return psprintf("SELECT pg_catalog.min(deleted.number) FROM %s JOIN %s ON %s", keys, rows,
                    condition->data);
  }
  if (key.action == FKCONSTR_ACTION_CASCADE)
    return psprintf("DELETE FROM %s USING %s WHERE %s", rows, keys, condition->data);
  StringInfo assignments = makeStringInfo();
  for (const ColumnNumber number : key.cleared_columns)
    appendStringInfo(assignments, "%s%s = NULL", assignments->len > 0 ? ", " : "",
                     get_name(number));
  return psprintf("UPDATE %s SET %s FROM %s WHERE %s", rows, assignments->data, keys,
                  condition->data);
}

// Returns the index of a key that a check has found. As PostgreSQL's triggers, the statement runs
// as the table's owner, and sees all committed rows.
std::optional<uint32_t> run_action(const ReferencingKey& key, Relation target, const Batch& keys) {
  const OpenRelation table(key.table_oid, is_check(key) ? RowShareLock : RowExclusiveLock);
  MemoryContext context = make_memory_context(CurrentMemoryContext);
  const MemoryContextScope scope(context);
  Oid key_types[INDEX_MAX_KEYS] = {};
  Oid array_types[INDEX_MAX_KEYS] = {};
  Datum arrays[INDEX_MAX_KEYS] = {};
  for (size_t index = 0; index < keys.columns.size(); ++index) {
    const Type type = get_engine_type(
        TupleDescAttr(target->rd_att, key.referenced_columns[index] - 1)->atttypid, -1);
    const DatumConverter converter(type);
    call_postgres([&] {
      key_types[index] =
          getBaseType(TupleDescAttr(target->rd_att, key.referenced_columns[index] - 1)->atttypid);
      array_types[index] = get_array_type(key_types[index]);
      ArrayBuildState* elements = initArrayResult(key_types[index], context, false);
      for (uint32_t row = 0; row < keys.row_count; ++row) {
        bool is_null = false;
        const Datum value = converter.to_datum(keys.columns[index], row, is_null);
        accumArrayResult(elements, value, is_null, key_types[index], context);
      }
      arrays[index] = makeArrayResult(elements, context);
    });
  }
  Oid user_oid = InvalidOid;
  int security_flags = 0;
  GetUserIdAndSecContext(&user_oid, &security_flags);
  SetUserIdAndSecContext(table->rd_rel->relowner,
                         security_flags | SECURITY_LOCAL_USERID_CHANGE | SECURITY_NOFORCE_RLS);
  const absl::Cleanup restore_user = [&] { SetUserIdAndSecContext(user_oid, security_flags); };
  const int64_t number = call_postgres([&] {
    const char* statement = make_action_statement(key, table.get(), key_types);
    CommandCounterIncrement();
    Snapshot snapshot = GetLatestSnapshot();
    Snapshot crosscheck =
        IsolationUsesXactSnapshot() && !is_check(key) ? GetTransactionSnapshot() : InvalidSnapshot;
    SPI_connect();
    SPIPlanPtr plan = SPI_prepare(statement, static_cast<int>(keys.columns.size()), array_types);
    if (SPI_execute_snapshot(plan, arrays, nullptr, snapshot, crosscheck, false, true, 0) < 0)
      elog(ERROR, "%s failed", statement);
    bool is_null = !is_check(key);
    const Datum value =
        is_null ? 0 : SPI_getbinval(SPI_tuptable->vals[0], SPI_tuptable->tupdesc, 1, &is_null);
    SPI_finish();
    return is_null ? 0 : DatumGetInt64(value);
  });
  MemoryContextSwitchTo(MemoryContextGetParent(context));
  MemoryContextDelete(context);
  return number > 0 ? std::optional<uint32_t>(number - 1) : std::nullopt;
}

// Lets PostgreSQL report the violation, unless the referencing row was deleted meanwhile.
void run_check_trigger(const ReferencingKey& key, Relation target, const Batch& values) {
  TupleTableSlot* slot = call_postgres([&] {
    return ExecStoreAllNullTuple(MakeSingleTupleTableSlot(target->rd_att, &TTSOpsVirtual));
  });
  for (size_t index = 0; index < values.columns.size(); ++index) {
    const int position = key.referenced_columns[index] - 1;
    slot->tts_values[position] =
        DatumConverter(get_engine_type(TupleDescAttr(target->rd_att, position)->atttypid, -1))
            .to_datum(values.columns[index], 0, slot->tts_isnull[position]);
  }
  call_postgres([&] {
    const TriggerDesc* triggers = CopyTriggerDesc(target->trigdesc);
    Trigger* trigger = &*std::ranges::find(std::span(triggers->triggers, triggers->numtriggers),
                                           key.trigger_oid, &Trigger::tgoid);
    TriggerData data{.type = T_TriggerData,
                     .tg_event = TRIGGER_EVENT_DELETE | TRIGGER_EVENT_ROW | TRIGGER_EVENT_AFTER,
                     .tg_relation = target,
                     .tg_trigger = trigger,
                     .tg_trigslot = slot};
    LOCAL_FCINFO(call, 0);
    InitFunctionCallInfoData(*call, nullptr, 0, InvalidOid, reinterpret_cast<Node*>(&data),
                             nullptr);
    (key.action == FKCONSTR_ACTION_RESTRICT ? RI_FKey_restrict_del : RI_FKey_noaction_del)(call);
    ExecDropSingleTupleTableSlot(slot);
  });
}

}  // namespace

ReferencingRows::ReferencingRows(Relation target, List* columns)
    : target_(target), deleted_rows_(get_session_memory_limit_bytes(), false) {
  foreach_int(number, columns) columns_.push_back(static_cast<ColumnNumber>(number));
}

std::span<const Vector> ReferencingRows::add_deleted_rows(std::span<const Vector> columns) {
  if (columns_.empty()) return columns;
  const std::span<const Vector> keys = columns.last(columns_.size());
  deleted_rows_.add_batch({{keys.begin(), keys.end()}, keys.front().row_count});
  return columns.first(columns.size() - keys.size());
}

std::optional<Batch> ReferencingRows::apply_action(const ReferencingKey& key) const {
  for (size_t batch_index = 0; batch_index < deleted_rows_.get_batch_count();) {
    std::vector<Batch> parts;
    size_t row_count = 0;
    size_t byte_count = 0;
    for (Batch rows; row_count < kMaxKeyCount && byte_count < kMaxKeyBytes &&
                     deleted_rows_.read_batch(batch_index, rows);
         ++batch_index) {
      Batch& part = parts.emplace_back(Batch{.row_count = rows.row_count});
      for (const ColumnNumber number : key.referenced_columns)
        part.columns.push_back(
            rows.columns[std::ranges::find(columns_, number) - columns_.begin()]);
      row_count += part.row_count;
      byte_count += part.get_byte_count();
    }
    const Batch keys = concatenate_batches(parts);
    if (const std::optional<uint32_t> row = run_action(key, target_, keys))
      return slice_rows(keys, *row, 1);
  }
  return std::nullopt;
}

// An action only removes references, so checks that pass before all actions pass in any order.
bool ReferencingRows::try_enforce_keys(bool is_complete) const {
  if (deleted_rows_.get_batch_count() == 0) return true;
  std::vector<ReferencingKey> keys = list_referencing_keys(target_);
  const auto actions = std::ranges::stable_partition(keys, is_check);
  // In the action of another foreign key, PostgreSQL checks after all further actions.
  const bool is_last_change = is_complete && !InNoForceRLSOperation();
  if (std::ranges::any_of(actions, [&](const ReferencingKey& key) {
        return !is_complete || has_user_trigger(key.table_oid);
      }))
    return false;
  for (const ReferencingKey& key : std::span(keys.begin(), actions.begin())) {
    const std::optional<Batch> referenced_key = apply_action(key);
    if (!referenced_key) continue;
    if (is_last_change && actions.empty()) run_check_trigger(key, target_, *referenced_key);
    return false;
  }
  try {
    return std::ranges::none_of(
        actions, [&](const ReferencingKey& key) { return apply_action(key).has_value(); });
  } catch (const PostgresError& error) {
    // A later action might have removed the row that violates the key of another table.
    if (!error.get_info().sqlstate.starts_with("23")) throw;
    return false;
  }
}

}  // namespace mpp
