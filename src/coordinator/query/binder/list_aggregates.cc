#include "coordinator/query/binder/list_aggregates.h"

#include "coordinator/query/binder/plan_builder.h"
#include "host/datum_conversion.h"

extern "C" {
#include "catalog/pg_type.h"
#include "parser/parse_coerce.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

Expression make_empty_text() { return make_constant(std::string(), kTextType); }

Expression encode_element(const Expression& position, Expression prefix, Expression bytes) {
  return make_function("encode_list_element", kTextType,
                       {position, std::move(prefix), std::move(bytes)});
}

Expression expand_string_aggregate(const HostAggregateCall& call, const Expression& position,
                                   PrimitiveBuilder& primitives) {
  Expression delimiter = make_coalesce(get_equality_key(call.arguments[1]), make_empty_text());
  Expression list = primitives.add_primitive(
      AggregateFunction::kConcatenate,
      encode_element(position, std::move(delimiter), get_equality_key(call.arguments[0])),
      kTextType);
  Expression text = make_function("list_to_string", kTextType, {std::move(list)});
  return call.result_type.id == TypeId::kOpaque ? make_relabel(std::move(text), call.result_type)
                                                : text;
}

// Returns the bytes of the host's datum, without a varlena header. A numeric becomes text.
Expression encode_datum(const Expression& value, int16 length) {
  if (value.type.id == TypeId::kNumeric) return make_function("numeric_out", kTextType, {value});
  if (value.type.id == TypeId::kUuid) return make_function("encode_uuid_datum", kTextType, {value});
  if (get_physical_type(value.type.id) == PhysicalType::kString) return get_equality_key(value);
  return make_function("encode_datum", kTextType, {value, make_int64(length)});
}

Expression cast_to_numeric_array(Expression text_array) {
  Node* parameter = make_argument_parameter(0, TEXTARRAYOID, InvalidOid);
  Node* cast = call_host([&] {
    return coerce_to_target_type(nullptr, parameter, TEXTARRAYOID, NUMERICARRAYOID, -1,
                                 COERCION_EXPLICIT, COERCE_EXPLICIT_CAST, -1);
  });
  return make_host_call(cast, {std::move(text_array)});
}

Expression expand_array_aggregate(const HostAggregateCall& call, const Expression& position,
                                  PrimitiveBuilder& primitives) {
  const Expression& value = call.arguments[0];
  const bool is_numeric = value.type.id == TypeId::kNumeric;
  const Oid array_oid = is_numeric ? TEXTARRAYOID : call.result_type.host_oid;
  const Oid element_oid = call_host([&] { return get_element_type(array_oid); });
  int16 length = 0;
  bool is_passed_by_value = false;
  char alignment = 0;
  call_host([&] { get_typlenbyvalalign(element_oid, &length, &is_passed_by_value, &alignment); });
  if (length < -1 || call_host([&] { return type_is_rowtype(element_oid); }) ||
      (is_numeric && call.result_type.host_oid != NUMERICARRAYOID)) {
    refuse_aggregate(call.function_oid);
  }
  Expression element =
      make_coalesce(encode_element(position, make_empty_text(), encode_datum(value, length)),
                    make_function("encode_null_list_element", kTextType, {position}));
  Expression list =
      primitives.add_primitive(AggregateFunction::kConcatenate, std::move(element), kTextType);
  Expression bytes =
      make_function("list_to_array", kTextType,
                    {std::move(list), make_int64(element_oid), make_int64(length),
                     make_int64(static_cast<int64_t>(att_align_nominal(1, alignment)))});
  Expression array = make_relabel(std::move(bytes), get_engine_type(array_oid, -1));
  return is_numeric ? cast_to_numeric_array(std::move(array)) : array;
}

}  // namespace

bool is_list_aggregate(Oid function_oid) {
  return function_oid == F_ARRAY_AGG_ANYNONARRAY || function_oid == F_STRING_AGG_TEXT_TEXT ||
         function_oid == F_STRING_AGG_BYTEA_BYTEA;
}

bool has_implied_order(PlanNode& node) {
  bool result = false;
  visit_plan(node, [&](PlanNode& part) {
    result |= get_operator<SortOperator>(part) || get_operator<WindowOperator>(part) ||
              get_operator<ValuesOperator>(part) || get_operator<ExternalScanOperator>(part);
  });
  return result;
}

Expression expand_list_aggregate(const HostAggregateCall& call, const Expression& position,
                                 PrimitiveBuilder& primitives) {
  return call.function_oid == F_ARRAY_AGG_ANYNONARRAY
             ? expand_array_aggregate(call, position, primitives)
             : expand_string_aggregate(call, position, primitives);
}

Expression add_shared_ranking(QueryPlan& plan, PlanNode& node, WindowFunctionKind kind,
                              const std::vector<ColumnId>& partition_keys,
                              const std::vector<SortKey>& order_keys) {
  for (PlanNode* part = &node;
       get_operator<WindowOperator>(*part) || get_operator<ProjectOperator>(*part);
       part = &part->children[0]) {
    auto* window = get_operator<WindowOperator>(*part);
    if (window == nullptr || window->partition_keys != partition_keys ||
        window->order_keys != order_keys) {
      continue;
    }
    const auto existing = std::ranges::find(window->functions, kind, &WindowFunction::kind);
    if (existing != window->functions.end()) return make_column(plan, existing->column_id);
    window->functions.push_back({plan.add_column(kInt64Type), kind});
    return make_column(plan, window->functions.back().column_id);
  }
  return add_ranking(plan, node, kind, partition_keys, order_keys);
}

}  // namespace mpp
