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
}

namespace mpp {
namespace {

// Smaller statements take their keys in the order of their rows, as on a heap.
constexpr uint32_t kMinBatchRowCount = 64;

class UpsertPrefetcher;
// Set while the host processes a prepared row.
UpsertPrefetcher* active_prefetcher = nullptr;

class UpsertPrefetcher : public Prefetcher {
 public:
  UpsertPrefetcher(Relation relation, CommandId command_id, std::optional<RowLockMode> lock_mode)
      : relation_(relation),
        table_(describe_table(relation)),
        command_id_(command_id),
        lock_mode_(lock_mode),
        converter_(table_->schema.columns),
        builder_(converter_.make_builder()) {}
  ~UpsertPrefetcher() override {
    if (active_prefetcher == this) active_prefetcher = nullptr;
  }

  void start_batch() override { current_row_.reset(); }
  void add_row(TupleTableSlot* slot) override { converter_.append_slot(slot, builder_); }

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
  // Visiting the nodes in order keeps two such statements from deadlocking.
  void prepare_batch(const Batch& rows) {
    prepared_rows_.assign(rows.row_count, std::nullopt);
    if (rows.row_count < kMinBatchRowCount) return;
    const UniqueKey& key = table_->schema.unique_keys.front();
    Batch keys{.row_count = rows.row_count};
    for (const ColumnNumber column : key.columns) {
      keys.columns.push_back(rows.columns[table_->get_column_index(column)]);
    }
    const std::vector<NodeIndex> nodes = locate_keys(*table_, key, keys);
    std::map<NodeIndex, std::vector<uint32_t>> node_rows;
    for (uint32_t row = 0; row < rows.row_count; ++row) {
      // The host does not look up a key with a NULL.
      if (std::ranges::none_of(keys.columns,
                               [&](const Vector& column) { return column.is_null(row); })) {
        node_rows[nodes[row]].push_back(row);
      }
    }
    std::vector<uint64_t> hashes(rows.row_count);
    hash_keys(keys.columns, hashes);
    for (auto& [node_index, pending_rows] : node_rows) {
      while (!pending_rows.empty()) {
        const auto holders =
            find_key_holders(*table_, key, node_index, select_rows(keys, pending_rows));
        if (lock_holders(holders))
          pending_rows = insert_free_keys(rows, hashes, pending_rows, holders);
      }
    }
  }

  // Returns false if another transaction has changed one of the rows since the lookup.
  bool lock_holders(const std::vector<std::optional<int64_t>>& holders) {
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

  // Inserts the first row of each free key. Returns the rows whose keys must be looked up again.
  std::vector<uint32_t> insert_free_keys(const Batch& rows, const std::vector<uint64_t>& hashes,
                                         const std::vector<uint32_t>& pending_rows,
                                         const std::vector<std::optional<int64_t>>& holders) {
    absl::flat_hash_set<uint64_t> inserted_hashes;
    std::vector<uint32_t> new_rows;
    std::vector<uint32_t> remaining_rows;
    for (size_t index = 0; index < pending_rows.size(); ++index) {
      const uint32_t row = pending_rows[index];
      if (holders[index]) {
        prepared_rows_[row] = {.locator = *holders[index]};
      } else {
        (inserted_hashes.insert(hashes[row]).second ? new_rows : remaining_rows).push_back(row);
      }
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

  Relation relation_;
  std::shared_ptr<const TableDescriptor> table_;
  CommandId command_id_;
  // Unset for DO NOTHING.
  std::optional<RowLockMode> lock_mode_;
  RowConverter converter_;
  BatchBuilder builder_;
  std::vector<std::optional<PreparedUpsert>> prepared_rows_;
  std::optional<PreparedUpsert> current_row_;
};

// A changed key could be one that a later row of the batch has already taken or found.
bool may_change_key(const ModifyTableState* node, const UniqueKey& key) {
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
  const TupleConstr* constraints = RelationGetDescr(relation)->constr;
  const TriggerDesc* triggers = relation->trigdesc;
  if (describe_table(relation)->schema.unique_keys.size() != 1 ||
      (constraints != nullptr && constraints->has_generated_stored) ||
      (triggers != nullptr &&
       (triggers->trig_insert_before_row || triggers->trig_update_before_row))) {
    return;
  }
  std::optional<RowLockMode> lock_mode;
  if (action == ONCONFLICT_UPDATE) {
    if (may_change_key(node, describe_table(relation)->schema.unique_keys.front())) return;
    lock_mode = static_cast<RowLockMode>(
        call_host([&] { return ExecUpdateLockMode(node->ps.state, node->resultRelInfo); }));
  }
  install_read_ahead(outerPlanState(node), std::make_unique<UpsertPrefetcher>(
                                               relation, node->ps.state->es_output_cid, lock_mode));
}

std::optional<PreparedUpsert> take_prepared_upsert(Relation table, bool is_insertion) {
  if (active_prefetcher == nullptr) return std::nullopt;
  return active_prefetcher->take_row(table, is_insertion);
}

}  // namespace mpp
