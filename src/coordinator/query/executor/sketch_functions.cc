// The support functions of the approximate aggregates, for PostgreSQL's executor.

#include <cmath>

#include "common/distinct_sketch.h"
#include "common/percentile_sketch.h"
#include "common/vector_builder.h"
#include "coordinator/query/binder/approximate_aggregates.h"
#include "postgres/datum_conversion.h"
#include "postgres/postgres_expression.h"
#include "postgres/postgres_objects.h"

namespace mpp {
namespace {

// Hashes the second argument of one call site.
class ArgumentHasher {
 public:
  explicit ArgumentHasher(FunctionCallInfo fcinfo)
      : type_(get_engine_type(get_fn_expr_argtype(fcinfo->flinfo, 1), -1)), converter_(type_) {
    constexpr ColumnId kColumnId = 0;
    context_.postgres_evaluator = postgres_evaluator_.get();
    evaluator_ = ExpressionEvaluator::create(
        make_value_hash(make_column(kColumnId, type_), PG_GET_COLLATION()), {&kColumnId, 1},
        context_);
  }

  uint64_t hash_datum(Datum datum) {
    const Batch row{{make_constant_vector(type_.id, converter_.to_value(datum, false), 1)}, 1};
    return std::get<int64_t>(evaluator_->evaluate(row).get_value(0));
  }

 private:
  Type type_;
  DatumConverter converter_;
  std::unique_ptr<PostgresEvaluator> postgres_evaluator_ = make_local_postgres_evaluator();
  EvaluationContext context_;
  std::unique_ptr<ExpressionEvaluator> evaluator_;
};

template <typename Sketch>
struct SketchState {
  Sketch sketch;
  size_t reported_bytes = 0;
  // Of a percentile; set by the first row.
  std::optional<double> fraction;
};

// Returns the state, which the first call creates.
template <typename Sketch>
SketchState<Sketch>* add_to_sketch(FunctionCallInfo fcinfo, typename Sketch::Input value) {
  MemoryContext context = nullptr;
  if (AggCheckCallContext(fcinfo, &context) == 0)
    throw Error(sqlstate::kInternalError, "a transition function was called outside an aggregate");
  auto* state = PG_ARGISNULL(0) ? make_in_context<SketchState<Sketch>>(context)
                                : reinterpret_cast<SketchState<Sketch>*>(PG_GETARG_POINTER(0));
  state->sketch.add_value(value);
  // A hash aggregation spills by the size of its memory context, which does not hold the sketch.
  const size_t byte_count = sizeof *state + state->sketch.get_heap_bytes();
  if (byte_count > state->reported_bytes) {
    call_postgres([&] { MemoryContextAlloc(context, byte_count - state->reported_bytes); });
    state->reported_bytes = byte_count;
  }
  return state;
}

template <typename Sketch>
const SketchState<Sketch>& get_state(FunctionCallInfo fcinfo) {
  return *reinterpret_cast<const SketchState<Sketch>*>(PG_GETARG_POINTER(0));
}

Datum keep_state(FunctionCallInfo fcinfo) {
  fcinfo->isnull = PG_ARGISNULL(0);
  return PG_GETARG_DATUM(0);
}

}  // namespace
}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_add_distinct_value);
Datum mpp_add_distinct_value(PG_FUNCTION_ARGS) {
  if (PG_ARGISNULL(1)) return mpp::keep_state(fcinfo);
  return mpp::call_cpp([&] {
    void*& hasher = fcinfo->flinfo->fn_extra;
    if (hasher == nullptr)
      hasher = mpp::make_in_context<mpp::ArgumentHasher>(fcinfo->flinfo->fn_mcxt, fcinfo);
    const uint64_t hash = static_cast<mpp::ArgumentHasher*>(hasher)->hash_datum(PG_GETARG_DATUM(1));
    return PointerGetDatum(mpp::add_to_sketch<mpp::DistinctSketch>(fcinfo, hash));
  });
}

PG_FUNCTION_INFO_V1(mpp_estimate_distinct_count);
Datum mpp_estimate_distinct_count(PG_FUNCTION_ARGS) {
  PG_RETURN_INT64(
      PG_ARGISNULL(0) ? 0 : mpp::get_state<mpp::DistinctSketch>(fcinfo).sketch.estimate_count());
}

PG_FUNCTION_INFO_V1(mpp_add_percentile_value);
Datum mpp_add_percentile_value(PG_FUNCTION_ARGS) {
  if (PG_ARGISNULL(1) || PG_ARGISNULL(2)) return mpp::keep_state(fcinfo);
  return mpp::call_cpp([&] {
    auto* state = mpp::add_to_sketch<mpp::PercentileSketch>(fcinfo, PG_GETARG_FLOAT8(1));
    const double fraction = PG_GETARG_FLOAT8(2);
    if (!state->fraction) state->fraction = fraction;
    // The final function reports a NaN.
    if (*state->fraction != fraction && !std::isnan(*state->fraction)) {
      mpp::throw_error(mpp::sqlstate::kInvalidParameterValue,
                       "fraction must be the same for all rows of a group, but is {:g} and {:g}",
                       *state->fraction, fraction);
    }
    return PointerGetDatum(state);
  });
}

PG_FUNCTION_INFO_V1(mpp_estimate_percentile);
Datum mpp_estimate_percentile(PG_FUNCTION_ARGS) {
  const auto& state = mpp::get_state<mpp::PercentileSketch>(fcinfo);
  PG_RETURN_FLOAT8(
      mpp::call_cpp([&] { return state.sketch.estimate_percentile(*state.fraction); }));
}
}
