#include "coordinator/query/binder/binder.h"
#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/binder/implied_order.h"
#include "coordinator/query/binder/opaque_types.h"
#include "coordinator/query/binder/repeatable_order.h"
#include "coordinator/query/query_settings.h"
#include "postgres/datum_conversion.h"

extern "C" {
#include "catalog/pg_type_d.h"
#include "optimizer/optimizer.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

const TypeCacheEntry& get_default_operators(Oid type_oid, bool (*is_supported)(Type)) {
  if (!is_supported(get_engine_type(type_oid, -1))) {
    throw UnsupportedQuery(fmt::format("grouping or sorting by type {}",
                                       call_postgres([&] { return format_type_be(type_oid); })));
  }
  return *call_postgres([&] {
    return lookup_type_cache(type_oid, TYPECACHE_EQ_OPR | TYPECACHE_LT_OPR | TYPECACHE_GT_OPR);
  });
}

[[noreturn]] void refuse_collation(Oid collation_oid) {
  throw UnsupportedQuery(fmt::format("grouping or sorting by collation \"{}\"", call_postgres([&] {
                                       return get_collation_name(collation_oid);
                                     })));
}

void require_collation(Oid type_oid, Oid collation_oid) {
  if (is_collation_indeterminate(type_oid, collation_oid)) {
    throw UnsupportedQuery("grouping or sorting by an indeterminate collation");
  }
}

void require_equality(const SortGroupClause& clause, Oid type_oid, Oid collation_oid,
                      bool (*is_supported)(Type)) {
  if (clause.eqop != get_default_operators(type_oid, is_supported).eq_opr) {
    throw UnsupportedQuery("grouping by an operator that is not the type's default");
  }
  require_collation(type_oid, collation_oid);
  if (!has_bytewise_equality(collation_oid)) refuse_collation(collation_oid);
}

}  // namespace

bool is_degenerate_grouping(const Query& query) {
  return (query.havingQual != nullptr || query.groupingSets != NIL) && !query.hasAggs &&
         query.groupClause == NIL;
}

bool can_stop_early(const Query& query) {
  return query.limitCount != nullptr && query.sortClause == NIL && !query.hasAggs &&
         query.groupClause == NIL;
}

List* resolve_grouping_targets(const Query& query) {
  if (query.groupingSets == NIL) return query.targetList;
  return call_postgres([&] {
    List* targets = list_copy(query.targetList);
    foreach_node(TargetEntry, target, query.targetList) {
      foreach_node(SortGroupClause, clause, query.groupClause) {
        if (clause->tleSortGroupRef != target->ressortgroupref || !IsA(target->expr, Var)) continue;
        TargetEntry* key = copy_node(target);
        as<Var>(key->expr)->varattno = static_cast<AttrNumber>(foreach_current_index(clause) + 1);
        lfirst(list_nth_cell(targets, foreach_current_index(target))) = key;
      }
    }
    return targets;
  });
}

void require_native_equality(const SortGroupClause& clause, Oid type_oid, Oid collation_oid) {
  require_equality(clause, type_oid, collation_oid, has_native_equality);
}

void require_grouping_key(const SortGroupClause& clause, Oid type_oid, Oid collation_oid) {
  require_equality(clause, type_oid, collation_oid,
                   [](Type type) { return has_native_equality(type) || has_grouping_key(type); });
}

std::vector<ColumnId> replace_grouping_keys(QueryPlan& plan, PlanNode& input,
                                            AggregateOperator& grouping) {
  std::vector<ColumnId> values = grouping.keys;
  for (size_t index = 0; index < values.size(); ++index) {
    const Expression value = make_column(plan, values[index]);
    if (!has_grouping_key(value.type)) continue;
    grouping.keys[index] = project_expression(plan, input, get_grouping_key(value));
    values[index] = plan.add_column(value.type);
    grouping.aggregates.push_back({values[index], AggregateFunction::kAnyValue, value.column_id});
  }
  return values;
}

SortKey make_sort_key(QueryPlan& plan, PlanNode& node, const SortGroupClause& clause,
                      Node* expression, ColumnId column_id) {
  const TypeCacheEntry& operators = get_default_operators(exprType(expression), has_native_order);
  if (clause.sortop != operators.lt_opr && clause.sortop != operators.gt_opr) {
    throw UnsupportedQuery("sorting by an operator that is not the type's default");
  }
  require_collation(exprType(expression), exprCollation(expression));
  std::optional<Collation> collation;
  if (!has_bytewise_order(exprCollation(expression))) {
    collation = find_linguistic_collation(exprCollation(expression));
    if (!collation) refuse_collation(exprCollation(expression));
  }
  return {project_expression(plan, node, get_order_key(make_column(plan, column_id))),
          clause.sortop == operators.gt_opr, clause.nulls_first, std::move(collation)};
}

Node* get_clause_expression(const SortGroupClause& clause, List* targets) {
  return as_node(
      call_postgres([&] { return get_sortgroupref_tle(clause.tleSortGroupRef, targets); })->expr);
}

std::vector<ColumnId> list_read_columns(List* expressions, const Scope& scope) {
  std::vector<ColumnId> columns;
  visit_descendants(expressions, [&](Node* node, Index depth) {
    for (const auto& [function, value] : scope.computed_values) {
      if (function->type != node->type || !call_postgres([&] { return equal(function, node); })) {
        continue;
      }
      visit_column_references(value, [&](ColumnId id) { append_unique(columns, id); });
    }
    const auto* variable = as<Var>(node);
    if (!IsA(node, Var) || variable->varlevelsup != depth) return;
    const auto* entry = list_nth_node(RangeTblEntry, scope.query->rtable, variable->varno - 1);
    const bool is_whole_row = variable->varattno == InvalidAttrNumber;
    const int last_number = is_whole_row ? list_length(entry->eref->colnames) : variable->varattno;
    for (int number = is_whole_row ? 1 : last_number; number <= last_number; ++number) {
      if (const auto column = scope.columns.find({variable->varno, number});
          column != scope.columns.end()) {
        append_unique(columns, column->second);
      } else if (entry->rtekind == RTE_JOIN) {
        List* alias =
            call_postgres([&] { return lappend(NIL, list_nth(entry->joinaliasvars, number - 1)); });
        for (const ColumnId id : list_read_columns(alias, scope)) append_unique(columns, id);
      }
    }
  });
  return columns;
}

BoundSelect Binder::bind_select(Query* query, Scope* parent) {
  const NestingGuard guard(*this);
  if (query->commandType != CMD_SELECT || query->hasModifyingCTE) {
    throw UnsupportedQuery("a data-modifying statement");
  }
  if (query->rowMarks != NIL) throw UnsupportedQuery("a locking clause");
  if (query->hasTargetSRFs) check_target_set_functions(query);
  foreach_node(TargetEntry, target, query->targetList) {
    // PostgreSQL can convert such an operand of a set operation only if its planner sees it.
    if (IsA(target->expr, CollateExpr) && exprType(as_node(target->expr)) == UNKNOWNOID) {
      throw UnsupportedQuery("an untyped literal with COLLATE");
    }
  }
  check_plan_size(plan_);
  if (!is_analyzing()) query = substitute_subquery_values(query);
  Scope scope{query, parent, static_cast<ColumnId>(plan_.column_types.size())};
  if (is_analyzing() && are_early_subqueries_enabled()) add_subquery_sources(scope);
  scope.system_attributes = list_system_attributes(query);
  List* targets = as<List>(folder_.fold_row_expression(resolve_grouping_targets(*query)));
  if (query->setOperations != nullptr) {
    BoundSelect rows = bind_set_operation(query->setOperations, scope);
    scope.node = std::move(rows.node);
    if (query->sortClause == NIL && !is_order_repeatable()) {
      scope.row_order = define_row_order(
          plan_, scope.node, query->limitCount != nullptr ? OrderLevel::kAll : OrderLevel::kSorts);
    }
    // The targets are the columns of the result, written as Vars of the leftmost operand.
    foreach_node(TargetEntry, target, targets) {
      const auto* variable = as<Var>(target->expr);
      scope.columns[{variable->varno, variable->varattno}] = rows.columns[variable->varattno - 1];
    }
  } else if (is_degenerate_grouping(*query)) {
    scope.node = make_single_row();
  } else {
    PlanNode rows = bind_from_item(as_node(query->jointree), scope);
    scope.node = std::move(rows);
  }
  if (query->hasAggs || query->groupClause != NIL || query->groupingSets != NIL ||
      query->havingQual != nullptr) {
    List* having = folder_.fold_predicate(query->havingQual);
    bind_aggregation(targets, having, scope);
    scope.row_order.clear();
    bind_filter(having, scope);
  }
  if (query->hasWindowFuncs) bind_windows(targets, scope);
  return bind_output(targets, scope);
}

std::optional<int64_t> Binder::bind_row_count(Node* expression, const char* clause_name) {
  if (expression == nullptr) return std::nullopt;
  const auto* constant = as<Const>(folder_.fold_expression(expression));
  if (!IsA(constant, Const)) {
    throw UnsupportedQuery(fmt::format("{} with a subquery or an outer column", clause_name));
  }
  if (constant->constisnull) return std::nullopt;
  const int64_t count = DatumGetInt64(constant->constvalue);
  if (count < 0 && !is_analyzing()) {
    throw_error(std::string_view(clause_name) == "LIMIT" ? "2201W" : "2201X",
                "{} must not be negative", clause_name);
  }
  return count;
}

std::vector<ColumnId> Binder::bind_field_columns(Node* key, Scope& scope) {
  std::vector<ColumnId> columns;
  foreach_ptr(Node, field, list_key_fields(key, scope)) {
    if (IsA(field, Const)) continue;
    if (!IsA(field, Var) || as<Var>(field)->varlevelsup > 0) return {};
    const Expression value = bind_variable(as<Var>(field), scope);
    if (value.kind != ExpressionKind::kColumn || has_grouping_key(value.type)) return {};
    columns.push_back(value.column_id);
  }
  return columns;
}

BoundSelect Binder::bind_output(List* targets, Scope& scope) {
  const Query& query = *scope.query;
  // The OFFSET 0 of a change scan's subquery is only for PostgreSQL's planner.
  const bool has_limit =
      query.limitCount != nullptr || (query.limitOffset != nullptr && !is_change_query(query));
  BoundSelect select;
  absl::flat_hash_map<Index, ColumnId> column_by_reference;
  // Columns that no clause needs are computed last, and only for the rows within the limit.
  std::vector<NamedExpression> projection;
  std::vector<NamedExpression> final_projection;
  std::vector<ColumnId> distinct_keys;
  foreach_node(TargetEntry, target, targets) {
    const auto is_key_of = [&](List* clauses) {
      return target->ressortgroupref != 0 &&
             get_sortgroupref_clause_noerr(target->ressortgroupref, clauses) != nullptr;
    };
    const bool is_key = is_key_of(query.sortClause) || is_key_of(query.distinctClause);
    if (target->resjunk && !is_key) continue;
    if (is_key && !query.hasDistinctOn && !is_key_of(query.sortClause)) {
      // A row of plain columns is deduplicated by those, and constructed afterwards.
      const std::vector<ColumnId> fields = bind_field_columns(as_node(target->expr), scope);
      for (const ColumnId field : fields) append_unique(distinct_keys, field);
      if (!fields.empty()) {
        select.columns.push_back(
            define_column(plan_, bind_expression(as_node(target->expr), scope), final_projection));
        continue;
      }
    }
    const ColumnId column_id =
        define_local_column(scope, bind_expression(as_node(target->expr), scope),
                            has_limit && !is_key ? final_projection : projection);
    column_by_reference[target->ressortgroupref] = column_id;
    if (!target->resjunk) select.columns.push_back(column_id);
  }
  PlanNode node = add_projection(std::move(scope.node), std::move(projection));

  foreach_node(SortGroupClause, clause, query.distinctClause) {
    if (!column_by_reference.contains(clause->tleSortGroupRef)) continue;
    Node* expression = get_clause_expression(*clause, targets);
    require_grouping_key(*clause, exprType(expression), exprCollation(expression));
    append_unique(distinct_keys, column_by_reference.at(clause->tleSortGroupRef));
  }
  if (!distinct_keys.empty() && !query.hasDistinctOn) {
    AggregateOperator grouping{distinct_keys};
    const std::vector<ColumnId> values = replace_grouping_keys(plan_, node, grouping);
    const auto replace_key = [&](ColumnId& column_id) {
      const auto key = std::ranges::find(distinct_keys, column_id);
      if (key != distinct_keys.end()) column_id = values[key - distinct_keys.begin()];
    };
    std::ranges::for_each(select.columns, replace_key);
    for (auto& [reference, column_id] : column_by_reference) replace_key(column_id);
    node = make_node(std::move(grouping), std::move(node));
  }
  std::vector<SortKey> order;
  foreach_node(SortGroupClause, clause, query.sortClause) {
    order.push_back(make_sort_key(plan_, node, *clause, get_clause_expression(*clause, targets),
                                  column_by_reference.at(clause->tleSortGroupRef)));
  }
  if (is_order_repeatable()) scope.row_order.clear();
  // PostgreSQL does not sort rows that are sorted already, so their ties keep their order.
  const std::vector<SortKey> stated_order = order;
  if (!order.empty() && (query.hasDistinctOn || distinct_keys.empty()) &&
      std::ranges::mismatch(order, scope.row_order).in1 == order.end()) {
    order = scope.row_order;
  }
  LimitOperator limit{bind_row_count(query.limitCount, "LIMIT"),
                      bind_row_count(query.limitOffset, "OFFSET").value_or(0)};
  if (is_order_repeatable() &&
      (limit.row_limit || limit.offset != 0 || query.hasDistinctOn || &query == root_)) {
    std::vector<ColumnId> columns = select.columns;
    for (const NamedExpression& named : final_projection) {
      visit_column_references(named.expression, [&](ColumnId id) { columns.push_back(id); });
    }
    const bool needs_streaming =
        stated_order.empty() && !query.hasDistinctOn &&
        (limit.row_limit || (&query == root_ && execution_->may_stop_early)) &&
        multiplies_rows(node);
    append_repeatable_order(plan_, node, columns, order);
    if (needs_streaming && order != get_output_order(node)) {
      throw UnsupportedQuery("the first rows of a series or a cross join in a stable function");
    }
    bound_.has_value_order |= order != stated_order;
  }
  if (query.hasDistinctOn) {
    // Among the ties of ORDER BY, PostgreSQL keeps the first rows of a sorted subquery.
    std::vector<SortKey> row_order = order;
    append_keys(row_order, scope.row_order);
    std::erase_if(row_order,
                  [&](const SortKey& key) { return contains(distinct_keys, key.column_id); });
    for (ColumnId& key : distinct_keys) {
      key = project_expression(plan_, node, get_grouping_key(make_column(plan_, key)));
    }
    const Expression rank = add_ranking(plan_, node, WindowFunctionKind::kRowNumber, distinct_keys,
                                        std::move(row_order));
    filter_by_rank(node, rank, {1});
  }

  if (query.limitOption == LIMIT_OPTION_WITH_TIES && limit.row_limit > 0) {
    const Expression rank = add_ranking(plan_, node, WindowFunctionKind::kRank, {}, stated_order);
    filter_by_rank(node, rank,
                   {*limit.row_limit + std::min(limit.offset, INT64_MAX - *limit.row_limit)});
    limit.row_limit.reset();
  }
  if (!stated_order.empty()) {
    node = make_node(SortOperator{std::move(order)}, std::move(node));
  } else if (!order.empty() || distinct_keys.empty()) {
    restore_order(node, order.empty() ? scope.row_order : order);
  }
  if (has_limit) {
    // OFFSET 0 is the customary way to keep filters out of a subquery.
    node = limit.row_limit || limit.offset != 0 || is_analyzing()
               ? make_node(limit, std::move(node))
               : make_node(FilterOperator{.is_barrier = true}, std::move(node));
  }
  select.node = add_projection(std::move(node), std::move(final_projection));
  return select;
}

}  // namespace mpp
