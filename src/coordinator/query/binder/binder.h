#pragma once

// The state of one binding. The methods are defined in bind_*.cc, by clause.

#include <optional>
#include <string>
#include <vector>

#include "coordinator/query/binder/bound_query.h"
#include "coordinator/query/binder/constant_folder.h"
#include "coordinator/query/binder/plan_builder.h"
#include "coordinator/query/binder/ranked_aggregates.h"
#include "coordinator/query/changes/table_history.h"

extern "C" {
#include "access/htup_details.h"
#include "utils/rel.h"
}

namespace mpp {

// Bounds the recursion of the binder, the optimizer and the executor threads.
inline constexpr int kMaxNestingDepth = 400;

// In BoundSelect::columns of a PostgreSQL source: the column is dropped, or the query does not use
// it.
inline constexpr ColumnId kUnboundColumn = UINT32_MAX;

// In Scope::columns: tableoid as a bigint; see bind_query().
inline constexpr int kIntegerTableOidAttribute = -100;

struct BoundSelect {
  PlanNode node;
  // One per target entry that is not junk. `node` defines all of them.
  std::vector<ColumnId> columns;
};

// A LATERAL function that reads one range table entry, such as unnest(products.tags). The two form
// one PostgreSQL source, so that the query's other tables stay on the data nodes.
struct AttachedFunction {
  int input_index = 0;
  int function_index = 0;
  JoinType join_type = JOIN_INNER;
};

// One Query while it is being bound.
struct Scope {
  Query* query = nullptr;
  Scope* parent = nullptr;
  // Columns with lower ids belong to enclosing queries.
  ColumnId first_column_id = 0;
  // By range table index and attribute number.
  absl::flat_hash_map<std::pair<int, int>, ColumnId> columns;
  // See list_system_attributes().
  std::vector<std::pair<int, int>> system_attributes;
  std::vector<AttachedFunction> attached_functions;
  // The values of the Aggrefs, GroupingFuncs and WindowFuncs.
  std::vector<std::pair<Node*, Expression>> computed_values;
  // The rows that expressions are evaluated on. Binding a SubLink joins the subquery to it.
  PlanNode node;
  // The order in which PostgreSQL would have those rows; see implied_order.h.
  std::vector<SortKey> row_order;
  // The enclosing CASE, COALESCE and FILTER conditions under which the current expression is
  // evaluated.
  std::vector<Expression> guards;
  // True while a filter is being bound. A scalar subquery in it is then evaluated even if no row
  // needs its value, which lets the optimizer reorder its join.
  bool is_binding_filter = false;
  // True while an EXISTS is being bound that PostgreSQL would also turn into a join.
  bool is_binding_semi_join = false;
  // The result of the set-returning function of the select list, once scope.node has it.
  std::optional<Expression> set_function_value;
  // The output columns of the subquery whose test expression is being bound.
  std::vector<ColumnId> sublink_columns;
};

class Binder {
 public:
  // Without an `execution`, the binder only analyzes, and chooses the PostgreSQL sources itself.
  Binder(Query* root, std::optional<ExecutionBinding> execution,
         std::vector<PostgresSource> postgres_sources = {},
         std::vector<double> source_row_counts = {});

  BoundSelect bind_select(Query* query, Scope* parent);
  BoundSelect bind_table_scan(Oid relation_oid, List* attribute_numbers, List* filters);
  // Folds and binds an expression without subqueries, whose Vars are all in scope.columns.
  Expression bind_row_expression(Node* node, bool is_condition, Scope& scope);
  ColumnId add_column(Type type, const char* qualifier, const char* name);

  QueryAnalysis finish_analysis(BoundSelect select);
  BoundQuery finish_query(BoundSelect select);

 private:
  // Counts one level of recursion while it exists.
  class NestingGuard {
   public:
    explicit NestingGuard(Binder& binder);
    NestingGuard(const NestingGuard&) = delete;
    NestingGuard& operator=(const NestingGuard&) = delete;
    ~NestingGuard() { --depth_; }

   private:
    int& depth_;
  };

  [[nodiscard]] bool is_analyzing() const { return !execution_; }
  [[nodiscard]] bool is_order_repeatable() const {
    return execution_ && execution_->is_order_repeatable;
  }
  // Like define_column(), but also copies a column of an enclosing query.
  ColumnId define_local_column(const Scope& scope, Expression expression,
                               std::vector<NamedExpression>& projection);

  // bind_expression.cc. The PostgreSQL expressions have been folded.
  Expression bind_expression(Node* node, Scope& scope);
  Expression bind_node(Node* node, Scope& scope);
  std::vector<Expression> bind_expressions(List* nodes, Scope& scope);
  // The result may be copied: a volatile expression is first added to scope.node as a column.
  Expression bind_single_evaluation(Node* node, Scope& scope);
  Expression bind_variable(Var* variable, Scope& scope);
  Expression bind_function(Node* node, Oid function_oid, List* arguments, Scope& scope);
  Expression bind_text_cast(CoerceViaIO* cast, Scope& scope);
  Expression bind_operator(OpExpr* operation, Scope& scope);
  Expression bind_array_operator(ScalarArrayOpExpr* operation, Scope& scope);
  // Returns nullopt unless a kernel applies. Precondition: `operands` have no subquery.
  std::optional<Expression> bind_array_kernel(std::string_view name, Node* node,
                                              std::initializer_list<Node*> operands, Scope& scope);
  Expression bind_subscript(SubscriptingRef* reference, Scope& scope);
  Expression bind_case(CaseExpr* expression, Scope& scope);
  Expression bind_coalesce(CoalesceExpr* expression, Scope& scope);
  Expression bind_boolean_test(BooleanTest* test, Scope& scope);
  Expression bind_postgres_call(Node* node, Scope& scope);

  // bind_sublink.cc.
  Expression bind_sublink(SubLink* sublink, Scope& scope);
  // Returns one row with the array of the subquery's values.
  BoundSelect collect_array(const SubLink& sublink, BoundSelect subquery);
  Expression bind_quantified_sublink(SubLink* sublink, Scope& scope);
  BoundSelect bind_subquery_rows(SubLink* sublink, Scope& scope);
  Expression bind_sublink_test(Node* condition, const BoundSelect& subquery, Scope& scope);
  // Joins scope.node with `inner`, and returns the mark column.
  Expression add_mark_join(PlanNode inner, JoinOperator join, Scope& scope);
  // Returns alternative join conditions for the pairs of rows whose `test` is NULL. `test` is the
  // conjunction of `equalities`, unless that is NIL.
  std::vector<std::vector<Expression>> list_unknown_conditions(const Expression& test,
                                                               List* equalities,
                                                               const BoundSelect& subquery,
                                                               Scope& scope);
  // As bind_expression(), but gives the equalities among the conjuncts keys for a hash join.
  Expression bind_condition(Node* condition, Scope& scope);
  bool bind_as_semi_join(Node* conjunct, Scope& scope);
  // As bind_condition(), but the result may be false instead of NULL.
  Expression bind_filter_condition(Node* condition, Scope& scope);
  // Removes the rows of scope.node for which one of `conjuncts` is not true.
  void bind_filter(List* conjuncts, Scope& scope);

  // subquery_values.cc.
  std::optional<int> find_subquery_number(const SubLink& sublink);
  // The analysis also binds these subqueries as joins, which an execution without a value uses.
  void add_subquery_sources(const Scope& scope);
  // Returns `query`, or a copy with the ExecutionBinding::subquery_values in its conditions.
  Query* substitute_subquery_values(Query* query);

  // bind_from.cc.
  PlanNode bind_from_item(Node* item, Scope& scope);
  PlanNode bind_join(JoinExpr* join, Scope& scope);
  PlanNode join_from_items(PlanNode left, PlanNode right, JoinOperator join, Node* right_item,
                           Scope& scope);
  // Applies the WHERE conjuncts that restrict one of the FROM items in `node`.
  void apply_restrictions(PlanNode& node, Scope& scope);
  PlanNode bind_range_entry(int index, Scope& scope);
  BoundSelect bind_values(RangeTblEntry* entry, Scope& scope);
  BoundSelect bind_cte(RangeTblEntry* entry, Scope& scope);

  // bind_set_function.cc.
  UnnestOperator bind_set_function(FuncExpr* function, Scope& scope);
  // Precondition: is_unnested_function(entry).
  BoundSelect bind_function_entry(RangeTblEntry* entry, Scope& scope);
  // Throws UnsupportedQuery unless bind_target_set_function() applies to all those of `query`.
  static void check_target_set_functions(Query* query);
  Expression bind_target_set_function(FuncExpr* function, Scope& scope);

  // bind_relation.cc.
  std::optional<PlanNode> bind_relation(int index, Scope& scope);
  PlanNode bind_stored_table(Relation relation, const char* alias, std::vector<ColumnId>& columns);

  // Returns the relation of range table entry `index`, and the descendants that the query reads.
  // At execution, sets PartitionChoice::pruned_oids.
  List* list_members(Relation parent, int index, const Scope& scope, std::vector<Oid>& pruned_oids);
  // Appends the locator and both forms of tableoid to `columns`, and applies TABLESAMPLE.
  // For a change scan, appends only kIsDeletedAttribute.
  void add_system_columns(PlanNode& scan, const RangeTblEntry& entry, bool has_table_oid,
                          std::vector<ColumnId>& columns);
  void add_partition(ScanOperator& scan, Oid relation_oid, StorageId storage_id);
  Expression bind_sample_filter(TableSampleClause* sample, ColumnId locator_column);
  ColumnId add_row_locator(PlanNode& scan);
  // Adds the virtual columns that `expressions` read to scope.node, or all remaining ones for NIL.
  void bind_virtual_columns(Relation relation, int index, List* expressions, Scope& scope);

  // bind_changes.cc.
  // Returns nullopt during the analysis, and if `entry` is not a change scan.
  std::optional<TableHistory> resolve_history(const RangeTblEntry& entry, const List* member_oids);
  // Returns the column of kIsDeletedAttribute, after adding a projection to the scan `node`.
  ColumnId add_deletion_flag(PlanNode& node);

  // bind_postgres_source.cc. `identity` is the RangeTblEntry or CommonTableExpr that the source is
  // for.
  std::optional<size_t> find_postgres_source(void* identity);
  size_t add_postgres_source(void* identity, Query* query);
  size_t add_entry_source(int index, Scope& scope);
  std::optional<size_t> add_cte_source(CommonTableExpr* cte, RangeTblEntry* entry);
  // Records `right_item` in `scope` if it can be attached to an entry of `left_item`.
  static void attach_function(Node* left_item, Node* right_item, JoinType join_type, Scope& scope);
  PlanNode bind_attached_function(AttachedFunction attached, Scope& scope);
  // The columns of `function_entry`, if there is one, follow those of `entry`.
  // `definition` is `entry` or its CTE.
  BoundSelect bind_postgres_source(size_t source_index, void* definition, RangeTblEntry* entry,
                                   RangeTblEntry* function_entry = nullptr);
  int get_node_number(void* identity);

  // bind_set_operation.cc.
  BoundSelect bind_set_operation(Node* operation, Scope& scope);

  // bind_aggregate.cc.
  // Appends the arguments of an aggregate or window function to `values`, and returns its FILTER.
  std::optional<Expression> bind_call_arguments(const List* arguments, Expr* filter_clause,
                                                std::vector<Expression>& values, Scope& scope);
  // Sets scope.row_order to a repeatable order for the list aggregates and any_value in
  // `functions`.
  void define_aggregate_order(std::span<Node* const> functions, Scope& scope);
  void bind_aggregation(List* targets, List* having, Scope& scope);
  // Returns the sort position of a row in a string_agg or array_agg. For DISTINCT, extends
  // `filter`.
  Expression bind_list_position(Aggref* aggregate, const AggregateOperator& grouping,
                                std::optional<Expression>& filter, Scope& scope);
  RankedCall bind_ranked_call(Aggref* aggregate, std::span<const RankedCall> earlier_calls,
                              Scope& scope);
  // Returns the fields of the row in count(DISTINCT row), else NIL.
  static List* list_counted_fields(const Aggref& aggregate, Scope& scope);

  // bind_window.cc.
  void bind_windows(List* targets, Scope& scope);
  Expression bind_window_key(Node* expression, Scope& scope);
  FrameBound bind_frame_bound(const WindowClause& clause, bool is_start, Type order_type);

  // bind_select.cc.
  std::optional<int64_t> bind_row_count(Node* expression, const char* clause_name);
  // Returns nothing unless `key` is a row of columns that are their own grouping keys.
  std::vector<ColumnId> bind_field_columns(Node* key, Scope& scope);
  BoundSelect bind_output(List* targets, Scope& scope);

  Query* root_;
  std::optional<ExecutionBinding> execution_;
  ConstantFolder folder_;
  CallBuilder calls_;
  BoundQuery bound_;
  QueryPlan& plan_ = bound_.plan;
  std::vector<PostgresSource> postgres_sources_;
  std::vector<double> source_row_counts_;
  absl::flat_hash_map<void*, int> node_numbers_;
  // The subqueries that add_subquery_sources() has chosen.
  absl::flat_hash_set<void*> subquery_sources_;
  // The first scan of each CTE that has become a shared plan.
  absl::flat_hash_map<CommonTableExpr*, BoundSelect> shared_ctes_;
  // The columns that a Var refers to, even if no operator reads them in the end.
  ColumnSet referenced_columns_;
  // All references to a CTE with a TABLESAMPLE clause must get the same rows.
  absl::flat_hash_map<TableSampleClause*, uint32_t> sample_seeds_;
  absl::flat_hash_map<TableSampleClause*, ChangeRequest> change_requests_;
  // See QueryAnalysis. The analysis collects them, and an execution reads no others.
  List* relation_oids_ = NIL;
  List* partition_lists_ = NIL;
  int cte_reference_count_ = 0;
  int nesting_depth_ = 0;
  size_t expression_node_count_ = 0;
};

// Throws UnsupportedQuery unless the engine compares values of `expression` as `clause` does.
void require_native_equality(const SortGroupClause& clause, Oid type_oid, Oid collation_oid);
// The same, for a caller that compares the values' get_grouping_key().
void require_grouping_key(const SortGroupClause& clause, Oid type_oid, Oid collation_oid);
// Makes `grouping` group the rows of `input` by the get_grouping_key() of each key. Returns the
// columns that then hold the keys' values.
std::vector<ColumnId> replace_grouping_keys(QueryPlan& plan, PlanNode& input,
                                            AggregateOperator& grouping);
// Returns the key that sorts the column of `expression` as `clause` does. May extend `node`.
SortKey make_sort_key(QueryPlan& plan, PlanNode& node, const SortGroupClause& clause,
                      Node* expression, ColumnId column_id);

// row_values.cc.
// In Scope::columns: a column that is NULL only where an outer join has no row of the entry.
inline constexpr int kPresenceAttribute = MaxHeapAttributeNumber + 100;
// Returns the range table index and attribute number of the whole-row and system Vars of `query`.
std::vector<std::pair<int, int>> list_system_attributes(Query* query);
// Returns a row constructor for a whole-row Var, and any other `node` as it is.
Node* expand_whole_row(Node* node, const Scope& scope);
// If `node` only formats a row argument, as to_jsonb() does, returns a copy in which that is an
// anonymous row, which the data nodes can construct. Otherwise returns `node`.
Node* anonymize_row_arguments(Node* node, const Scope& scope);
// Returns the fields of `key` if it is a row that is never NULL, else NIL. Throws UnsupportedQuery
// unless the engine can group by each of them.
List* list_key_fields(Node* key, const Scope& scope);

// Returns whether `entry` is a function of other FROM items that an UnnestOperator can run.
bool is_unnested_function(const RangeTblEntry* entry);

// Returns whether `query` is grouped but has neither aggregates nor group keys. PostgreSQL then
// does not read the rows of FROM, so FROM and WHERE raise no error.
bool is_degenerate_grouping(const Query& query);

// Returns whether no outer join can add NULL rows for range table entry `index` of `item`.
bool is_preserved(Node* item, int index);
// Returns the WHERE conjuncts that restrict only range table entry `index`.
List* list_restrictions(Query* query, int index);
// Returns a copy of their conjunction, in which that entry is entry 1, or null.
Node* copy_restrictions(Query* query, int index);

// Returns the target list of `query`, in which each grouping key refers to its own grouping
// expression. The parser makes equal keys all refer to the first.
List* resolve_grouping_targets(const Query& query);

// Returns whether `query` has a LIMIT that PostgreSQL can reach without reading all its input.
bool can_stop_early(const Query& query);

// Returns the columns of `scope` that `expressions` read.
std::vector<ColumnId> list_read_columns(List* expressions, const Scope& scope);

// Returns the expression of the entry of `targets` that `clause` refers to.
Node* get_clause_expression(const SortGroupClause& clause, List* targets);

}  // namespace mpp
