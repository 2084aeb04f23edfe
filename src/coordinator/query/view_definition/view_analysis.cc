#include "coordinator/query/view_definition/view_analysis.h"

#include "coordinator/analysis/function_properties.h"
#include "coordinator/analysis/zone_names.h"
#include "coordinator/query/binder/aggregate_expansion.h"
#include "coordinator/query/binder/binder.h"
#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/binder/opaque_types.h"
#include "coordinator/query/view_definition/view_binding.h"
#include "planner/predicates.h"
#include "planner/value_identity.h"
#include "postgres/datum_conversion.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "optimizer/optimizer.h"
#include "pgtime.h"
#include "rewrite/prs2lock.h"
#include "utils/inval.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// The stored columns depend only on the query. NOT NULL constraints affect
// StoredColumn::count_index. Bound expressions also contain the members of enum types, and the hash
// of the session's time zone.
std::map<Oid, std::shared_ptr<const ViewDefinition>> cached_definitions;

void invalidate_definitions(Datum /*argument*/, Oid relation_oid) {
  std::erase_if(cached_definitions, [&](const auto& entry) {
    return relation_oid == InvalidOid || relation_oid == entry.first ||
           std::ranges::count(entry.second->sources, relation_oid, &ViewSource::relation_id) > 0;
  });
}

// A view with another dependence is accepted, but stores no rows; see view_dependence.h.
bool is_setting_dependent_cast(Node* node, Index /*depth*/) {
  return IsA(node, CoerceViaIO) && !analyze_node(node).read_settings.is_empty();
}

void check_clauses(Query& query) {
  FunctionProperties functions;
  visit_descendants(&query, [&](Node* node, Index) {
    // Loading a domain's constraints can run their author's code, and each reader of a source
    // analyzes the view. No stored expression has such a cast; see bind_value().
    if (!IsA(node, CoerceToDomain)) functions.add_properties(analyze_node(node));
  });
  const std::pair<bool, const char*> features[] = {
      {query.setOperations != nullptr, "UNION, INTERSECT or EXCEPT"},
      {query.jointree->fromlist == NIL, "a query without a table"},
      {query.cteList != NIL, "WITH"},
      {query.hasSubLinks, "a subquery"},
      {query.hasWindowFuncs, "a window function"},
      {query.hasTargetSRFs, "a set-returning function"},
      {query.distinctClause != NIL, "DISTINCT"},
      {query.groupingSets != NIL, "grouping sets"},
      {query.limitCount != nullptr || query.limitOffset != nullptr, "LIMIT or OFFSET"},
      {!query.hasAggs && query.groupClause == NIL, "a query without GROUP BY or an aggregate"},
      {functions.is_mutable(), "an expression that is not immutable"},
      {has_descendant(&query, is_setting_dependent_cast),
       "an expression that depends on a setting"},
      {functions.is_user_defined, "a user-defined function"}};
  for (const auto& [is_used, name] : features) {
    if (is_used) throw UnsupportedQuery(name);
  }
}

// TimeZone and timezone_abbreviations determine the offset of an abbreviation such as 'CST'.
void check_time_zone_argument(const FuncExpr& call) {
  if (!takes_zone_name(call.funcid)) return;
  const char* name = find_zone_name(call.funcid, call.args);
  if (name != nullptr && (is_full_zone_name(name) || pg_strcasecmp(name, "UTC") == 0)) return;
  throw UnsupportedQuery("a time zone other than 'UTC' or a constant like 'Europe/Paris'");
}

class ViewAnalyzer {
 public:
  explicit ViewAnalyzer(Query* query)
      : query_(query), binder_(query, std::nullopt), scope_{.query = query} {}

  AnalyzedView analyze_view() {
    check_clauses(*query_);
    List* keys = NIL;
    foreach_node(RangeTblEntry, entry, query_->rtable) {
      if (entry->rtekind == RTE_GROUP) keys = entry->groupexprs;
      if (entry->rtekind == RTE_GROUP || entry->rtekind == RTE_JOIN) continue;
      if (entry->rtekind != RTE_RELATION || entry->tablesample != nullptr || !entry->inh) {
        throw UnsupportedQuery("a FROM item that is not a whole table");
      }
      source_indexes_[foreach_current_index(entry) + 1] = view_.sources.size();
      view_.sources.push_back({entry->relid});
    }
    add_conditions(as_node(query_->jointree));
    foreach_node(SortGroupClause, clause, query_->groupClause) {
      add_key(*clause, as_node(list_nth(keys, foreach_current_index(clause))));
    }
    view_.key_count = view_.columns.size();
    add_column({StoredRole::kCount, kInt64Type}, nullptr);
    for (Node* clause : {as_node(query_->targetList), query_->havingQual}) {
      if (clause == nullptr) continue;
      visit_descendants(clause, [&](Node* node, Index) {
        if (IsA(node, Aggref)) add_aggregate(*as<Aggref>(node));
      });
    }
    return {std::move(view_), std::move(arguments_)};
  }

 private:
  void add_source_column(const Var& variable) {
    if (variable.varattno <= 0) throw UnsupportedQuery("a system column or a whole-row reference");
    if (scope_.columns.contains({variable.varno, variable.varattno})) return;
    ViewSource& source = view_.sources[source_indexes_.at(variable.varno)];
    const OpenRelation table(source.relation_id);
    if (TupleDescAttr(table->rd_att, variable.varattno - 1)->attgenerated ==
        ATTRIBUTE_GENERATED_VIRTUAL) {
      throw UnsupportedQuery("a virtual generated column");
    }
    const Type type = get_engine_type(variable.vartype, variable.vartypmod);
    const ColumnId column_id = binder_.add_column(type, "", "");
    scope_.columns[{variable.varno, variable.varattno}] = column_id;
    source.columns.push_back({column_id, {variable.varattno, type}});
    if (TupleDescCompactAttr(table->rd_att, variable.varattno - 1)->attnullability ==
        ATTNULLABLE_VALID) {
      not_null_columns_.insert(column_id);
    }
  }

  Expression bind_value(Node* node, bool is_condition = false) {
    node = call_postgres([&] { return flatten_join_alias_vars(nullptr, query_, node); });
    visit_descendants(node, [&](Node* part, Index) {
      if (IsA(part, Var)) add_source_column(*as<Var>(part));
      if (IsA(part, FuncExpr)) check_time_zone_argument(*as<FuncExpr>(part));
      if (IsA(part, CoerceToDomain)) throw UnsupportedQuery("a cast to a domain");
    });
    return binder_.bind_row_expression(node, is_condition, scope_);
  }

  void add_conditions(Node* item) {
    Node* condition = nullptr;
    if (IsA(item, FromExpr)) {
      foreach_ptr(Node, child, as<FromExpr>(item)->fromlist) add_conditions(child);
      condition = as<FromExpr>(item)->quals;
    } else if (const auto* join = as<JoinExpr>(item); IsA(item, JoinExpr)) {
      if (join->jointype != JOIN_INNER) throw UnsupportedQuery("an outer join");
      for (Node* child : {join->larg, join->rarg}) add_conditions(child);
      condition = join->quals;
    }
    if (condition != nullptr) view_.filters.push_back(bind_value(condition, /*is_condition=*/true));
  }

  void add_key(const SortGroupClause& clause, Node* key) {
    require_native_equality(clause, exprType(key), exprCollation(key));
    Expression value = bind_value(key);
    if (!are_equal_values_identical(value)) {
      throw UnsupportedQuery("a GROUP BY key whose equal values can differ");
    }
    view_.columns.push_back({StoredRole::kKey, value.type, std::move(value)});
    arguments_.push_back(key);
  }

  size_t add_column(StoredColumn column, Node* argument) {
    const size_t index = std::ranges::find(view_.columns, column) - view_.columns.begin();
    if (index < view_.columns.size()) return index;
    view_.columns.push_back(std::move(column));
    arguments_.push_back(argument);
    return index;
  }

  [[nodiscard]] bool is_never_null(const Expression& value) const {
    if (value.kind == ExpressionKind::kConstant) return !is_null(value.value);
    if (value.kind == ExpressionKind::kColumn) return not_null_columns_.contains(value.column_id);
    return (is_widening_cast(value) ||
            is_call(value, {"numeric_add", "numeric_sub", "numeric_mul"})) &&
           std::ranges::all_of(value.arguments,
                               [&](const Expression& part) { return is_never_null(part); });
  }

  void add_aggregate(const Aggref& call) {
    const std::string_view name = get_builtin_name(call.aggfnoid);
    if (call.aggdistinct != NIL || call.aggorder != NIL)
      throw UnsupportedQuery("an aggregate with DISTINCT or ORDER BY");
    Node* argument =
        call.args == NIL ? nullptr : as_node(linitial_node(TargetEntry, call.args)->expr);
    StoredColumn column{StoredRole::kCount, kInt64Type};
    if (call.aggfilter != nullptr) column.filter = bind_value(as_node(call.aggfilter));
    if (argument != nullptr) column.argument = bind_value(argument);
    const bool is_min = name == "min" || name == "bool_and" || name == "every";
    if (name == "sum" || name == "avg") {
      if (!has_fixed_scale(*column.argument)) {
        throw UnsupportedQuery(fmt::format(
            "{} of a value that is neither an integer nor a numeric with a fixed scale", name));
      }
      StoredColumn sum{StoredRole::kSum, kNumericType, column.argument, column.filter};
      sum.count_index = add_column(column, argument);
      if (!column.filter && is_never_null(*column.argument)) sum.count_index = view_.key_count;
      column.role = StoredRole::kNanCount;
      if (column.argument->type.id == TypeId::kNumeric)
        sum.nan_count_index = add_column(column, argument);
      column = std::move(sum);
    } else if (is_min || name == "max" || name == "bool_or") {
      column.role = is_min ? StoredRole::kMin : StoredRole::kMax;
      column.type = column.argument->type;
      const bool needs_collation = !has_bytewise_order(call.inputcollid);
      if (needs_collation) column.collation = find_linguistic_collation(call.inputcollid);
      if (column.type.id == TypeId::kOpaque || (needs_collation && !column.collation))
        refuse_aggregate(call.aggfnoid);
    } else if (name != "count") {
      refuse_aggregate(call.aggfnoid);
    }
    add_column(std::move(column), argument);
  }

  Query* const query_;
  Binder binder_;
  Scope scope_;
  ViewDefinition view_;
  std::vector<Node*> arguments_;
  // By range table index.
  std::map<int, size_t> source_indexes_;
  ColumnSet not_null_columns_;
};

}  // namespace

Query* get_view_query(Oid view_oid) {
  const OpenRelation view(view_oid);
  return call_postgres(
      [&] { return copy_node(linitial_node(Query, view->rd_rules->rules[0]->actions)); });
}

AnalyzedView analyze_view_query(Query* query) {
  try {
    return ViewAnalyzer(query).analyze_view();
  } catch (const UnsupportedQuery& feature) {
    throw UnsupportedQuery(fmt::format("an incremental view cannot have {}", feature.what()));
  }
}

std::shared_ptr<const ViewDefinition> get_view_definition(Oid view_oid) {
  static const pg_tz* cached_time_zone = nullptr;
  if (std::exchange(cached_time_zone, session_timezone) != session_timezone)
    cached_definitions.clear();
  if (const auto entry = cached_definitions.find(view_oid); entry != cached_definitions.end())
    return entry->second;
  static bool is_callback_registered = false;
  if (!std::exchange(is_callback_registered, true)) {
    call_postgres([] {
      CacheRegisterRelcacheCallback(invalidate_definitions, 0);
      CacheRegisterSyscacheCallback(
          ENUMOID, [](Datum, int, uint32) { cached_definitions.clear(); }, 0);
    });
  }
  auto definition = std::make_shared<const ViewDefinition>(
      analyze_view_query(get_view_query(view_oid)).definition);
  cached_definitions[view_oid] = definition;
  return definition;
}

}  // namespace mpp
