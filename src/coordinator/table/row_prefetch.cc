#include "coordinator/table/row_prefetch.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "coordinator/table/host_objects.h"
#include "coordinator/table/row_cache.h"
#include "coordinator/table/row_wait.h"
#include "coordinator/table/write_buffer.h"

extern "C" {
#include "access/xact.h"
#include "catalog/pg_operator_d.h"
#include "executor/executor.h"
#include "utils/tuplesort.h"
}

namespace mpp {
namespace {

constexpr size_t kMaxBatchRowCount = 8192;
constexpr size_t kMaxBatchBytes = size_t{8} << 20;
constexpr size_t kMinWindowRowCount = 16;
// A MERGE with fewer matched rows per request locks only those that it changes.
constexpr size_t kMinMergeLockRowCount = 256;

struct PrefetchTarget {
  Relation relation = nullptr;
  RowRequest request;
};

struct PrefetchPlan {
  AttrNumber ctid_column = InvalidAttrNumber;
  // Invalid if there is only one target.
  AttrNumber table_oid_column = InvalidAttrNumber;
  absl::flat_hash_map<Oid, PrefetchTarget> targets;
  // Two statements that lock their rows in the same order cannot deadlock with each other.
  bool is_sorted = false;
  bool is_merge = false;
};

// Takes the place of the ExecProcNode function of the node that feeds ModifyTable or LockRows, and
// reads ahead of them. The plan itself is unchanged, so EvalPlanQual rechecks never read ahead.
// The methods are host code: they report errors with ereport.
class RowPrefetcher {
 public:
  RowPrefetcher(PlanState* source, PrefetchPlan plan)
      : source_(source), read_source_(source->ExecProcNodeReal), plan_(std::move(plan)) {
    get_instances()[source] = this;
  }
  ~RowPrefetcher() { get_instances().erase(source_); }

  static absl::flat_hash_map<PlanState*, RowPrefetcher*>& get_instances() {
    static absl::flat_hash_map<PlanState*, RowPrefetcher*> instances;
    return instances;
  }

  void install() {
    EState* estate = source_->state;
    output_slot_ = ExecInitExtraTupleSlot(estate, ExecGetResultType(source_),
                                          ExecGetResultSlotOps(source_, nullptr));
    batch_context_ =
        AllocSetContextCreate(estate->es_query_cxt, "mpp row prefetch", ALLOCSET_DEFAULT_SIZES);
    ExecSetExecProcNode(source_, [](PlanState* node) { return get_instances()[node]->emit_row(); });
  }

 private:
  struct PendingRow {
    MinimalTuple tuple = nullptr;
    // Null if the row has no version in a distributed table.
    const PrefetchTarget* target = nullptr;
    ItemPointerData item_pointer{};
  };

  TupleTableSlot* emit_row() {
    if (next_index_ == rows_.size()) fill_batch();
    if (next_index_ == rows_.size()) return ExecClearTuple(output_slot_);
    if (next_index_ >= prefetched_count_) call_cpp([&] { prefetch_rows(); });
    ExecForceStoreMinimalTuple(rows_[next_index_++].tuple, output_slot_, false);
    return output_slot_;
  }

  void sort_source() {
    AttrNumber columns[] = {plan_.table_oid_column, plan_.ctid_column};
    Oid operators[] = {kOidLessOperator, TIDLessOperator};
    Oid collations[] = {InvalidOid, InvalidOid};
    bool are_nulls_first[] = {false, false};
    const int first_key = plan_.table_oid_column == InvalidAttrNumber ? 1 : 0;
    sort_ = tuplesort_begin_heap(ExecGetResultType(source_), 2 - first_key, columns + first_key,
                                 operators + first_key, collations, are_nulls_first,
                                 maintenance_work_mem, nullptr, TUPLESORT_NONE);
    for (TupleTableSlot* slot = read_source_(source_); !TupIsNull(slot);
         slot = read_source_(source_)) {
      tuplesort_puttupleslot(sort_, slot);
    }
    tuplesort_performsort(sort_);
    sorted_slot_ =
        ExecInitExtraTupleSlot(source_->state, ExecGetResultType(source_), &TTSOpsMinimalTuple);
  }

  TupleTableSlot* read_row() {
    if (!plan_.is_sorted) return read_source_(source_);
    if (sorted_slot_ == nullptr) sort_source();
    if (tuplesort_gettupleslot(sort_, true, false, sorted_slot_, nullptr)) return sorted_slot_;
    tuplesort_end(sort_);
    return nullptr;
  }

  const PrefetchTarget* find_target(TupleTableSlot* slot) const {
    if (plan_.table_oid_column == InvalidAttrNumber) return &plan_.targets.begin()->second;
    bool is_null = false;
    const auto found =
        plan_.targets.find(DatumGetObjectId(slot_getattr(slot, plan_.table_oid_column, &is_null)));
    return found != plan_.targets.end() ? &found->second : nullptr;
  }

  void fill_batch() {
    ExecClearTuple(output_slot_);
    MemoryContextReset(batch_context_);
    rows_.clear();
    next_index_ = prefetched_count_ = 0;
    size_t byte_count = 0;
    while (!is_exhausted_ && rows_.size() < kMaxBatchRowCount && byte_count < kMaxBatchBytes) {
      TupleTableSlot* slot = read_row();
      is_exhausted_ = TupIsNull(slot);
      if (is_exhausted_) break;
      PendingRow row;
      bool is_null = false;
      const Datum item_pointer = slot_getattr(slot, plan_.ctid_column, &is_null);
      if (!is_null) {
        row.item_pointer = *DatumGetItemPointer(item_pointer);
        row.target = find_target(slot);
      }
      MemoryContext previous_context = MemoryContextSwitchTo(batch_context_);
      row.tuple = ExecCopySlotMinimalTuple(slot);
      MemoryContextSwitchTo(previous_context);
      byte_count += row.tuple->t_len;
      call_cpp([&] { rows_.push_back(row); });
    }
  }

  // Requests the next rows that are on one node. Locks are taken in the order of the rows, and none
  // beyond a conflict, for which the host waits when it reaches that row.
  void prefetch_rows() {
    const PrefetchTarget* target = rows_[next_index_].target;
    prefetched_count_ = next_index_ + 1;
    if (target == nullptr) return;
    RowCache& cache = RowCache::get(target->relation);
    std::vector<int64_t> locators;
    std::vector<size_t> row_indexes;
    for (size_t index = next_index_; index < rows_.size(); ++index) {
      if (rows_[index].target == nullptr) continue;
      if (rows_[index].target != target || locators.size() == window_row_count_) break;
      const int64_t locator = resolve_item_pointer(cache.get_table(), rows_[index].item_pointer);
      if (!locators.empty() && get_locator_node(locator) != get_locator_node(locators[0])) break;
      locators.push_back(locator);
      row_indexes.push_back(index);
    }
    RowRequest request = target->request;
    if (plan_.is_merge && locators.size() < kMinMergeLockRowCount) request = {};
    if (request.mode) note_row_lock_request(*request.mode, locators.size());
    const size_t blocked_index = cache.request_rows(locators, request);
    const bool is_stopped =
        request.mode && request.stops_at_conflict && blocked_index < locators.size();
    prefetched_count_ = (is_stopped ? row_indexes[blocked_index] : row_indexes.back()) + 1;
    // The rows after a conflict are requested again, so frequent conflicts shrink the requests.
    window_row_count_ =
        std::clamp(2 * (is_stopped ? blocked_index : window_row_count_),
                   plan_.is_merge ? kMinMergeLockRowCount : kMinWindowRowCount, kMaxBatchRowCount);
  }

  static constexpr Oid kOidLessOperator = 609;

  PlanState* source_;
  ExecProcNodeMtd read_source_;
  PrefetchPlan plan_;
  TupleTableSlot* output_slot_ = nullptr;
  MemoryContext batch_context_ = nullptr;
  Tuplesortstate* sort_ = nullptr;
  TupleTableSlot* sorted_slot_ = nullptr;
  bool is_exhausted_ = false;
  std::vector<PendingRow> rows_;
  size_t next_index_ = 0;
  size_t prefetched_count_ = 0;
  size_t window_row_count_ = kMaxBatchRowCount;
};

RowRequest make_request(const EState* estate, RowLockMode mode, bool stops_at_conflict) {
  return {.mode = mode,
          .command_id = estate->es_output_cid,
          .is_newest_version_requested = !IsolationUsesXactSnapshot(),
          .stops_at_conflict = stops_at_conflict};
}

RowLockMode choose_lock_mode(ModifyTableState* node, ResultRelInfo* table) {
  const bool may_delete =
      node->operation == CMD_DELETE ||
      (node->operation == CMD_MERGE && (node->mt_merge_subcommands & MERGE_DELETE) != 0);
  if (may_delete) return RowLockMode::kExclusive;
  return static_cast<RowLockMode>(
      call_host([&] { return ExecUpdateLockMode(node->ps.state, table); }));
}

PrefetchPlan plan_modification(ModifyTableState* node) {
  PrefetchPlan plan{.table_oid_column = static_cast<AttrNumber>(node->mt_resultOidAttno),
                    .is_sorted = node->operation != CMD_MERGE,
                    .is_merge = node->operation == CMD_MERGE};
  if (node->operation == CMD_INSERT) return plan;
  for (ResultRelInfo& table : std::span(node->resultRelInfo, node->mt_nrels)) {
    if (!is_distributed_table(table.ri_RelationDesc)) continue;
    plan.ctid_column = table.ri_RowIdAttNo;
    plan.targets[RelationGetRelid(table.ri_RelationDesc)] = {
        table.ri_RelationDesc, make_request(node->ps.state, choose_lock_mode(node, &table), true)};
  }
  return plan;
}

// Locking ahead in one of several tables would change the order of the locks.
PrefetchPlan plan_row_locks(LockRowsState* node) {
  if (list_length(node->lr_arowMarks) != 1) return {};
  const auto* mark = static_cast<ExecAuxRowMark*>(linitial(node->lr_arowMarks));
  const ExecRowMark& row_mark = *mark->rowmark;
  if (!is_distributed_table(row_mark.relation)) return {};
  // RowMarkType lists the modes from the strongest to the weakest.
  const auto mode = static_cast<RowLockMode>(ROW_MARK_KEYSHARE - row_mark.markType);
  PrefetchPlan plan{.ctid_column = mark->ctidAttNo, .table_oid_column = mark->toidAttNo};
  plan.targets[row_mark.relid] = {
      row_mark.relation, make_request(node->ps.state, mode, row_mark.waitPolicy != LockWaitSkip)};
  return plan;
}

void install_prefetcher(PlanState* node) {
  PlanState* source = outerPlanState(node);
  if (RowPrefetcher::get_instances().contains(source)) return;
  RowPrefetcher* prefetcher = call_cpp([&]() -> RowPrefetcher* {
    PrefetchPlan plan = IsA(node, LockRowsState)
                            ? plan_row_locks(castNode(LockRowsState, node))
                            : plan_modification(castNode(ModifyTableState, node));
    if (plan.targets.empty()) return nullptr;
    return make_in_context<RowPrefetcher>(CurrentMemoryContext, source, std::move(plan));
  });
  if (prefetcher != nullptr) prefetcher->install();
}

}  // namespace

void install_row_prefetch(QueryDesc* query, bool is_run_to_completion) {
  MemoryContext previous_context = MemoryContextSwitchTo(query->estate->es_query_cxt);
  // Below a limit or in a cursor, rows are locked only as they are consumed.
  if (IsA(query->planstate, ModifyTableState) ||
      (IsA(query->planstate, LockRowsState) && is_run_to_completion)) {
    install_prefetcher(query->planstate);
  }
  const List* modifications = query->estate->es_auxmodifytables;
  for (int index = 0; index < list_length(modifications); ++index) {
    install_prefetcher(static_cast<PlanState*>(list_nth(modifications, index)));
  }
  MemoryContextSwitchTo(previous_context);
}

}  // namespace mpp
