#include "coordinator/query/executor/fetch_projection.h"

#include "coordinator/query/binder/constant_folder.h"

extern "C" {
#include "executor/executor.h"
#include "utils/expandeddatum.h"
#include "utils/lsyscache.h"
}

namespace mpp {

FetchProjection::FetchProjection(const DeferredColumns& columns, ScanState& scan)
    : fetch_context_(call_postgres([&] { return CreateExprContext(scan.ps.state); })),
      row_context_(call_postgres([&] { return CreateExprContext(scan.ps.state); })) {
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
  if (!is_foldable(node)) {
    return transform_children(node, [&](Node* child) { return extract_stable_parts(child); });
  }
  stable_parts_.push_back({call_postgres([&] {
    return ExecInitExprWithParams(as<Expr>(node), fetch_context_->ecxt_param_list_info);
  })});
  return call_postgres([&] {
    Param* parameter = makeNode(Param);
    parameter->paramkind = PARAM_EXTERN;
    parameter->paramid = static_cast<int>(stable_parts_.size());
    parameter->paramtype = stable_parts_.back().result.ptype = exprType(node);
    parameter->paramtypmod = exprTypmod(node);
    parameter->paramcollid = exprCollation(node);
    return as_node(parameter);
  });
}

ParamExternData* FetchProjection::fetch_parameter(ParamListInfo parameters, int number,
                                                  bool /*is_speculative*/,
                                                  ParamExternData* /*workspace*/) {
  FetchProjection& projection = *as<FetchProjection>(parameters->paramFetchArg);
  StablePart& part = projection.stable_parts_[number - 1];
  ParamExternData& result = part.result;
  if (!part.is_evaluated) {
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
}

void FetchProjection::project_row() {
  call_postgres([&] {
    ResetExprContext(row_context_);
    ExecProject(projection_);
  });
}

}  // namespace mpp
