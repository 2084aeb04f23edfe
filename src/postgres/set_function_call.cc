#include "postgres/set_function_call.h"

#include "common/batch_codec.h"
#include "common/serialization.h"
#include "execution/set_function.h"
#include "postgres/datum_conversion.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "executor/executor.h"
#include "funcapi.h"
#include "nodes/nodeFuncs.h"
#include "utils/memutils.h"
}

namespace mpp {
namespace {

// A call returns after about this many bytes, or after as many rows as it had to skip if those are
// more. The time for a row with very many results thus stays linear, up to kMaxResultBytes.
constexpr size_t kMinResultBytes = size_t{1} << 20;
constexpr size_t kMaxResultBytes = size_t{64} << 20;

class ResultBuilder {
 public:
  explicit ResultBuilder(Expr* function) {
    Oid type_oid = InvalidOid;
    is_row_ = call_postgres([&] {
      return get_expr_result_type(reinterpret_cast<Node*>(function), &type_oid, &descriptor_) ==
             TYPEFUNC_COMPOSITE;
    });
    for (int index = 0; index < (is_row_ ? descriptor_->natts : 1); ++index) {
      const Type type =
          get_engine_type(is_row_ ? TupleDescAttr(descriptor_, index)->atttypid : type_oid, -1);
      converters_.emplace_back(type);
      columns_.emplace_back(type.id);
    }
    columns_.emplace_back(TypeId::kInt64);
  }

  // C-style code.
  void append_result(Datum result, bool is_null, uint32_t argument_row) {
    for (size_t index = 0; index < converters_.size(); ++index) {
      bool is_field_null = is_null;
      const Datum field =
          is_row_ && !is_null
              ? GetAttributeByNum(DatumGetHeapTupleHeader(result),
                                  static_cast<AttrNumber>(index + 1), &is_field_null)
              : result;
      converters_[index].append_datum(columns_[index], field, is_field_null);
    }
    columns_.back().append_int64(argument_row);
  }

  [[nodiscard]] bool is_full(int64_t skipped_row_count) const {
    size_t byte_count = 0;
    for (const VectorBuilder& column : columns_) byte_count += column.get_byte_count();
    return byte_count >= (columns_.back().get_row_count() < skipped_row_count ? kMaxResultBytes
                                                                              : kMinResultBytes);
  }

  std::string encode_rows() {
    Batch rows{.row_count = columns_.back().get_row_count()};
    for (VectorBuilder& column : columns_) rows.columns.push_back(column.finish());
    std::string bytes;
    encode_batch(rows, bytes);
    return bytes;
  }

 private:
  TupleDesc descriptor_ = nullptr;
  bool is_row_ = false;
  std::vector<DatumConverter> converters_;
  std::vector<VectorBuilder> columns_;
};

}  // namespace

Vector evaluate_set_function(Expr* function, ParamListInfo parameters, const Batch& arguments,
                             BindArguments bind_arguments, const std::atomic<bool>* should_stop) {
  const int64_t skipped_row_count = std::get<int64_t>(arguments.columns.back().get_value(0));
  EState* executor = call_postgres(CreateExecutorState);
  MemoryContext caller_context = MemoryContextSwitchTo(executor->es_query_cxt);
  ResultBuilder builder(function);
  const uint32_t finished_row_count = call_postgres([&] {
    executor->es_param_list_info = parameters;
    ExprContext* context = CreateExprContext(executor);
    SetExprState* state = ExecInitFunctionResultSet(function, context, nullptr);
    // The arguments must stay valid until the function has returned all its results.
    MemoryContext argument_memory =
        AllocSetContextCreate(executor->es_query_cxt, "mpp arguments", ALLOCSET_DEFAULT_SIZES);
    for (uint32_t row = 0; row < arguments.row_count; ++row) {
      MemoryContextReset(argument_memory);
      MemoryContextSwitchTo(argument_memory);
      bind_arguments(row);
      MemoryContextSwitchTo(context->ecxt_per_tuple_memory);
      ExprDoneCond status = ExprMultipleResult;
      for (int64_t count = 0; status == ExprMultipleResult; ++count) {
        CHECK_FOR_INTERRUPTS();
        ResetExprContext(context);
        bool is_null = false;
        const Datum result =
            ExecMakeFunctionResultSet(state, context, argument_memory, &is_null, &status);
        if (status == ExprEndResult || (row == 0 && count < skipped_row_count)) continue;
        builder.append_result(result, is_null, row);
        if (builder.is_full(skipped_row_count)) return row;
      }
      if (should_stop != nullptr && *should_stop) return row + 1;
    }
    return arguments.row_count;
  });
  MemoryContextSwitchTo(caller_context);
  // This also shuts down a function that has further results.
  call_postgres([&] { FreeExecutorState(executor); });
  return make_constant_vector(
      TypeId::kText, serialize(SetFunctionResult{finished_row_count, builder.encode_rows()}),
      arguments.row_count);
}

}  // namespace mpp
