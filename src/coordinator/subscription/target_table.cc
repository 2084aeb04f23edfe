#include "coordinator/subscription/target_table.h"

#include <algorithm>

#include "coordinator/access/row_locking.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/tableam.h"
#include "access/xact.h"
#include "commands/trigger.h"
#include "executor/execPartition.h"
#include "executor/executor.h"
#include "parser/parse_relation.h"
#include "replication/worker_internal.h"
#include "rewrite/rewriteHandler.h"
#include "utils/acl.h"
#include "utils/datum.h"
#include "utils/lsyscache.h"
#include "utils/rls.h"
}

namespace mpp {
namespace {

// Returns whether equal values of the type have equal bytes.
bool has_unique_representation(const Type& type) {
  if (type.id == TypeId::kNumeric || type.id == TypeId::kBpchar) return type.modifier >= 0;
  return !is_float(type.id) && type.id != TypeId::kInterval && type.id != TypeId::kOpaque;
}

// C-style code.
bool may_modify(Oid table_oid) {
  constexpr AclMode kModes = ACL_SELECT | ACL_INSERT | ACL_UPDATE | ACL_DELETE;
  return pg_class_aclmask(table_oid, GetUserId(), kModes, ACLMASK_ALL) == kModes &&
         check_enable_rls(table_oid, InvalidOid, false) != RLS_ENABLED;
}

// C-style code.
EState* make_executor_state(Relation relation) {
  EState* state = CreateExecutorState();
  RangeTblEntry* entry = makeNode(RangeTblEntry);
  entry->rtekind = RTE_RELATION;
  entry->relid = RelationGetRelid(relation);
  entry->relkind = relation->rd_rel->relkind;
  entry->rellockmode = RowExclusiveLock;
  List* permissions = NIL;
  // An update recomputes every generated column.
  addRTEPermissionInfo(&permissions, entry)->updatedCols =
      bms_add_range(nullptr, 1 - FirstLowInvalidHeapAttributeNumber,
                    RelationGetNumberOfAttributes(relation) - FirstLowInvalidHeapAttributeNumber);
  ExecInitRangeTable(state, lappend(NIL, entry), permissions, bms_make_singleton(1));
  state->es_output_cid = GetCurrentCommandId(true);
  return state;
}

// `get_root_index` maps the slot's attributes to the columns of `row`. C-style code.
void store_partial_row(const PartialRow& row, TupleTableSlot* slot, auto get_root_index) {
  ExecClearTuple(slot);
  for (int index = 0; index < slot->tts_tupleDescriptor->natts; ++index) {
    const int root_index = get_root_index(index);
    const bool is_set = root_index >= 0 && row.columns[root_index].is_set;
    slot->tts_isnull[index] = !is_set || row.columns[root_index].is_null;
    slot->tts_values[index] = is_set ? row.columns[root_index].value : 0;
  }
  ExecStoreVirtualTuple(slot);
}

void store_new_row(const TargetLeaf& leaf, const PartialRow& row) {
  store_partial_row(row, leaf.new_slot, [&](int index) { return leaf.root_indexes[index]; });
}

}  // namespace

bool has_replica_trigger(Relation relation) {
  const TriggerDesc* triggers = relation->trigdesc;
  return triggers != nullptr &&
         std::ranges::any_of(std::span(triggers->triggers, triggers->numtriggers),
                             [](const Trigger& trigger) {
                               return trigger.tgenabled == TRIGGER_FIRES_ALWAYS ||
                                      trigger.tgenabled == TRIGGER_FIRES_ON_REPLICA;
                             });
}

void PartialRow::fill_from(const PartialRow& other) const {
  for (size_t index = 0; index < columns.size(); ++index) {
    if (!columns[index].is_set) columns[index] = other.columns[index];
  }
}

TargetTable::TargetTable(LogicalRepRelId relation_id)
    : entry_(call_postgres([&] { return logicalrep_rel_open(relation_id, RowExclusiveLock); })) {
  Relation relation = entry_->localrel;
  decoders_.resize(RelationGetNumberOfAttributes(relation));
  call_postgres([&] {
    if (!MySubscription->runasowner)
      SwitchToUntrustedUser(relation->rd_rel->relowner, &user_context_);
    state_ = make_executor_state(relation);
    root_ = makeNode(ResultRelInfo);
    InitResultRelInfo(root_, relation, 1, nullptr, 0);
    if (relation->rd_rel->relkind == RELKIND_PARTITIONED_TABLE) {
      modify_state_ = makeNode(ModifyTableState);
      modify_state_->ps.state = state_;
      modify_state_->operation = CMD_INSERT;
      modify_state_->resultRelInfo = root_;
      routing_ = ExecSetupPartitionTupleRouting(state_, relation);
      routing_slot_ = ExecInitExtraTupleSlot(state_, RelationGetDescr(relation), &TTSOpsVirtual);
    } else {
      ExecOpenIndices(root_, false);
    }
    for (size_t index = 0; index < decoders_.size(); ++index)
      decoders_[index].remote_index = entry_->attrmap->attnums[index];
  });
}

void TargetTable::close() {
  call_postgres([&] {
    ExecResetTupleTable(state_->es_tupleTable, false);
    if (routing_ != nullptr) ExecCleanupTupleRouting(modify_state_, routing_);
    ExecCloseIndices(root_);
    FreeExecutorState(state_);
    if (!MySubscription->runasowner) RestoreUserContext(&user_context_);
    logicalrep_rel_close(entry_, NoLock);
  });
}

PartialRow TargetTable::make_row() const {
  return {{palloc0_array(PartialRow::Column, decoders_.size()), decoders_.size()}};
}

bool TargetTable::try_decode_row(LogicalRepTupleData& tuple, PartialRow& row) {
  row = make_row();
  for (size_t index = 0; index < decoders_.size(); ++index) {
    const int remote_index = decoders_[index].remote_index;
    if (remote_index < 0) continue;
    if (remote_index >= tuple.ncols) return false;
    const char status = tuple.colstatus[remote_index];
    PartialRow::Column& column = row.columns[index];
    column.is_set = status != LOGICALREP_COLUMN_UNCHANGED;
    column.is_null = status == LOGICALREP_COLUMN_NULL;
    if (!column.is_set || column.is_null) continue;

    const bool is_binary = status == LOGICALREP_COLUMN_BINARY;
    const Form_pg_attribute attribute =
        TupleDescAttr(RelationGetDescr(entry_->localrel), static_cast<int>(index));
    ColumnInput& input = decoders_[index].inputs[is_binary];
    if (input.function.fn_addr == nullptr) {
      Oid function_oid = InvalidOid;
      (is_binary ? getTypeBinaryInputInfo : getTypeInputInfo)(attribute->atttypid, &function_oid,
                                                              &input.parameter);
      fmgr_info(function_oid, &input.function);
    }
    StringInfo bytes = &tuple.colvalues[remote_index];
    column.value = is_binary ? ReceiveFunctionCall(&input.function, bytes, input.parameter,
                                                   attribute->atttypmod)
                             : InputFunctionCall(&input.function, bytes->data, input.parameter,
                                                 attribute->atttypmod);
    if (is_binary && bytes->cursor != bytes->len) return false;
  }
  return true;
}

void TargetTable::fill_defaults(const PartialRow& row) {
  for (size_t index = 0; index < decoders_.size(); ++index) {
    ColumnDecoder& decoder = decoders_[index];
    const Form_pg_attribute attribute =
        TupleDescAttr(RelationGetDescr(entry_->localrel), static_cast<int>(index));
    if (decoder.remote_index >= 0 || attribute->attisdropped || attribute->attgenerated != '\0')
      continue;
    if (decoder.default_value == nullptr) {
      Node* expression = build_column_default(entry_->localrel, attribute->attnum);
      if (expression == nullptr) continue;
      decoder.default_value = ExecPrepareExpr(reinterpret_cast<Expr*>(expression), state_);
    }
    PartialRow::Column& column = row.columns[index];
    const Datum value =
        ExecEvalExpr(decoder.default_value, GetPerTupleExprContext(state_), &column.is_null);
    if (!column.is_null) column.value = datumCopy(value, attribute->attbyval, attribute->attlen);
    column.is_set = true;
  }
}

std::optional<TargetLeaf> TargetTable::describe_leaf(ResultRelInfo* result) {
  Relation relation = result->ri_RelationDesc;
  if (!is_distributed_table(relation) || has_replica_trigger(relation) ||
      RelationUsesLocalBuffers(relation))
    return std::nullopt;
  TargetLeaf leaf{.result = result, .table = describe_table(relation)};
  if (leaf.table->has_checked_index || !call_postgres([&] { return may_modify(relation->rd_id); }))
    return std::nullopt;

  AttrMap* map = nullptr;
  const Oid key_oid = call_postgres([&] {
    const LogicalRepRelMapEntry* entry = entry_;
    if (result != root_) {
      if (TupleConversionMap* conversion = ExecGetRootToChildMap(result, state_))
        map = conversion->attrMap;
      entry = logicalrep_partition_open(entry_, relation, map);
    }
    // None of the triggers fires.
    result->ri_TrigDesc = nullptr;
    leaf.old_slot = table_slot_create(relation, &state_->es_tupleTable);
    leaf.new_slot = table_slot_create(relation, &state_->es_tupleTable);
    return entry->updatable && entry->localindexoid == GetRelationIdentityOrPK(relation)
               ? entry->localindexoid
               : InvalidOid;
  });
  for (int index = 0; index < RelationGetNumberOfAttributes(relation); ++index)
    leaf.root_indexes.push_back(map != nullptr ? map->attnums[index] - 1 : index);

  const TableSchema& schema = leaf.table->schema;
  const auto key = std::ranges::find(schema.unique_keys, key_oid, &UniqueKey::key_id);
  if (key == schema.unique_keys.end()) return leaf;
  leaf.key = &*key;
  leaf.are_keys_independent = schema.unique_keys.size() == 1;
  for (const ColumnNumber column : key->columns) {
    const Type type = schema.columns[leaf.table->get_column_index(column)].type;
    leaf.key_converters.emplace_back(type);
    leaf.are_keys_independent &= has_unique_representation(type);
  }
  return leaf;
}

const TargetLeaf* TargetTable::route_row(const PartialRow& row) {
  ResultRelInfo* result = routing_ == nullptr ? root_ : call_postgres([&] {
    ResetPerTupleExprContext(state_);
    store_partial_row(row, routing_slot_, std::identity());
    return ExecFindPartition(modify_state_, root_, routing_, routing_slot_, state_);
  });
  const auto [entry, is_new] = leaves_.try_emplace(result);
  if (is_new) entry->second = describe_leaf(result);
  return entry->second ? &*entry->second : nullptr;
}

std::optional<DecodedChange> TargetTable::decode_change(const StreamMessage& message) {
  const bool is_insert = message.has_action(LOGICAL_REP_MSG_INSERT);
  const bool is_delete = message.has_action(LOGICAL_REP_MSG_DELETE);
  bool has_old_tuple = is_delete;
  DecodedChange change;
  const bool is_decoded = call_postgres([&] {
    StringInfoData reader = message.make_reader();
    LogicalRepTupleData old_tuple;
    LogicalRepTupleData new_tuple;
    if (is_insert) {
      logicalrep_read_insert(&reader, &new_tuple);
    } else if (is_delete) {
      logicalrep_read_delete(&reader, &old_tuple);
    } else {
      logicalrep_read_update(&reader, &has_old_tuple, &old_tuple, &new_tuple);
    }
    if ((has_old_tuple && !try_decode_row(old_tuple, change.old_row)) ||
        (!is_delete && !try_decode_row(new_tuple, change.new_row)))
      return false;
    if (is_insert) fill_defaults(change.new_row);
    return true;
  });
  if (!is_decoded) return std::nullopt;

  if (!is_insert) {
    if (!has_old_tuple) change.old_row = change.new_row;
    change.old_leaf = route_row(change.old_row);
    if (change.old_leaf == nullptr || change.old_leaf->key == nullptr) return std::nullopt;
    if (is_delete) return change;
    // A TOASTed value that is unchanged is only in the old key, which has NULL in other columns.
    for (const ColumnNumber column : change.old_leaf->key->columns) {
      const int index = change.old_leaf->root_indexes[column - 1];
      if (!change.new_row.columns[index].is_set)
        change.new_row.columns[index] = change.old_row.columns[index];
    }
  }
  change.new_leaf = is_insert || has_old_tuple ? route_row(change.new_row) : change.old_leaf;
  if (change.new_leaf == nullptr || (!is_insert && change.new_leaf->key == nullptr))
    return std::nullopt;
  return change;
}

PartialRow TargetTable::merge_row(const TargetLeaf& leaf, int64_t locator,
                                  const PartialRow& changes) const {
  RowCache& cache = get_row_cache(leaf.get_relation());
  cache.store_row(cache.load_row(locator), locator, leaf.old_slot);
  const PartialRow row = call_postgres([&] { return make_row(); });
  row.fill_from(changes);
  for (size_t index = 0; index < leaf.root_indexes.size(); ++index) {
    const int root_index = leaf.root_indexes[index];
    if (root_index >= 0 && !row.columns[root_index].is_set)
      row.columns[root_index] = {leaf.old_slot->tts_values[index], leaf.old_slot->tts_isnull[index],
                                 true};
  }
  return row;
}

bool TargetTable::has_same_keys(const TargetLeaf& leaf, int64_t locator,
                                const PartialRow& row) const {
  // Another key may be on a generated column, which `row` does not have yet.
  const TupleConstr* constraints = RelationGetDescr(leaf.get_relation())->constr;
  if (leaf.table->schema.unique_keys.size() > 1 && constraints != nullptr &&
      constraints->has_generated_stored)
    return false;
  call_postgres([&] { store_new_row(leaf, row); });
  RowCache& cache = get_row_cache(leaf.get_relation());
  return !is_any_column_changed(cache, leaf.table->key_columns, cache.load_row(locator),
                                leaf.new_slot);
}

PartialRow TargetTable::copy_row(const PartialRow& row) const {
  return call_postgres([&] {
    const PartialRow copy = make_row();
    copy.fill_from(row);
    for (int index = 0; PartialRow::Column& column : copy.columns) {
      const Form_pg_attribute attribute =
          TupleDescAttr(RelationGetDescr(entry_->localrel), index++);
      if (column.is_set && !column.is_null)
        column.value = datumCopy(column.value, attribute->attbyval, attribute->attlen);
    }
    return copy;
  });
}

void TargetTable::insert_row(const TargetLeaf& leaf, const PartialRow& row) {
  call_postgres([&] {
    ResetPerTupleExprContext(state_);
    store_new_row(leaf, row);
    ExecSimpleRelationInsert(leaf.result, state_, leaf.new_slot);
  });
}

void TargetTable::update_row(const TargetLeaf& leaf, int64_t locator, const PartialRow& row) {
  leaf.old_slot->tts_tid = make_item_pointer(locator);
  call_postgres([&] {
    ResetPerTupleExprContext(state_);
    store_new_row(leaf, row);
    ExecSimpleRelationUpdate(leaf.result, state_, nullptr, leaf.old_slot, leaf.new_slot);
  });
}

void TargetTable::delete_row(const TargetLeaf& leaf, int64_t locator) {
  leaf.old_slot->tts_tid = make_item_pointer(locator);
  call_postgres([&] { ExecSimpleRelationDelete(leaf.result, state_, nullptr, leaf.old_slot); });
}

}  // namespace mpp
