#include "coordinator/load/output_columns.h"

#include <set>

#include "common/decimal.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/load/numeric_scale.h"
#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/binder/text_output.h"
#include "coordinator/query/query_settings.h"
#include "planner/plan_tree.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "catalog/pg_collation.h"
#include "catalog/pg_type.h"
#include "executor/executor.h"
#include "mb/pg_wchar.h"
#include "nodes/makefuncs.h"
#include "tcop/tcopprot.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/jsonfuncs.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// Sets the type of `column`, unless Parquet stores the values as text.
void choose_parquet_type(Type type, OutputColumn& column) {
  if (type.id == TypeId::kNumeric) {
    // A negative scale is a large number here.
    column.precision = (type.modifier - VARHDRSZ) >> 16;
    column.scale = (type.modifier - VARHDRSZ) & 0x7FF;
    if (type.modifier < 0 || column.precision > kMaxDecimalDigits ||
        column.scale > column.precision)
      return;
  }
  if (type.id == TypeId::kInterval || type.id == TypeId::kBpchar) return;
  if (type.id != TypeId::kOpaque || type.postgres_oid == BYTEAOID) column.type_id = type.id;
}

constexpr Oid kListElementTypes[] = {BOOLOID,        INT2OID,    INT4OID, INT8OID,    FLOAT4OID,
                                     FLOAT8OID,      NUMERICOID, DATEOID, TIMEOID,    TIMESTAMPOID,
                                     TIMESTAMPTZOID, UUIDOID,    TEXTOID, VARCHAROID, BYTEAOID};
// Leaves 20 digits before the point.
constexpr int kMaxInferredScale = 18;

// Returns the type of the elements, if an array of `type` can be a Parquet list.
std::optional<Type> find_list_element(Type type) {
  const Oid element_oid = call_postgres([&] {
    const Oid oid = get_element_type(type.postgres_oid);
    // int2vector has an element type too.
    return oid != InvalidOid && get_array_type(oid) == type.postgres_oid ? oid : InvalidOid;
  });
  if (element_oid == InvalidOid) return std::nullopt;
  const Type element = get_engine_type(element_oid, type.modifier);
  return contains(kListElementTypes, element.postgres_oid) ? std::optional(element) : std::nullopt;
}

// Returns nothing unless a column needs it. The executor has only the plan, so this analyzes the
// query again.
std::vector<std::optional<int>> infer_missing_scales(TupleDesc descriptor,
                                                     const ExportRequest& request) {
  bool has_plain_numeric = false;
  for (int index = 0; index < descriptor->natts; ++index) {
    Form_pg_attribute attribute = TupleDescAttr(descriptor, index);
    has_plain_numeric |=
        (attribute->atttypid == NUMERICOID || attribute->atttypid == NUMERICARRAYOID) &&
        attribute->atttypmod < 0;
  }
  if (!has_plain_numeric || !IsA(request.statement.query, SelectStmt)) return {};
  return infer_numeric_scales(call_postgres([&] {
    RawStmt* query = makeNode(RawStmt);
    query->stmt = request.statement.query;
    query->stmt_location = request.statement_location;
    return linitial_node(Query, pg_analyze_and_rewrite_fixedparams(
                                    query, request.parse_state->p_sourcetext, nullptr, 0, nullptr));
  }));
}

// Returns whether Parquet stores the values of `type` without a conversion to text.
bool choose_parquet_column(Type type, std::optional<int> scale, bool allows_list,
                           OutputColumn& column) {
  const std::optional<Type> element = allows_list ? find_list_element(type) : std::nullopt;
  Type value_type = element.value_or(type);
  if (value_type.id == TypeId::kNumeric && value_type.modifier < 0 && scale &&
      *scale <= kMaxInferredScale)
    value_type.modifier = (kMaxDecimalDigits << 16 | *scale) + VARHDRSZ;
  choose_parquet_type(value_type, column);
  const bool is_native = column.type_id == value_type.id;
  column.is_list = is_native && element;
  return is_native;
}

bool needs_to_json(Type type) {
  if (type.id == TypeId::kDate || type.id == TypeId::kTimestamp || type.id == TypeId::kTimestampTz)
    return DateStyle != USE_ISO_DATES;
  return call_postgres(
      [&] { return type_is_array(type.postgres_oid) || type_is_rowtype(type.postgres_oid); });
}

// C-style code, as are the next functions.
Node* make_text_cast(Node* argument) {
  CoerceViaIO* cast = makeNode(CoerceViaIO);
  cast->arg = as<Expr>(argument);
  cast->resulttype = TEXTOID;
  cast->resultcollid = C_COLLATION_OID;
  return as_node(cast);
}

Expr* make_to_json_call(Node* argument) {
  return as<Expr>(makeFuncExpr(F_TO_JSON, JSONOID, lappend(NIL, argument), InvalidOid, InvalidOid,
                               COERCE_EXPLICIT_CALL));
}

// to_json() applies a type's cast to json, as that of hstore, whose result the type's input
// function does not read. Such elements are replaced by their texts.
Node* bypass_json_cast(Oid element_oid, Node* array) {
  JsonTypeCategory category = JSONTYPE_NULL;
  Oid function_oid = InvalidOid;
  json_categorize_type(element_oid, /*is_jsonb=*/false, &category, &function_oid);
  if (category != JSONTYPE_CAST) return array;
  CaseTestExpr* element = makeNode(CaseTestExpr);
  element->typeId = element_oid;
  element->typeMod = -1;
  ArrayCoerceExpr* texts = makeNode(ArrayCoerceExpr);
  texts->arg = as<Expr>(array);
  texts->elemexpr = as<Expr>(make_text_cast(as_node(element)));
  texts->resulttype = TEXTARRAYOID;
  texts->resulttypmod = -1;
  texts->resultcollid = C_COLLATION_OID;
  return as_node(texts);
}

// An array that JSON's arrays cannot represent becomes a string with its text. Such a text lacks
// the leading brace, because it has bounds or is that of a vector, or it has JSON elements and a
// second dimension or a JSON null.
// Elements that are arrays, through a domain, would be taken for a second dimension.
Expr* make_json_conversion(Oid type_oid, Node* argument) {
  if (!type_is_array_domain(type_oid)) return make_to_json_call(argument);
  const Oid element_oid = getBaseType(get_base_element_type(type_oid));
  if (type_is_array(element_oid)) return make_to_json_call(make_text_cast(argument));
  const char* pattern = element_oid == JSONOID || element_oid == JSONBOID
                            ? R"(^$|^[^{]|^\{\{|"\s*null\s*")"
                            : R"(^$|^[^{])";
  Const* regex =
      makeConst(TEXTOID, -1, C_COLLATION_OID, -1, CStringGetTextDatum(pattern), false, false);
  Node* text = make_text_cast(argument);
  CaseWhen* branch = makeNode(CaseWhen);
  branch->expr = as<Expr>(makeFuncExpr(F_TEXTREGEXEQ, BOOLOID, lappend(lappend(NIL, text), regex),
                                       InvalidOid, C_COLLATION_OID, COERCE_EXPLICIT_CALL));
  branch->result = make_to_json_call(text);
  CaseExpr* result = makeNode(CaseExpr);
  result->casetype = JSONOID;
  result->args = lappend(NIL, branch);
  result->defresult = make_to_json_call(bypass_json_cast(element_oid, argument));
  return as<Expr>(result);
}

}  // namespace

Expression make_output_call(Expression value, const CallBuilder& calls) {
  if (std::optional<Expression> text = convert_to_text(value, calls)) return std::move(*text);
  Node* argument = make_argument_parameter(0, value.type.postgres_oid, InvalidOid);
  return make_postgres_call(call_postgres([&] { return make_text_cast(argument); }),
                            {std::move(value)});
}

OutputColumns::OutputColumns(const CopyToStateData& state, const ExportRequest& request,
                             FileEncoding& encoding)
    : context_(call_postgres([] {
        ExprContext* context = CreateStandaloneExprContext();
        context->ecxt_param_list_info = makeParamList(1);
        return context;
      })) {
  if (GetDatabaseEncoding() != PG_UTF8)
    throw Error(sqlstate::kFeatureNotSupported, "this FORMAT requires a database in UTF8");
  TupleDesc descriptor = state.query->tupDesc;
  if (descriptor->natts == 0)
    throw Error(sqlstate::kFeatureNotSupported, "this FORMAT requires at least one column");
  const bool has_rich_types = encoding.format == FileFormat::kParquet && get_cluster_version() >= 8;
  std::vector<std::optional<int>> scales;
  if (has_rich_types) scales = infer_missing_scales(descriptor, request);
  scales.resize(descriptor->natts);
  std::set<std::string> names;
  for (int index = 0; index < descriptor->natts; ++index) {
    Form_pg_attribute attribute = TupleDescAttr(descriptor, index);
    OutputColumn& output = encoding.columns.emplace_back(OutputColumn{NameStr(attribute->attname)});
    if (!names.insert(output.name).second) {
      throw Error(sqlstate::kFeatureNotSupported,
                  fmt::format("the query has two columns named \"{}\"", output.name), "",
                  "Rename one with AS.");
    }
    const Type type = get_engine_type(attribute->atttypid, attribute->atttypmod);
    output.is_json = type.postgres_oid == JSONOID || type.postgres_oid == JSONBOID;
    Conversion conversion = Conversion::kOutputFunction;
    if (encoding.format == FileFormat::kParquet) {
      if (choose_parquet_column(type, scales[index], has_rich_types && !request.has_text_arrays,
                                output))
        conversion = Conversion::kNone;
    } else {
      if (needs_to_json(type)) conversion = Conversion::kToJson;
      output.is_json |= conversion == Conversion::kToJson || is_integer(type.id) ||
                        is_float(type.id) || type.id == TypeId::kNumeric ||
                        type.id == TypeId::kBool;
    }
    Column& column = columns_.emplace_back(Column{type, conversion, DatumConverter(type)});
    Node* argument = make_argument_parameter(0, type.postgres_oid, InvalidOid);
    call_postgres([&] {
      Oid function_oid = InvalidOid;
      bool is_varlena = false;
      getTypeOutputInfo(type.postgres_oid, &function_oid, &is_varlena);
      fmgr_info(function_oid, &column.function);
      if (conversion == Conversion::kToJson)
        column.to_json = ExecInitExpr(make_json_conversion(type.postgres_oid, argument), nullptr);
    });
  }
}

char* OutputColumns::convert_to_json(const Column& column, Datum datum) const {
  context_->ecxt_param_list_info->params[0] = {.value = datum, .ptype = column.type.postgres_oid};
  bool is_null = false;
  return TextDatumGetCString(ExecEvalExpr(column.to_json, context_, &is_null));
}

std::vector<Expression> OutputColumns::make_expressions(const QueryPlan& plan) const {
  const CallBuilder calls(capture_session_settings());
  std::vector<Expression> values;
  for (const Column& column : columns_) {
    Expression value = make_column(plan.root.output_columns.at(values.size()), column.type);
    if (column.conversion == Conversion::kToJson)
      value = make_postgres_call(as_node(column.to_json->expr), {std::move(value)});
    if (column.conversion != Conversion::kNone) value = make_output_call(std::move(value), calls);
    values.push_back(std::move(value));
  }
  return values;
}

void OutputColumns::append_row(TupleTableSlot* slot, BatchBuilder& rows) {
  for (size_t index = 0; index < columns_.size(); ++index) {
    Column& column = columns_[index];
    const Datum datum = slot->tts_values[index];
    if (column.conversion == Conversion::kNone || slot->tts_isnull[index]) {
      column.converter.append_datum(rows.get_column(index), datum, slot->tts_isnull[index]);
      continue;
    }
    rows.get_column(index).append_string(call_postgres([&] {
      return column.conversion == Conversion::kToJson ? convert_to_json(column, datum)
                                                      : OutputFunctionCall(&column.function, datum);
    }));
  }
  rows.end_row();
}

}  // namespace mpp
