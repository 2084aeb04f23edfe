#include "coordinator/query/binder/list_aggregates.h"

#include "coordinator/query/binder/opaque_types.h"
#include "coordinator/query/binder/plan_builder.h"
#include "postgres/datum_conversion.h"

extern "C" {
#include "catalog/pg_type.h"
#include "parser/parse_coerce.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

bool is_row_type(Oid type_oid) {
  return call_postgres([&] { return type_is_rowtype(type_oid); });
}

Expression make_text(std::string text) { return make_constant(std::move(text), kTextType); }

Expression encode_element(const Expression& position, Expression prefix, Expression bytes) {
  return make_function("encode_list_element", kTextType,
                       {position, std::move(prefix), std::move(bytes)});
}

Expression expand_string_aggregate(const PostgresAggregateCall& call, const Expression& position,
                                   PrimitiveBuilder& primitives) {
  Expression delimiter = make_coalesce(get_equality_key(call.arguments[1]), make_text(""));
  Expression list = primitives.add_primitive(
      AggregateFunction::kConcatenate,
      encode_element(position, std::move(delimiter), get_equality_key(call.arguments[0])),
      kTextType);
  Expression text = make_function("list_to_string", kTextType, {std::move(list)});
  return call.result_type.id == TypeId::kOpaque ? make_relabel(std::move(text), call.result_type)
                                                : text;
}

// Returns the bytes of PostgreSQL's datum, without a varlena header. A numeric becomes text.
Expression encode_datum(const Expression& value, int16 length) {
  if (value.type.id == TypeId::kNumeric) return make_function("numeric_out", kTextType, {value});
  if (value.type.id == TypeId::kUuid) return make_function("encode_uuid_datum", kTextType, {value});
  if (get_physical_type(value.type.id) == PhysicalType::kString) return get_equality_key(value);
  return make_function("encode_datum", kTextType, {value, make_int64(length)});
}

Node* make_cast(Node* value, Oid type_oid) {
  return call_postgres([&] {
    return coerce_to_target_type(nullptr, value, exprType(value), type_oid, -1, COERCION_EXPLICIT,
                                 COERCE_EXPLICIT_CAST, -1);
  });
}

Expression cast_in_postgres(Expression value, Oid source_oid, Oid target_oid) {
  return make_postgres_call(
      make_cast(make_argument_parameter(0, source_oid, InvalidOid), target_oid),
      {std::move(value)});
}

Expression expand_array_aggregate(const PostgresAggregateCall& call, const Expression& position,
                                  PrimitiveBuilder& primitives) {
  const Expression& value = call.arguments[0];
  const bool is_numeric = value.type.id == TypeId::kNumeric;
  const Oid array_oid = is_numeric ? TEXTARRAYOID : call.result_type.postgres_oid;
  const Oid element_oid = call_postgres([&] { return get_element_type(array_oid); });
  const auto [length, alignment] = get_element_layout(element_oid);
  if (length < -1 || is_row_type(element_oid) ||
      (is_numeric && call.result_type.postgres_oid != NUMERICARRAYOID)) {
    refuse_aggregate(call.function_oid);
  }
  Expression element =
      make_coalesce(encode_element(position, make_text(""), encode_datum(value, length)),
                    make_function("encode_null_list_element", kTextType, {position}));
  Expression list =
      primitives.add_primitive(AggregateFunction::kConcatenate, std::move(element), kTextType);
  Expression bytes = make_function(
      "list_to_array", kTextType,
      {std::move(list), make_int64(element_oid), make_int64(length), make_int64(alignment)});
  Expression array = make_relabel(std::move(bytes), get_engine_type(array_oid, -1));
  return is_numeric ? cast_in_postgres(std::move(array), TEXTARRAYOID, NUMERICARRAYOID) : array;
}

// Each row's member is formatted by `builder_oid`, which builds a JSON value of that one member.
struct JsonAggregate {
  Oid aggregate_oid;
  Oid builder_oid;
  const char* opening;
  const char* closing;
};

constexpr JsonAggregate kJsonAggregates[] = {
    {F_JSON_AGG, F_JSON_BUILD_ARRAY_ANY, "[", "]"},
    {F_JSONB_AGG, F_JSONB_BUILD_ARRAY_ANY, "[", "]"},
    {F_JSON_OBJECT_AGG, F_JSON_BUILD_OBJECT_ANY, "{ ", " }"},
    {F_JSONB_OBJECT_AGG, F_JSONB_BUILD_OBJECT_ANY, "{", "}"}};

const JsonAggregate* find_json_aggregate(Oid function_oid) {
  const auto* entry =
      std::ranges::find(kJsonAggregates, function_oid, &JsonAggregate::aggregate_oid);
  return entry == std::end(kJsonAggregates) ? nullptr : entry;
}

Expression format_json_member(const PostgresAggregateCall& call, const JsonAggregate& aggregate) {
  const Oid value_oid = is_row_type(llast_oid(call.argument_types))
                            ? call.result_type.postgres_oid
                            : llast_oid(call.argument_types);
  if (call.function_oid == F_JSON_AGG && value_oid == JSONOID) {
    return make_coalesce(get_equality_key(call.arguments[0]), make_text("null"));
  }
  List* parameters = NIL;
  foreach_oid(type_oid, call.argument_types) {
    const int index = foreach_current_index(type_oid);
    const bool is_value = index + 1 == list_length(call.argument_types);
    if (!is_value && is_row_type(type_oid)) refuse_aggregate(call.function_oid);
    Node* parameter = make_argument_parameter(index, is_value ? value_oid : type_oid, InvalidOid);
    parameters = call_postgres([&] { return lappend(parameters, parameter); });
  }
  FuncExpr* builder = call_postgres([&] {
    return makeFuncExpr(aggregate.builder_oid, call.result_type.postgres_oid, parameters,
                        InvalidOid, InvalidOid, COERCE_EXPLICIT_CALL);
  });
  return make_function("remove_brackets", kTextType,
                       {make_postgres_call(make_cast(as_node(builder), TEXTOID), call.arguments)});
}

Expression expand_json_aggregate(const PostgresAggregateCall& call, const JsonAggregate& aggregate,
                                 const Expression& position, PrimitiveBuilder& primitives) {
  Expression delimiter = make_text(", ");
  if (call.function_oid == F_JSON_AGG &&
      (is_row_type(linitial_oid(call.argument_types)) ||
       call_postgres([&] { return type_is_array_domain(linitial_oid(call.argument_types)); }))) {
    delimiter = make_conditional(make_is_null(call.arguments[0]), delimiter, make_text(", \n "));
  }
  Expression list = primitives.add_primitive(
      AggregateFunction::kConcatenate,
      encode_element(position, std::move(delimiter), format_json_member(call, aggregate)),
      kTextType);
  Expression text = make_function("list_to_string", kTextType, {std::move(list)});
  text = make_function("textcat", kTextType, {make_text(aggregate.opening), std::move(text)});
  text = make_function("textcat", kTextType, {std::move(text), make_text(aggregate.closing)});
  return call.result_type.postgres_oid == JSONOID
             ? make_relabel(std::move(text), call.result_type)
             : cast_in_postgres(std::move(text), TEXTOID, JSONBOID);
}

}  // namespace

bool is_list_aggregate(Oid function_oid) {
  return function_oid == F_ARRAY_AGG_ANYNONARRAY || function_oid == F_STRING_AGG_TEXT_TEXT ||
         function_oid == F_STRING_AGG_BYTEA_BYTEA || find_json_aggregate(function_oid) != nullptr;
}

void convert_row_to_json(const PostgresAggregateCall& call, List* arguments) {
  if (find_json_aggregate(call.function_oid) == nullptr ||
      !is_row_type(exprType(as_node(llast(arguments))))) {
    return;
  }
  const Oid type_oid = call.result_type.postgres_oid;
  llast(arguments) = call_postgres([&] {
    return makeFuncExpr(type_oid == JSONOID ? F_TO_JSON : F_TO_JSONB, type_oid,
                        lappend(NIL, llast(arguments)), InvalidOid, InvalidOid,
                        COERCE_EXPLICIT_CALL);
  });
}

bool has_implied_order(PlanNode& node) {
  bool result = false;
  visit_plan(node, [&](PlanNode& part) {
    result |= get_operator<SortOperator>(part) || get_operator<WindowOperator>(part) ||
              get_operator<ValuesOperator>(part) || get_operator<PostgresScanOperator>(part) ||
              get_operator<SharedScanOperator>(part) || get_operator<UnnestOperator>(part);
  });
  return result;
}

Expression expand_list_aggregate(const PostgresAggregateCall& call, const Expression& position,
                                 PrimitiveBuilder& primitives) {
  if (const JsonAggregate* aggregate = find_json_aggregate(call.function_oid)) {
    return expand_json_aggregate(call, *aggregate, position, primitives);
  }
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
