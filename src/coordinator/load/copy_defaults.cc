#include "coordinator/load/copy_defaults.h"

#include "coordinator/analysis/function_properties.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "executor/executor.h"
}

namespace mpp {

bool is_volatile_default(CopyFromState state, int column_index) {
  ExprState* expression = state->defexprs[column_index];
  // Identity columns count as volatile too.
  return expression != nullptr && analyze_expression(expression->expr).is_volatile();
}

// A stable function has the statement's snapshot, whenever it runs.
bool can_evaluate_default_early(CopyFromState state, int column_index) {
  return !has_descendant(state->defexprs[column_index]->expr, [](Node* node, Index) {
    const FunctionProperties properties = analyze_node(node);
    return properties.is_volatile() && properties.may_run_query;
  });
}

CopyDefaults::CopyDefaults(CopyFromState state)
    : context_(call_postgres(CreateStandaloneExprContext)) {
  std::vector<TypeId> type_ids;
  for (const int index : std::span(state->defmap, state->num_defaults)) {
    if (!is_volatile_default(state, index)) continue;
    const Form_pg_attribute attribute = TupleDescAttr(RelationGetDescr(state->rel), index);
    const Type type = get_engine_type(attribute->atttypid, attribute->atttypmod);
    columns_.push_back({state->defexprs[index], DatumConverter(type)});
    type_ids.push_back(type.id);
  }
  if (columns_.size() == 1)
    sequence_ = match_sequence_default(columns_[0].expression->expr, type_ids[0]);
  rows_.emplace(type_ids);
}

void CopyDefaults::append_rows(uint32_t row_count) {
  if (sequence_) return rows_->append_batch({{generate_values(*sequence_, row_count)}, row_count});
  const MemoryContextScope scope(context_->ecxt_per_tuple_memory);
  for (uint32_t row = 0; row < row_count; ++row) {
    for (size_t index = 0; index < columns_.size(); ++index) {
      const Column& column = columns_[index];
      bool is_null = false;
      const Datum datum =
          call_postgres([&] { return ExecEvalExpr(column.expression, context_, &is_null); });
      column.converter.append_datum(rows_->get_column(index), datum, is_null);
    }
    rows_->end_row();
    ResetExprContext(context_);
  }
}

}  // namespace mpp
