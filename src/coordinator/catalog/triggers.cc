#include "coordinator/catalog/triggers.h"

#include <algorithm>
#include <optional>
#include <span>

#include "postgres/postgres_objects.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "catalog/partition.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_trigger.h"
#include "commands/trigger.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

std::span<const Trigger> get_triggers(Relation relation) {
  if (relation->trigdesc == nullptr) return {};
  return {relation->trigdesc->triggers, static_cast<size_t>(relation->trigdesc->numtriggers)};
}

// A catalog lookup may rebuild the relcache entry, and free its triggers.
std::vector<Trigger> copy_enabled_triggers(Relation relation) {
  const char active_mode = SessionReplicationRole == SESSION_REPLICATION_ROLE_REPLICA
                               ? TRIGGER_FIRES_ON_REPLICA
                               : TRIGGER_FIRES_ON_ORIGIN;
  std::vector<Trigger> triggers;
  for (const Trigger& trigger : get_triggers(relation)) {
    if (trigger.tgenabled == active_mode || trigger.tgenabled == TRIGGER_FIRES_ALWAYS)
      triggers.push_back(trigger);
  }
  return triggers;
}

// `trigger` belongs to either side of a foreign key.
ForeignKey describe_foreign_key(const Trigger& trigger) {
  ForeignKey key{.trigger_oid = trigger.tgoid};
  int column_count = 0;
  AttrNumber columns[INDEX_MAX_KEYS];
  AttrNumber referenced_columns[INDEX_MAX_KEYS];
  call_postgres([&] {
    HeapTuple tuple = SearchSysCache1(CONSTROID, ObjectIdGetDatum(trigger.tgconstraint));
    if (!HeapTupleIsValid(tuple))
      elog(ERROR, "cache lookup failed for constraint %u", trigger.tgconstraint);
    key.referenced_table_oid = reinterpret_cast<Form_pg_constraint>(GETSTRUCT(tuple))->confrelid;
    DeconstructFkConstraintRow(tuple, &column_count, columns, referenced_columns, nullptr, nullptr,
                               nullptr, nullptr, nullptr);
    ReleaseSysCache(tuple);
  });
  key.columns.assign(columns, columns + column_count);
  key.referenced_columns.assign(referenced_columns, referenced_columns + column_count);
  return key;
}

// A table that references itself needs the checks to see all rows of the statement.
bool is_bulk_check(Relation relation, const Trigger& trigger) {
  return trigger.tgfoid == F_RI_FKEY_CHECK_INS && !trigger.tgdeferrable &&
         trigger.tgconstrrelid != RelationGetRelid(relation) &&
         (!relation->rd_rel->relispartition || !call_postgres([&] {
           return list_member_oid(get_partition_ancestors(RelationGetRelid(relation)),
                                  trigger.tgconstrrelid);
         }));
}

std::optional<ReferencingKey> describe_referencing_key(Relation relation, const Trigger& trigger) {
  const bool is_check =
      trigger.tgfoid == F_RI_FKEY_NOACTION_DEL || trigger.tgfoid == F_RI_FKEY_RESTRICT_DEL;
  const bool is_action =
      trigger.tgfoid == F_RI_FKEY_CASCADE_DEL || trigger.tgfoid == F_RI_FKEY_SETNULL_DEL;
  if ((!is_check && !is_action) || trigger.tgdeferrable) return std::nullopt;
  ReferencingKey key{.trigger_oid = trigger.tgoid};
  int column_count = 0;
  int cleared_count = 0;
  AttrNumber columns[INDEX_MAX_KEYS];
  AttrNumber referenced_columns[INDEX_MAX_KEYS];
  AttrNumber cleared_columns[INDEX_MAX_KEYS];
  Oid operator_oids[INDEX_MAX_KEYS];
  const bool is_supported = call_postgres([&] {
    HeapTuple tuple = SearchSysCacheCopy1(CONSTROID, ObjectIdGetDatum(trigger.tgconstraint));
    if (!HeapTupleIsValid(tuple))
      elog(ERROR, "cache lookup failed for constraint %u", trigger.tgconstraint);
    const auto* constraint = reinterpret_cast<Form_pg_constraint>(GETSTRUCT(tuple));
    key.action = constraint->confdeltype;
    key.table_oid = constraint->conrelid;
    DeconstructFkConstraintRow(tuple, &column_count, columns, referenced_columns, operator_oids,
                               nullptr, nullptr, &cleared_count, cleared_columns);
    // The keys are passed in arrays, which unnest() must return as one column.
    for (const AttrNumber number : std::span(referenced_columns, column_count)) {
      const Oid type_oid = getBaseType(TupleDescAttr(relation->rd_att, number - 1)->atttypid);
      if (get_array_type(type_oid) == InvalidOid || type_is_rowtype(type_oid)) return false;
    }
    const bool references_itself =
        key.table_oid == relation->rd_id ||
        (relation->rd_rel->relispartition &&
         list_member_oid(get_partition_ancestors(relation->rd_id), key.table_oid));
    return !constraint->conperiod && (is_check || !references_itself);
  });
  if (!is_supported) return std::nullopt;
  key.columns.assign(columns, columns + column_count);
  key.referenced_columns.assign(referenced_columns, referenced_columns + column_count);
  key.operator_oids.assign(operator_oids, operator_oids + column_count);
  key.cleared_columns.assign(cleared_columns, cleared_columns + cleared_count);
  if (cleared_count == 0) key.cleared_columns = key.columns;
  return key;
}

bool may_fire(const Trigger& trigger, const TriggerEvents& events) {
  const int side = RI_FKey_trigger_type(trigger.tgfoid);
  if ((events.has_insert && TRIGGER_FOR_INSERT(trigger.tgtype)) ||
      (events.has_delete && TRIGGER_FOR_DELETE(trigger.tgtype)))
    return true;
  if (events.updated_columns == nullptr || !TRIGGER_FOR_UPDATE(trigger.tgtype)) return false;
  return side != RI_TRIGGER_PK ||
         std::ranges::any_of(describe_foreign_key(trigger).referenced_columns, [&](int column) {
           return bms_is_member(column, events.updated_columns);
         });
}

// Considers the triggers that have all bits of `type`.
bool has_own_trigger_of_type(Oid partition_oid, int type) {
  return call_postgres([&] {
    HeapTuple entry = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(partition_oid));
    if (entry == nullptr || !reinterpret_cast<Form_pg_class>(GETSTRUCT(entry))->relhastriggers)
      return false;
    ScanKeyData key;
    ScanKeyInit(&key, Anum_pg_trigger_tgrelid, BTEqualStrategyNumber, F_OIDEQ,
                ObjectIdGetDatum(partition_oid));
    Relation catalog = table_open(TriggerRelationId, AccessShareLock);
    SysScanDesc scan = systable_beginscan(catalog, TriggerRelidNameIndexId, true, nullptr, 1, &key);
    bool has_own_trigger = false;
    while (HeapTuple tuple = systable_getnext(scan)) {
      const auto* trigger = reinterpret_cast<Form_pg_trigger>(GETSTRUCT(tuple));
      has_own_trigger |=
          (trigger->tgtype & type) == type &&
          (trigger->tgparentid == InvalidOid || trigger->tgenabled != TRIGGER_FIRES_ON_ORIGIN);
    }
    systable_endscan(scan);
    table_close(catalog, AccessShareLock);
    return has_own_trigger;
  });
}

}  // namespace

std::vector<ForeignKey> list_foreign_keys(Relation relation) {
  std::vector<ForeignKey> keys;
  for (const Trigger& trigger : copy_enabled_triggers(relation)) {
    if (is_bulk_check(relation, trigger)) keys.push_back(describe_foreign_key(trigger));
  }
  return keys;
}

std::vector<ReferencingKey> list_referencing_keys(Relation relation) {
  std::vector<ReferencingKey> keys;
  for (const Trigger& trigger : copy_enabled_triggers(relation)) {
    if (std::optional<ReferencingKey> key = describe_referencing_key(relation, trigger))
      keys.push_back(std::move(*key));
  }
  return keys;
}

bool may_fire_triggers(Relation relation, const TriggerEvents& events) {
  const std::vector<Trigger> triggers = copy_enabled_triggers(relation);
  std::vector<Oid> bulk_constraint_oids;
  for (const Trigger& trigger : triggers) {
    if (is_bulk_check(relation, trigger)) bulk_constraint_oids.push_back(trigger.tgconstraint);
  }
  return std::ranges::any_of(triggers, [&](const Trigger& trigger) {
    return (RI_FKey_trigger_type(trigger.tgfoid) != RI_TRIGGER_FK ||
            std::ranges::count(bulk_constraint_oids, trigger.tgconstraint) == 0) &&
           may_fire(trigger, events) &&
           !(events.enforces_referencing_keys && describe_referencing_key(relation, trigger));
  });
}

bool has_nondefault_row_trigger(Relation relation) {
  return std::ranges::any_of(get_triggers(relation), [](const Trigger& trigger) {
    return TRIGGER_FOR_ROW(trigger.tgtype) && trigger.tgenabled != TRIGGER_FIRES_ON_ORIGIN;
  });
}

bool has_own_triggers(Oid partition_oid) { return has_own_trigger_of_type(partition_oid, 0); }

bool has_own_before_row_trigger(Oid partition_oid) {
  return has_own_trigger_of_type(partition_oid, TRIGGER_TYPE_BEFORE | TRIGGER_TYPE_ROW);
}

}  // namespace mpp
