#include "coordinator/query/binder/approximate_aggregates.h"

#include "coordinator/catalog/extension.h"
#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/binder/opaque_types.h"

extern "C" {
#include "catalog/namespace.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
}

namespace mpp {

bool is_approximate_aggregate(Oid function_oid) {
  return !is_builtin_object(function_oid) && call_postgres([&] {
    const std::string_view name = get_func_name(function_oid);
    return (name == "approx_count_distinct" || name == "approx_percentile") &&
           get_func_namespace(function_oid) == find_extension_schema();
  });
}

Expression expand_approximate_aggregate(const PostgresAggregateCall& call,
                                        PrimitiveBuilder& primitives) {
  const Expression& value = call.arguments[0];
  if (call.arguments.size() == 1) {
    Expression sketch = primitives.add_primitive(
        AggregateFunction::kDistinctSketch, make_value_hash(value, call.collation_oid), kTextType);
    return make_coalesce(make_function("estimate_count", kInt64Type, {std::move(sketch)}),
                         make_int64(0));
  }
  const Expression& fraction = call.arguments[1];
  if (fraction.kind != ExpressionKind::kConstant) refuse_aggregate(call.function_oid);
  Expression sketch =
      primitives.add_primitive(AggregateFunction::kPercentileSketch, value, kTextType);
  return make_function("estimate_percentile", kFloat64Type, {std::move(sketch), fraction});
}

Expression make_value_hash(Expression value, Oid collation_oid) {
  const Type type = value.type;
  if (!has_native_equality(type) && !has_grouping_key(type)) {
    throw Error(sqlstate::kFeatureNotSupported,
                fmt::format("mpp.approx_count_distinct does not support type {}",
                            call_postgres([&] { return format_type_be(type.postgres_oid); })),
                "", "Cast the value to text, or use count(DISTINCT ...).");
  }
  if (!has_bytewise_equality(collation_oid)) {
    throw Error(sqlstate::kFeatureNotSupported,
                "mpp.approx_count_distinct does not support nondeterministic collations", "",
                "Use count(DISTINCT ...).");
  }
  // The hash that selects shards mixes the low bits of some integers too little for a sketch.
  return make_function(
      "hash_value", kInt64Type,
      {make_function("hash_value", kInt64Type, {get_grouping_key(std::move(value))})});
}

}  // namespace mpp
