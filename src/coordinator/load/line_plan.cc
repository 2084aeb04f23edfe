#include "coordinator/load/line_plan.h"

#include "common/serialization.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/load/plan_stack.h"
#include "coordinator/load/source_nodes.h"
#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/node_assignment.h"
#include "coordinator/query/query_settings.h"
#include "coordinator/query/scan_plan.h"
#include "execution/pipeline/columns.h"
#include "planner/plan_tree.h"
#include "postgres/datum_conversion.h"

extern "C" {
#include "catalog/pg_type.h"
#include "mb/pg_wchar.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
}

namespace mpp {
namespace {

// PostgreSQL converts each field before it escapes it. The order makes no difference, because only
// client-only encodings convert another character to ASCII bytes.
Expression make_conversion_call(Expression line, int encoding) {
  Node* text = make_argument_parameter(0, TEXTOID, InvalidOid);
  Node* call = call_postgres([&] {
    const Datum name = DirectFunctionCall1(namein, CStringGetDatum(pg_encoding_to_char(encoding)));
    List* arguments =
        make_list({text, makeConst(NAMEOID, -1, InvalidOid, NAMEDATALEN, name, false, false)});
    return as_node(makeFuncExpr(F_CONVERT_TO, BYTEAOID, arguments, InvalidOid, InvalidOid,
                                COERCE_EXPLICIT_CALL));
  });
  return {.kind = ExpressionKind::kPostgresCall,
          .type = get_engine_type(BYTEAOID, -1),
          .value = serialize(find_call_requirements(call)),
          .text = call_postgres([&] { return nodeToString(call); }),
          .arguments = {std::move(line)}};
}

Expression make_line(const QueryPlan& plan, const CopyToStateData& state) {
  const CopyFormatOptions& options = state.options;
  CopyLineFormat format{{.is_csv = options.csv_mode,
                         .delimiter = options.delim[0],
                         .quote = options.csv_mode ? options.quote[0] : '"',
                         .escape = options.csv_mode ? options.escape[0] : '"',
                         .null_text = options.null_print}};
  const CallBuilder calls(capture_session_settings());
  Expression line = make_function("copy_line", kTextType, {});
  foreach_int(number, state.column_numbers) {
    const Oid type_oid = TupleDescAttr(state.query->tupDesc, number - 1)->atttypid;
    line.arguments.push_back(make_output_call(
        make_column(plan.root.output_columns.at(number - 1), get_engine_type(type_oid, -1)),
        calls));
    format.is_always_quoted.push_back(options.force_quote_flags[number - 1] ? 1 : 0);
  }
  line.value = serialize(format);
  return state.needs_transcoding ? make_conversion_call(std::move(line), state.file_encoding)
                                 : line;
}

// Returns the line's column. The new operator also emits `kept_columns`.
ColumnId add_line_column(QueryPlan& plan, PlanStack& stack, Expression line,
                         std::vector<ColumnId> kept_columns = {}) {
  const ColumnId line_column = kept_columns.emplace_back(plan.add_column(line.type));
  stack.add_operator(ProjectOperator{{{line_column, std::move(line)}}}, std::move(kept_columns));
  return line_column;
}

bool is_sorted_in_session(const PlanNode& node) {
  if (const auto* exchange = std::get_if<ExchangeOperator>(&node.operation))
    return !exchange->merge_keys.empty();
  return std::holds_alternative<SortOperator>(node.operation) ||
         std::ranges::any_of(node.children, is_sorted_in_session);
}

// The nodes sort the lines together with their keys, and the session merges them.
bool add_sorted_lines(QueryPlan& plan, Expression line) {
  const auto* project = std::get_if<ProjectOperator>(&plan.root.operation);
  PlanNode& top =
      project != nullptr && project->expressions.empty() ? plan.root.children[0] : plan.root;
  const auto* gather = std::get_if<ExchangeOperator>(&top.operation);
  if (gather == nullptr) return false;
  PlanNode& sort = top.children[0];
  const auto* sorting = std::get_if<SortOperator>(&sort.operation);
  if (sorting == nullptr || sorting->row_limit) return false;
  std::vector<ColumnId> columns;
  for (const SortKey& key : gather->merge_keys) add_columns(columns, {&key.column_id, 1});
  PlanStack stack(plan, std::move(sort.children[0]), gather->senders);
  const ColumnId line_column = add_line_column(plan, stack, std::move(line), columns);
  // The merge needs its keys among the output columns.
  columns.insert(columns.begin(), line_column);
  stack.add_operator(std::move(sort.operation), columns);
  stack.add_exchange(*gather, columns);
  stack.add_operator(ProjectOperator{}, {line_column});
  plan.root = std::move(stack.get_top());
  return true;
}

std::vector<Expression> make_output_values(const QueryPlan& plan, const CopyToStateData& state,
                                           const std::optional<OutputColumns>& columns) {
  return columns ? columns->make_expressions(plan) : std::vector{make_line(plan, state)};
}

// Returns the columns of the EncodeOperator.
std::vector<ColumnId> add_encoder(QueryPlan& plan, PlanStack& stack, std::vector<Expression> values,
                                  const FileEncoding& encoding) {
  ProjectOperator project;
  std::vector<ColumnId> columns;
  for (Expression& value : values) {
    columns.push_back(plan.add_column(value.type));
    project.expressions.push_back({columns.back(), std::move(value)});
  }
  stack.add_operator(std::move(project), columns);
  columns = {plan.add_column(kTextType), plan.add_column({TypeId::kInt64})};
  stack.add_operator(EncodeOperator{encoding}, columns);
  return columns;
}

bool has_coordinator_value(const std::vector<Expression>& values) {
  return std::ranges::any_of(values,
                             [](const Expression& value) { return is_coordinator_only(value); });
}

}  // namespace

const char* find_unsupported_output_property(const CopyToStateData& state) {
  if (state.options.binary) return "the binary format";
  if (state.is_encoding_client_only) return "a client-only encoding";
  return state.column_numbers == NIL ? "rows without columns" : nullptr;
}

bool add_line_formatting(QueryPlan& plan, const CopyToStateData& state) {
  return add_row_formatting(plan, make_line(plan, state));
}

bool add_row_formatting(QueryPlan& plan, Expression line) {
  if (is_coordinator_only(line)) return false;
  if (is_sorted_in_session(plan.root)) return add_sorted_lines(plan, std::move(line));
  const std::optional<std::vector<NodeIndex>> senders = remove_gather(plan.root);
  if (!senders) return false;
  PlanStack stack(plan, std::move(plan.root), *senders);
  const ColumnId line_column = add_line_column(plan, stack, std::move(line));
  stack.add_exchange({.receivers = {kCoordinatorIndex}}, {line_column});
  plan.root = std::move(stack.get_top());
  return true;
}

bool add_part_encoding(QueryPlan& plan, const CopyToStateData& state,
                       const std::optional<OutputColumns>& columns, const FileEncoding& encoding) {
  std::vector<Expression> values = make_output_values(plan, state, columns);
  if (has_coordinator_value(values) || is_sorted_in_session(plan.root)) return false;
  const std::optional<std::vector<NodeIndex>> senders = remove_gather(plan.root);
  if (!senders) return false;
  PlanStack stack(plan, std::move(plan.root), *senders);
  stack.add_exchange({.receivers = {kCoordinatorIndex}},
                     add_encoder(plan, stack, std::move(values), encoding));
  plan.root = std::move(stack.get_top());
  return true;
}

void add_line_export(QueryPlan& plan, const CopyToStateData& state,
                     const std::optional<OutputColumns>& columns, ExportOperator operation) {
  std::vector<Expression> values = make_output_values(plan, state, columns);
  avoid_cut_links(plan);
  assign_plan_to_leaders(plan);
  std::optional<std::vector<NodeIndex>> senders;
  if (!has_coordinator_value(values)) senders = remove_gather(plan.root);
  PlanStack stack(plan, std::move(plan.root), senders.value_or(std::vector{kCoordinatorIndex}));
  const FileEncoding& encoding = operation.targets[0].encoding;
  const std::vector<ColumnId> output_columns =
      columns || encoding.compression != Compression::kNone
          ? add_encoder(plan, stack, std::move(values), encoding)
          : std::vector{add_line_column(plan, stack, std::move(values[0]))};
  // A node without rows must replace its file too, which may be from an earlier export.
  if (const std::vector<NodeIndex> nodes = list_source_nodes(operation.targets);
      stack.get_nodes() != nodes) {
    // An export cannot avoid a node that is cut off from others.
    if (stack.get_nodes().front() != kCoordinatorIndex &&
        std::ranges::any_of(nodes, is_node_cut_off))
      stack.add_exchange({.receivers = {kCoordinatorIndex}}, output_columns);
    stack.add_exchange({.kind = ExchangeKind::kConsolidate, .receivers = nodes}, output_columns);
  }
  stack.add_operator(std::move(operation), {});
  stack.add_exchange({.receivers = {kCoordinatorIndex}}, {});
  plan.root = std::move(stack.get_top());
}

}  // namespace mpp
