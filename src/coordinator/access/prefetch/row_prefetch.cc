#include "coordinator/access/prefetch/row_prefetch.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <map>

#include "coordinator/access/key_order/update_order.h"
#include "coordinator/access/key_order/updated_keys.h"
#include "coordinator/access/prefetch/merge_prediction.h"
#include "coordinator/access/prefetch/plan_effects.h"
#include "coordinator/access/prefetch/read_ahead.h"
#include "coordinator/access/prefetch/scan_order.h"
#include "coordinator/access/prefetch/upsert_prefetch.h"
#include "coordinator/catalog/uncommitted_rewrites.h"
#include "coordinator/load/partitions.h"
#include "coordinator/query/executor/unique_key_filter.h"
#include "coordinator/write/foreign_key_checks.h"
#include "coordinator/write/lock_order.h"
#include "coordinator/write/row_wait.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/sysattr.h"
#include "access/xact.h"
#include "executor/executor.h"
#include "nodes/nodeFuncs.h"
#include "utils/snapmgr.h"
}

namespace mpp {
namespace {

constexpr size_t kMinWindowRowCount = 16;
constexpr size_t kMaxWindowRowCount = 8192;

struct TargetTable {
  // Has the strongest mode that a row can need.
  LockTarget lock;
  // Only for MERGE, whose rows may need a weaker lock or none.
  std::optional<MergePredictor> predictor;
  LockTarget update_lock;
};

struct LockPlan {
  AttrNumber ctid_column = InvalidAttrNumber;
  // Invalid if there is only one target.
  AttrNumber table_oid_column = InvalidAttrNumber;
  absl::flat_hash_map<Oid, TargetTable> targets;
  bool is_merge = false;
  // If false, the rows are only sorted and read, because a function runs before each lock.
  bool locks_ahead = true;
  // The statement updates every row that it locks.
  bool is_update = false;
  // Set if the source is a scan for one key.
  std::optional<UniqueKeyFilter> key_condition;
  TupleTableSlot* scan_slot = nullptr;
  // The query returns no column of the row, like the check of a foreign key.
  bool is_existence_test = false;
  // The number of further rows that the query is certain to consume, if they exist.
  size_t consumed_row_count = SIZE_MAX;
  // Set if the rows may take each other's keys, until they are sorted.
  std::optional<KeySorter> key_sorter;
  // Likewise, and only if the new keys can be predicted.
  std::unique_ptr<UpdateOrder> update_order;
  bool has_before_update_trigger = false;
  // The rows leave the order of their source only if `update_order` requires it.
  bool keeps_source_order = false;
  // If set, is called before the first row is read.
  std::function<void(LockPlan&)> complete_plan;
};

class RowLockPrefetcher : public Prefetcher {
 public:
  explicit RowLockPrefetcher(LockPlan plan) : plan_(std::move(plan)) {}

  // Finds, locks and fetches the row in one round trip, instead of two with a scan.
  bool find_only_row() override {
    if (plan_.complete_plan) plan_.complete_plan(plan_);
    if (!plan_.key_condition) return false;
    const LockTarget& target = plan_.targets.begin()->second.lock;
    get_write_buffers().flush_new_keys(*describe_table(target.relation));
    if (plan_.is_existence_test) lock_pending_references();
    RowCache& cache = get_row_cache(target.relation);
    note_row_lock_request(*target.request.mode, 1);
    RowRequest request = target.request;
    request.has_update_intent = plan_.is_update;
    const auto [locator, is_absent] = cache.request_key(
        plan_.key_condition->key, plan_.key_condition->values, request, plan_.is_existence_test);
    if (locator) cache.store_row(cache.load_row(*locator), *locator, plan_.scan_slot);
    if (is_absent) {
      check_storage_is_visible(target.relation, GetActiveSnapshot());
      ExecClearTuple(plan_.scan_slot);
    }
    return locator || is_absent;
  }

  [[nodiscard]] size_t get_max_batch_size() const override {
    return std::max<size_t>(plan_.consumed_row_count, 1);
  }

  void start_batch() override {
    rows_.clear();
    prefetched_count_ = 0;
  }

  void add_row(TupleTableSlot* slot) override { rows_.push_back(locate_row(slot)); }

  void inspect_unsorted_rows(absl::FunctionRef<TupleTableSlot*(size_t)> get_row) override {
    if (!plan_.update_order) return;
    for (size_t index = 0; index < rows_.size(); ++index) {
      const PendingRow& row = rows_[index];
      TupleTableSlot* values = row.table != nullptr ? get_row(index) : nullptr;
      has_local_rows_ |= row.is_local;
      if (values != nullptr && plan_.is_merge) {
        values = row.table->predictor->predict_version(
            values, std::bind_front(&RowLockPrefetcher::load_target_row, this, index));
      }
      plan_.update_order->add_row(values != nullptr ? row.table->lock.relation : nullptr,
                                  row.locator, values);
    }
    plan_.update_order->finish_batch();
  }

  // Rows without a target come last, so that a MERGE frees keys before it inserts them.
  std::vector<TupleSortKey> compute_sort_keys() override {
    struct TableRows {
      std::vector<size_t> indexes;
      std::vector<int64_t> locators;
    };
    std::map<Relation, TableRows> tables;
    for (size_t index = 0; index < rows_.size(); ++index) {
      if (rows_[index].table == nullptr) continue;
      has_distributed_rows_ = true;
      TableRows& rows = tables[rows_[index].table->lock.relation];
      rows.indexes.push_back(index);
      rows.locators.push_back(rows_[index].locator);
    }
    std::vector<TupleSortKey> keys(rows_.size(), {.relation_oid = OID_MAX});
    for (const auto& [relation, rows] : tables) {
      const std::vector<int64_t> origins =
          read_origin_locators(*describe_table(relation), rows.locators);
      for (size_t index = 0; index < origins.size(); ++index) {
        keys[rows.indexes[index]] = {RelationGetRelid(relation), origins[index]};
      }
    }
    return keys;
  }

  Reordering choose_reordering() override {
    // The rows of heap partitions alone keep PostgreSQL's own order.
    if (!plan_.key_sorter || !has_distributed_rows_) return {};
    const std::unique_ptr<UpdateOrder> order = std::move(plan_.update_order);
    if (plan_.keeps_source_order && !order->get_changes().has_wrong_order())
      return {.restores_source_order = true};
    Reordering reordering;
    if (order) {
      std::vector<Dependency> dependencies = order->get_changes().list_dependencies();
      if (!dependencies.empty()) reordering.dependencies.emplace(std::move(dependencies));
    }
    const bool has_unknown_keys = (plan_.key_sorter->is_key_assigned() &&
                                   (!order || !order->is_complete() || has_local_rows_)) ||
                                  plan_.has_before_update_trigger;
    if (reordering.dependencies || has_unknown_keys)
      reordering.key_sorter = std::move(plan_.key_sorter);
    return reordering;
  }

  void lock_batch() override {
    std::vector<int64_t> locators;
    for (size_t index = 0; index < rows_.size(); ++index) {
      const PendingRow& row = rows_[index];
      if (row.target != nullptr) locators.push_back(row.locator);
      if (!locators.empty() && (index + 1 == rows_.size() || rows_[index + 1].table != row.table))
        lock_rows_in_order(row.table->lock, std::exchange(locators, {}));
    }
    are_rows_locked_ = true;
  }

  void finish_batch(absl::FunctionRef<TupleTableSlot*(size_t)> get_row) override {
    if (!plan_.is_merge) return;
    for (size_t index = 0; index < rows_.size(); ++index) {
      if (rows_[index].table != nullptr) predict_lock(index, get_row(index));
    }
  }

  void prepare_row(size_t row_index) override {
    const PendingRow& row = rows_[row_index];
    if (row.is_local && plan_.consumed_row_count > 0) --plan_.consumed_row_count;
    if (row.table == nullptr) return;
    if (!plan_.locks_ahead || (are_rows_locked_ && has_cached_lock(row)))
      return read_missing_rows(row_index);
    if (row.target != nullptr && row_index >= prefetched_count_) {
      lock_window(row_index);
    } else if (row.target != nullptr && find_cached_row(row) == nullptr) {
      // The request for another target has evicted the row, so the window is too large.
      window_row_count_ = std::max(window_row_count_ / 4, kMinWindowRowCount);
      lock_window(row_index);
    }
    read_missing_rows(row_index);
  }

 private:
  struct PendingRow {
    // Null if the row has no version in a distributed table.
    const TargetTable* table = nullptr;
    // A member of `table`. Null if the row needs no lock.
    const LockTarget* target = nullptr;
    int64_t locator = 0;
    // The row has a version in a table of the coordinator.
    bool is_local = false;
  };

  PendingRow locate_row(TupleTableSlot* slot) const {
    if (slot->tts_isnull[plan_.ctid_column - 1]) return {};
    const auto target =
        plan_.table_oid_column == InvalidAttrNumber
            ? plan_.targets.begin()
            : plan_.targets.find(DatumGetObjectId(slot->tts_values[plan_.table_oid_column - 1]));
    if (target == plan_.targets.end()) return {.is_local = true};
    return {&target->second, &target->second.lock,
            get_write_buffers().resolve_item_pointer(
                *describe_table(target->second.lock.relation),
                *DatumGetItemPointer(slot->tts_values[plan_.ctid_column - 1]))};
  }

  static const CachedRow* find_cached_row(const PendingRow& row) {
    return get_row_cache(row.table->lock.relation).find_row(row.locator);
  }

  static bool has_cached_lock(const PendingRow& row) {
    const CachedRow* cached = find_cached_row(row);
    return cached != nullptr && cached->held_mode >= row.table->lock.request.mode;
  }

  // If the values of the row are not cached, reads them with those of the table's later rows. The
  // lock of a row that another transaction has updated returns only the values of its successor.
  void read_missing_rows(size_t first_index) {
    const auto is_missing = [](const PendingRow& row) {
      const CachedRow* cached = find_cached_row(row);
      return cached == nullptr || !cached->batch;
    };
    if (!is_missing(rows_[first_index])) return;
    const TargetTable* table = rows_[first_index].table;
    std::vector<int64_t> locators;
    for (const PendingRow& row : std::span(rows_).subspan(first_index)) {
      if (row.table == table && is_missing(row)) locators.push_back(row.locator);
    }
    get_row_cache(table->lock.relation).request_rows(locators, {});
  }

  void load_target_row(size_t row_index, TupleTableSlot* slot) {
    const PendingRow& row = rows_[row_index];
    read_missing_rows(row_index);
    RowCache& cache = get_row_cache(row.table->lock.relation);
    cache.store_row(cache.load_row(row.locator), row.locator, slot);
  }

  void predict_lock(size_t row_index, TupleTableSlot* source_row) {
    PendingRow& row = rows_[row_index];
    const std::optional<CmdType> action = row.table->predictor->predict_action(
        source_row, std::bind_front(&RowLockPrefetcher::load_target_row, this, row_index));
    if (action == CMD_UPDATE) row.target = &row.table->update_lock;
    if (action == CMD_NOTHING) row.target = nullptr;
  }

  // Locks are taken in the order of the rows, and none beyond a conflict, for which PostgreSQL
  // waits when it reaches that row.
  void lock_window(size_t first_index) {
    // Below a limit, only the rows up to the limit are certain to be consumed.
    const size_t max_row_count = std::clamp<size_t>(plan_.consumed_row_count, 1, window_row_count_);
    std::vector<TargetRow> rows;
    std::vector<size_t> indexes;
    std::map<RowLockMode, size_t> lock_counts;
    for (size_t index = first_index; index < rows_.size() && rows.size() < max_row_count; ++index) {
      const PendingRow& row = rows_[index];
      if (row.target == nullptr) {
        // Outside MERGE, this is a row of a heap table, which PostgreSQL locks itself.
        if (plan_.is_merge) continue;
        break;
      }
      rows.push_back({row.target, row.locator});
      indexes.push_back(index);
      ++lock_counts[*row.target->request.mode];
    }
    for (const auto& [mode, row_count] : lock_counts) note_row_lock_request(mode, row_count);
    const size_t requested_count = lock_next_rows(rows);
    prefetched_count_ = indexes[requested_count - 1] + 1;
    plan_.consumed_row_count -= std::min(plan_.consumed_row_count, requested_count);
    // The rows after a conflict are requested again, so frequent conflicts shrink the requests.
    window_row_count_ =
        std::clamp(2 * (requested_count < rows.size() ? requested_count : window_row_count_),
                   kMinWindowRowCount, kMaxWindowRowCount);
  }

  LockPlan plan_;
  std::vector<PendingRow> rows_;
  size_t prefetched_count_ = 0;
  size_t window_row_count_ = kMaxWindowRowCount;
  bool has_local_rows_ = false;
  bool has_distributed_rows_ = false;
  bool are_rows_locked_ = false;
};

RowRequest make_request(const EState* estate, RowLockMode mode, bool stops_at_conflict) {
  return {.mode = mode,
          .command_id = estate->es_output_cid,
          .is_newest_version_requested = !IsolationUsesXactSnapshot(),
          .stops_at_conflict = stops_at_conflict};
}

RowLockMode choose_update_lock_mode(ModifyTableState* node, ResultRelInfo* table) {
  // A row that moves to another partition is deleted from its own.
  if (castNode(ModifyTable, node->ps.plan)->partColsUpdated) return RowLockMode::kExclusive;
  if (is_distributed_table(table->ri_RelationDesc)) {
    const Bitmapset* columns =
        call_postgres([&] { return ExecGetAllUpdatedCols(table, node->ps.state); });
    const std::shared_ptr<const TableDescriptor> descriptor =
        describe_table(table->ri_RelationDesc);
    for (const ColumnNumber column : descriptor->distribution_columns) {
      if (bms_is_member(column - FirstLowInvalidHeapAttributeNumber, columns))
        return RowLockMode::kExclusive;
    }
  }
  return static_cast<RowLockMode>(
      call_postgres([&] { return ExecUpdateLockMode(node->ps.state, table); }));
}

TargetTable make_target_table(ModifyTableState* node, ResultRelInfo* table) {
  const auto make_target = [&](RowLockMode mode) {
    return LockTarget{table->ri_RelationDesc, make_request(node->ps.state, mode, true)};
  };
  TargetTable target{.lock = make_target(choose_lock_mode(node, table))};
  if (node->operation == CMD_MERGE) {
    target.predictor.emplace(node, table);
    target.update_lock = make_target(choose_update_lock_mode(node, table));
  }
  return target;
}

void find_key_condition(PlanState* source, LockPlan& plan) {
  if (plan.targets.size() != 1 || source->ps_ProjInfo == nullptr) return;
  plan.key_condition = evaluate_key_condition(source, plan.targets.begin()->second.lock.relation);
  if (plan.key_condition) plan.scan_slot = reinterpret_cast<ScanState*>(source)->ss_ScanTupleSlot;
}

bool has_only_constants(const List* targets) {
  for (int index = 0; index < list_length(targets); ++index) {
    const auto* target = list_nth_node(TargetEntry, targets, index);
    if (!target->resjunk && !IsA(target->expr, Const)) return false;
  }
  return true;
}

// Returns null if the new keys cannot be computed ahead.
std::unique_ptr<UpdateOrder> make_update_order(ModifyTableState* node, const LockPlan& plan) {
  if (node->operation == CMD_DELETE || !plan.locks_ahead) return nullptr;
  auto order = std::make_unique<UpdateOrder>();
  bool has_subplans = false;
  for (int index = 0; index < node->mt_nrels; ++index) {
    ResultRelInfo* table = &node->resultRelInfo[index];
    const auto target = plan.targets.find(table->ri_RelationDesc->rd_id);
    if (target == plan.targets.end()) continue;
    if (plan.is_merge && !target->second.predictor->can_predict_versions()) return nullptr;
    has_subplans |= plan.is_merge && target->second.predictor->has_subplans();
    order->add_table(
        table->ri_RelationDesc,
        call_postgres([&] { return ExecGetUpdatedCols(table, node->ps.state); }),
        plan.is_merge ? NIL : static_cast<List*>(list_nth(node->mt_updateColnosLists, index)));
  }
  if (has_subplans && !are_subplans_repeatable(node)) return nullptr;
  return order;
}

void plan_key_order(ModifyTableState* node, LockPlan& plan) {
  // Such a MERGE fails only where it would in PostgreSQL, unless triggers make the check strict.
  if (plan.keeps_source_order &&
      std::ranges::none_of(std::span(node->resultRelInfo, node->mt_nrels), has_ordered_key_triggers,
                           &ResultRelInfo::ri_RelationDesc)) {
    return;
  }
  plan.key_sorter = KeySorter::try_make(node);
  if (plan.key_sorter && plan.key_sorter->is_key_assigned()) {
    plan.update_order = make_update_order(node, plan);
  } else if (!plan.locks_ahead || (node->mt_merge_subcommands & MERGE_DELETE) != 0) {
    // A trigger alone justifies neither earlier locks, nor those of a deletion for updated rows.
    plan.key_sorter.reset();
  }
}

void prefetch_for_modification(ModifyTableState* node, PlanState* source) {
  LockPlan plan{.table_oid_column = static_cast<AttrNumber>(node->mt_resultOidAttno),
                .is_merge = node->operation == CMD_MERGE,
                .locks_ahead = source == outerPlanState(node)};
  for (ResultRelInfo& table : std::span(node->resultRelInfo, node->mt_nrels)) {
    if (!is_distributed_table(table.ri_RelationDesc)) continue;
    plan.ctid_column = table.ri_RowIdAttNo;
    plan.has_before_update_trigger |=
        table.ri_TrigDesc != nullptr && table.ri_TrigDesc->trig_update_before_row;
    plan.targets[RelationGetRelid(table.ri_RelationDesc)] = make_target_table(node, &table);
  }
  if (plan.targets.empty()) return;
  plan.is_update = node->operation == CMD_UPDATE && !plan.has_before_update_trigger;
  // The source of a MERGE may have an order on which the application relies.
  plan.keeps_source_order = plan.is_merge && choose_row_order(source) == RowOrder::kSource;
  if (plan.is_merge) {
    plan_key_order(node, plan);
  } else {
    // A statement trigger, or an earlier part of the statement, may change the value of the key.
    plan.complete_plan = [node, source](LockPlan& started_plan) {
      find_key_condition(source, started_plan);
      if (!started_plan.key_condition) plan_key_order(node, started_plan);
    };
  }
  const RowOrder order =
      plan.keeps_source_order && !plan.update_order ? RowOrder::kSource : RowOrder::kSorted;
  install_read_ahead(source, std::make_unique<RowLockPrefetcher>(std::move(plan)), order);
}

// Rows are locked ahead only if the query locks one table, because doing so for one of several
// joined tables would change the order of the locks. A partitioned table counts as one: each
// partition has its own row mark, but a row belongs to only one of them.
void prefetch_for_locks(LockRowsState* node, size_t consumed_row_count) {
  LockPlan plan{.consumed_row_count = consumed_row_count};
  foreach_ptr(ExecAuxRowMark, mark, node->lr_arowMarks) {
    const ExecRowMark& row_mark = *mark->rowmark;
    if (row_mark.prti != static_cast<ExecAuxRowMark*>(linitial(node->lr_arowMarks))->rowmark->prti)
      return;
    if (!is_distributed_table(row_mark.relation)) continue;
    if (find_replaced_storage(describe_table(row_mark.relation)->schema.storage_id,
                              node->ps.state->es_snapshot))
      return;
    // Such a statement takes the table's lock at its first row that is not locked.
    if (row_mark.waitPolicy != LockWaitBlock &&
        describe_table(row_mark.relation)->has_checked_index) {
      return;
    }
    // RowMarkType lists the modes from the strongest to the weakest.
    const auto mode = static_cast<RowLockMode>(ROW_MARK_KEYSHARE - row_mark.markType);
    plan.ctid_column = mark->ctidAttNo;
    plan.table_oid_column = mark->toidAttNo;
    plan.targets[row_mark.relid].lock = {
        row_mark.relation, make_request(node->ps.state, mode, row_mark.waitPolicy != LockWaitSkip)};
  }
  if (plan.targets.empty()) return;
  if (list_length(node->lr_arowMarks) == 1) find_key_condition(outerPlanState(node), plan);
  // In a cursor, rows are locked only as they are consumed.
  if (consumed_row_count == 0 && !plan.key_condition) return;
  plan.is_existence_test = has_only_constants(outerPlan(node->ps.plan)->targetlist);
  const RowOrder order =
      consumed_row_count == SIZE_MAX ? choose_row_order(outerPlanState(node)) : RowOrder::kSource;
  install_read_ahead(outerPlanState(node), std::make_unique<RowLockPrefetcher>(std::move(plan)),
                     order);
}

// A volatile function must see what the statement has done with the earlier rows, and the code that
// processes a row must not see what was done for later ones.
bool can_read_ahead(PlanState* node, PlanState* root) {
  const Effect effect = find_source_effect(node);
  return effect == Effect::kNone ||
         (effect == Effect::kSequence && find_consumer_effect(node, root) == Effect::kNone);
}

// Finds a LockRows node below the nodes whose demand for rows is known.
void prefetch_for_query(PlanState* node, PlanState* root, size_t consumed_row_count) {
  if (IsA(node, LockRowsState)) {
    if (can_read_ahead(node, root))
      prefetch_for_locks(castNode(LockRowsState, node), consumed_row_count);
  } else if (consumed_row_count == 0) {
    return;
  } else if (IsA(node, SubqueryScanState)) {
    prefetch_for_query(castNode(SubqueryScanState, node)->subplan, root, consumed_row_count);
  } else if (IsA(node, SortState) || (IsA(node, AggState) && consumed_row_count == SIZE_MAX)) {
    prefetch_for_query(outerPlanState(node), root, SIZE_MAX);
  } else if (IsA(node, LimitState) && castNode(Limit, node->plan)->limitCount != nullptr) {
    const int64 limit =
        DatumGetInt64(evaluate_constant(node, castNode(Limit, node->plan)->limitCount).value_or(0));
    if (limit > 1)
      prefetch_for_query(outerPlanState(node), root, std::min<size_t>(consumed_row_count, limit));
  }
}

// Orders the locks of the LockRows nodes that do not read ahead.
void order_row_locks(PlanState* node, bool is_run_to_completion) {
  if (node == nullptr || IsA(node, LimitState)) return;
  for (PlanState* child : list_children(node)) order_row_locks(child, is_run_to_completion);
  foreach_ptr(ExecAuxRowMark, mark,
              IsA(node, LockRowsState) ? castNode(LockRowsState, node)->lr_arowMarks : NIL) {
    const ExecRowMark& row_mark = *mark->rowmark;
    // The check of a foreign key needs only the first referencing row.
    if (is_distributed_table(row_mark.relation) && row_mark.waitPolicy == LockWaitBlock &&
        (is_run_to_completion || row_mark.markType != ROW_MARK_KEYSHARE)) {
      return install_scan_order(outerPlanState(node));
    }
  }
}

bool locks_distributed_rows(const ModifyTableState* node) {
  if (node->operation != CMD_INSERT) {
    return std::ranges::any_of(std::span(node->resultRelInfo, node->mt_nrels), is_distributed_table,
                               &ResultRelInfo::ri_RelationDesc);
  }
  const Plan* source = outerPlan(node->ps.plan);
  const bool has_one_row = IsA(source, Result) && outerPlan(source) == nullptr;
  return castNode(ModifyTable, node->ps.plan)->onConflictAction != ONCONFLICT_NONE &&
         !has_one_row &&
         (node->mt_partition_tuple_routing != nullptr ||
          is_distributed_table(node->resultRelInfo->ri_RelationDesc));
}

bool refers_to_ctid(Node* node, void* context) {
  if (node == nullptr) return false;
  if (IsA(node, Var)) return castNode(Var, node)->varattno == SelfItemPointerAttributeNumber;
  return expression_tree_walker(node, refers_to_ctid, context);
}

// Returns whether the source is a projection that keeps the positions of the junk columns, and
// whose own input has no effect. See separate_volatile_targets().
bool has_separate_targets(ModifyTableState* node) {
  PlanState* source = outerPlanState(node);
  if (node->operation != CMD_UPDATE || !IsA(source, ResultState) ||
      outerPlanState(source) == nullptr || IsA(outerPlanState(source), CustomScanState)) {
    return false;
  }
  foreach_node(TargetEntry, target, source->plan->targetlist) {
    if (target->resjunk &&
        !(IsA(target->expr, Var) && castNode(Var, target->expr)->varattno == target->resno))
      return false;
  }
  return find_source_effect(source) == Effect::kNone;
}

// PostgreSQL cannot map the assigned columns to a detaching partition that has other columns than
// its parent, and tries to only for a row that stays in that partition.
bool has_diverged_partition(const ModifyTableState& node) {
  Relation root = node.rootResultRelInfo->ri_RelationDesc;
  return std::ranges::any_of(std::span(node.resultRelInfo, node.mt_nrels), [&](const auto& table) {
    return table.ri_RelationDesc != root && table.ri_RelationDesc->rd_rel->relispartition &&
           !has_same_columns(root, table.ri_RelationDesc->rd_id);
  });
}

// Returns whether `node` locks rows of distributed tables in the order of its unchanged source.
bool prepare_modification(ModifyTableState* node, PlanState* root, bool is_run_to_completion) {
  if (refers_to_ctid(reinterpret_cast<Node*>(castNode(ModifyTable, node->ps.plan)->returningLists),
                     nullptr)) {
    get_write_buffers().require_final_ctids(node->ps.state->es_output_cid);
  }
  const TriggerDesc* root_triggers = node->rootResultRelInfo->ri_TrigDesc;
  if (castNode(ModifyTable, node->ps.plan)->partColsUpdated && root_triggers != nullptr &&
      root_triggers->trig_update_after_row) {
    get_write_buffers().expect_root_triggers(node->ps.state->es_output_cid);
  }
  if (has_read_ahead(outerPlanState(node)) || !locks_distributed_rows(node) ||
      (node->operation != CMD_DELETE && has_diverged_partition(*node)))
    return false;
  if (!can_read_ahead(&node->ps, root)) {
    if (!has_separate_targets(node)) return true;
    prefetch_for_modification(node, outerPlanState(outerPlanState(node)));
    return false;
  }
  if (node->operation == CMD_INSERT) {
    install_upsert_prefetch(
        node, is_run_to_completion && find_consumer_effect(&node->ps, root) != Effect::kAny);
  } else {
    prefetch_for_modification(node, outerPlanState(node));
  }
  return !has_read_ahead(outerPlanState(node));
}

// Returns the columns of the first key that an upsert checks.
std::vector<ColumnNumber> list_arbiter_columns(const ModifyTableState& node) {
  if (node.operation != CMD_INSERT) return {};
  const List* arbiter_oids = node.resultRelInfo->ri_onConflictArbiterIndexes;
  const std::shared_ptr<const TableDescriptor> table =
      describe_table(node.resultRelInfo->ri_RelationDesc);
  for (const UniqueKey& key : table->schema.unique_keys) {
    if (arbiter_oids == NIL || list_member_oid(arbiter_oids, key.key_id)) return key.columns;
  }
  return {};
}

void prepare_statement(const QueryDesc& query, bool is_run_to_completion) {
  PlanState* root = query.planstate;
  if (query.operation == CMD_UPDATE || query.operation == CMD_MERGE ||
      query.plannedstmt->hasModifyingCTE) {
    expect_insertions(query.estate->es_output_cid);
  }
  const auto prepare = [&](PlanState* node, bool is_complete) {
    auto* modification = castNode(ModifyTableState, node);
    if (!prepare_modification(modification, root, is_complete)) return;
    install_scan_order(outerPlanState(node), list_arbiter_columns(*modification));
    install_key_order(modification, [&](ResultRelInfo* table) {
      return make_target_table(modification, table).lock;
    });
  };
  if (IsA(root, ModifyTableState)) prepare(root, is_run_to_completion);
  foreach_ptr(PlanState, node, query.estate->es_auxmodifytables) prepare(node, true);
  if (query.plannedstmt->rowMarks == NIL) return;
  prefetch_for_query(root, root, is_run_to_completion ? SIZE_MAX : 0);
  order_row_locks(root, is_run_to_completion);
  foreach_ptr(PlanState, subplan, query.estate->es_subplanstates) {
    order_row_locks(subplan, is_run_to_completion);
  }
}

}  // namespace

RowLockMode choose_lock_mode(ModifyTableState* node, ResultRelInfo* table) {
  const bool may_delete =
      node->operation == CMD_DELETE ||
      (node->operation == CMD_MERGE && (node->mt_merge_subcommands & MERGE_DELETE) != 0);
  return may_delete ? RowLockMode::kExclusive : choose_update_lock_mode(node, table);
}

void install_modification_prefetch(PlanState* node) {
  call_cpp([&] { prepare_modification(castNode(ModifyTableState, node), node, true); });
}

void install_row_prefetch(QueryDesc* query, bool is_run_to_completion) {
  if (query->already_executed) return;
  MemoryContext previous_context = MemoryContextSwitchTo(query->estate->es_query_cxt);
  call_cpp([&] { prepare_statement(*query, is_run_to_completion); });
  MemoryContextSwitchTo(previous_context);
}

}  // namespace mpp
