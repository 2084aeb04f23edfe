#include "coordinator/analysis/function_properties.h"
#include "coordinator/query/binder/binder.h"
#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/binder/implied_order.h"
#include "postgres/datum_conversion.h"

extern "C" {
#include "parser/parse_relation.h"
#include "rewrite/rewriteManip.h"
}

namespace mpp {
namespace {

// Returns a Var for each column of `entry`, as range table entry 1, and null for a dropped one.
List* expand_columns(RangeTblEntry* entry) {
  return call_postgres([&] {
    List* variables = NIL;
    expandRTE(entry, 1, 0, VAR_RETURNING_DEFAULT, -1, true, nullptr, &variables);
    return variables;
  });
}

Query* make_source_query(RangeTblEntry* entry, RTEPermissionInfo* permission) {
  List* columns = expand_columns(entry);
  return call_postgres([&] {
    List* targets = NIL;
    foreach_ptr(Node, column, columns) {
      if (IsA(column, Var)) targets = lappend(targets, column);
    }
    Query* query = make_single_entry_query(copy_node(entry), copy_node(permission), targets);
    query->hasSubLinks = true;
    return query;
  });
}

// Returns a SELECT of all columns of range table entry `index` of `parent`.
Query* make_entry_query(Query* parent, int index) {
  auto* entry = list_nth_node(RangeTblEntry, parent->rtable, index - 1);
  RTEPermissionInfo* permission = nullptr;
  if (entry->perminfoindex != 0) {
    permission = list_nth_node(RTEPermissionInfo, parent->rteperminfos,
                               static_cast<int>(entry->perminfoindex - 1));
  }
  Query* query = make_source_query(entry, permission);
  auto* copy = linitial_node(RangeTblEntry, query->rtable);
  if (entry->rtekind == RTE_RELATION) {
    call_postgres([&] { ChangeVarNodes(as_node(copy->securityQuals), index, 1, 0); });
  }
  // The entry's WHERE conjuncts are copied into the source. They let PostgreSQL use its indexes,
  // and may guard an expression of the entry or a function that is attached to it. The engine
  // applies them again.
  query->jointree->quals = copy_restrictions(parent, index);
  return query;
}

// Returns the index of the one table or subquery that the function `function_index` reads. Returns
// 0 if there is none, or if the query has no other table that could stay on the data nodes.
int find_function_input(const Query& query, int function_index) {
  const auto* function = list_nth_node(RangeTblEntry, query.rtable, function_index - 1);
  if (function->rtekind != RTE_FUNCTION || is_unnested_function(function)) return 0;
  int input_index = 0;
  const bool has_other_input = has_descendant(function->functions, [&](Node* node, Index) {
    if (!IsA(node, Var)) return IsA(node, SubLink);
    if (input_index == 0) input_index = as<Var>(node)->varno;
    return as<Var>(node)->varlevelsup != 0 || as<Var>(node)->varno != input_index;
  });
  if (has_other_input || input_index == 0 ||
      analyze_expression(function->functions).is_volatile()) {
    return 0;
  }
  auto* input = list_nth_node(RangeTblEntry, query.rtable, input_index - 1);
  const bool is_self_contained = input->rtekind == RTE_RELATION ? input->tablesample == nullptr
                                                                : input->rtekind == RTE_SUBQUERY &&
                                                                      !has_outer_reference(input);
  foreach_node(RangeTblEntry, entry, query.rtable) {
    const bool is_table = entry->rtekind == RTE_RELATION || entry->rtekind == RTE_SUBQUERY ||
                          entry->rtekind == RTE_CTE;
    if (is_self_contained && is_table && entry != input) return input_index;
  }
  return 0;
}

// Adds `function` and its columns to `query`, a result of make_entry_query().
void join_function(Query* query, RangeTblEntry* function, const AttachedFunction& attached) {
  constexpr int kFunctionIndex = 2;
  constexpr int kJoinIndex = 3;
  List* columns = expand_columns(function);
  call_postgres([&] {
    RangeTblEntry* copy = copy_node(function);
    ChangeVarNodes(as_node(copy->functions), attached.input_index, 1, 0);
    RangeTblEntry* join_entry = makeNode(RangeTblEntry);
    join_entry->rtekind = RTE_JOIN;
    join_entry->jointype = attached.join_type;
    join_entry->eref = makeAlias("unnamed_join", NIL);
    query->rtable = lappend(lappend(query->rtable, copy), join_entry);
    JoinExpr* join = makeNode(JoinExpr);
    join->jointype = attached.join_type;
    join->larg = as_node(linitial(query->jointree->fromlist));
    join->rarg = make_table_reference(kFunctionIndex);
    join->rtindex = kJoinIndex;
    query->jointree->fromlist = lappend(NIL, join);
    foreach_ptr(Var, column, columns) {
      if (!IsA(column, Var)) continue;
      column->varnosyn = column->varno = kFunctionIndex;
      if (attached.join_type == JOIN_LEFT) column->varnullingrels = bms_make_singleton(kJoinIndex);
      const auto number = static_cast<AttrNumber>(list_length(query->targetList) + 1);
      query->targetList =
          lappend(query->targetList, makeTargetEntry(as<Expr>(column), number, nullptr, false));
    }
  });
}

}  // namespace

bool reads_foreign_table(const PlannedStmt& statement) {
  foreach_node(RangeTblEntry, entry, statement.rtable) {
    if (entry->relkind == RELKIND_FOREIGN_TABLE) return true;
  }
  return false;
}

bool is_preserved(Node* item, int index) {
  if (IsA(item, RangeTblRef)) return as<RangeTblRef>(item)->rtindex == index;
  if (IsA(item, FromExpr)) {
    foreach_ptr(Node, child, as<FromExpr>(item)->fromlist) {
      if (is_preserved(child, index)) return true;
    }
    return false;
  }
  const auto* join = as<JoinExpr>(item);
  const bool is_inner = join->jointype == JOIN_INNER;
  return ((is_inner || join->jointype == JOIN_LEFT) && is_preserved(join->larg, index)) ||
         ((is_inner || join->jointype == JOIN_RIGHT) && is_preserved(join->rarg, index));
}

List* list_restrictions(Query* query, int index) {
  if (!is_preserved(as_node(query->jointree), index)) return NIL;
  List* restrictions = NIL;
  List* conjuncts =
      call_postgres([&] { return make_ands_implicit(as<Expr>(query->jointree->quals)); });
  foreach_ptr(Node, conjunct, conjuncts) {
    if (has_descendant(conjunct, [&](Node* node, Index) {
          if (!IsA(node, Var)) return !is_scalar_operation(node);
          return as<Var>(node)->varno != index || as<Var>(node)->varlevelsup != 0;
        })) {
      continue;
    }
    if (analyze_expression(conjunct).is_volatile()) continue;
    restrictions = call_postgres([&] { return lappend(restrictions, conjunct); });
  }
  return restrictions;
}

Node* copy_restrictions(Query* query, int index) {
  List* restrictions = list_restrictions(query, index);
  if (restrictions == NIL) return nullptr;
  return call_postgres([&] {
    Node* copy = as_node(make_ands_explicit(copy_node(restrictions)));
    ChangeVarNodes(copy, index, 1, 0);
    return copy;
  });
}

// A plan holds a copy of the Query, so a position identifies a node where a pointer would not.
int Binder::get_node_number(void* identity) {
  if (node_numbers_.empty()) {
    visit_numbered_nodes(root_,
                         [&](Node* node, int number) { node_numbers_.try_emplace(node, number); });
  }
  const auto entry = node_numbers_.find(identity);
  return entry == node_numbers_.end() ? -1 : entry->second;
}

std::optional<size_t> Binder::find_postgres_source(void* identity) {
  if (postgres_sources_.empty()) return std::nullopt;
  const auto source =
      std::ranges::find(postgres_sources_, get_node_number(identity), &PostgresSource::node_number);
  if (source == postgres_sources_.end()) return std::nullopt;
  return source - postgres_sources_.begin();
}

size_t Binder::add_postgres_source(void* identity, Query* query) {
  PostgresSource source{get_node_number(identity), NIL, query};
  if (!is_analyzing() || source.node_number < 0) {
    throw UnsupportedQuery(
        "a coordinator table in a subquery that is an argument of a SQL function");
  }
  // The engine reads a source whether or not the query needs its rows, and may read it again.
  if (const char* name = find_side_effect(as_node(query))) {
    throw UnsupportedQuery(fmt::format("volatile function {}", name));
  }
  if (has_locking_clause(query)) throw UnsupportedQuery("a locking clause");
  const int first_width = list_length(expand_columns(linitial_node(RangeTblEntry, query->rtable)));
  foreach_node(TargetEntry, target, query->targetList) {
    const auto* column = as<Var>(target->expr);
    const int number = column->varattno + (column->varno == 1 ? 0 : first_width);
    source.attribute_numbers =
        call_postgres([&] { return lappend_int(source.attribute_numbers, number); });
  }
  postgres_sources_.push_back(source);
  return postgres_sources_.size() - 1;
}

size_t Binder::add_entry_source(int index, Scope& scope) {
  auto* entry = list_nth_node(RangeTblEntry, scope.query->rtable, index - 1);
  Query* query = make_entry_query(scope.query, index);
  if (entry->rtekind == RTE_RELATION ? has_outer_reference(query) : has_outer_reference(entry)) {
    throw UnsupportedQuery("a LATERAL or correlated function in FROM");
  }
  return add_postgres_source(entry, query);
}

std::optional<size_t> Binder::add_cte_source(CommonTableExpr* cte, RangeTblEntry* entry) {
  Query* query = make_source_query(entry, nullptr);
  linitial_node(RangeTblEntry, query->rtable)->ctelevelsup = 0;
  query->cteList = call_postgres([&] { return lappend(NIL, copy_node(cte)); });
  query->hasRecursive = cte->cterecursive;
  const bool uses_other_cte = has_descendant(query, [&](Node* node, Index depth) {
    const auto* reference = as<RangeTblEntry>(node);
    return IsA(node, RangeTblEntry) && reference->rtekind == RTE_CTE &&
           reference->ctelevelsup + 1 == depth &&
           std::string_view(reference->ctename) != cte->ctename;
  });
  if (uses_other_cte || has_outer_reference(cte->ctequery) != cte->cterecursive ||
      has_outer_reference(query)) {
    return std::nullopt;
  }
  return add_postgres_source(cte, query);
}

void Binder::attach_function(Node* left_item, Node* right_item, JoinType join_type, Scope& scope) {
  if (!IsA(right_item, RangeTblRef)) return;
  const int function_index = as<RangeTblRef>(right_item)->rtindex;
  const int input_index = find_function_input(*scope.query, function_index);
  // An outer join between the two would pass NULL rows to the function.
  if (input_index == 0 || !is_preserved(left_item, input_index) ||
      std::ranges::count(scope.attached_functions, input_index, &AttachedFunction::input_index)) {
    return;
  }
  scope.attached_functions.push_back({input_index, function_index, join_type});
}

PlanNode Binder::bind_attached_function(AttachedFunction attached, Scope& scope) {
  auto* input = list_nth_node(RangeTblEntry, scope.query->rtable, attached.input_index - 1);
  auto* function = list_nth_node(RangeTblEntry, scope.query->rtable, attached.function_index - 1);
  std::optional<size_t> source_index = find_postgres_source(function);
  if (!source_index) {
    Query* query = make_entry_query(scope.query, attached.input_index);
    join_function(query, function, attached);
    source_index = add_postgres_source(function, query);
  }
  BoundSelect select = bind_postgres_source(*source_index, input, input, function);
  const int input_width = list_length(expand_columns(input));
  for (int number = 1; number <= std::ssize(select.columns); ++number) {
    if (select.columns[number - 1] == kUnboundColumn) continue;
    const auto key = number <= input_width
                         ? std::pair(attached.input_index, number)
                         : std::pair(attached.function_index, number - input_width);
    scope.columns[key] = select.columns[number - 1];
  }
  return std::move(select.node);
}

BoundSelect Binder::bind_postgres_source(size_t source_index, void* definition,
                                         RangeTblEntry* entry, RangeTblEntry* function_entry) {
  List* columns = expand_columns(entry);
  const int entry_width = list_length(columns);
  if (function_entry != nullptr) {
    List* function_columns = expand_columns(function_entry);
    columns = call_postgres([&] { return list_concat(columns, function_columns); });
  }
  BoundSelect select{.columns = std::vector<ColumnId>(list_length(columns), kUnboundColumn)};
  PostgresScanOperator scan{static_cast<uint32_t>(source_index)};
  foreach_int(attribute_number, postgres_sources_[source_index].attribute_numbers) {
    const auto* column = list_nth_node(Var, columns, attribute_number - 1);
    const Alias* names = (attribute_number <= entry_width ? entry : function_entry)->eref;
    scan.columns.push_back(add_column(get_engine_type(column->vartype, column->vartypmod),
                                      names->aliasname,
                                      column->varattno <= list_length(names->colnames)
                                          ? strVal(list_nth(names->colnames, column->varattno - 1))
                                          : "?"));
    select.columns[attribute_number - 1] = scan.columns.back();
  }
  select.node = {std::move(scan)};
  if (!is_analyzing()) select.node.estimated_row_count = source_row_counts_[source_index];
  // With a key for its order, the source is like a subquery that the engine sorts.
  if (has_descendant(definition, [](Node* node, Index) {
        return IsA(node, Query) &&
               (as<Query>(node)->sortClause != NIL || as<Query>(node)->hasWindowFuncs);
      })) {
    const std::vector<SortKey> order = define_row_order(plan_, select.node, OrderLevel::kSources);
    restore_order(select.node, order);
  }
  return select;
}

}  // namespace mpp
