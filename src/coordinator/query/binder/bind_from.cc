#include <set>

#include "coordinator/query/binder/binder.h"
#include "coordinator/query/binder/decorrelation.h"
#include "coordinator/query/binder/implied_order.h"
#include "coordinator/query/binder/plan_copy.h"
#include "coordinator/query/binder/repeatable_order.h"
#include "coordinator/query/binder/volatile_filters.h"
#include "postgres/datum_conversion.h"

extern "C" {
#include "catalog/pg_type.h"
#include "optimizer/prep.h"
}

namespace mpp {
namespace {

RangeTblEntry* get_entry(const Scope& scope, int index) {
  return list_nth_node(RangeTblEntry, scope.query->rtable, index - 1);
}

bool has_lateral_entry(Node* item, const Scope& scope) {
  if (IsA(item, RangeTblRef)) {
    // The rewriter does not mark the VALUES of a rule's action that refer to OLD or NEW.
    const RangeTblEntry* entry = get_entry(scope, as<RangeTblRef>(item)->rtindex);
    return entry->lateral || entry->rtekind == RTE_VALUES;
  }
  return !IsA(item, JoinExpr) || has_lateral_entry(as<JoinExpr>(item)->larg, scope) ||
         has_lateral_entry(as<JoinExpr>(item)->rarg, scope);
}

// PostgreSQL cannot evaluate such a Var; see bind_query().
bool reads_row_locator(RangeTblEntry* entry) {
  return has_descendant(entry, [](Node* node, Index) {
    return IsA(node, Var) && as<Var>(node)->varattno < 0 && as<Var>(node)->vartype == INT8OID;
  });
}

bool is_true(Node* predicate) {
  return predicate != nullptr && IsA(predicate, Const) && !as<Const>(predicate)->constisnull &&
         DatumGetBool(as<Const>(predicate)->constvalue);
}

bool reads_from_item(Node* expression, Node* item) {
  const Relids indexes = call_postgres([&] { return get_relids_in_jointree(item, true, true); });
  return has_descendant(expression, [&](Node* node, Index depth) {
    return IsA(node, Var) && as<Var>(node)->varlevelsup == depth &&
           bms_is_member(as<Var>(node)->varno, indexes);
  });
}

// Returns the part of an ON condition that decides which input a subquery can be joined with.
Node* get_subquery_context(Node* conjunct) {
  List* sublinks = NIL;
  const bool has_guard = has_descendant(conjunct, [&](Node* node, Index depth) {
    if (depth > 0) return false;
    if (IsA(node, SubLink)) sublinks = call_postgres([&] { return lappend(sublinks, node); });
    return IsA(node, CaseExpr) || IsA(node, CoalesceExpr);
  });
  return has_guard ? conjunct : as_node(sublinks);
}

// Returns the orders of FROM that the rest of `query` could lose, and that its result shows.
std::optional<OrderLevel> get_visible_order_level(const Query& query, PlanNode& rows) {
  if (query.hasAggs || query.groupClause != NIL ||
      (query.sortClause != NIL && !query.hasWindowFuncs)) {
    return std::nullopt;
  }
  foreach_node(RangeTblEntry, entry, query.rtable) {
    if (entry->lateral && entry->rtekind != RTE_FUNCTION) return OrderLevel::kJoins;
  }
  PlanNode* first_item = &rows;
  while (get_operator<JoinOperator>(*first_item) || get_operator<FilterOperator>(*first_item)) {
    first_item = &first_item->children[0];
  }
  if (can_stop_early(query) && !get_output_order(*first_item).empty()) return OrderLevel::kJoins;
  return query.hasSubLinks ? OrderLevel::kSources : OrderLevel::kSorts;
}

// Returns whether `node` has the rows of a sort, and may have more than one.
bool has_sorted_rows(PlanNode& node) {
  if (const auto* limit = get_operator<LimitOperator>(node)) {
    return limit->row_limit != 1 && has_sorted_rows(node.children[0]);
  }
  return get_operator<FilterOperator>(node) || get_operator<ProjectOperator>(node)
             ? has_sorted_rows(node.children[0])
             : get_operator<SortOperator>(node) != nullptr;
}

// Returns the keys that keep the matches of each row of `left` together, and in the order of the
// LATERAL subquery `right`, as PostgreSQL's nested loop does.
std::vector<SortKey> get_match_order(PlanNode& left, PlanNode& right, const Scope& scope) {
  const ColumnSet left_columns = get_available_columns(left);
  std::vector<SortKey> order;
  const auto append_left_column = [&](ColumnId column_id) {
    if (left_columns.contains(column_id)) append_keys(order, {{column_id}});
  };
  visit_plan(right,
             [&](PlanNode& part) { visit_column_references(part.operation, append_left_column); });
  std::ranges::for_each(list_read_columns(scope.query->targetList, scope), append_left_column);
  append_keys(order, get_output_order(right));
  return order;
}

// The engine reads a PostgreSQL source to its end, whereas PostgreSQL evaluates a recursive CTE
// only as far as `reader` needs. Returns whether a query could rely on that.
bool may_be_unbounded(const CommonTableExpr& cte, const Scope& reader) {
  for (const Scope* scope = &reader; scope != nullptr; scope = scope->parent) {
    if (can_stop_early(*scope->query)) return true;
  }
  return !has_descendant(cte.ctequery, [](Node* node, Index) {
    return IsA(node, JoinExpr) || (IsA(node, FromExpr) && as<FromExpr>(node)->quals != nullptr);
  });
}

}  // namespace

PlanNode Binder::bind_from_item(Node* item, Scope& scope) {
  const NestingGuard guard(*this);
  if (IsA(item, RangeTblRef)) {
    const int index = as<RangeTblRef>(item)->rtindex;
    PlanNode node = bind_range_entry(index, scope);
    if (contains(scope.system_attributes, std::pair(index, 0)) &&
        get_entry(scope, index)->rtekind != RTE_FUNCTION) {
      scope.columns[{index, kPresenceAttribute}] =
          project_expression(plan_, node, make_boolean(true));
    }
    return node;
  }
  if (IsA(item, JoinExpr)) return bind_join(as<JoinExpr>(item), scope);
  const auto* from = as<FromExpr>(item);
  if (list_length(from->fromlist) > kMaxNestingDepth) {
    throw UnsupportedQuery(fmt::format("more than {} FROM items", kMaxNestingDepth));
  }
  if (is_analyzing() && has_volatile_input_filter(scope.query, item)) {
    throw UnsupportedQuery("a volatile filter on an input of a join");
  }
  foreach_ptr(Node, child, from->fromlist) attach_function(item, child, JOIN_INNER, scope);
  PlanNode node = make_single_row();
  foreach_ptr(Node, child, from->fromlist) {
    PlanNode right = bind_from_item(child, scope);
    node = foreach_current_index(child) == 0
               ? std::move(right)
               : join_from_items(std::move(node), std::move(right), {}, child, scope);
  }
  scope.node = std::move(node);
  const std::optional<OrderLevel> level = get_visible_order_level(*scope.query, scope.node);
  if (level && is_order_repeatable() && scope.query->hasSubLinks) {
    List* expressions =
        call_postgres([&] { return lappend(list_copy(scope.query->targetList), from->quals); });
    preserve_loop_order(plan_, scope.node, list_read_columns(expressions, scope));
  }
  // A repeatable order includes this one, and is defined where it is needed.
  scope.row_order = level && !is_order_repeatable() ? define_row_order(plan_, scope.node, *level)
                                                    : get_output_order(scope.node);
  bind_filter(folder_.fold_predicate(from->quals), scope);
  return std::move(scope.node);
}

PlanNode Binder::join_from_items(PlanNode left, PlanNode right, JoinOperator join, Node* right_item,
                                 Scope& scope) {
  if (join.kind == JoinKind::kFull || !has_lateral_entry(right_item, scope)) {
    return make_node(std::move(join), std::move(left), std::move(right));
  }
  const bool is_correlated = !get_operator<UnnestOperator>(right) && !is_self_contained(right);
  // The join may copy `left`, and the optimizer would not move WHERE into that copy.
  if (is_correlated) apply_restrictions(left, scope);
  // A repeatable order includes this one.
  const std::vector<SortKey> match_order =
      is_correlated && !is_order_repeatable() && has_sorted_rows(right)
          ? get_match_order(left, right, scope)
          : std::vector<SortKey>{};
  join_dependent_plan(plan_, left, std::move(right), std::move(join));
  if (!match_order.empty()) {
    std::vector<SortKey> order = define_row_order(plan_, left, OrderLevel::kJoins);
    append_keys(order, match_order);
    restore_order(left, order);
  }
  return left;
}

void Binder::apply_restrictions(PlanNode& node, Scope& scope) {
  const ColumnSet columns = get_available_columns(node);
  std::set<int> indexes;
  for (const auto& [variable, column_id] : scope.columns) {
    if (columns.contains(column_id)) indexes.insert(variable.first);
  }
  for (const int index : indexes) {
    List* conjuncts = as<List>(folder_.fold_expression(list_restrictions(scope.query, index)));
    node = add_filter(std::move(node), bind_expressions(conjuncts, scope));
  }
}

PlanNode Binder::bind_join(JoinExpr* join, Scope& scope) {
  Node* items[] = {join->larg, join->rarg};
  if (join->jointype == JOIN_RIGHT) std::swap(items[0], items[1]);
  if (join->jointype == JOIN_INNER || (join->jointype == JOIN_LEFT && is_true(join->quals))) {
    attach_function(join->larg, join->rarg, join->jointype, scope);
  }
  PlanNode inputs[] = {bind_from_item(items[0], scope), bind_from_item(items[1], scope)};
  List* conjuncts = folder_.fold_predicate(join->quals);
  if (join->jointype == JOIN_INNER) {
    scope.node = join_from_items(std::move(inputs[0]), std::move(inputs[1]), {}, items[1], scope);
    bind_filter(conjuncts, scope);
    return std::move(scope.node);
  }
  JoinOperator operation{.kind = join->jointype == JOIN_FULL ? JoinKind::kFull : JoinKind::kLeft};
  foreach_ptr(Node, conjunct, conjuncts) {
    size_t side = 1;
    if (scope.query->hasSubLinks && has_sublink(conjunct)) {
      Node* context = get_subquery_context(conjunct);
      if (reads_from_item(context, items[0])) side = 0;
      if (side == 0 && reads_from_item(context, items[1])) {
        throw UnsupportedQuery("a subquery that refers to both inputs of an outer join");
      }
    }
    scope.node = std::move(inputs[side]);
    operation.conditions.push_back(bind_filter_condition(conjunct, scope));
    inputs[side] = std::move(scope.node);
  }
  return join_from_items(std::move(inputs[0]), std::move(inputs[1]), std::move(operation), items[1],
                         scope);
}

PlanNode Binder::bind_range_entry(int index, Scope& scope) {
  for (const AttachedFunction attached : scope.attached_functions) {
    if (attached.input_index == index) return bind_attached_function(attached, scope);
    if (attached.function_index == index) return make_single_row();
  }
  RangeTblEntry* entry = get_entry(scope, index);
  std::optional<size_t> source_index = find_postgres_source(entry);
  const size_t first_table_index = bound_.tables.size();
  BoundSelect select;
  if (!source_index) {
    try {
      switch (entry->rtekind) {
        case RTE_RELATION:
          if (std::optional<PlanNode> scan = bind_relation(index, scope)) return std::move(*scan);
          source_index = add_entry_source(index, scope);
          break;
        case RTE_SUBQUERY:
          select = bind_select(entry->subquery, &scope);
          break;
        case RTE_VALUES:
          select = bind_values(entry, scope);
          break;
        case RTE_CTE:
          select = bind_cte(entry, scope);
          break;
        case RTE_RESULT:
          return make_single_row();
        default:
          if (is_unnested_function(entry)) {
            select = bind_function_entry(entry, scope);
            break;
          }
          source_index = add_entry_source(index, scope);
      }
    } catch (const UnsupportedQuery&) {
      if (!is_analyzing() || (entry->rtekind != RTE_SUBQUERY && entry->rtekind != RTE_VALUES) ||
          has_outer_reference(entry) || reads_row_locator(entry)) {
        throw;
      }
      source_index = add_entry_source(index, scope);
    }
  }
  if (source_index) select = bind_postgres_source(*source_index, entry, entry);
  for (size_t position = 0; position < select.columns.size(); ++position) {
    if (select.columns[position] == kUnboundColumn) continue;
    scope.columns[{index, position + 1}] = select.columns[position];
  }
  if (entry->security_barrier) {
    bound_.has_security_barrier_view = true;
    for (BoundTable& table : std::span(bound_.tables).subspan(first_table_index))
      table.barrier_view_oid = table.barrier_view_oid.value_or(entry->relid);
    add_barrier(select.node);
  }
  return std::move(select.node);
}

BoundSelect Binder::bind_values(RangeTblEntry* entry, Scope& scope) {
  if (has_sublink(entry->values_lists)) throw UnsupportedQuery("a subquery in VALUES");
  BoundSelect select;
  foreach_oid(type_oid, entry->coltypes) {
    const int position = foreach_current_index(type_oid);
    select.columns.push_back(
        add_column(get_engine_type(type_oid, list_nth_int(entry->coltypmods, position)),
                   entry->eref->aliasname, strVal(list_nth(entry->eref->colnames, position))));
  }
  // Each run of constant rows is one branch, and so is each computed row.
  AppendOperator append{select.columns};
  std::vector<PlanNode> branches;
  const auto add_branch_columns = [&] {
    std::vector<ColumnId>& columns = append.child_columns.emplace_back();
    for (const ColumnId column_id : select.columns) {
      columns.push_back(plan_.add_column(plan_.column_types[column_id]));
    }
    return columns;
  };
  foreach_ptr(List, row, entry->values_lists) {
    std::vector<Expression> fields =
        bind_expressions(as<List>(folder_.fold_expression(row)), scope);
    if (std::ranges::all_of(fields, [](const Expression& field) {
          return field.kind == ExpressionKind::kConstant;
        })) {
      if (branches.empty() || !get_operator<ValuesOperator>(branches.back())) {
        branches.push_back({ValuesOperator{add_branch_columns()}});
      }
      auto& constants = get_operator<ValuesOperator>(branches.back())->rows.emplace_back();
      for (Expression& field : fields) constants.push_back(std::move(field.value));
      continue;
    }
    std::vector<NamedExpression> projection;
    for (const ColumnId column_id : add_branch_columns()) {
      projection.push_back({column_id, std::move(fields[projection.size()])});
    }
    branches.push_back(add_projection(make_single_row(), std::move(projection)));
  }
  if (auto* values = get_operator<ValuesOperator>(branches[0]);
      values != nullptr && branches.size() == 1) {
    select.node = {ValuesOperator{select.columns, std::move(values->rows)}};
  } else {
    select.node = {std::move(append), std::move(branches)};
  }
  return select;
}

// Each reference has its own copy of the CTE, so that it can take its own filters; the optimizer
// shares the parts that remain equal. A CTE whose copies could have different rows becomes a shared
// plan here, or else a PostgreSQL source.
BoundSelect Binder::bind_cte(RangeTblEntry* entry, Scope& scope) {
  Scope* owner = &scope;
  for (Index level = 0; level < entry->ctelevelsup; ++level) owner = owner->parent;
  CommonTableExpr* cte = nullptr;
  foreach_node(CommonTableExpr, candidate, owner->query->cteList) {
    if (std::string_view(candidate->ctename) == entry->ctename) cte = candidate;
  }
  if (is_analyzing() && cte->cterecursive && may_be_unbounded(*cte, scope)) {
    throw UnsupportedQuery("a recursive CTE that may be read only in part");
  }
  if (const std::optional<size_t> source_index = find_postgres_source(cte)) {
    return bind_postgres_source(*source_index, cte, entry);
  }
  if (const auto shared = shared_ctes_.find(cte); shared != shared_ctes_.end()) {
    ColumnMap copied_columns;
    BoundSelect select{copy_rows(plan_, shared->second.node, copied_columns),
                       shared->second.columns};
    for (ColumnId& column_id : select.columns) column_id = copied_columns.at(column_id);
    return select;
  }
  if (cte->cterefcount > 1) ++cte_reference_count_;
  try {
    if (cte->cterecursive) throw UnsupportedQuery("a recursive CTE");
    const int first_reference_count = cte_reference_count_;
    BoundSelect select = bind_select(as<Query>(cte->ctequery), owner);
    // Copies of CTEs that themselves have copies make the plan grow exponentially.
    constexpr int kMaxCopiedReferenceCount = 4;
    const bool is_too_large =
        cte_reference_count_ - first_reference_count > kMaxCopiedReferenceCount &&
        is_self_contained(select.node);
    // A single reference inside another CTE is evaluated as often as that one, which is checked
    // too.
    if (cte->cterefcount > 1 && (is_too_large || !is_repeatable(plan_, select.node))) {
      const bool is_shareable = is_self_contained(select.node);
      if (is_analyzing() && (!is_shareable || has_volatile_expression(select.node))) {
        throw UnsupportedQuery("a CTE with several references that cannot be computed twice");
      }
      if (is_shareable) {
        if (is_order_repeatable()) sort_repeatably(plan_, select.node, select.columns);
        share_rows(plan_, select.node);
        return shared_ctes_[cte] = select;
      }
    }
    if (cte->ctematerialized == CTEMaterializeAlways) {
      add_barrier(select.node);
    } else if (cte->ctematerialized == CTEMaterializeDefault && cte->cterefcount > 1) {
      // PostgreSQL computes such a CTE once, without the filters of any reference.
      std::vector<ColumnId> keys;
      visit_plan(select.node, [&](PlanNode& part) {
        const auto* window = get_operator<WindowOperator>(part);
        if (window != nullptr) std::ranges::copy(window->partition_keys, std::back_inserter(keys));
      });
      protect_partitions(plan_, select.node, keys);
    }
    return select;
  } catch (const UnsupportedQuery&) {
    const std::optional<size_t> source_index =
        is_analyzing() ? add_cte_source(cte, entry) : std::nullopt;
    if (!source_index) throw;
    return bind_postgres_source(*source_index, cte, entry);
  }
}

}  // namespace mpp
