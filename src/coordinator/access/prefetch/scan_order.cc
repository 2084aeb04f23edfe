#include "coordinator/access/prefetch/scan_order.h"

#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <ranges>
#include <span>

#include <vector>

#include "coordinator/access/key_order/key_sorter.h"
#include "coordinator/access/key_order/tuple_sorter.h"
#include "coordinator/access/prefetch/plan_effects.h"
#include "coordinator/access/prefetch/read_ahead.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/query/executor/engine_scan.h"
#include "coordinator/query/scan_plan.h"
#include "coordinator/query/source_order.h"
#include "coordinator/write/lock_order.h"
#include "coordinator/write/transaction_writes.h"

extern "C" {
#include "common/hashfn.h"
#include "executor/execPartition.h"
#include "executor/executor.h"
#include "utils/datum.h"
}

namespace mpp {
namespace {

constexpr size_t kMaxBatchRowCount = 8192;
constexpr size_t kMaxBatchBytes = size_t{8} << 20;
constexpr int64_t kNoLocator = -1;

struct KeyOrder {
  KeySorter sorter;
  ResultRelInfo* table = nullptr;
  // Set if the scan's filter has no effect, and the statement locks each row that passes it.
  std::optional<LockTarget> lock;
};

class SortedScan;

absl::flat_hash_map<PlanState*, SortedScan*> instances;

// The methods other than the constructor are C-style code.
class SortedScan {
 public:
  SortedScan(ScanState* scan, std::vector<ColumnNumber> key_columns)
      : scan_(scan),
        key_columns_(std::move(key_columns)),
        read_scan_(scan->ps.ExecProcNodeReal),
        sorter_(scan->ps.state) {
    instances[&scan->ps] = this;
  }
  SortedScan(const SortedScan&) = delete;
  ~SortedScan() { instances.erase(&scan_->ps); }

  // Applies only to the first run of the scan.
  void set_key_order(KeyOrder order) { key_order_ = std::move(order); }

  TupleTableSlot* emit_row() {
    if (!is_sorted_) sort_rows();
    return ExecScan(
        scan_, [](ScanState* scan) { return instances[&scan->ps]->fetch_row(); }, nullptr);
  }

 private:
  TupleTableSlot* fetch_row() {
    TupleTableSlot* slot = scan_->ss_ScanTupleSlot;
    const int64_t locator = sorter_.fetch_row(slot).value_or(kNoLocator);
    if (locator != kNoLocator) slot->tts_tid = call_cpp([&] { return make_item_pointer(locator); });
    call_cpp([&] { check_settings(locator != kNoLocator); });
    return slot;
  }

  // Throws Error or PostgresError.
  void check_settings(bool has_row) {
    setting_guard_.check_settings(has_row, false, [&](StreamedExpressions& expressions) {
      if (filters_ahead_) expressions.conditions.push_back(as_node(scan_->ps.plan->qual));
      if (const EngineScan* scan = find_engine_scan(&scan_->ps)) {
        scan->add_precomputed_expressions(expressions);
      }
    });
  }

  void sort_rows() {
    // The rows to lock are filtered here, and only once.
    filters_ahead_ = key_order_ && key_order_->lock;
    ExprState* filter = filters_ahead_ ? nullptr : std::exchange(scan_->ps.qual, nullptr);
    ProjectionInfo* projection = std::exchange(scan_->ps.ps_ProjInfo, nullptr);
    size_t row_count = 0;
    size_t byte_count = 0;
    for (TupleTableSlot* slot = read_scan_(&scan_->ps); !TupIsNull(slot);
         slot = read_scan_(&scan_->ps), ++row_count) {
      MinimalTuple row = ExecCopySlotMinimalTuple(slot);
      if (!key_columns_.empty()) {
        sorter_.add_row({.value = hash_key(slot)}, get_locator(slot), row);
        pfree(row);
        continue;
      }
      call_cpp([&] {
        rows_.push_back(row);
        if (ItemPointerIsValid(&slot->tts_tid)) locators_.push_back(get_row_locator(slot->tts_tid));
      });
      byte_count += row->t_len;
      if (rows_.size() == kMaxBatchRowCount || byte_count >= kMaxBatchBytes) {
        add_batch(true);
        byte_count = 0;
      }
    }
    add_batch(row_count > 1);
    if (row_count > 0) sorter_.sort_rows();
    if (row_count > 1 && key_order_) sort_by_key(*key_order_);
    key_order_.reset();
    scan_->ps.qual = filter;
    scan_->ps.ps_ProjInfo = projection;
    is_sorted_ = true;
    setting_guard_.discard_values();
    // PostgreSQL calls this before a rescan, and when the executor ends.
    RegisterExprContextCallback(scan_->ps.ps_ExprContext, reset_scan, PointerGetDatum(this));
  }

  void sort_by_key(KeyOrder& order) {
    TupleTableSlot* slot = scan_->ss_ScanTupleSlot;
    size_t byte_count = 0;
    while (const std::optional<int64_t> locator = sorter_.fetch_row(slot)) {
      MinimalTuple row = ExecCopySlotMinimalTuple(slot);
      call_cpp([&] {
        rows_.push_back(row);
        locators_.push_back(*locator);
      });
      byte_count += row->t_len;
      if (rows_.size() == kMaxBatchRowCount || byte_count >= kMaxBatchBytes) {
        add_batch_by_key(order);
        byte_count = 0;
      }
    }
    add_batch_by_key(order);
    sorter_ = order.sorter.finish_sort();
  }

  void add_batch_by_key(KeyOrder& order) {
    call_cpp([&] {
      if (order.lock && !locators_.empty()) return lock_rows_in_order(*order.lock, locators_);
      get_row_cache(scan_->ss_currentRelation).request_rows(locators_, {});
    });
    for (size_t index = 0; index < rows_.size(); ++index) {
      order.sorter.add_row(order.table,
                           call_cpp([&] { return make_item_pointer(locators_[index]); }),
                           locators_[index], rows_[index]);
      pfree(rows_[index]);
    }
    rows_.clear();
    locators_.clear();
  }

  static int64_t get_locator(const TupleTableSlot* slot) {
    return ItemPointerIsValid(&slot->tts_tid)
               ? call_cpp([&] { return get_row_locator(slot->tts_tid); })
               : kNoLocator;
  }

  int64_t hash_key(TupleTableSlot* slot) const {
    uint64 hash = 0;
    for (const ColumnNumber column : key_columns_) {
      bool is_null = false;
      const Datum value = slot_getattr(slot, column, &is_null);
      const FormData_pg_attribute& attribute =
          *TupleDescAttr(slot->tts_tupleDescriptor, column - 1);
      if (!is_null)
        hash = hash_combine64(hash, datum_image_hash(value, attribute.attbyval, attribute.attlen));
    }
    return static_cast<int64_t>(hash);
  }

  void add_batch(bool needs_origins) {
    call_cpp([&] {
      origins_ = needs_origins && !locators_.empty()
                     ? read_origin_locators(*describe_table(scan_->ss_currentRelation), locators_)
                     : std::vector<int64_t>(rows_.size());
      locators_.resize(rows_.size(), kNoLocator);
    });
    for (size_t index = 0; index < rows_.size(); ++index) {
      sorter_.add_row({.value = origins_[index]}, locators_[index], rows_[index]);
      pfree(rows_[index]);
    }
    rows_.clear();
    locators_.clear();
  }

  static void reset_scan(Datum argument) {
    auto& self = *as<SortedScan>(DatumGetPointer(argument));
    self.sorter_.clear_rows();
    self.is_sorted_ = false;
  }

  ScanState* scan_;
  // In the scan tuple.
  std::vector<ColumnNumber> key_columns_;
  ExecProcNodeMtd read_scan_;
  TupleSorter sorter_;
  std::optional<KeyOrder> key_order_;
  bool is_sorted_ = false;
  bool filters_ahead_ = false;
  SettingGuard setting_guard_{scan_->ps};
  // The current batch. Members, because an error skips the destructors of variables.
  std::vector<MinimalTuple> rows_;
  std::vector<int64_t> locators_;
  std::vector<int64_t> origins_;
};

bool is_unordered_scan(PlanState* node) {
  if (IsA(node, SeqScanState)) return is_distributed_table(as<ScanState>(node)->ss_currentRelation);
  if (!IsA(node, CustomScanState)) return false;
  const auto& scan = *as<CustomScan>(node->plan);
  return scan.methods == &kTableScanMethods ||
         (scan.methods == &kQueryScanMethods &&
          find_source_order(get_field<Query>(scan.custom_private, kQueryField)) ==
              SourceOrder::kArbitrary);
}

// Returns the user columns of `child`, or of the scan tuple, from which `node` computes `columns`.
std::vector<ColumnNumber> trace_columns(PlanState* node, const std::vector<ColumnNumber>& columns,
                                        const PlanState* child = nullptr) {
  const bool is_inner = child != nullptr && child == innerPlanState(node);
  std::vector<ColumnNumber> input_columns;
  for (const ColumnNumber column : columns) {
    visit_descendants(list_nth(node->plan->targetlist, column - 1), [&](Node* part, Index) {
      const auto* input = as<Var>(part);
      if (IsA(part, Var) && input->varattno > 0 && (input->varno == INNER_VAR) == is_inner)
        input_columns.push_back(input->varattno);
    });
  }
  return input_columns;
}

// Distributed partitions are locked in the order of their OIDs, and before the others. Puts those
// that pruning has left in that order, at the indexes `as_valid_subplans`.
void sort_partitions(AppendState* append) {
  const std::span children(append->appendplans, append->as_nplans);
  // Pruning refers to the order of the plan, which an earlier call may have changed.
  std::ranges::sort(children, {}, [](PlanState* node) { return node->plan->plan_node_id; });
  std::vector<int> indexes;
  for (int index = -1; (index = bms_next_member(append->as_valid_subplans, index)) >= 0;)
    indexes.push_back(index);
  const auto get_child = [&](int index) -> PlanState*& { return children[index]; };
  std::ranges::stable_sort(indexes | std::views::transform(get_child), {}, [](PlanState* node) {
    Relation table = is_unordered_scan(node) ? as<ScanState>(node)->ss_currentRelation : nullptr;
    return table != nullptr ? table->rd_id : OID_MAX;
  });
}

// The original functions of the Append nodes that prune at run time.
absl::flat_hash_map<PlanState*, ExecProcNodeMtd> append_functions;

// Ends an entry when its executor's memory is freed.
struct AppendRegistration {
  ~AppendRegistration() { append_functions.erase(node); }
  PlanState* node;
};

// C-style code. Prunes as choose_next_subplan_locally() would.
TupleTableSlot* read_pruned_append(PlanState* node) {
  auto* append = castNode(AppendState, node);
  if (!append->as_valid_subplans_identified) {
    append->as_valid_subplans = ExecFindMatchingSubPlans(append->as_prune_state, false, nullptr);
    append->as_valid_subplans_identified = true;
    call_cpp([&] { sort_partitions(append); });
  }
  return append_functions[node](node);
}

void install_partition_order(AppendState* append) {
  // The branches of a UNION ALL keep their order. Asynchronous foreign scans rely on their indexes.
  if (append->as_nplans < 2 || !is_table_append(*append) || append->as_nasyncplans > 0) return;
  if (append->as_valid_subplans_identified) return sort_partitions(append);
  PlanState* node = &append->ps;
  if (append_functions.contains(node)) return;
  make_in_context<AppendRegistration>(node->state->es_query_cxt, node);
  append_functions[node] = node->ExecProcNodeReal;
  ExecSetExecProcNode(node, read_pruned_append);
}

// Passes the sorted scans at or below `node`, and whether all their rows are among those of the
// first `node`.
void visit_sorted_scans(PlanState* node, bool keeps_all_rows,
                        absl::FunctionRef<void(PlanState*, bool)> visit) {
  if (instances.contains(node)) return visit(node, keeps_all_rows);
  keeps_all_rows &= (IsA(node, AppendState) || IsA(node, ResultState)) && node->qual == nullptr;
  for (PlanState* child : list_children(node)) visit_sorted_scans(child, keeps_all_rows, visit);
}

}  // namespace

void install_key_order(ModifyTableState* node,
                       absl::FunctionRef<LockTarget(ResultRelInfo*)> make_lock_target) {
  const std::optional<KeySorter> sorter = KeySorter::try_make(node);
  if (!sorter || !sorter->is_key_assigned()) return;
  const std::span tables(node->resultRelInfo, node->mt_nrels);
  visit_sorted_scans(outerPlanState(node), node->operation != CMD_MERGE,
                     [&](PlanState* scan, bool keeps_all_rows) {
                       const auto table = std::ranges::find(tables, as<Scan>(scan->plan)->scanrelid,
                                                            &ResultRelInfo::ri_RangeTableIndex);
                       if (table == tables.end()) return;
                       KeyOrder order{*sorter, &*table};
                       if (keeps_all_rows && find_filter_effect(scan) == Effect::kNone)
                         order.lock = make_lock_target(&*table);
                       instances[scan]->set_key_order(std::move(order));
                     });
}

void install_scan_order(PlanState* source, const std::vector<ColumnNumber>& key_columns) {
  // A sort has its own order, and a limit would not spare the scans any row.
  if (IsA(source, SortState) || IsA(source, LimitState) || IsA(source, ModifyTableState) ||
      has_read_ahead(source) || instances.contains(source)) {
    return;
  }
  if (is_unordered_scan(source)) {
    make_in_context<SortedScan>(source->state->es_query_cxt, as<ScanState>(source),
                                trace_columns(source, key_columns));
    return ExecSetExecProcNode(source, [](PlanState* node) { return instances[node]->emit_row(); });
  }
  if (IsA(source, AppendState)) install_partition_order(as<AppendState>(source));
  for (PlanState* child : IsA(source, CteScanState)
                              ? std::vector{as<CteScanState>(source)->cteplanstate}
                              : list_children(source)) {
    install_scan_order(child, trace_columns(source, key_columns, child));
  }
}

}  // namespace mpp
