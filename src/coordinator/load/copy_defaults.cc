#include "coordinator/load/copy_defaults.h"

#include "postgres/postgres_objects.h"

extern "C" {
#include "access/htup_details.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "executor/executor.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/optimizer.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// C-style code, as is the function below. The built-in functions that run queries are marked as
// parallel unsafe.
bool may_function_read_table(Oid function_oid, void* /*context*/) {
  if (function_oid == F_NEXTVAL || func_volatile(function_oid) != PROVOLATILE_VOLATILE)
    return false;
  HeapTuple tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function_oid));
  const auto* function = reinterpret_cast<Form_pg_proc>(GETSTRUCT(tuple));
  const bool is_compiled =
      function->prolang == INTERNALlanguageId || function->prolang == ClanguageId;
  const bool result = !is_compiled || function->proparallel == PROPARALLEL_UNSAFE;
  ReleaseSysCache(tuple);
  return result;
}

bool may_read_table(Node* node, void* context) {
  return node != nullptr && (check_functions_in_node(node, may_function_read_table, context) ||
                             expression_tree_walker_impl(node, may_read_table, context));
}

}  // namespace

bool is_volatile_default(CopyFromState state, int column_index) {
  ExprState* expression = state->defexprs[column_index];
  // Identity columns count as volatile too.
  return expression != nullptr && call_postgres([&] {
           return contain_volatile_functions(reinterpret_cast<Node*>(expression->expr));
         });
}

bool can_evaluate_default_early(CopyFromState state, int column_index) {
  return !call_postgres([&] {
    return may_read_table(reinterpret_cast<Node*>(state->defexprs[column_index]->expr), nullptr);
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
