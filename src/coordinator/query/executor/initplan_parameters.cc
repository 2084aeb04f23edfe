#include "coordinator/query/executor/initplan_parameters.h"

#include "postgres/postgres_objects.h"

extern "C" {
#include "executor/nodeSubplan.h"
}

namespace mpp {

int InitplanParameters::count_statement_parameters() const {
  const ParamListInfo list = scan_.get_executor().es_param_list_info;
  return list != nullptr ? list->numParams : 0;
}

ParamExternData* InitplanParameters::fetch_parameter(ParamListInfo list, int parameter_id,
                                                     bool is_speculative,
                                                     ParamExternData* workspace) {
  const auto& self = *as<InitplanParameters>(list->paramFetchArg);
  const EState& executor = self.scan_.get_executor();
  const int index = parameter_id - self.count_statement_parameters() - 1;
  if (index < 0) {
    ParamListInfo statement_list = executor.es_param_list_info;
    return statement_list->paramFetch != nullptr
               ? statement_list->paramFetch(statement_list, parameter_id, is_speculative, workspace)
               : &statement_list->params[parameter_id - 1];
  }
  *workspace = {};
  if (is_speculative) return workspace;
  const ParamExecData& parameter = executor.es_param_exec_vals[index];
  if (parameter.execPlan != nullptr) {
    // The initplan's buffer pins outlive the plan that reads it.
    ResourceOwner reader_owner = std::exchange(CurrentResourceOwner, self.scan_.resource_owner);
    ExecSetParamPlan(as<SubPlanState>(parameter.execPlan), self.scan_.state->ss.ps.ps_ExprContext);
    CurrentResourceOwner = reader_owner;
  }
  *workspace = {.value = parameter.value,
                .isnull = parameter.isnull,
                .ptype = list_nth_oid(executor.es_plannedstmt->paramExecTypes, index)};
  return workspace;
}

// A table scan would evaluate a bare parameter before its first row, but defers a subquery.
Node* InitplanParameters::make_subquery(const Param& parameter) const {
  Param* external = copy_node(&parameter);
  external->paramkind = PARAM_EXTERN;
  external->paramid += count_statement_parameters() + 1;
  Query* query = makeNode(Query);
  query->commandType = CMD_SELECT;
  query->jointree = makeFromExpr(NIL, nullptr);
  query->targetList = lappend(NIL, makeTargetEntry(as<Expr>(external), 1, nullptr, false));
  SubLink* sublink = makeNode(SubLink);
  sublink->subLinkType = EXPR_SUBLINK;
  sublink->subselect = as_node(query);
  return as_node(sublink);
}

Node* InitplanParameters::replace_pending_parameters(Node* expression) {
  if (!IsA(expression, Param)) {
    return transform_children(expression,
                              [&](Node* child) { return replace_pending_parameters(child); });
  }
  const EState& executor = scan_.get_executor();
  const Param& parameter = *as<Param>(expression);
  if (parameter.paramkind != PARAM_EXEC ||
      executor.es_param_exec_vals[parameter.paramid].execPlan == nullptr) {
    return expression;
  }
  if (list_ == nullptr) {
    const MemoryContextScope scope(executor.es_query_cxt);
    list_ = call_postgres([] { return makeParamList(0); });
    list_->paramFetch = fetch_parameter;
    list_->paramFetchArg = this;
    list_->numParams =
        count_statement_parameters() + list_length(executor.es_plannedstmt->paramExecTypes);
  }
  return call_postgres([&] { return make_subquery(parameter); });
}

ParamListInfo InitplanParameters::get_parameter_list() const {
  return list_ != nullptr ? list_ : scan_.get_executor().es_param_list_info;
}

}  // namespace mpp
