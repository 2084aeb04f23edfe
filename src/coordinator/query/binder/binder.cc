#include "coordinator/query/binder/binder.h"

#include "coordinator/query/binder/repeatable_order.h"
#include "coordinator/query/query_settings.h"
#include "planner/shared_plans.h"
#include "planner/value_identity.h"

namespace mpp {
namespace {

void check_plan_depth(const PlanNode& node, int depth) {
  if (depth > kMaxNestingDepth) {
    throw UnsupportedQuery(fmt::format("a plan more than {} operators deep", kMaxNestingDepth));
  }
  for (const PlanNode& child : node.children) check_plan_depth(child, depth + 1);
}

// Folding recurses with large frames, and could overflow the stack where PostgreSQL does not. An
// operator takes two levels: its node and the list of its arguments.
void check_tree_depth(void* node) {
  if (is_deeper_than(node, 2 * kMaxNestingDepth)) {
    throw UnsupportedQuery(fmt::format("more than {} levels of nesting", kMaxNestingDepth));
  }
}

void visit_all_plans(QueryPlan& plan, absl::FunctionRef<void(PlanNode&)> visit) {
  visit_roots(plan, [&](PlanNode& root) { visit_plan(root, visit); });
}

ColumnSet collect_used_columns(QueryPlan& plan) {
  ColumnSet columns;
  visit_all_plans(plan, [&](PlanNode& node) {
    columns.insert(node.output_columns.begin(), node.output_columns.end());
    visit_column_references(node.operation, [&](ColumnId& id) { columns.insert(id); });
  });
  return columns;
}

// Keeps the target entries of the PostgreSQL source that a reference uses. C-style code.
void prune_postgres_source(PostgresSource& source, const Bitmapset* used_positions) {
  List* targets = NIL;
  List* attribute_numbers = NIL;
  foreach_node(TargetEntry, target, source.query->targetList) {
    const int position = foreach_current_index(target);
    if (!bms_is_member(position, used_positions)) continue;
    targets = lappend(targets, target);
    target->resno = static_cast<AttrNumber>(list_length(targets));
    attribute_numbers =
        lappend_int(attribute_numbers, list_nth_int(source.attribute_numbers, position));
  }
  source.query->targetList = targets;
  source.attribute_numbers = attribute_numbers;
}

}  // namespace

Binder::NestingGuard::NestingGuard(Binder& binder) : depth_(binder.nesting_depth_) {
  if (depth_ >= kMaxNestingDepth || stack_is_too_deep()) {
    throw UnsupportedQuery(fmt::format("more than {} levels of nesting", depth_));
  }
  check_for_interrupts();
  ++depth_;
}

Binder::Binder(Query* root, std::optional<ExecutionBinding> execution,
               std::vector<PostgresSource> postgres_sources, std::vector<double> source_row_counts)
    : root_(root),
      execution_(std::move(execution)),
      folder_(execution_ ? execution_->plan_state : nullptr),
      calls_(capture_session_settings()),
      postgres_sources_(std::move(postgres_sources)),
      source_row_counts_(std::move(source_row_counts)) {}

ColumnId Binder::add_column(Type type, const char* qualifier, const char* name) {
  const ColumnId column_id = plan_.add_column(type);
  if (execution_ && execution_->are_names_requested) {
    bound_.column_names.resize(column_id + 1);
    bound_.column_names[column_id] = fmt::format("{}.{}", qualifier, name);
  }
  return column_id;
}

ColumnId Binder::define_local_column(const Scope& scope, Expression expression,
                                     std::vector<NamedExpression>& projection) {
  if (expression.kind != ExpressionKind::kColumn || expression.column_id >= scope.first_column_id) {
    return define_column(plan_, std::move(expression), projection);
  }
  projection.push_back({plan_.add_column(expression.type), std::move(expression)});
  return projection.back().column_id;
}

Expression Binder::bind_row_expression(Node* node, bool is_condition, Scope& scope) {
  if (!is_condition) return bind_expression(folder_.fold_row_expression(node), scope);
  std::vector<Expression> conjuncts;
  List* conditions = folder_.fold_predicate(node);
  foreach_ptr(Node, condition, conditions) conjuncts.push_back(bind_condition(condition, scope));
  return make_and(std::move(conjuncts));
}

QueryAnalysis Binder::finish_analysis(BoundSelect select) {
  plan_.root = std::move(select.node);
  // A subquery that became a PostgreSQL source may have left shared plans behind.
  order_shared_plans(plan_);
  visit_roots(plan_, [](const PlanNode& root) { check_plan_depth(root, 0); });
  bool has_table_scan = false;
  std::vector<Bitmapset*> used_positions(postgres_sources_.size());
  std::vector<bool> is_referenced(postgres_sources_.size());

  visit_all_plans(plan_, [&](PlanNode& node) {
    has_table_scan |= get_operator<ScanOperator>(node) != nullptr;
    const auto* scan = get_operator<PostgresScanOperator>(node);
    if (scan == nullptr) return;
    is_referenced[scan->source_index] = true;
    Bitmapset*& positions = used_positions[scan->source_index];
    for (size_t position = 0; position < scan->columns.size(); ++position) {
      if (!referenced_columns_.contains(scan->columns[position])) continue;
      positions =
          call_postgres([&] { return bms_add_member(positions, static_cast<int>(position)); });
    }
  });
  if (!has_table_scan) throw UnsupportedQuery("");
  call_postgres([&] {
    list_sort(relation_oids_, list_oid_cmp);
    list_deduplicate_oid(relation_oids_);
  });
  QueryAnalysis analysis{.relation_oids = relation_oids_,
                         .partition_lists = partition_lists_,
                         .invalidation_items = folder_.get_invalidation_items()};
  for (size_t index = 0; index < postgres_sources_.size(); ++index) {
    if (is_referenced[index]) {
      call_postgres(
          [&] { prune_postgres_source(postgres_sources_[index], used_positions[index]); });
    } else if (!is_subquery_number(postgres_sources_[index].node_number)) {
      continue;
    }
    analysis.postgres_sources.push_back(postgres_sources_[index]);
  }
  return analysis;
}

BoundQuery Binder::finish_query(BoundSelect select) {
  if (root_ != nullptr && allows_deduplication(*root_) && !select.columns.empty()) {
    select.node =
        group_identical_rows(plan_, std::move(select.node), select.columns, {.is_partial = true});
    if (is_order_repeatable()) sort_repeatably(plan_, select.node, select.columns);
  }
  bound_.has_multiplied_rows = execution_->may_stop_early && multiplies_rows(select.node);
  plan_.root = std::move(select.node);
  plan_.root.output_columns = std::move(select.columns);
  const ColumnSet used_columns = collect_used_columns(plan_);
  // A plan that was cloned has several scans with one index.
  const std::vector<BoundTable> tables = std::exchange(bound_.tables, {});
  visit_all_plans(plan_, [&](PlanNode& node) {
    if (auto* scan = get_operator<ScanOperator>(node)) {
      std::erase_if(scan->columns, [&](const ScanColumn& column) {
        return !used_columns.contains(column.column_id);
      });
      BoundTable& table = bound_.tables.emplace_back(tables[scan->table_index]);
      scan->table_index = bound_.tables.size() - 1;
      table.versions = scan->versions;
      for (const ScanColumn& column : scan->columns) {
        table.columns.push_back(column.schema.column_number);
      }
    } else if (auto* external = get_operator<PostgresScanOperator>(node)) {
      bound_.postgres_source_indexes.push_back(external->source_index);
      external->source_index = bound_.postgres_source_indexes.size() - 1;
    }
  });
  return std::move(bound_);
}

QueryAnalysis analyze_query(Query* query) {
  check_tree_depth(query);
  Binder binder(query, std::nullopt);
  return binder.finish_analysis(binder.bind_select(query, nullptr));
}

bool can_filter_on_nodes(Oid relation_oid, Node* filter, bool is_error_allowed) {
  Binder binder(nullptr, std::nullopt);
  try {
    check_tree_depth(filter);
    BoundSelect scan = binder.bind_table_scan(relation_oid, NIL,
                                              call_postgres([&] { return lappend(NIL, filter); }));
    const auto* bound = get_operator<FilterOperator>(scan.node);
    return bound == nullptr ||
           std::ranges::none_of(bound->filters,
                                is_error_allowed ? is_coordinator_only : can_raise_error);
  } catch (const UnsupportedQuery&) {
    return false;
  }
}

BoundQuery bind_query(Query* query, const std::vector<PostgresSource>& postgres_sources,
                      const std::vector<double>& source_row_counts, ExecutionBinding execution) {
  Binder binder(query, std::move(execution), postgres_sources, source_row_counts);
  return binder.finish_query(binder.bind_select(query, nullptr));
}

BoundQuery bind_table_scan(Oid relation_oid, List* attribute_numbers, List* filters,
                           ExecutionBinding execution) {
  Binder binder(nullptr, std::move(execution));
  return binder.finish_query(binder.bind_table_scan(relation_oid, attribute_numbers, filters));
}

}  // namespace mpp
