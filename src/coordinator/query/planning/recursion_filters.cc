#include "coordinator/query/planning/recursion_filters.h"

#include "coordinator/query/binder/table_statistics.h"
#include "coordinator/query/planning/distributed_subplan.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "catalog/pg_type.h"
#include "optimizer/optimizer.h"
#include "parser/parse_relation.h"
#include "parser/parsetree.h"
#include "rewrite/rewriteManip.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// A step with more keys gets all rows. Keys of a variable length have a tenth of that limit.
constexpr int64 kMaxKeyCount = 100'000;

int min_table_row_count = 100'000;

// A Query whose range table entry `index` is the working table.
struct Step {
  Query* query;
  int index;
};

RangeTblEntry* get_entry(const Step& step) { return rt_fetch(step.index, step.query->rtable); }

// Returns the range table index if `operand` is a column of the step, and else 0.
int get_table_index(Node* operand) {
  if (IsA(operand, RelabelType)) operand = as_node(as<RelabelType>(operand)->arg);
  const auto* column = as<Var>(operand);
  return IsA(operand, Var) && column->varlevelsup == 0 && column->varattno > 0 ? column->varno : 0;
}

bool is_large_table(RangeTblEntry* entry) {
  if (entry->rtekind != RTE_RELATION || !reads_distributed_table(entry)) return false;
  return entry->relkind == RELKIND_PARTITIONED_TABLE ||
         call_cpp([&] { return estimate_table_rows(OpenRelation(entry->relid).get()); }) >=
             min_table_row_count;
}

// The working table permits only one scan, so the step and its filters read a copy.
void materialize_working_table(const Step& step) {
  RangeTblEntry* entry = get_entry(step);
  if (!entry->self_reference) return;
  RangeTblEntry* original = copy_node(entry);
  ++original->ctelevelsup;
  List* columns = NIL;
  expandRTE(original, 1, 0, VAR_RETURNING_DEFAULT, -1, false, nullptr, &columns);
  CommonTableExpr* cte = makeNode(CommonTableExpr);
  cte->ctename = pstrdup("working_table");
  cte->ctematerialized = CTEMaterializeAlways;
  cte->ctequery = as_node(make_single_entry_query(original, nullptr, columns));
  cte->cterefcount = 2;
  cte->ctecolnames = entry->eref->colnames;
  cte->ctecoltypes = entry->coltypes;
  cte->ctecoltypmods = entry->coltypmods;
  cte->ctecolcollations = entry->colcollations;
  step.query->cteList = lappend(step.query->cteList, cte);
  step.query->hasSubLinks = true;
  entry->ctename = cte->ctename;
  entry->ctelevelsup = 0;
  entry->self_reference = false;
}

// Returns a sublink for the values of `key` in the working table.
SubLink* make_key_sublink(const Step& step, Node* key, SubLinkType type) {
  RangeTblEntry* entry = copy_node(get_entry(step));
  entry->ctelevelsup = 1;
  key = copy_node(key);
  auto* column = as<Var>(IsA(key, RelabelType) ? as_node(as<RelabelType>(key)->arg) : key);
  column->varnosyn = column->varno = 1;
  column->varattnosyn = column->varattno;
  column->varnullingrels = nullptr;
  Query* query = make_single_entry_query(entry, nullptr, lappend(NIL, key));
  auto* limit = as<Const>(make_zero_offset());
  limit->constvalue = Int64GetDatum(kMaxKeyCount / (get_typlen(exprType(key)) < 0 ? 10 : 1));
  (type == EXISTS_SUBLINK ? query->limitOffset : query->limitCount) = as_node(limit);
  SubLink* sublink = makeNode(SubLink);
  sublink->subLinkType = type;
  sublink->subselect = as_node(query);
  sublink->location = -1;
  return sublink;
}

// Returns a condition that follows from `conjunct`, or null:
// EXISTS (SELECT key ... OFFSET n) OR column = ANY (ARRAY(SELECT key ... LIMIT n)).
Node* make_key_filter(const Step& step, Node* conjunct) {
  const auto* equality = as<OpExpr>(conjunct);
  if (!IsA(conjunct, OpExpr) || list_length(equality->args) != 2) return nullptr;
  Node* column = as_node(linitial(equality->args));
  Node* key = as_node(lsecond(equality->args));
  Oid operator_oid = equality->opno;
  if (get_table_index(column) == step.index) {
    std::swap(column, key);
    operator_oid = get_commutator(operator_oid);
  }
  if (get_table_index(key) != step.index || get_table_index(column) == 0 ||
      !OidIsValid(operator_oid) || operator_oid >= FirstNormalObjectId ||
      !op_hashjoinable(operator_oid, exprType(column)) ||
      !OidIsValid(get_array_type(exprType(key))) || type_is_rowtype(exprType(key)) ||
      !is_large_table(rt_fetch(get_table_index(column), step.query->rtable)))
    return nullptr;
  materialize_working_table(step);
  ScalarArrayOpExpr* search = makeNode(ScalarArrayOpExpr);
  search->opno = operator_oid;
  search->opfuncid = get_opcode(operator_oid);
  search->useOr = true;
  search->inputcollid = equality->inputcollid;
  search->args =
      lappend(lappend(NIL, copy_node(column)), make_key_sublink(step, key, ARRAY_SUBLINK));
  search->location = -1;
  return as_node(
      make_orclause(lappend(lappend(NIL, make_key_sublink(step, key, EXISTS_SUBLINK)), search)));
}

Node* extend_condition(const Step& step, Node* condition) {
  List* conjuncts = make_ands_implicit(as<Expr>(condition));
  foreach_ptr(Node, conjunct, conjuncts) {
    if (Node* filter = make_key_filter(step, conjunct))
      condition = make_and_qual(condition, filter);
  }
  return condition;
}

void extend_join_tree(const Step& step, Node* item) {
  check_stack_depth();
  if (IsA(item, FromExpr)) {
    auto* from = as<FromExpr>(item);
    foreach_ptr(Node, child, from->fromlist) extend_join_tree(step, child);
    from->quals = extend_condition(step, from->quals);
  } else if (IsA(item, JoinExpr)) {
    auto* join = as<JoinExpr>(item);
    extend_join_tree(step, join->larg);
    extend_join_tree(step, join->rarg);
    if (join->jointype != JOIN_FULL) join->quals = extend_condition(step, join->quals);
  }
}

bool extend_steps(Node* node, void* /*context*/) {
  if (node == nullptr) return false;
  if (!IsA(node, Query)) return expression_tree_walker_impl(node, extend_steps, nullptr);
  auto* query = as<Query>(node);
  query_tree_walker_impl(query, extend_steps, nullptr, QTW_IGNORE_JOINALIASES);
  foreach_node(RangeTblEntry, entry, query->rtable) {
    if (entry->rtekind == RTE_CTE && entry->self_reference && query->cteList == NIL)
      extend_join_tree({query, foreach_current_index(entry) + 1}, as_node(query->jointree));
  }
  return false;
}

}  // namespace

void define_recursion_settings() {
  DefineCustomIntVariable("mpp.recursion_filter_rows",
                          "Minimum size of a table that the data nodes filter by the keys of each "
                          "step of a recursive CTE.",
                          "-1 turns those filters off.", &min_table_row_count, min_table_row_count,
                          -1, INT_MAX, PGC_USERSET, GUC_EXPLAIN, nullptr, nullptr, nullptr);
}

void add_recursion_filters(Query* statement) {
  if (min_table_row_count >= 0) extend_steps(as_node(statement), nullptr);
}

}  // namespace mpp
