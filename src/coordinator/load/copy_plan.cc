#include "coordinator/load/copy_plan.h"

#include "common/serialization.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/load/copy_defaults.h"
#include "coordinator/load/partitions.h"
#include "coordinator/load/source_nodes.h"
#include "coordinator/load/write_plan.h"
#include "coordinator/query/binder/expression_builder.h"
#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/binder/opaque_types.h"
#include "coordinator/query/node_assignment.h"
#include "execution/pipeline/columns.h"
#include "planner/node_placeholders.h"
#include "planner/plan_tree.h"
#include "postgres/datum_conversion.h"
#include "postgres/dump_settings.h"

extern "C" {
#include "catalog/pg_type.h"
#include "executor/executor.h"
#include "mb/pg_wchar.h"
#include "nodes/makefuncs.h"
#include "optimizer/optimizer.h"
#include "pgtime.h"
#include "utils/array.h"
#include "utils/lsyscache.h"
#include "utils/pg_locale.h"
}

namespace mpp {
namespace {

// The size of the input is unknown; admission treats the load as a long query.
constexpr double kAssumedRowCount = 1e7;

// The input functions of these types, and of arrays of them, use neither the catalog nor a setting
// that the evaluators lack.
constexpr Oid kNativeTypes[] = {BOOLOID,   INT2OID,    INT4OID,      INT8OID,        FLOAT4OID,
                                FLOAT8OID, NUMERICOID, UUIDOID,      TEXTOID,        VARCHAROID,
                                BPCHAROID, DATEOID,    TIMESTAMPOID, TIMESTAMPTZOID, TIMEOID};
constexpr Oid kEvaluatedTypes[] = {
    JSONOID,      JSONBOID,    BYTEAOID,     INTERVALOID, INETOID,     CIDROID,
    MACADDROID,   BITOID,      VARBITOID,    MONEYOID,    POINTOID,    INT4RANGEOID,
    INT8RANGEOID, NUMRANGEOID, DATERANGEOID, TSRANGEOID,  TSTZRANGEOID};
constexpr Oid kClockTypes[] = {DATEOID,      TIMEOID,    TIMESTAMPOID, TIMESTAMPTZOID,
                               DATERANGEOID, TSRANGEOID, TSTZRANGEOID};

// The receive functions of the binary format ignore the ENCODING option.
int get_input_encoding(CopyFromState state) {
  return state->opts.binary ? pg_get_client_encoding() : state->file_encoding;
}

bool is_utf8_input(CopyFromState state) {
  const int encoding = get_input_encoding(state);
  return encoding == PG_UTF8 || (encoding == PG_SQL_ASCII && GetDatabaseEncoding() == PG_UTF8);
}

// Returns nullopt if the nodes cannot read the type's binary form.
std::optional<FieldForm> get_binary_form(Type type) {
  if (type.postgres_oid == JSONBOID) return FieldForm::kVersionedText;
  if (type.id == TypeId::kText || type.id == TypeId::kBpchar || type.postgres_oid == JSONOID ||
      is_enum(type)) {
    return FieldForm::kText;
  }
  if (type.id != TypeId::kOpaque || type.postgres_oid == BYTEAOID) return FieldForm::kBinary;
  return std::nullopt;
}

Expression make_input_call(Type type) {
  Node* text = make_argument_parameter(0, TEXTOID, InvalidOid);
  Node* call = call_postgres([&] {
    const auto make_integer = [](Oid type_oid, Datum value) {
      return makeConst(type_oid, -1, InvalidOid, sizeof(int32), value, false, true);
    };
    CoerceViaIO* cstring = makeNode(CoerceViaIO);
    cstring->arg = as<Expr>(text);
    cstring->resulttype = CSTRINGOID;
    Oid function_oid = InvalidOid;
    Oid io_parameter = InvalidOid;
    getTypeInputInfo(type.postgres_oid, &function_oid, &io_parameter);
    List* arguments = lappend(lappend(lappend(NIL, cstring), make_integer(OIDOID, io_parameter)),
                              make_integer(INT4OID, Int32GetDatum(type.modifier)));
    return as_node(makeFuncExpr(function_oid, type.postgres_oid, arguments, InvalidOid, InvalidOid,
                                COERCE_EXPLICIT_CALL));
  });
  return {.kind = ExpressionKind::kPostgresCall,
          .type = type,
          .value = serialize(find_call_requirements(call)),
          .text = call_postgres([&] { return nodeToString(call); })};
}

std::optional<CopyField> describe_field(CopyFromState state, const ColumnSchema& column) {
  const int index = column.column_number - 1;
  Form_pg_attribute attribute = TupleDescAttr(RelationGetDescr(state->rel), index);
  // A domain is parsed as its base type, and its constraints are among the scan's violations.
  Type type{column.type.id, attribute->atttypmod};
  type.postgres_oid =
      call_postgres([&] { return getBaseTypeAndTypmod(attribute->atttypid, &type.modifier); });
  const Oid element_oid = call_postgres([&] {
    return type_is_array(type.postgres_oid) &&
                   get_array_type(get_element_type(type.postgres_oid)) == type.postgres_oid
               ? get_element_type(type.postgres_oid)
               : type.postgres_oid;
  });
  if (!is_enum(type) && !contains(kNativeTypes, element_oid) &&
      !contains(kEvaluatedTypes, element_oid)) {
    return std::nullopt;
  }
  const std::optional<FieldForm> form =
      state->opts.binary ? get_binary_form(type) : FieldForm::kText;
  if (!form) return std::nullopt;
  CopyField field{.type = type,
                  .form = *form,
                  .is_native = is_enum(type) || contains(kNativeTypes, type.postgres_oid),
                  .is_never_null = state->opts.force_notnull_flags[index],
                  .is_quoted_null = state->opts.force_null_flags[index],
                  .can_read_clock = contains(kClockTypes, element_oid)};
  if (is_enum(type)) {
    field.enum_values = list_enum_values(type);
  } else if (form != FieldForm::kBinary) {
    field.input_call = make_input_call(type);
  }
  return field;
}

// Precondition: the default is not volatile.
Value evaluate_default(CopyFromState state, const ColumnSchema& column) {
  ExprState* expression = state->defexprs[column.column_number - 1];
  bool is_null = true;
  Datum datum = 0;
  if (expression != nullptr) {
    datum = call_postgres(
        [&] { return ExecEvalExpr(expression, CreateStandaloneExprContext(), &is_null); });
  }
  return DatumConverter(column.type).to_value(datum, is_null);
}

// Fills the fields of `scan`, and returns the source of each column of the table.
std::optional<std::vector<ColumnSource>> describe_copy_columns(CopyFromState state, QueryPlan& plan,
                                                               CopyScanOperator& scan) {
  const std::shared_ptr<const TableDescriptor> table = describe_written_table(state->rel);
  const std::vector<ColumnSchema>& columns = table->schema.columns;
  std::vector<ColumnSource> sources(columns.size());
  foreach_int(column_number, state->attnumlist) {
    const size_t index = table->get_column_index(column_number);
    std::optional<CopyField> field = describe_field(state, columns[index]);
    if (!field) return std::nullopt;
    scan.fields.push_back(std::move(*field));
    scan.columns.push_back(plan.add_column(columns[index].type));
    sources[index] = scan.columns.back();
  }
  for (size_t index = 0; index < columns.size(); ++index) {
    if (std::holds_alternative<ColumnId>(sources[index])) continue;
    const int attribute_index = columns[index].column_number - 1;
    if (!is_volatile_default(state, attribute_index)) {
      sources[index] = evaluate_default(state, columns[index]);
      continue;
    }
    if (!can_evaluate_default_early(state, attribute_index)) return std::nullopt;
    scan.default_columns.push_back(plan.add_column(columns[index].type));
    sources[index] = scan.default_columns.back();
  }
  if (state->whereClause == nullptr) return sources;
  Node* filter =
      as_node(call_postgres([&] { return make_ands_explicit(as<List>(state->whereClause)); }));
  scan.filter = bind_row_predicate(state->rel, filter, sources);
  // The scan evaluates the clause before it knows the volatile defaults.
  if (!scan.filter || references_columns(*scan.filter, scan.default_columns)) return std::nullopt;
  return sources;
}

// cash_in() has these rules for a locale without a usable value.
void describe_money(TargetColumn& column) {
  const lconv* locale = call_postgres([] { return PGLC_localeconv(); });
  column.type = TargetType::kFixedPoint;
  column.scale = locale->frac_digits < 0 || locale->frac_digits > 10 ? 2 : locale->frac_digits;
  if (strlen(locale->mon_decimal_point) == 1) column.decimal_point = locale->mon_decimal_point;
}

// Omits the checks that a node of cluster version 6 lacks. Returns false if it would misread a
// value.
bool restrict_to_version_6(std::vector<TargetColumn>& columns) {
  for (TargetColumn& column : columns) {
    if (column.decimal_point != ".") return false;
    if (column.type >= TargetType::kReal) column.type = TargetType::kOther;
  }
  return true;
}

std::vector<TargetColumn> describe_targets(CopyFromState state, FileFormat file_format) {
  std::vector<TargetColumn> columns;
  if (file_format == FileFormat::kPostgres) return columns;
  foreach_int(number, state->attnumlist) {
    columns.push_back(describe_target(TupleDescAttr(RelationGetDescr(state->rel), number - 1)));
  }
  if (columns.empty())
    throw Error(sqlstate::kFeatureNotSupported, "this FORMAT requires at least one column");
  return columns;
}

}  // namespace

TargetColumn describe_target(Form_pg_attribute attribute) {
  TargetColumn column{NameStr(attribute->attname)};
  int32 modifier = attribute->atttypmod;
  const Oid type_oid = call_postgres([&] {
    const Oid base_oid = getBaseTypeAndTypmod(attribute->atttypid, &modifier);
    column.is_array = type_is_array(base_oid);
    return column.is_array ? getBaseTypeAndTypmod(get_element_type(base_oid), &modifier) : base_oid;
  });
  if (type_oid == BYTEAOID) column.type = TargetType::kBytea;
  if (type_oid == FLOAT8OID) column.type = TargetType::kDouble;
  if (type_oid == FLOAT4OID) column.type = TargetType::kReal;
  if (type_oid == DATEOID || type_oid == TIMESTAMPOID || type_oid == TIMESTAMPTZOID)
    column.type = TargetType::kDate;
  if (type_oid == TIMEOID || type_oid == TIMETZOID) column.type = TargetType::kTime;
  if (type_oid == MONEYOID) describe_money(column);
  if (type_oid == INTERVALOID) column.type = TargetType::kInterval;
  if (type_oid == JSONOID || type_oid == JSONBOID) column.type = TargetType::kJson;
  if (type_oid == UUIDOID) column.type = TargetType::kUuid;
  if (type_oid == INT2OID || type_oid == INT4OID || type_oid == INT8OID) {
    column.type = TargetType::kFixedPoint;
    column.scale = 0;
  }
  // The scale is a signed number of 11 bits.
  if (type_oid == NUMERICOID && modifier >= VARHDRSZ)
    column.scale = (((modifier - VARHDRSZ) & 0x7FF) ^ 0x400) - 0x400;
  return column;
}

CopyFormat describe_copy_format(CopyFromState state, FileFormat file_format) {
  const CopyFormatOptions& options = state->opts;
  long utc_offset = 0;
  return {
      .is_binary = options.binary,
      .field_count = static_cast<uint16_t>(list_length(state->attnumlist)),
      .is_csv = options.csv_mode,
      .delimiter = options.delim[0],
      .quote = options.csv_mode ? options.quote[0] : '"',
      .escape = options.csv_mode ? options.escape[0] : '"',
      .null_text = options.null_print,
      .is_utf8 = is_utf8_input(state) && GetDatabaseEncoding() == PG_UTF8,
      .has_byte_order_mark = file_format != FileFormat::kParquet && may_have_byte_order_mark(state),
      .is_time_zone_utc = pg_get_timezone_offset(session_timezone, &utc_offset) && utc_offset == 0,
      .file_format = file_format,
      .target_columns = describe_targets(state, file_format)};
}

bool may_have_byte_order_mark(CopyFromState state) {
  // In a dump, that character is a part of the first value.
  return !state->opts.binary && is_utf8_input(state) && !has_dump_settings();
}

std::optional<QueryPlan> plan_copy(CopyFromState state, const CopyFormat& format,
                                   const NodeInputs& node_inputs, uint32_t chunk_bytes,
                                   std::optional<uint32_t> parser_count) {
  const bool reads_on_nodes = !node_inputs.sources.empty();
  std::vector<CopySource> sources;
  if (!node_inputs.are_parts) sources = node_inputs.sources;
  const std::vector<NodeIndex> source_nodes = list_source_nodes(sources);
  // A byte of a multibyte character can look like a backslash or a quote in these encodings.
  if (PG_ENCODING_IS_CLIENT_ONLY(get_input_encoding(state))) {
    if (!reads_on_nodes) return std::nullopt;
    throw Error(sqlstate::kFeatureNotSupported,
                fmt::format("COPY with ON_NODES does not support the encoding {}",
                            pg_encoding_to_char(get_input_encoding(state))),
                "", "Convert the input to UTF8, for example with a PROGRAM that runs iconv.");
  }
  QueryPlan plan;
  CopyScanOperator scan{.format = format,
                        .sources = std::move(sources),
                        .chunk_bytes = chunk_bytes,
                        .reads_parts = node_inputs.are_parts};
  if (get_cluster_version() < 7 && !restrict_to_version_6(scan.format.target_columns)) {
    if (!reads_on_nodes) return std::nullopt;
    throw Error(sqlstate::kFeatureNotSupported,
                "COPY with ON_NODES needs cluster version 7 for money in this lc_monetary", "",
                "Upgrade all servers, or load the files without ON_NODES.");
  }
  // With ON_NODES, a node that is cut off parses its input even if its shards have other replicas.
  const bool would_use_cut_link =
      are_shards_disconnected() || std::ranges::any_of(source_nodes, is_node_cut_off);
  std::optional<std::vector<ColumnSource>> columns;
  if (can_write_on_nodes(state->rel) && can_check_domains_on_nodes(state->rel) &&
      state->opts.default_print == nullptr && !state->opts.convert_selectively &&
      !would_use_cut_link) {
    columns = describe_copy_columns(state, plan, scan);
  }
  if (!columns) {
    if (!reads_on_nodes) return std::nullopt;
    scan.fields.clear();
    scan.columns.clear();
    scan.default_columns.clear();
    scan.filter.reset();
  }
  PlanNode input{.output_columns = scan.columns, .estimated_row_count = kAssumedRowCount};
  add_columns(input.output_columns, scan.default_columns);
  input.operation = std::move(scan);
  const std::vector<NodeIndex> parsers =
      !source_nodes.empty()
          ? source_nodes
          : std::vector{parser_count ? add_node_group(plan, {.node_count = *parser_count})
                                     : kShardNodes};
  if (columns) {
    set_write_root(plan, std::move(input), parsers, state->rel, *columns);
  } else {
    plan.root = {ExchangeOperator{.senders = parsers, .receivers = {kCoordinatorIndex}},
                 {std::move(input)},
                 {},
                 1};
  }
  return plan;
}

}  // namespace mpp
