#include "coordinator/query/view_definition/view_analysis.h"

#include "coordinator/analysis/function_properties.h"
#include "coordinator/analysis/view_normalization.h"
#include "coordinator/analysis/zone_names.h"
#include "coordinator/query/binder/aggregate_expansion.h"
#include "coordinator/query/binder/binder.h"
#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/binder/opaque_types.h"
#include "coordinator/query/view_definition/view_binding.h"
#include "coordinator/query/view_definition/view_refusal.h"
#include "planner/derived/definition/sum_scales.h"
#include "planner/expression_constructors.h"
#include "planner/predicates.h"
#include "planner/value_identity.h"
#include "postgres/datum_conversion.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "catalog/pg_class_d.h"
#include "catalog/pg_collation_d.h"
#include "catalog/pg_type_d.h"
#include "parser/parsetree.h"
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
bool is_setting_dependent_cast(Node* node) {
  return IsA(node, CoerceViaIO) && !analyze_node(node).read_settings.is_empty();
}

constexpr std::string_view kReaderHint = "Move it to the queries that read the view.";
constexpr std::string_view kKeyHint = "Group the view by its columns, and compute it in the query.";

void check_clauses(const Query& query) {
  const std::tuple<bool, std::string_view, std::string_view> features[] = {
      {query.setOperations != nullptr, "UNION, INTERSECT or EXCEPT",
       "Create one view for each operand."},
      {query.jointree->fromlist == NIL, "a query without a table", "Use a plain view."},
      {query.hasRecursive, "WITH RECURSIVE", "Store its result in a table."},
      {query.rowMarks != NIL, "FOR UPDATE or FOR SHARE", kReaderHint},
      {query.hasSubLinks, "a subquery in an expression",
       "Write it as a join, or group the view by the columns that it reads."},
      {query.hasWindowFuncs, "a window function", kReaderHint},
      {query.hasTargetSRFs, "a set-returning function", kReaderHint},
      {query.distinctClause != NIL, "DISTINCT", "Use GROUP BY."},
      {query.groupingSets != NIL, "grouping sets",
       "Group by all their keys. Queries with grouping sets match such a view."},
      {query.limitCount != nullptr || query.limitOffset != nullptr, "LIMIT or OFFSET",
       kReaderHint}};
  for (const auto& [is_used, feature, hint] : features) {
    if (is_used) throw UnsupportedView(feature, hint);
  }
}

// Checks `node` without its children. Unless it `is_stored`, the reader's session evaluates it.
void check_functions(Query* query, Node* node, bool is_stored) {
  // Loading a domain's constraints can run their author's code, and each reader of a source
  // analyzes the view. No stored expression has such a cast; see bind_value().
  if (IsA(node, CoerceToDomain)) return;
  const FunctionProperties functions = analyze_node(node);
  if (is_stored || functions.read_settings.is_empty() ? functions.is_mutable()
                                                      : functions.is_volatile()) {
    refuse_view_expression(query, node, "an expression that is not immutable",
                           functions.read_settings.is_empty()
                               ? kReaderHint
                               : "Name the time zone, as in (paid_at AT TIME ZONE 'UTC')::date, "
                                 "cast a date to timestamp, and format values in the query.");
  }
  if (is_setting_dependent_cast(node))
    refuse_view_expression(query, node, "an expression that depends on a setting", kKeyHint);
  if (functions.is_user_defined) {
    refuse_view_expression(query, node, "a user-defined function",
                           "Write its body with built-in functions and operators.");
  }
}

// TimeZone and timezone_abbreviations determine the offset of an abbreviation such as 'CST'.
bool has_ambiguous_time_zone(const FuncExpr& call) {
  if (!takes_zone_name(call.funcid)) return false;
  const char* name = find_zone_name(call.funcid, call.args);
  return name == nullptr || (!is_full_zone_name(name) && pg_strcasecmp(name, "UTC") != 0);
}

class ViewAnalyzer {
 public:
  explicit ViewAnalyzer(Query* query)
      : query_(query), binder_(query, std::nullopt), scope_{.query = query} {}

  AnalyzedView analyze_view() {
    check_clauses(*query_);
    add_sources(as_node(query_->jointree));
    if (!query_->hasAggs && query_->groupClause == NIL) {
      throw UnsupportedView(
          "a query without GROUP BY or an aggregate",
          "To store a table's rows by another key, use CREATE INDEX ... USING mpp_copy.");
    }
    List* keys = NIL;
    foreach_node(RangeTblEntry, entry, query_->rtable) {
      if (entry->rtekind == RTE_GROUP) keys = entry->groupexprs;
    }
    visit_descendants(
        query_, [&](Node* node, Index) { check_functions(query_, node, /*is_stored=*/false); });
    add_conditions(as_node(query_->jointree));
    foreach_node(SortGroupClause, clause, query_->groupClause) {
      Node* key = as_node(list_nth(keys, foreach_current_index(clause)));
      name_refusals(key, "Group by a value of another type or collation.",
                    [&] { add_key(*clause, key); });
    }
    // 1.0 and 1.00 are stored apart, so that a group shows no deleted value.
    for (const StoredColumn& key : std::vector(view_.columns)) {
      if (!are_equal_values_identical(*key.argument))
        add_hidden_key(get_identity_key(*key.argument));
    }
    for (const ViewSource& source : view_.sources) {
      if (source.left_join) add_hidden_key(source.left_join->is_unmatched);
    }
    for (Node* clause : {as_node(query_->targetList), query_->havingQual}) {
      if (clause == nullptr) continue;
      visit_descendants(clause, [&](Node* node, Index) {
        if (!IsA(node, Aggref)) return;
        name_refusals(node, "Use count, sum, avg, min, max, bool_and or bool_or.",
                      [&] { add_aggregate(*as<Aggref>(node)); });
      });
    }
    for (const ViewSource& source : view_.sources) {
      if (!source.left_join) continue;
      for (const ScanColumn& column : source.columns) not_null_columns_.erase(column.column_id);
    }
    view_.key_count = view_.columns.size();
    add_column({StoredRole::kCount, kInt64Type}, nullptr);
    for (auto& [column, argument] : aggregates_) {
      if (column.role == StoredRole::kSum) add_sum_counts(column);
      add_column(std::move(column), argument);
    }
    return {query_, std::move(view_), std::move(arguments_)};
  }

 private:
  [[noreturn]] void refuse_node(void* node, std::string_view feature, std::string_view hint) const {
    refuse_view_expression(query_, as_node(node), feature, hint);
  }

  // Adds `node` and `hint` to a refusal that `analyze` gets from the binder.
  void name_refusals(Node* node, std::string_view hint, absl::FunctionRef<void()> analyze) const {
    try {
      analyze();
    } catch (const UnsupportedView&) {
      throw;
    } catch (const UnsupportedQuery& feature) {
      refuse_node(node, feature.what(), hint);
    }
  }

  void add_sources(Node* join_tree) {
    visit_descendants(join_tree, [&](Node* node, Index depth) {
      if (!IsA(node, RangeTblRef) || depth > 0) return;
      const int index = as<RangeTblRef>(node)->rtindex;
      const RangeTblEntry& entry = *rt_fetch(index, query_->rtable);
      if (entry.rtekind != RTE_RELATION || entry.tablesample != nullptr || !entry.inh) {
        throw UnsupportedView(
            fmt::format("a FROM item that is not a whole table: {}", entry.eref->aliasname),
            entry.rtekind == RTE_SUBQUERY
                ? "A view, CTE or subquery below the aggregation can only select, filter and join. "
                  "Compute constants, CASE and COALESCE after a LEFT JOIN, not on its nullable "
                  "side."
                : "Name a table, without ONLY or TABLESAMPLE.");
      }
      source_indexes_[index] = view_.sources.size();
      view_.sources.push_back({entry.relid});
    });
  }

  void add_source_column(Var& variable) {
    if (variable.varattno <= 0)
      refuse_node(&variable, "a system column or a whole-row reference", "Name ordinary columns.");
    if (scope_.columns.contains({variable.varno, variable.varattno})) return;
    ViewSource& source = view_.sources[source_indexes_.at(variable.varno)];
    const OpenRelation table(source.relation_id);
    if (TupleDescAttr(table->rd_att, variable.varattno - 1)->attgenerated ==
        ATTRIBUTE_GENERATED_VIRTUAL) {
      refuse_node(&variable, "a virtual generated column", "Write its expression instead.");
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
    visit_descendants(node, [&](Node* part, Index) {
      check_functions(query_, part, /*is_stored=*/true);
      if (IsA(part, Var)) add_source_column(*as<Var>(part));
      if (IsA(part, FuncExpr) && has_ambiguous_time_zone(*as<FuncExpr>(part))) {
        refuse_node(part, "a time zone other than 'UTC' or a constant like 'Europe/Paris'",
                    "Use a name of pg_timezone_names, or an interval.");
      }
      if (IsA(part, CoerceToDomain))
        refuse_node(part, "a cast to a domain", "Cast to the base type of the domain.");
    });
    Expression value;
    name_refusals(node, kKeyHint,
                  [&] { value = binder_.bind_row_expression(node, is_condition, scope_); });
    return value;
  }

  void add_conditions(Node* item) {
    Node* condition = nullptr;
    if (IsA(item, FromExpr)) {
      foreach_ptr(Node, child, as<FromExpr>(item)->fromlist) add_conditions(child);
      condition = as<FromExpr>(item)->quals;
    } else if (const auto* join = as<JoinExpr>(item); IsA(item, JoinExpr)) {
      if (join->jointype == JOIN_LEFT) return add_left_join(*join);
      if (join->jointype != JOIN_INNER)
        throw UnsupportedView("a right or full outer join", "Write it as a LEFT JOIN.");
      for (Node* child : {join->larg, join->rarg}) add_conditions(child);
      condition = join->quals;
    }
    if (condition != nullptr) view_.filters.push_back(bind_value(condition, /*is_condition=*/true));
  }

  void add_left_join(const JoinExpr& join) {
    add_conditions(join.larg);
    Node* item = join.rarg;
    std::vector<Node*> clauses{join.quals};
    while (IsA(item, FromExpr) && list_length(as<FromExpr>(item)->fromlist) == 1) {
      clauses.push_back(as<FromExpr>(item)->quals);
      item = as_node(linitial(as<FromExpr>(item)->fromlist));
    }
    if (!IsA(item, RangeTblRef))
      throw UnsupportedView("a join on the nullable side of an outer join",
                            "Write one LEFT JOIN for each table.");
    const int index = as<RangeTblRef>(item)->rtindex;
    const RangeTblEntry& entry = *rt_fetch(index, query_->rtable);
    ViewSource& source = view_.sources[source_indexes_.at(index)];
    std::vector<Expression> conditions;
    for (Node* clause : clauses) {
      if (clause != nullptr) conditions.push_back(bind_value(clause, /*is_condition=*/true));
    }
    const Expression condition = make_and(conditions);
    const auto key = std::ranges::find_if(source.columns, [&](const ScanColumn& column) {
      return is_null_rejecting(condition, {column.column_id});
    });
    if (entry.relkind == RELKIND_PARTITIONED_TABLE || key == source.columns.end()) {
      throw UnsupportedView(
          fmt::format("a LEFT JOIN {}: {}",
                      key == source.columns.end() ? "that compares no column of its table"
                                                  : "to a partitioned table",
                      entry.eref->aliasname),
          "Group the view by the join's columns, and join that table in the query.");
    }
    source.left_join = {split_conjuncts(std::move(conditions)),
                        make_is_null(make_column(key->column_id, key->schema.type))};
  }

  void add_key(const SortGroupClause& clause, Node* key) {
    require_native_equality(clause, exprType(key), exprCollation(key));
    Expression value = bind_value(key);
    if (value.type.id != TypeId::kNumeric && !are_equal_values_identical(value)) {
      refuse_node(key, "a GROUP BY key whose equal values can differ",
                  "Cast a float to numeric, an interval to its epoch, and a bpchar to text.");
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

  // Precondition: only keys have been added. `value` is a text or a boolean.
  size_t add_hidden_key(Expression value) {
    Node* placeholder = call_postgres([&] {
      return value.type.id == TypeId::kBool ? makeBoolConst(false, true)
                                            : as_node(makeNullConst(TEXTOID, -1, C_COLLATION_OID));
    });
    return add_column({StoredRole::kKey, value.type, std::move(value)}, placeholder);
  }

  // Lists the stored sums from which a query derives the sum of `value`.
  void add_sum(const Expression& value, const std::optional<Expression>& filter) {
    using enum ExpressionKind;
    const bool is_fixed = has_fixed_scale(value);
    // The sum of the first operand also answers queries without the COALESCE.
    if (!is_fixed && value.kind == kCoalesce && value.arguments.size() == 2 &&
        value.arguments[1].kind == kConstant && has_fixed_scale(value.arguments[1]) &&
        value.arguments[0].kind != kCase && value.arguments[0].kind != kCoalesce) {
      aggregates_.push_back({{StoredRole::kCount, kInt64Type, std::nullopt, filter}, nullptr});
      return add_sum(value.arguments[0], filter);
    }
    const std::vector<Expression> parts = split_by_scale(value);
    for (const Expression& part : parts) add_sum(part, filter);
    if (!parts.empty()) return;
    StoredColumn sum{StoredRole::kSum, kNumericType, value, filter};
    if (!is_fixed) {
      Expression key = make_scale_class(value);
      sum.scale_class_index = add_hidden_key(filter ? make_conditional(*filter, key) : key);
    }
    aggregates_.emplace_back(std::move(sum), nullptr);
  }

  void add_sum_counts(StoredColumn& sum) {
    StoredColumn count{StoredRole::kCount, kInt64Type, sum.argument, sum.filter};
    sum.count_index = add_column(count, nullptr);
    if (!sum.filter && is_never_null(*sum.argument)) sum.count_index = view_.key_count;
    count.role = StoredRole::kNanCount;
    if (sum.argument->type.id == TypeId::kNumeric) sum.nan_count_index = add_column(count, nullptr);
  }

  [[nodiscard]] bool is_never_null(const Expression& value) const {
    if (value.kind == ExpressionKind::kConstant) return !is_null(value.value);
    if (value.kind == ExpressionKind::kColumn) return not_null_columns_.contains(value.column_id);
    return (is_widening_cast(value) ||
            is_call(value, {"numeric_add", "numeric_sub", "numeric_mul"})) &&
           std::ranges::all_of(value.arguments,
                               [&](const Expression& part) { return is_never_null(part); });
  }

  void add_aggregate(Aggref& call) {
    const std::string_view name = get_builtin_name(call.aggfnoid);
    if (call.aggdistinct != NIL || call.aggorder != NIL)
      refuse_node(&call, "an aggregate with DISTINCT or ORDER BY", kKeyHint);
    Node* argument =
        call.args == NIL ? nullptr : as_node(linitial_node(TargetEntry, call.args)->expr);
    StoredColumn column{StoredRole::kCount, kInt64Type};
    if (call.aggfilter != nullptr) column.filter = bind_value(as_node(call.aggfilter));
    if (argument != nullptr) column.argument = bind_value(argument);
    const bool is_min = name == "min" || name == "bool_and" || name == "every";
    if (name == "sum" || name == "avg") {
      const TypeId type_id = column.argument->type.id;
      if (type_id != TypeId::kNumeric && !is_integer(type_id)) {
        refuse_node(&call, "a sum of values that are neither integers nor numerics",
                    "Cast the argument to numeric(p, s).");
      }
      return add_sum(*column.argument, column.filter);
    }
    if (is_min || name == "max" || name == "bool_or") {
      column.role = is_min ? StoredRole::kMin : StoredRole::kMax;
      column.type = column.argument->type;
      const bool needs_collation = !has_bytewise_order(call.inputcollid);
      if (needs_collation) column.collation = find_linguistic_collation(call.inputcollid);
      if (column.type.id == TypeId::kOpaque || (needs_collation && !column.collation))
        refuse_aggregate(call.aggfnoid);
    } else if (name != "count") {
      refuse_aggregate(call.aggfnoid);
    }
    aggregates_.emplace_back(std::move(column), argument);
  }

  Query* const query_;
  Binder binder_;
  Scope scope_;
  ViewDefinition view_;
  std::vector<Node*> arguments_;
  // These become stored columns once all hidden keys are known.
  std::vector<std::pair<StoredColumn, Node*>> aggregates_;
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
  return ViewAnalyzer(call_postgres([&] { return normalize_view_query(query); })).analyze_view();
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
