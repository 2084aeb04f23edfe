#include "coordinator/access/prefetch/read_ahead.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <span>

#include "coordinator/access/prefetch/plan_effects.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/query/executor/engine_scan.h"
#include "coordinator/query/executor/unique_key_filter.h"
#include "coordinator/query/scan_plan.h"
#include "coordinator/query/source_order.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "executor/executor.h"
#include "miscadmin.h"
}

namespace mpp {
namespace {

constexpr size_t kMaxBatchRowCount = 8192;
constexpr size_t kMaxBatchBytes = size_t{8} << 20;

bool has_arrival_order(PlanState* node, bool needs_partial_order) {
  const auto is_unordered = [&](PlanState* child) {
    return child != nullptr && has_arrival_order(child, needs_partial_order);
  };
  switch (nodeTag(node)) {
    case T_CustomScanState: {
      const auto* scan = castNode(CustomScan, node->plan);
      return scan->methods == &kTableScanMethods ||
             (scan->methods == &kQueryScanMethods &&
              find_source_order(get_field<Query>(scan->custom_private, kQueryField)) <
                  (needs_partial_order ? SourceOrder::kPartial : SourceOrder::kDefined));
    }
    case T_SeqScanState:
      return is_distributed_table(castNode(SeqScanState, node)->ss.ss_currentRelation);
    case T_AppendState: {
      const AppendState* append = castNode(AppendState, node);
      const std::span children(append->appendplans, append->as_nplans);
      // A heap partition does not give its table an order.
      return !needs_partial_order &&
             (std::ranges::all_of(children, is_unordered) ||
              (is_table_append(*append) && std::ranges::any_of(children, is_unordered)));
    }
    case T_SubqueryScanState:
      return is_unordered(castNode(SubqueryScanState, node)->subplan);
    case T_CteScanState:
      return is_unordered(castNode(CteScanState, node)->cteplanstate);
    case T_AggState:
    case T_HashJoinState:
    case T_MaterialState:
    case T_NestLoopState:
    case T_ResultState:
      return is_unordered(outerPlanState(node));
    default:
      return false;
  }
}

// Adds what the tree below `node` evaluates after its first row, apart from the target list of
// `node`. With `is_rescanned`, that includes the input of a sort, a hash table or an aggregate.
void add_plan_expressions(PlanState* node, bool is_rescanned, StreamedExpressions& expressions) {
  Plan* plan = node->plan;
  const auto add_condition = [&](void* tree) { expressions.conditions.push_back(as_node(tree)); };
  if (is_rescanned || !selects_by_unique_key(node)) add_condition(plan->qual);
  if (IsA(plan, NestLoop) || IsA(plan, HashJoin) || IsA(plan, MergeJoin)) {
    add_condition(as<Join>(plan)->joinqual);
  }
  if (IsA(plan, HashJoin)) add_condition(as<HashJoin>(plan)->hashkeys);
  if (IsA(plan, ValuesScan)) add_condition(as<ValuesScan>(plan)->values_lists);
  if (const EngineScan* scan = find_engine_scan(node))
    scan->add_precomputed_expressions(expressions);
  foreach_node(SubPlanState, subplan, node->subPlan) {
    if (subplan->subplan->parParam == NIL) continue;
    add_condition(subplan->planstate->plan->targetlist);
    add_plan_expressions(subplan->planstate, true, expressions);
  }
  if (!is_rescanned && (IsA(plan, Sort) || IsA(plan, Hash) || IsA(plan, Agg))) return;
  for (PlanState* child : list_children(node)) {
    add_condition(child->plan->targetlist);
    const bool has_parameters = IsA(plan, NestLoop) && as<NestLoop>(plan)->nestParams != NIL &&
                                child == innerPlanState(node);
    add_plan_expressions(child, is_rescanned || has_parameters, expressions);
  }
}

class ReadAhead;
absl::flat_hash_map<PlanState*, ReadAhead*> instances;

// The methods other than the constructor are C-style code: they report errors with ereport.
class ReadAhead {
 public:
  ReadAhead(PlanState* source, std::unique_ptr<Prefetcher> prefetcher, RowOrder order)
      : source_(source),
        read_source_(source->ExecProcNodeReal),
        prefetcher_(std::move(prefetcher)),
        needs_sort_(order == RowOrder::kSorted),
        sorter_(source->state),
        batch_context_(make_memory_context(source->state->es_query_cxt)),
        output_slot_(
            call_postgres([&] { return make_slot(ExecGetResultSlotOps(source, nullptr)); })) {
    instances[source] = this;
  }
  ~ReadAhead() { instances.erase(source_); }

  TupleTableSlot* emit_row() {
    if (!std::exchange(is_started_, true) &&
        call_cpp([&] { return prefetcher_->find_only_row(); })) {
      is_exhausted_ = has_only_row_ = true;
      TupleTableSlot* scan_slot = reinterpret_cast<ScanState*>(source_)->ss_ScanTupleSlot;
      if (TTS_EMPTY(scan_slot)) return output_slot_;
      source_->ps_ExprContext->ecxt_scantuple = scan_slot;
      return ExecProject(source_->ps_ProjInfo);
    }
    if (next_index_ == tuples_.size()) fill_batch();
    const bool has_row = next_index_ < tuples_.size();
    call_cpp([&] {
      if (!has_only_row_) check_settings(has_row);
      if (has_row) prefetcher_->prepare_row(next_index_);
    });
    return has_row ? store_row(next_index_++) : output_slot_;
  }

 private:
  // Throws Error or PostgresError.
  void check_settings(bool has_row) {
    setting_guard_.check_settings(has_row, false, [&](StreamedExpressions& expressions) {
      expressions.columns.push_back(as_node(source_->plan->targetlist));
      add_plan_expressions(source_, false, expressions);
    });
  }

  TupleTableSlot* make_slot(const TupleTableSlotOps* operations) {
    return ExecInitExtraTupleSlot(source_->state, ExecGetResultType(source_), operations);
  }

  // Sorts the current batch together with the rest of the source.
  void sort_source() {
    int64 row_count = 0;
    for (; !tuples_.empty(); read_batch()) {
      call_cpp([&] {
        prefetcher_->inspect_unsorted_rows(std::bind_front(&ReadAhead::get_row, this));
        sort_keys_ = prefetcher_->compute_sort_keys();
      });
      for (size_t index = 0; index < tuples_.size(); ++index) {
        sorter_.add_row(sort_keys_[index], row_count++, tuples_[index]);
      }
    }
    sorter_.sort_rows();
    sorted_row_slot_ = make_slot(&TTSOpsMinimalTuple);
    is_exhausted_ = false;
    call_cpp([&] { reordering_ = prefetcher_->choose_reordering(); });
    if (reordering_.key_sorter) sort_by_key(*reordering_.key_sorter);
    if (reordering_.dependencies || reordering_.restores_source_order) sort_by_rank();
    reordering_ = {};
  }

  void sort_by_key(KeySorter& key_sorter) {
    for (read_batch(); !tuples_.empty(); read_batch()) {
      call_cpp([&] {
        prefetcher_->finish_batch(std::bind_front(&ReadAhead::get_row, this));
        prefetcher_->lock_batch();
      });
      for (size_t index = 0; index < tuples_.size(); ++index) {
        call_cpp([&] { prefetcher_->prepare_row(index); });
        key_sorter.add_source_row(store_row(index), row_numbers_[index], tuples_[index]);
      }
    }
    sorter_ = key_sorter.finish_sort();
    is_exhausted_ = false;
  }

  void sort_by_rank() {
    std::optional<DependencyGraph>& graph = reordering_.dependencies;
    TupleSorter ranked_rows(source_->state);
    while (const std::optional<int64_t> row_number = sorter_.fetch_row(sorted_row_slot_)) {
      CHECK_FOR_INTERRUPTS();
      const int64_t rank = graph ? call_cpp([&] { return graph->rank_row(*row_number); }) : 0;
      MinimalTuple row = ExecCopySlotMinimalTuple(sorted_row_slot_);
      ranked_rows.add_row({.value = rank}, *row_number, row);
      pfree(row);
    }
    ranked_rows.sort_rows();
    sorter_ = ranked_rows;
  }

  TupleTableSlot* read_row() {
    if (sorted_row_slot_ == nullptr) return read_source_(source_);
    const std::optional<int64_t> row_number = sorter_.fetch_row(sorted_row_slot_);
    if (!row_number) return nullptr;
    call_cpp([&] { row_numbers_.push_back(*row_number); });
    return sorted_row_slot_;
  }

  TupleTableSlot* store_row(size_t row_index) {
    ExecForceStoreMinimalTuple(tuples_[row_index], output_slot_, false);
    return output_slot_;
  }

  // Throws PostgresError.
  TupleTableSlot* get_row(size_t row_index) {
    return call_postgres([&] { return store_row(row_index); });
  }

  void fill_batch() {
    read_batch();
    if (std::exchange(needs_sort_, false) && (tuples_.size() > 1 || !is_exhausted_)) {
      sort_source();
      read_batch();
    }
    call_cpp([&] { prefetcher_->finish_batch(std::bind_front(&ReadAhead::get_row, this)); });
  }

  void read_batch() {
    ExecClearTuple(output_slot_);
    MemoryContextReset(batch_context_);
    tuples_.clear();
    row_numbers_.clear();
    next_index_ = 0;
    call_cpp([&] { prefetcher_->start_batch(); });
    const size_t max_row_count = std::min(kMaxBatchRowCount, prefetcher_->get_max_batch_size());
    size_t byte_count = 0;
    while (!is_exhausted_ && tuples_.size() < max_row_count && byte_count < kMaxBatchBytes) {
      TupleTableSlot* slot = read_row();
      is_exhausted_ = TupIsNull(slot);
      if (is_exhausted_) break;
      slot_getallattrs(slot);
      MemoryContext previous_context = MemoryContextSwitchTo(batch_context_);
      MinimalTuple tuple = ExecCopySlotMinimalTuple(slot);
      MemoryContextSwitchTo(previous_context);
      byte_count += tuple->t_len;
      call_cpp([&] {
        tuples_.push_back(tuple);
        prefetcher_->add_row(slot);
      });
    }
  }

  PlanState* source_;
  ExecProcNodeMtd read_source_;
  std::unique_ptr<Prefetcher> prefetcher_;
  bool needs_sort_;
  TupleSorter sorter_;
  MemoryContext batch_context_;
  TupleTableSlot* output_slot_;
  // Null until the source is sorted.
  TupleTableSlot* sorted_row_slot_ = nullptr;
  // Members, because an error in sort_source() skips the destructors of its variables.
  std::vector<TupleSortKey> sort_keys_;
  Reordering reordering_;
  SettingGuard setting_guard_{*source_};
  bool is_started_ = false;
  bool has_only_row_ = false;
  bool is_exhausted_ = false;
  std::vector<MinimalTuple> tuples_;
  // Once the source is sorted: the index of each of `tuples_` in it.
  std::vector<int64_t> row_numbers_;
  size_t next_index_ = 0;
};

}  // namespace

RowOrder choose_row_order(PlanState* source, bool needs_partial_order) {
  return has_arrival_order(source, needs_partial_order) ? RowOrder::kSorted : RowOrder::kSource;
}

bool has_read_ahead(PlanState* source) { return instances.contains(source); }

void install_read_ahead(PlanState* source, std::unique_ptr<Prefetcher> prefetcher, RowOrder order) {
  if (has_read_ahead(source)) return;
  const MemoryContextScope scope(source->state->es_query_cxt);
  make_in_context<ReadAhead>(CurrentMemoryContext, source, std::move(prefetcher), order);
  ExecSetExecProcNode(source, [](PlanState* node) { return instances[node]->emit_row(); });
}

}  // namespace mpp
