#include "coordinator/query/view_definition/view_refusal.h"

extern "C" {
#include "nodes/plannodes.h"
#include "optimizer/optimizer.h"
#include "utils/ruleutils.h"
}

namespace mpp {
namespace {

const char* deparse_view_expression(Query* query, Node* expression) {
  expression =
      call_postgres([&] { return copy_node(flatten_group_exprs(nullptr, query, expression)); });
  // The deparser's context for plans has no column names of joins.
  visit_descendants(expression, [](Node* node, Index) {
    if (IsA(node, Var)) as<Var>(node)->varnosyn = 0;
  });
  return call_postgres([&] {
    PlannedStmt* statement = makeNode(PlannedStmt);
    statement->rtable = query->rtable;
    Bitmapset* indexes = nullptr;
    foreach_node(RangeTblEntry, entry, query->rtable) {
      if (entry->rtekind == RTE_RELATION)
        indexes = bms_add_member(indexes, foreach_current_index(entry) + 1);
    }
    List* context = deparse_context_for_plan_tree(
        statement, select_rtable_names_for_explain(query->rtable, indexes));
    return deparse_expression(expression, context, /*forceprefix=*/true, /*showimplicit=*/false);
  });
}

}  // namespace

UnsupportedView::UnsupportedView(std::string_view feature, std::string_view hint)
    : UnsupportedQuery("") {
  Error::operator=({sqlstate::kFeatureNotSupported,
                    fmt::format("an incremental view cannot have {}", feature), "",
                    std::string(hint)});
}

void refuse_view_expression(Query* query, Node* expression, std::string_view feature,
                            std::string_view hint) {
  throw UnsupportedView(fmt::format("{}: {}", feature, deparse_view_expression(query, expression)),
                        hint);
}

}  // namespace mpp
