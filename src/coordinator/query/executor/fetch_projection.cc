#include "coordinator/query/executor/fetch_projection.h"

#include <algorithm>

#include "coordinator/query/binder/constant_folder.h"
#include "coordinator/query/planning/setting_changes.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "executor/executor.h"
#include "miscadmin.h"
#include "utils/expandeddatum.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// Returns the values of the settings `names` as a text that is not empty. C-style code, as is the
// next function.
const char* format_session_settings(const std::vector<std::string>& names) {
  StringInfo text = makeStringInfo();
  // A SECURITY DEFINER function changes the role without its setting.
  appendStringInfo(text, "%u", std::ranges::count(names, "role") > 0 ? GetUserId() : InvalidOid);
  for (const std::string& name : names) {
    appendStringInfoChar(text, '\n');
    if (const char* value = GetConfigOption(name.c_str(), true, false)) {
      appendStringInfoChar(text, '=');
      appendStringInfoString(text, value);
    }
  }
  return text->data;
}

Node* make_parameter(int number, Node* value) {
  Param* parameter = makeNode(Param);
  parameter->paramkind = PARAM_EXTERN;
  parameter->paramid = number;
  parameter->paramtype = exprType(value);
  parameter->paramtypmod = exprTypmod(value);
  parameter->paramcollid = exprCollation(value);
  return as_node(parameter);
}

}  // namespace

FetchProjection::FetchProjection(const DeferredColumns& columns, ScanState& scan,
                                 StatementFactory start_statement)
    : fetch_context_(call_postgres([&] { return CreateExprContext(scan.ps.state); })),
      row_context_(call_postgres([&] { return CreateExprContext(scan.ps.state); })),
      start_statement_(std::move(start_statement)) {
  List* expressions = as<List>(extract_stable_parts(as_node(columns.expressions)));
  call_postgres([&] {
    TupleDesc descriptor = ExecCleanTypeFromTL(columns.operand_query->targetList);
    row_context_->ecxt_scantuple =
        ExecInitExtraTupleSlot(scan.ps.state, descriptor, &TTSOpsVirtual);
    ParamListInfo parameters = makeParamList(0);
    parameters->paramFetch = fetch_parameter;
    parameters->paramFetchArg = this;
    parameters->numParams = static_cast<int>(stable_parts_.size());
    row_context_->ecxt_param_list_info = parameters;
    List* targets = NIL;
    foreach_ptr(Expr, expression, expressions) {
      const auto number = static_cast<AttrNumber>(foreach_current_index(expression) + 1);
      targets = lappend(targets, makeTargetEntry(expression, number, nullptr, false));
    }
    projection_ =
        ExecBuildProjectionInfo(targets, row_context_, scan.ss_ScanTupleSlot, nullptr, descriptor);
  });
}

Node* FetchProjection::extract_stable_parts(Node* node) {
  if (is_foldable(node)) {
    stable_parts_.push_back({call_postgres([&] {
      return ExecInitExprWithParams(as<Expr>(node), fetch_context_->ecxt_param_list_info);
    })});
  } else {
    node = transform_children(node, [&](Node* child) { return extract_stable_parts(child); });
    if (!IsA(node, SubLink)) return node;
    auto* sublink = as<SubLink>(node);
    StablePart& part = stable_parts_.emplace_back();
    std::ranges::move(list_read_settings(sublink), std::back_inserter(subquery_settings_));
    call_postgres([&] {
      initialize_subquery(part, as<Query>(sublink->subselect), as<List>(sublink->testexpr));
    });
  }
  return call_postgres([&] {
    stable_parts_.back().result.ptype = exprType(node);
    return make_parameter(static_cast<int>(stable_parts_.size()), node);
  });
}

void FetchProjection::initialize_subquery(StablePart& part, const Query* query,
                                          List* arguments) const {
  part.state = ExecInitExpr(as<Expr>(llast(arguments)), nullptr);
  arguments = list_copy_head(arguments, list_length(arguments) - 1);
  part.arguments = ExecInitExprList(arguments, nullptr);
  ParamListInfo statement_parameters = copyParamList(fetch_context_->ecxt_param_list_info);
  int count = statement_parameters != nullptr ? statement_parameters->numParams : 0;
  part.parameters = makeParamList(count + list_length(arguments));
  if (count > 0) std::copy_n(statement_parameters->params, count, part.parameters->params);
  Query* row = makeNode(Query);
  row->commandType = CMD_SELECT;
  row->jointree = makeFromExpr(NIL, nullptr);
  // OFFSET keeps the subqueries correlated, so that a rescan runs them again.
  row->limitOffset = as_node(makeNullConst(INT8OID, -1, InvalidOid));
  foreach_ptr(Node, argument, arguments) {
    part.parameters->params[count++] = {.isnull = true, .ptype = exprType(argument)};
    const auto number = static_cast<AttrNumber>(foreach_current_index(argument) + 1);
    row->targetList =
        lappend(row->targetList, makeTargetEntry(as<Expr>(make_parameter(count, argument)), number,
                                                 pstrdup("operand"), false));
  }
  part.query = copy_node(query);
  part.query->rtable = lappend(NIL, make_subquery_entry(row, "operands"));
  part.query->jointree = makeFromExpr(lappend(NIL, make_table_reference(1)), nullptr);
}

void FetchProjection::evaluate_subquery(StablePart& part) {
  ParamExternData& result = part.result;
  if (settings_ == first_settings_) {
    result.value =
        call_postgres([&] { return ExecEvalExpr(part.state, row_context_, &result.isnull); });
    return;
  }
  call_postgres([&] {
    int index = part.parameters->numParams - list_length(part.arguments);
    foreach_ptr(ExprState, argument, part.arguments) {
      ParamExternData& parameter = part.parameters->params[index++];
      parameter.value = ExecEvalExpr(argument, row_context_, &parameter.isnull);
    }
  });
  if (!part.statement) {
    const MemoryContextScope scope(row_context_->ecxt_per_query_memory);
    part.statement = start_statement_(part.query, part.parameters);
  }
  result.value = part.statement->compute_value(result.isnull);
}

std::vector<const Query*> FetchProjection::list_queries() const {
  std::vector<const Query*> queries;
  for (const StablePart& part : stable_parts_) {
    if (part.query != nullptr) queries.push_back(part.query);
  }
  return queries;
}

void FetchProjection::finish_statements() {
  for (StablePart& part : stable_parts_) {
    if (part.statement) std::exchange(part.statement, nullptr)->finish();
  }
}

ParamExternData* FetchProjection::fetch_parameter(ParamListInfo parameters, int number,
                                                  bool /*is_speculative*/,
                                                  ParamExternData* /*workspace*/) {
  FetchProjection& projection = *as<FetchProjection>(parameters->paramFetchArg);
  StablePart& part = projection.stable_parts_[number - 1];
  ParamExternData& result = part.result;
  if (part.query != nullptr) {
    call_cpp([&] { projection.evaluate_subquery(part); });
  } else if (!part.is_evaluated) {
    result.value = ExecEvalExprSwitchContext(part.state, projection.fetch_context_, &result.isnull);
    result.value =
        MakeExpandedObjectReadOnly(result.value, result.isnull, get_typlen(result.ptype));
    part.is_evaluated = true;
  }
  return &result;
}

void FetchProjection::start_fetch() {
  call_postgres([&] { ResetExprContext(fetch_context_); });
  for (StablePart& part : stable_parts_) part.is_evaluated = false;
  if (list_queries().empty()) return;
  const MemoryContextScope scope(fetch_context_->ecxt_per_tuple_memory);
  const char* settings = call_postgres([&] { return format_session_settings(subquery_settings_); });
  // Their plans keep rows that were computed with the previous settings.
  if (settings_ != settings) finish_statements();
  settings_ = settings;
  if (first_settings_.empty()) first_settings_ = settings_;
}

void FetchProjection::project_row() {
  call_postgres([&] {
    ResetExprContext(row_context_);
    ExecProject(projection_);
  });
}

}  // namespace mpp
