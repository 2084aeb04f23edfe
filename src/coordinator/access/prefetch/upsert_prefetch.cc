#include "coordinator/access/prefetch/upsert_prefetch.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "common/hash.h"
#include "coordinator/access/prefetch/plan_effects.h"
#include "coordinator/access/prefetch/read_ahead.h"
#include "coordinator/write/key_lookup.h"
#include "coordinator/write/row_wait.h"
#include "coordinator/write/shard_routing.h"
#include "coordinator/write/table_writer.h"
#include "coordinator/write/transaction_writes.h"
#include "coordinator/write/writer_wait.h"
#include "postgres/error_boundary.h"
#include "postgres/postgres_objects.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "access/xact.h"
#include "executor/execPartition.h"
#include "executor/executor.h"
#include "executor/nodeModifyTable.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// Smaller statements take their keys in the order of their rows, as on a heap, unless that order is
// arbitrary.
constexpr uint32_t kMinBatchRowCount = 64;
// From this many shards on, asking them at once is worth a subtransaction.
constexpr size_t kMinParallelShardCount = 8;
// With several unique keys, rows can conflict in a chain, or in a key that is no arbiter.
// PostgreSQL processes those that remain after this many lookups.
constexpr int kMaxLookupRoundCount = 8;

using KeyHolders = std::vector<std::optional<int64_t>>;

// The values of one arbiter key in a batch.
struct KeyValues {
  const UniqueKey* key = nullptr;
  Batch values;
  std::vector<uint64_t> hashes;

  [[nodiscard]] bool has_null(uint32_t row) const {
    return std::ranges::any_of(values.columns,
                               [&](const Vector& column) { return column.is_null(row); });
  }
};

enum class Preparation : uint8_t {
  kNone,
  // An update may take or free the key of a later row, so PostgreSQL inserts the new rows itself.
  kLockHolders,
  kLockAndInsert
};

// The rows of a batch that belong to one table or partition.
class UpsertTarget {
 public:
  UpsertTarget(ModifyTableState* node, ResultRelInfo* target)
      : executor_(node->ps.state),
        target_(target),
        relation_(target->ri_RelationDesc),
        table_(describe_table(relation_)),
        command_id_(executor_->es_output_cid),
        converter_(table_->schema.columns),
        builder_(converter_.make_builder()) {
    if (castNode(ModifyTable, node->ps.plan)->onConflictAction == ONCONFLICT_UPDATE) {
      lock_mode_ = static_cast<RowLockMode>(
          call_postgres([&] { return ExecUpdateLockMode(executor_, target); }));
    }
    const TupleConstr* constraints = RelationGetDescr(relation_)->constr;
    if (constraints == nullptr || !constraints->has_generated_stored) return;
    const MemoryContextScope scope(executor_->es_query_cxt);
    generated_slot_ = call_postgres([&] {
      return ExecInitExtraTupleSlot(executor_, RelationGetDescr(relation_), &TTSOpsVirtual);
    });
  }

  [[nodiscard]] Relation get_relation() const { return relation_; }

  // Returns the index of the row among the target's rows of the batch.
  uint32_t add_row(TupleTableSlot* slot) {
    if (generated_slot_ != nullptr) {
      call_postgres([&] {
        slot = ExecCopySlot(generated_slot_, slot);
        slot->tts_tableOid = RelationGetRelid(relation_);
        ExecComputeStoredGenerated(target_, executor_, slot, CMD_INSERT);
      });
    }
    converter_.append_slot(slot, builder_);
    return builder_.get_row_count() - 1;
  }

  // Ends the batch without preparing it. Returns the hash of each row's first arbiter key.
  std::vector<uint64_t> hash_batch() {
    const Batch rows = builder_.finish();
    std::vector<KeyValues> arbiters = extract_arbiter_keys(rows);
    return arbiters.empty() ? std::vector<uint64_t>(rows.row_count) : std::move(arbiters[0].hashes);
  }

  void finish_batch(Preparation preparation) {
    const Batch rows = builder_.finish();
    prepared_rows_.assign(rows.row_count, std::nullopt);
    if (preparation != Preparation::kNone && rows.row_count > 0) prepare_batch(rows, preparation);
  }

  [[nodiscard]] std::optional<PreparedUpsert> get_prepared_row(uint32_t row_index) const {
    const std::optional<PreparedUpsert>& row = prepared_rows_[row_index];
    if (!row || row->is_inserted || !lock_mode_) return row;
    // An earlier row with the same key, or its trigger, may have replaced the holder.
    const CachedRow* holder = get_row_cache(relation_).find_row(row->locator);
    return holder != nullptr && holder->result.status == RowStatus::kOk ? row : std::nullopt;
  }

 private:
  [[nodiscard]] std::vector<KeyValues> extract_arbiter_keys(const Batch& rows) const {
    const List* arbiter_oids = target_->ri_onConflictArbiterIndexes;
    std::vector<KeyValues> arbiters;
    for (const UniqueKey& key : table_->schema.unique_keys) {
      if (arbiter_oids != NIL && !list_member_oid(arbiter_oids, key.key_id)) continue;
      KeyValues arbiter{&key, {.row_count = rows.row_count}, std::vector<uint64_t>(rows.row_count)};
      for (const ColumnNumber column : key.columns) {
        arbiter.values.columns.push_back(rows.columns[table_->get_column_index(column)]);
      }
      hash_keys(arbiter.values.columns, arbiter.hashes);
      arbiters.push_back(std::move(arbiter));
    }
    return arbiters;
  }

  void prepare_batch(const Batch& rows, Preparation preparation) {
    const std::vector<KeyValues> arbiters = extract_arbiter_keys(rows);
    if (arbiters.empty()) return;
    std::vector<uint32_t> pending_rows;
    for (uint32_t row = 0; row < rows.row_count; ++row) {
      // PostgreSQL does not look up a key with a NULL. No later row may take the row's other keys.
      if (std::ranges::none_of(arbiters, [&](const KeyValues& key) { return key.has_null(row); })) {
        pending_rows.push_back(row);
      } else if (arbiters.size() > 1) {
        break;
      }
    }
    // One shard decides all keys of a row.
    const std::vector<ShardId> shard_ids =
        route_keys(*table_, *arbiters[0].key, arbiters[0].values);
    std::map<ShardId, std::vector<uint32_t>> shard_rows;
    for (const uint32_t row : pending_rows) shard_rows[shard_ids[row]].push_back(row);
    if (shard_rows.size() >= kMinParallelShardCount) {
      const auto prepare_all = [&] { prepare_rows(rows, arbiters, pending_rows, preparation); };
      get_write_buffers().flush_all();
      if (try_with_polling([&] { run_in_subtransaction(prepare_all); })) return;
      prepared_rows_.assign(rows.row_count, std::nullopt);
    }
    // Visiting the shards in order keeps two such statements from deadlocking.
    for (const auto& [shard_id, row_indexes] : shard_rows)
      prepare_rows(rows, arbiters, row_indexes, preparation);
  }

  void prepare_rows(const Batch& rows, const std::vector<KeyValues>& arbiters,
                    std::vector<uint32_t> pending_rows, Preparation preparation) {
    const bool has_one_key = table_->schema.unique_keys.size() == 1;
    for (int round = 0; !pending_rows.empty() && (has_one_key || round < kMaxLookupRoundCount);
         ++round) {
      const KeyHolders holders = find_first_holders(arbiters, pending_rows);
      if (!lock_holders(holders)) continue;
      for (size_t index = 0; index < holders.size(); ++index) {
        if (holders[index]) prepared_rows_[pending_rows[index]] = {.locator = *holders[index]};
      }
      if (preparation == Preparation::kLockHolders) break;
      pending_rows = insert_free_keys(rows, arbiters, pending_rows, holders);
    }
  }

  // Returns, for each row, the holder of the first of its keys that has one.
  KeyHolders find_first_holders(const std::vector<KeyValues>& arbiters,
                                const std::vector<uint32_t>& rows) {
    KeyHolders first_holders(rows.size());
    for (const KeyValues& arbiter : arbiters) {
      const KeyHolders holders =
          find_key_holders(*table_, *arbiter.key, select_rows(arbiter.values, rows));
      for (size_t index = 0; index < rows.size(); ++index) {
        if (!first_holders[index]) first_holders[index] = holders[index];
      }
    }
    return first_holders;
  }

  // Returns false if another transaction has changed one of the rows since the lookup.
  bool lock_holders(const KeyHolders& holders) {
    std::vector<int64_t> locators;
    for (const std::optional<int64_t>& holder : holders) {
      if (holder) locators.push_back(*holder);
    }
    if (!lock_mode_) {
      // At REPEATABLE READ, PostgreSQL fetches each holder to check that the snapshot sees it.
      if (IsolationUsesXactSnapshot() && !locators.empty())
        get_row_cache(relation_).request_rows(locators, {});
      return true;
    }
    // Skipping a row that was updated since the lookup would leave later rows locked before it.
    // At REPEATABLE READ, PostgreSQL raises 40001 when it reaches the newer version.
    const RowRequest request{.mode = lock_mode_,
                             .command_id = command_id_,
                             .is_newest_version_requested = true,
                             .may_be_removed = true};
    lock_rows_in_order({relation_, request}, locators);
    RowCache& cache = get_row_cache(relation_);
    return std::ranges::all_of(locators, [&](int64_t locator) {
      const CachedRow* row = cache.find_row(locator);
      return row == nullptr || row->result.status == RowStatus::kOk;
    });
  }

  // Inserts each row whose keys are free and belong to no earlier pending row. Returns the rows
  // whose keys must be looked up again.
  std::vector<uint32_t> insert_free_keys(const Batch& rows, const std::vector<KeyValues>& arbiters,
                                         const std::vector<uint32_t>& pending_rows,
                                         const KeyHolders& holders) {
    absl::flat_hash_set<std::pair<const UniqueKey*, uint64_t>> earlier_hashes;
    std::vector<uint32_t> new_rows;
    std::vector<uint32_t> remaining_rows;
    for (size_t index = 0; index < pending_rows.size(); ++index) {
      const uint32_t row = pending_rows[index];
      if (holders[index]) continue;
      bool is_first = true;
      for (const KeyValues& arbiter : arbiters) {
        is_first &= earlier_hashes.emplace(arbiter.key, arbiter.hashes[row]).second;
      }
      (is_first ? new_rows : remaining_rows).push_back(row);
    }
    if (new_rows.empty()) return {};
    const auto locators = std::make_shared<std::vector<int64_t>>();
    TableWriter writer(table_, command_id_, DuplicateKeyAction::kRecord);
    writer.write({.rows = select_rows(rows, new_rows), .new_locators = locators});
    writer.finish();
    // A shard with a duplicate key stores none of its rows, but the other shards store theirs.
    for (size_t index = 0; index < new_rows.size(); ++index) {
      if (const int64_t locator = (*locators)[index];
          get_locator_row_id(locator) != kInvalidRowId) {
        prepared_rows_[new_rows[index]] = {.is_inserted = true, .locator = locator};
      } else {
        remaining_rows.push_back(new_rows[index]);
      }
    }
    std::ranges::sort(remaining_rows);
    return remaining_rows;
  }

  EState* executor_;
  ResultRelInfo* target_;
  Relation relation_;
  std::shared_ptr<const TableDescriptor> table_;
  CommandId command_id_;
  // Unset for DO NOTHING.
  std::optional<RowLockMode> lock_mode_;
  RowConverter converter_;
  BatchBuilder builder_;
  // Null unless the table has stored generated columns.
  TupleTableSlot* generated_slot_ = nullptr;
  std::vector<std::optional<PreparedUpsert>> prepared_rows_;
};

// DO UPDATE has arbiters, which all have the same columns.
bool is_arbiter_column(const ResultRelInfo& target, ColumnNumber column) {
  return std::ranges::any_of(
      describe_table(target.ri_RelationDesc)->schema.unique_keys, [&](const UniqueKey& key) {
        return list_member_oid(target.ri_onConflictArbiterIndexes, key.key_id) &&
               std::ranges::count(key.columns, column) > 0;
      });
}

// A changed key could be one that a later row of the batch has already taken or found.
bool may_change_key(const ModifyTableState* node, const ResultRelInfo& target,
                    const UniqueKey& key) {
  const auto* plan = castNode(ModifyTable, node->ps.plan);
  Relation relation = target.ri_RelationDesc;
  for (const ColumnNumber number : key.columns) {
    const FormData_pg_attribute& attribute = *TupleDescAttr(relation->rd_att, number - 1);
    if (attribute.attgenerated != '\0') return true;
    // The plan has the attribute numbers of the partitioned table.
    const AttrNumber column = call_postgres([&] {
      return get_attnum(RelationGetRelid(node->resultRelInfo->ri_RelationDesc),
                        NameStr(attribute.attname));
    });
    for (int index = 0; index < list_length(plan->onConflictCols); ++index) {
      if (list_nth_int(plan->onConflictCols, index) != column) continue;
      const auto* value = reinterpret_cast<const Var*>(
          list_nth_node(TargetEntry, plan->onConflictSet, index)->expr);
      if (!IsA(value, Var) || value->varattno != column) return true;
      // EXCLUDED has the existing row's values only in the columns of the arbiter.
      if (value->varno == INNER_VAR && !is_arbiter_column(target, number)) return true;
    }
  }
  return false;
}

bool has_before_insert_trigger(Relation relation) {
  return relation->trigdesc != nullptr && relation->trigdesc->trig_insert_before_row;
}

Preparation choose_preparation(const ModifyTableState* node, const ResultRelInfo& target,
                               bool may_insert_ahead) {
  Relation relation = target.ri_RelationDesc;
  if (!is_distributed_table(relation) || has_before_insert_trigger(relation) ||
      describe_table(relation)->has_checked_index)
    return Preparation::kNone;
  const std::shared_ptr<const TableDescriptor> table = describe_table(relation);
  for (const UniqueKey& key : table->schema.unique_keys) {
    if (!table->can_route_key(key.columns)) return Preparation::kNone;
  }
  if (castNode(ModifyTable, node->ps.plan)->onConflictAction == ONCONFLICT_NOTHING) {
    // A holder that is not locked may be gone when its row is processed.
    return may_insert_ahead && find_table_effect(relation, *node) != Effect::kAny
               ? Preparation::kLockAndInsert
               : Preparation::kNone;
  }
  const bool may_change_keys =
      std::ranges::any_of(table->schema.unique_keys,
                          [&](const UniqueKey& key) { return may_change_key(node, target, key); });
  return may_insert_ahead && !may_change_keys && find_table_effect(relation, *node) != Effect::kAny
             ? Preparation::kLockAndInsert
             : Preparation::kLockHolders;
}

class UpsertPrefetcher;
// Set while PostgreSQL processes a prepared row.
UpsertPrefetcher* active_prefetcher = nullptr;

class UpsertPrefetcher : public Prefetcher {
 public:
  UpsertPrefetcher(ModifyTableState* node, RowOrder order, bool may_insert_ahead)
      : node_(node),
        may_insert_ahead_(may_insert_ahead),
        order_(order),
        min_batch_row_count_(order == RowOrder::kSorted ? 2 : kMinBatchRowCount) {}
  ~UpsertPrefetcher() override {
    if (active_prefetcher == this) active_prefetcher = nullptr;
  }

  void start_batch() override {
    current_row_.reset();
    rows_.clear();
    row_count_ = 0;
  }

  void add_row(TupleTableSlot* slot) override {
    ++row_count_;
    if (preparation_ == Preparation::kNone) return;
    ResultRelInfo* target = call_postgres([&] { return route_row(slot); });
    const Oid relation_oid = RelationGetRelid(target->ri_RelationDesc);
    auto entry = targets_.find(relation_oid);
    if (entry == targets_.end()) {
      // The trigger of one partition must not see the later rows of another.
      preparation_ = std::min(preparation_, choose_preparation(node_, *target, may_insert_ahead_));
      if (preparation_ == Preparation::kNone) return;
      entry = targets_.try_emplace(relation_oid, node_, target).first;
    }
    rows_.emplace_back(&entry->second, entry->second.add_row(slot));
  }

  // Two executions of a statement thus form the same batches.
  std::vector<TupleSortKey> compute_sort_keys() override {
    std::map<const UpsertTarget*, std::vector<uint64_t>> hashes;
    for (auto& [relation_oid, target] : targets_) hashes[&target] = target.hash_batch();
    std::vector<TupleSortKey> keys;
    for (const auto& [target, row_index] : rows_) {
      keys.push_back({RelationGetRelid(target->get_relation()),
                      static_cast<int64_t>(hashes[target][row_index])});
    }
    keys.resize(row_count_);
    return keys;
  }

  void finish_batch(absl::FunctionRef<TupleTableSlot*(size_t)> /*get_row*/) override {
    for (auto& [relation_oid, target] : targets_) {
      target.finish_batch(rows_.size() >= min_batch_row_count_ ? preparation_ : Preparation::kNone);
    }
  }

  void prepare_row(size_t row_index) override {
    if (preparation_ == Preparation::kNone) return;
    const auto& [target, target_row_index] = rows_[row_index];
    current_relation_ = target->get_relation();
    // As in a heap, an update cannot take a key that only a later row frees.
    if (order_ == RowOrder::kSource && preparation_ == Preparation::kLockHolders)
      get_write_buffers().flush_unchecked_keys(*describe_table(current_relation_));
    current_row_ = target->get_prepared_row(target_row_index);
    active_prefetcher = this;
  }

  std::optional<PreparedUpsert> take_row(Relation relation, bool is_insertion) {
    if (relation != current_relation_ || !current_row_) return std::nullopt;
    if (current_row_->is_inserted && !is_insertion) return current_row_;
    return std::exchange(current_row_, std::nullopt);
  }

 private:
  // Returns the table that stores the row, and converts `slot` to its columns. C-style code.
  ResultRelInfo* route_row(TupleTableSlot*& slot) const {
    PartitionTupleRouting* routing = node_->mt_partition_tuple_routing;
    if (routing == nullptr) return node_->resultRelInfo;
    EState* executor = node_->ps.state;
    ResultRelInfo* partition =
        ExecFindPartition(node_, node_->resultRelInfo, routing, slot, executor);
    if (const TupleConversionMap* map = ExecGetRootToChildMap(partition, executor)) {
      slot = execute_attr_map_slot(map->attrMap, slot, partition->ri_PartitionTupleSlot);
    }
    return partition;
  }

  ModifyTableState* node_;
  bool may_insert_ahead_;
  RowOrder order_;
  size_t min_batch_row_count_;
  // Also counts the rows that `rows_` omits once `preparation_` is kNone.
  size_t row_count_ = 0;
  // Statements lock partitions in the order of their OIDs.
  std::map<Oid, UpsertTarget> targets_;
  // Each row's target, and its index there.
  std::vector<std::pair<const UpsertTarget*, uint32_t>> rows_;
  Preparation preparation_ = Preparation::kLockAndInsert;
  Relation current_relation_ = nullptr;
  std::optional<PreparedUpsert> current_row_;
};

}  // namespace

void install_upsert_prefetch(ModifyTableState* node, bool may_insert_ahead) {
  Relation relation = node->resultRelInfo->ri_RelationDesc;
  if (node->mt_partition_tuple_routing != nullptr
          ? !has_before_insert_trigger(relation)
          : choose_preparation(node, *node->resultRelInfo, may_insert_ahead) !=
                Preparation::kNone) {
    // The sort keeps the order of the rows that share the first key, but not of those that share
    // another.
    const bool has_several_arbiters = node->resultRelInfo->ri_onConflictArbiterIndexes == NIL &&
                                      describe_table(relation)->schema.unique_keys.size() > 1;
    const RowOrder order = choose_row_order(outerPlanState(node), has_several_arbiters);
    install_read_ahead(outerPlanState(node),
                       std::make_unique<UpsertPrefetcher>(node, order, may_insert_ahead), order);
  }
}

std::optional<PreparedUpsert> take_prepared_upsert(Relation table, bool is_insertion) {
  if (active_prefetcher == nullptr) return std::nullopt;
  return active_prefetcher->take_row(table, is_insertion);
}

}  // namespace mpp
