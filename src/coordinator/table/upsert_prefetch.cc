#include "coordinator/table/upsert_prefetch.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "common/hash.h"
#include "coordinator/table/key_lookup.h"
#include "coordinator/table/read_ahead.h"
#include "coordinator/table/row_cache.h"
#include "coordinator/table/row_wait.h"
#include "coordinator/table/table_writer.h"
#include "host/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "executor/executor.h"
#include "executor/nodeModifyTable.h"
}

namespace mpp {
namespace {

// Smaller statements take their keys in the order of their rows, as on a heap.
constexpr uint32_t kMinBatchRowCount = 64;
// With several unique keys, rows can conflict in a chain, or in a key that is no arbiter. The host
// processes those that remain after this many lookups.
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

class UpsertPrefetcher;
// Set while the host processes a prepared row.
UpsertPrefetcher* active_prefetcher = nullptr;

class UpsertPrefetcher : public Prefetcher {
 public:
  UpsertPrefetcher(ModifyTableState* node, std::optional<RowLockMode> lock_mode)
      : node_(node),
        relation_(node->resultRelInfo->ri_RelationDesc),
        table_(describe_table(relation_)),
        command_id_(node->ps.state->es_output_cid),
        lock_mode_(lock_mode),
        converter_(table_->schema.columns),
        builder_(converter_.make_builder()) {
    const TupleConstr* constraints = RelationGetDescr(relation_)->constr;
    if (constraints == nullptr || !constraints->has_generated_stored) return;
    generated_slot_ = call_host([&] {
      return ExecInitExtraTupleSlot(node->ps.state, RelationGetDescr(relation_), &TTSOpsVirtual);
    });
  }
  ~UpsertPrefetcher() override {
    if (active_prefetcher == this) active_prefetcher = nullptr;
  }

  void start_batch() override { current_row_.reset(); }
  void add_row(TupleTableSlot* slot) override {
    if (generated_slot_ != nullptr) {
      call_host([&] {
        slot = ExecCopySlot(generated_slot_, slot);
        slot->tts_tableOid = RelationGetRelid(relation_);
        ExecComputeStoredGenerated(node_->resultRelInfo, node_->ps.state, slot, CMD_INSERT);
      });
    }
    converter_.append_slot(slot, builder_);
  }

  void prepare_row(size_t row_index) override {
    if (row_index == 0) prepare_batch(builder_.finish());
    current_row_ = prepared_rows_[row_index];
    if (current_row_ && !current_row_->is_inserted) {
      // An earlier row with the same key may have replaced the holder.
      const CachedRow* holder = RowCache::get(relation_).find_row(current_row_->locator);
      if (lock_mode_ && (holder == nullptr || holder->result.status != RowStatus::kOk)) {
        current_row_.reset();
      }
    }
    active_prefetcher = this;
  }

  std::optional<PreparedUpsert> take_row(Relation relation, bool is_insertion) {
    if (relation != relation_ || !current_row_) return std::nullopt;
    if (current_row_->is_inserted && !is_insertion) return current_row_;
    return std::exchange(current_row_, std::nullopt);
  }

 private:
  [[nodiscard]] std::vector<KeyValues> extract_arbiter_keys(const Batch& rows) const {
    const List* arbiter_oids = castNode(ModifyTable, node_->ps.plan)->arbiterIndexes;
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

  // Visiting the nodes in order keeps two such statements from deadlocking.
  void prepare_batch(const Batch& rows) {
    prepared_rows_.assign(rows.row_count, std::nullopt);
    if (rows.row_count < kMinBatchRowCount) return;
    const std::vector<KeyValues> arbiters = extract_arbiter_keys(rows);
    if (arbiters.empty()) return;
    // One node decides all keys of a row.
    const std::vector<NodeIndex> nodes = locate_keys(*table_, *arbiters[0].key, arbiters[0].values);
    std::map<NodeIndex, std::vector<uint32_t>> node_rows;
    for (uint32_t row = 0; row < rows.row_count; ++row) {
      // The host does not look up a key with a NULL. No later row may take the row's other keys.
      if (std::ranges::none_of(arbiters, [&](const KeyValues& key) { return key.has_null(row); })) {
        node_rows[nodes[row]].push_back(row);
      } else if (arbiters.size() > 1) {
        break;
      }
    }
    const bool has_one_key = table_->schema.unique_keys.size() == 1;
    for (auto& [node_index, pending_rows] : node_rows) {
      for (int round = 0; !pending_rows.empty() && (has_one_key || round < kMaxLookupRoundCount);
           ++round) {
        const KeyHolders holders = find_first_holders(arbiters, node_index, pending_rows);
        if (lock_holders(holders))
          pending_rows = insert_free_keys(rows, arbiters, pending_rows, holders);
      }
    }
  }

  // Returns, for each row, the holder of the first of its keys that has one.
  KeyHolders find_first_holders(const std::vector<KeyValues>& arbiters, NodeIndex node_index,
                                const std::vector<uint32_t>& rows) {
    KeyHolders first_holders(rows.size());
    for (const KeyValues& arbiter : arbiters) {
      const KeyHolders holders =
          find_key_holders(*table_, *arbiter.key, node_index, select_rows(arbiter.values, rows));
      for (size_t index = 0; index < rows.size(); ++index) {
        if (!first_holders[index]) first_holders[index] = holders[index];
      }
    }
    return first_holders;
  }

  // Returns false if another transaction has changed one of the rows since the lookup.
  bool lock_holders(const KeyHolders& holders) {
    if (!lock_mode_) return true;
    std::vector<int64_t> locators;
    for (const std::optional<int64_t>& holder : holders) {
      if (holder) locators.push_back(*holder);
    }
    lock_rows_in_order(relation_, locators,
                       {.mode = lock_mode_, .command_id = command_id_, .may_be_removed = true});
    RowCache& cache = RowCache::get(relation_);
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
      if (holders[index]) {
        prepared_rows_[row] = {.locator = *holders[index]};
        continue;
      }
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
    if (writer.get_duplicate_key()) {
      remaining_rows.insert(remaining_rows.end(), new_rows.begin(), new_rows.end());
      std::ranges::sort(remaining_rows);
      return remaining_rows;
    }
    for (size_t index = 0; index < new_rows.size(); ++index) {
      prepared_rows_[new_rows[index]] = {.is_inserted = true, .locator = (*locators)[index]};
    }
    return remaining_rows;
  }

  ModifyTableState* node_;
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
  std::optional<PreparedUpsert> current_row_;
};

// A changed key could be one that a later row of the batch has already taken or found.
bool may_change_key(const ModifyTableState* node, const UniqueKey& key) {
  TupleDesc descriptor = RelationGetDescr(node->resultRelInfo->ri_RelationDesc);
  for (const ColumnNumber column : key.columns) {
    if (TupleDescAttr(descriptor, column - 1)->attgenerated != '\0') return true;
  }
  const auto* plan = castNode(ModifyTable, node->ps.plan);
  for (int index = 0; index < list_length(plan->onConflictCols); ++index) {
    const int column = list_nth_int(plan->onConflictCols, index);
    const Expr* value = list_nth_node(TargetEntry, plan->onConflictSet, index)->expr;
    const bool is_unchanged =
        IsA(value, Var) && reinterpret_cast<const Var*>(value)->varattno == column;
    if (!is_unchanged && std::ranges::count(key.columns, column) != 0) return true;
  }
  return false;
}

}  // namespace

void install_upsert_prefetch(ModifyTableState* node) {
  const OnConflictAction action = castNode(ModifyTable, node->ps.plan)->onConflictAction;
  Relation relation = node->resultRelInfo->ri_RelationDesc;
  if (action == ONCONFLICT_NONE || !is_distributed_table(relation)) return;
  const TriggerDesc* triggers = relation->trigdesc;
  if (triggers != nullptr &&
      (triggers->trig_insert_before_row || triggers->trig_update_before_row)) {
    return;
  }
  std::optional<RowLockMode> lock_mode;
  if (action == ONCONFLICT_UPDATE) {
    const std::shared_ptr<const TableDescriptor> table = describe_table(relation);
    for (const UniqueKey& key : table->schema.unique_keys) {
      if (may_change_key(node, key)) return;
    }
    lock_mode = static_cast<RowLockMode>(
        call_host([&] { return ExecUpdateLockMode(node->ps.state, node->resultRelInfo); }));
  }
  install_read_ahead(outerPlanState(node), std::make_unique<UpsertPrefetcher>(node, lock_mode));
}

std::optional<PreparedUpsert> take_prepared_upsert(Relation table, bool is_insertion) {
  if (active_prefetcher == nullptr) return std::nullopt;
  return active_prefetcher->take_row(table, is_insertion);
}

}  // namespace mpp
