#include "coordinator/query/binder/binder.h"
#include "coordinator/query/binder/decorrelation.h"
#include "host/datum_conversion.h"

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

// The host cannot evaluate such a Var; see bind_query().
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
  const Relids indexes = call_host([&] { return get_relids_in_jointree(item, true, true); });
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
    if (IsA(node, SubLink)) sublinks = call_host([&] { return lappend(sublinks, node); });
    return IsA(node, CaseExpr) || IsA(node, CoalesceExpr);
  });
  return has_guard ? conjunct : as_node(sublinks);
}

bool reads_column_before(PlanNode& node, ColumnId first_column_id) {
  bool is_found = false;
  visit_plan(node, [&](PlanNode& part) {
    visit_column_references(part.operation, [&](ColumnId id) { is_found |= id < first_column_id; });
  });
  return is_found;
}

}  // namespace

PlanNode Binder::bind_from_item(Node* item, Scope& scope) {
  const NestingGuard guard(*this);
  if (IsA(item, RangeTblRef)) return bind_range_entry(as<RangeTblRef>(item)->rtindex, scope);
  if (IsA(item, JoinExpr)) return bind_join(as<JoinExpr>(item), scope);
  const auto* from = as<FromExpr>(item);
  if (list_length(from->fromlist) > kMaxNestingDepth) {
    throw UnsupportedQuery(fmt::format("more than {} FROM items", kMaxNestingDepth));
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
  bind_filter(folder_.fold_predicate(from->quals), scope);
  return std::move(scope.node);
}

PlanNode Binder::join_from_items(PlanNode left, PlanNode right, JoinOperator join, Node* right_item,
                                 Scope& scope) {
  if (join.kind == JoinKind::kFull || !has_lateral_entry(right_item, scope)) {
    return make_node(std::move(join), std::move(left), std::move(right));
  }
  join_dependent_plan(plan_, left, std::move(right), std::move(join));
  return left;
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
    operation.conditions.push_back(bind_expression(conjunct, scope));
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
  std::optional<size_t> source_index = find_host_source(entry);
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
  if (source_index) select = bind_host_source(*source_index, entry);
  for (size_t position = 0; position < select.columns.size(); ++position) {
    if (select.columns[position] == kUnboundColumn) continue;
    scope.columns[{index, position + 1}] = select.columns[position];
  }
  if (!entry->security_barrier) return std::move(select.node);
  bound_.has_security_barrier_view = true;
  return make_node(FilterOperator{.is_barrier = true}, std::move(select.node));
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
  ValuesOperator values{select.columns};
  AppendOperator append{select.columns};
  std::vector<PlanNode> computed_rows;
  foreach_ptr(List, row, entry->values_lists) {
    std::vector<Expression> fields =
        bind_expressions(as<List>(folder_.fold_expression(row)), scope);
    if (std::ranges::all_of(fields, [](const Expression& field) {
          return field.kind == ExpressionKind::kConstant;
        })) {
      std::vector<Value>& constants = values.rows.emplace_back();
      for (Expression& field : fields) constants.push_back(std::move(field.value));
      continue;
    }
    std::vector<NamedExpression> projection;
    std::vector<ColumnId>& row_columns = append.child_columns.emplace_back();
    for (Expression& field : fields) {
      row_columns.push_back(plan_.add_column(field.type));
      projection.push_back({row_columns.back(), std::move(field)});
    }
    computed_rows.push_back(add_projection(make_single_row(), std::move(projection)));
  }
  if (computed_rows.empty()) {
    select.node = {std::move(values)};
    return select;
  }
  if (!values.rows.empty()) {
    for (ColumnId& column_id : values.columns) {
      column_id = plan_.add_column(plan_.column_types[column_id]);
    }
    append.child_columns.push_back(values.columns);
    computed_rows.push_back({std::move(values)});
  }
  select.node = {std::move(append), std::move(computed_rows)};
  return select;
}

BoundSelect Binder::bind_shared_scan(uint32_t plan_index) {
  SharedScanOperator scan{plan_index, {}, plan_.shared_plans[plan_index].root.output_columns};
  for (const ColumnId column_id : scan.source_columns) {
    scan.columns.push_back(plan_.add_column(plan_.column_types[column_id]));
  }
  return {{scan}, scan.columns};
}

// Each reference has its own copy of the CTE, so that it can take its own filters; the optimizer
// shares the parts that remain equal. A CTE whose copies could have different rows becomes a shared
// plan here, or else a host source.
BoundSelect Binder::bind_cte(RangeTblEntry* entry, Scope& scope) {
  Scope* owner = &scope;
  for (Index level = 0; level < entry->ctelevelsup; ++level) owner = owner->parent;
  CommonTableExpr* cte = nullptr;
  foreach_node(CommonTableExpr, candidate, owner->query->cteList) {
    if (std::string_view(candidate->ctename) == entry->ctename) cte = candidate;
  }
  if (const std::optional<size_t> source_index = find_host_source(cte)) {
    return bind_host_source(*source_index, entry);
  }
  if (const auto shared = shared_plan_indexes_.find(cte); shared != shared_plan_indexes_.end()) {
    return bind_shared_scan(shared->second);
  }
  try {
    if (cte->cterecursive) throw UnsupportedQuery("a recursive CTE");
    const auto first_column_id = static_cast<ColumnId>(plan_.column_types.size());
    BoundSelect select = bind_select(as<Query>(cte->ctequery), owner);
    // A single reference inside another CTE is evaluated as often as that one, which is checked
    // too.
    if (cte->cterefcount > 1 && !is_repeatable(plan_, select.node)) {
      // Users rely on the order of a sorted CTE, which only a host source keeps.
      if (is_analyzing() &&
          (has_volatile_expression(select.node) || !get_output_order(select.node).empty() ||
           reads_column_before(select.node, first_column_id))) {
        throw UnsupportedQuery("a CTE with several references that cannot be computed twice");
      }
      if (!reads_column_before(select.node, first_column_id)) {
        select.node.output_columns = std::move(select.columns);
        plan_.shared_plans.push_back({std::move(select.node)});
        return bind_shared_scan(shared_plan_indexes_[cte] = plan_.shared_plans.size() - 1);
      }
    }
    if (cte->ctematerialized == CTEMaterializeAlways) {
      select.node = make_node(FilterOperator{.is_barrier = true}, std::move(select.node));
    }
    return select;
  } catch (const UnsupportedQuery&) {
    const std::optional<size_t> source_index =
        is_analyzing() ? add_cte_source(cte, entry) : std::nullopt;
    if (!source_index) throw;
    return bind_host_source(*source_index, entry);
  }
}

}  // namespace mpp
