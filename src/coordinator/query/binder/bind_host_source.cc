#include "coordinator/query/binder/binder.h"
#include "host/datum_conversion.h"

extern "C" {
#include "optimizer/optimizer.h"
#include "parser/parse_relation.h"
#include "rewrite/rewriteManip.h"
}

namespace mpp {
namespace {

// Returns a Var for each column of `entry`, as range table entry 1, and null for a dropped one.
List* expand_columns(RangeTblEntry* entry) {
  return call_host([&] {
    List* variables = NIL;
    expandRTE(entry, 1, 0, VAR_RETURNING_DEFAULT, -1, true, nullptr, &variables);
    return variables;
  });
}

Query* make_source_query(RangeTblEntry* entry, RTEPermissionInfo* permission) {
  List* columns = expand_columns(entry);
  return call_host([&] {
    List* targets = NIL;
    foreach_ptr(Node, column, columns) {
      if (IsA(column, Var)) targets = lappend(targets, column);
    }
    Query* query = make_single_entry_query(copy_node(entry), copy_node(permission), targets);
    query->hasSubLinks = true;
    return query;
  });
}

// Returns whether no outer join can add NULL rows for range table entry `index` of `item`.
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

}  // namespace

Node* copy_restrictions(Query* query, int index) {
  if (!is_preserved(as_node(query->jointree), index)) return nullptr;
  List* restrictions = NIL;
  List* conjuncts = call_host([&] { return make_ands_implicit(as<Expr>(query->jointree->quals)); });
  foreach_ptr(Node, conjunct, conjuncts) {
    if (has_descendant(conjunct, [&](Node* node, Index) {
          return IsA(node, SubLink) || (IsA(node, Var) && (as<Var>(node)->varno != index ||
                                                           as<Var>(node)->varlevelsup != 0));
        })) {
      continue;
    }
    call_host([&] {
      if (contain_volatile_functions(conjunct)) return;
      Node* copy = copy_node(conjunct);
      ChangeVarNodes(copy, index, 1, 0);
      restrictions = lappend(restrictions, copy);
    });
  }
  if (restrictions == NIL) return nullptr;
  return as_node(call_host([&] { return make_ands_explicit(restrictions); }));
}

// A plan holds a copy of the Query, so a position identifies a node where a pointer would not.
int Binder::get_node_number(void* identity) {
  if (node_numbers_.empty()) {
    int node_count = 0;
    visit_descendants(root_, [&](Node* node, Index) {
      if (IsA(node, RangeTblEntry) || IsA(node, CommonTableExpr)) {
        node_numbers_.try_emplace(node, node_count++);
      }
    });
  }
  const auto entry = node_numbers_.find(identity);
  return entry == node_numbers_.end() ? -1 : entry->second;
}

std::optional<size_t> Binder::find_host_source(void* identity) {
  if (host_sources_.empty()) return std::nullopt;
  const auto source =
      std::ranges::find(host_sources_, get_node_number(identity), &HostSource::node_number);
  if (source == host_sources_.end()) return std::nullopt;
  return source - host_sources_.begin();
}

size_t Binder::add_host_source(void* identity, Query* query) {
  HostSource source{get_node_number(identity), NIL, query};
  if (!is_analyzing() || source.node_number < 0) {
    throw UnsupportedQuery(
        "a coordinator table in a subquery that is an argument of a SQL function");
  }
  foreach_node(TargetEntry, target, query->targetList) {
    source.attribute_numbers = call_host(
        [&] { return lappend_int(source.attribute_numbers, as<Var>(target->expr)->varattno); });
  }
  host_sources_.push_back(source);
  return host_sources_.size() - 1;
}

size_t Binder::add_entry_source(int index, Scope& scope) {
  auto* entry = list_nth_node(RangeTblEntry, scope.query->rtable, index - 1);
  RTEPermissionInfo* permission = nullptr;
  if (entry->perminfoindex != 0) {
    permission = list_nth_node(RTEPermissionInfo, scope.query->rteperminfos,
                               static_cast<int>(entry->perminfoindex - 1));
  }
  Query* query = make_source_query(entry, permission);
  auto* copy = linitial_node(RangeTblEntry, query->rtable);
  if (entry->rtekind == RTE_RELATION) {
    call_host([&] { ChangeVarNodes(as_node(copy->securityQuals), index, 1, 0); });
    // They let the host use its indexes; the engine applies them again.
    query->jointree->quals = copy_restrictions(scope.query, index);
  }
  if (entry->rtekind == RTE_RELATION ? has_outer_reference(query) : has_outer_reference(entry)) {
    throw UnsupportedQuery("a LATERAL or correlated function in FROM");
  }
  return add_host_source(entry, query);
}

std::optional<size_t> Binder::add_cte_source(CommonTableExpr* cte, RangeTblEntry* entry) {
  Query* query = make_source_query(entry, nullptr);
  linitial_node(RangeTblEntry, query->rtable)->ctelevelsup = 0;
  query->cteList = call_host([&] { return lappend(NIL, copy_node(cte)); });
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
  return add_host_source(cte, query);
}

BoundSelect Binder::bind_host_source(size_t source_index, RangeTblEntry* entry) {
  List* columns = expand_columns(entry);
  BoundSelect select{.columns = std::vector<ColumnId>(list_length(columns), kUnboundColumn)};
  ExternalScanOperator scan{static_cast<uint32_t>(source_index)};
  foreach_int(attribute_number, host_sources_[source_index].attribute_numbers) {
    const auto* column = list_nth_node(Var, columns, attribute_number - 1);
    scan.columns.push_back(
        add_column(get_engine_type(column->vartype, column->vartypmod), entry->eref->aliasname,
                   attribute_number <= list_length(entry->eref->colnames)
                       ? strVal(list_nth(entry->eref->colnames, attribute_number - 1))
                       : "?"));
    select.columns[attribute_number - 1] = scan.columns.back();
  }
  select.node = {std::move(scan)};
  return select;
}

}  // namespace mpp
