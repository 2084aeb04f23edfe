#include "coordinator/query/executor/slot_converter.h"

#include <algorithm>

#include "coordinator/catalog/table_descriptor.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/sysattr.h"
#include "executor/executor.h"
}

namespace mpp {

SlotConverter::SlotConverter(const ScanDescription& scan, ExprState* filter)
    : scan_(scan), filter_(filter) {
  if (scan.is_table_scan()) {
    set_node_filter_count(list_length(scan.node->custom_exprs));
  } else {
    emit_all_columns(scan.state->ss.ss_ScanTupleSlot->tts_tupleDescriptor);
  }
}

void SlotConverter::set_emitted_columns(List* attribute_numbers, TupleDesc descriptor) {
  attribute_numbers_ = attribute_numbers;
  slot_indexes_.clear();
  converters_.clear();
  foreach_int(number, attribute_numbers) {
    const int index = number == SelfItemPointerAttributeNumber ? -1 : number - 1;
    slot_indexes_.push_back(index);
    converters_.emplace_back(index < 0
                                 ? Type{TypeId::kInt64}
                                 : get_engine_type(TupleDescAttr(descriptor, index)->atttypid, -1));
  }
}

void SlotConverter::emit_all_columns(TupleDesc descriptor) {
  List* numbers = NIL;
  for (int number = 1; number <= descriptor->natts; ++number) {
    numbers = call_postgres([&] { return lappend_int(numbers, number); });
  }
  set_emitted_columns(numbers, descriptor);
}

std::optional<size_t> SlotConverter::find_locator_column() const {
  const size_t index = std::ranges::find(slot_indexes_, -1) - slot_indexes_.begin();
  return index < slot_indexes_.size() ? std::optional(index) : std::nullopt;
}

void SlotConverter::store_row(const Batch& batch, uint32_t row_index, TupleTableSlot* slot) {
  if (scan_.is_table_scan()) {
    std::fill_n(slot->tts_isnull, slot->tts_tupleDescriptor->natts, true);
    slot->tts_tableOid = RelationGetRelid(scan_.state->ss.ss_currentRelation);
  }
  for (size_t column = 0; column < slot_indexes_.size(); ++column) {
    const Vector& values = batch.columns[column];
    if (const int index = slot_indexes_[column]; index >= 0) {
      slot->tts_values[index] =
          converters_[column].to_datum(values, row_index, slot->tts_isnull[index]);
    } else {
      slot->tts_tid = make_item_pointer(std::get<int64_t>(values.get_value(row_index)));
    }
  }
  ExecStoreVirtualTuple(slot);
}

void SlotConverter::set_node_filter_count(int filter_count) {
  if (!slot_indexes_.empty() && filter_count == node_filter_count_) return;
  node_filter_count_ = filter_count;
  const MemoryContextScope scope(scan_.get_executor().es_query_cxt);
  List* numbers = get_field<List>(scan_.node->custom_private, kScanAttributesField);
  if (has_session_filters()) {
    numbers = call_postgres([&] { return list_copy(numbers); });
    visit_descendants(scan_.node->custom_exprs, [&](Node* node, Index) {
      if (!IsA(node, Var)) return;
      numbers =
          call_postgres([&] { return list_append_unique_int(numbers, as<Var>(node)->varattno); });
    });
  }
  set_emitted_columns(numbers, scan_.state->ss.ss_ScanTupleSlot->tts_tupleDescriptor);
}

int SlotConverter::count_ready_filters() const {
  const ParamExecData* parameters = scan_.get_executor().es_param_exec_vals;
  foreach_ptr(Node, filter, scan_.node->custom_exprs) {
    if (has_descendant(filter, [&](Node* node, Index) {
          return IsA(node, Param) && as<Param>(node)->paramkind == PARAM_EXEC &&
                 parameters[as<Param>(node)->paramid].execPlan != nullptr;
        })) {
      return foreach_current_index(filter);
    }
  }
  return list_length(scan_.node->custom_exprs);
}

bool SlotConverter::passes_filter(TupleTableSlot* slot) {
  ExprContext* context = scan_.state->ss.ps.ps_ExprContext;
  context->ecxt_scantuple = slot;
  return call_postgres([&] { return ExecQual(filter_, context); });
}

void SlotConverter::run_initplans(const Batch& batch) {
  TupleTableSlot* slot = scan_.state->ss.ss_ScanTupleSlot;
  const int filter_count = list_length(scan_.node->custom_exprs);
  for (uint32_t row_index = 0; row_index < batch.row_count && count_ready_filters() < filter_count;
       ++row_index) {
    store_row(batch, row_index, slot);
    passes_filter(slot);
    ExecClearTuple(slot);
  }
}

}  // namespace mpp
