#include "coordinator/access/read_ahead.h"

#include <absl/container/flat_hash_map.h>

#include "coordinator/catalog/table_descriptor.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "catalog/pg_operator_d.h"
#include "executor/executor.h"
}

namespace mpp {
namespace {

constexpr size_t kMaxBatchRowCount = 8192;
constexpr size_t kMaxBatchBytes = size_t{8} << 20;

// The order of ctids can differ between sessions, but that of their locators does not.
int compare_locators(Datum left, Datum right, SortSupport /*support*/) {
  const int64_t left_locator = get_row_locator(*DatumGetItemPointer(left));
  const int64_t right_locator = get_row_locator(*DatumGetItemPointer(right));
  return left_locator < right_locator ? -1 : static_cast<int>(left_locator > right_locator);
}

class ReadAhead;
absl::flat_hash_map<PlanState*, ReadAhead*> instances;

// The methods other than the constructor are C-style code: they report errors with ereport.
class ReadAhead {
 public:
  ReadAhead(PlanState* source, std::unique_ptr<Prefetcher> prefetcher,
            std::vector<SortColumn> sort_columns)
      : source_(source),
        read_source_(source->ExecProcNodeReal),
        prefetcher_(std::move(prefetcher)),
        sort_columns_(std::move(sort_columns)),
        batch_context_(make_memory_context(source->state->es_query_cxt)),
        output_slot_(
            call_postgres([&] { return make_slot(ExecGetResultSlotOps(source, nullptr)); })) {
    instances[source] = this;
  }
  ~ReadAhead() { instances.erase(source_); }

  TupleTableSlot* emit_row() {
    if (!std::exchange(is_started_, true) &&
        call_cpp([&] { return prefetcher_->find_only_row(); })) {
      is_exhausted_ = true;
      TupleTableSlot* scan_slot = reinterpret_cast<ScanState*>(source_)->ss_ScanTupleSlot;
      if (TTS_EMPTY(scan_slot)) return output_slot_;
      source_->ps_ExprContext->ecxt_scantuple = scan_slot;
      return ExecProject(source_->ps_ProjInfo);
    }
    if (next_index_ == tuples_.size()) fill_batch();
    if (next_index_ == tuples_.size()) return output_slot_;
    call_cpp([&] { prefetcher_->prepare_row(next_index_); });
    ExecForceStoreMinimalTuple(tuples_[next_index_++], output_slot_, false);
    return output_slot_;
  }

 private:
  TupleTableSlot* make_slot(const TupleTableSlotOps* operations) {
    return ExecInitExtraTupleSlot(source_->state, ExecGetResultType(source_), operations);
  }

  void sort_source() {
    constexpr size_t kMaxColumnCount = 2;
    AttrNumber columns[kMaxColumnCount] = {};
    Oid operators[kMaxColumnCount] = {};
    Oid collations[kMaxColumnCount] = {};
    bool are_nulls_first[kMaxColumnCount] = {};
    const size_t column_count = std::min(sort_columns_.size(), kMaxColumnCount);
    for (size_t index = 0; index < column_count; ++index) {
      columns[index] = sort_columns_[index].column;
      operators[index] = sort_columns_[index].less_operator;
    }
    sort_ = tuplesort_begin_heap(ExecGetResultType(source_), static_cast<int>(column_count),
                                 columns, operators, collations, are_nulls_first,
                                 maintenance_work_mem, nullptr, TUPLESORT_NONE);
    for (size_t index = 0; index < column_count; ++index) {
      if (operators[index] != TIDLessOperator) continue;
      reinterpret_cast<TuplesortPublic*>(sort_)->sortKeys[index].comparator = compare_locators;
    }
    for (TupleTableSlot* slot = read_source_(source_); !TupIsNull(slot);
         slot = read_source_(source_)) {
      tuplesort_puttupleslot(sort_, slot);
    }
    tuplesort_performsort(sort_);
    sorted_slot_ = make_slot(&TTSOpsMinimalTuple);
  }

  TupleTableSlot* read_row() {
    if (sort_columns_.empty()) return read_source_(source_);
    if (sorted_slot_ == nullptr) sort_source();
    if (tuplesort_gettupleslot(sort_, true, false, sorted_slot_, nullptr)) return sorted_slot_;
    tuplesort_end(sort_);
    return nullptr;
  }

  void fill_batch() {
    ExecClearTuple(output_slot_);
    MemoryContextReset(batch_context_);
    tuples_.clear();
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
  std::vector<SortColumn> sort_columns_;
  MemoryContext batch_context_;
  TupleTableSlot* output_slot_;
  Tuplesortstate* sort_ = nullptr;
  TupleTableSlot* sorted_slot_ = nullptr;
  bool is_started_ = false;
  bool is_exhausted_ = false;
  std::vector<MinimalTuple> tuples_;
  size_t next_index_ = 0;
};

}  // namespace

bool has_read_ahead(PlanState* source) { return instances.contains(source); }

void install_read_ahead(PlanState* source, std::unique_ptr<Prefetcher> prefetcher,
                        std::vector<SortColumn> sort_columns) {
  const MemoryContextScope scope(source->state->es_query_cxt);
  make_in_context<ReadAhead>(CurrentMemoryContext, source, std::move(prefetcher),
                             std::move(sort_columns));
  ExecSetExecProcNode(source, [](PlanState* node) { return instances[node]->emit_row(); });
}

}  // namespace mpp
