#include "planner/group_pruning.h"

#include <bit>

#include "planner/cardinality.h"
#include "planner/exchange_limits.h"
#include "planner/expression_constructors.h"

namespace mpp {
namespace {

constexpr char kCheckFunction[] = "check_pruned_groups";
constexpr int64_t kMaxRowLimit = 2000;
// Fewer groups stay in the cache, and cost less to exchange than a second scan does.
constexpr double kMinGroupCount = 100'000;
constexpr double kMaxScannedRowsPerGroup = 32;
// Each node sends one count per bucket, and its counters should stay in the cache.
constexpr double kNodeRowsPerBucket = 32;
constexpr double kMinBucketCount = 1 << 14;
constexpr double kMaxBucketCount = 1 << 20;
constexpr int64_t kMinSelectedBucketCount = 512;
constexpr int64_t kSelectedBucketsPerRow = 4;
// The last returned group must be expected to have this many times the rows of an average bucket.
constexpr double kMinProminence = 2;
// The estimated groups that an unordered LIMIT keeps. The estimate can be far too high.
constexpr double kUnorderedGroupCount = 16'000;

PlanNode& skip_projections(PlanNode& node) {
  return get_operator<ProjectOperator>(node) ? skip_projections(node.children[0]) : node;
}

// Returns whether a second evaluation gives the same value, and costs little beside grouping.
bool is_cheap(const Expression& expression) {
  return !has_subexpression(expression, [](const Expression& part) {
    const auto is_string_column = [](const Expression& argument) {
      return argument.kind != ExpressionKind::kConstant &&
             get_physical_type(argument.type.id) == PhysicalType::kString;
    };
    return part.kind == ExpressionKind::kPostgresCall || part.is_volatile ||
           (part.kind == ExpressionKind::kFunction &&
            std::ranges::any_of(part.arguments, is_string_column));
  });
}

// An aggregation each of whose groups is computed from the rows of one scan that are equal in
// `keys`, and from no others.
struct GroupedScan {
  PlanNode* scan_node = nullptr;
  // Over the scan's columns. Omits the keys that the plain columns among them determine.
  std::vector<Expression> keys;
};

std::optional<GroupedScan> find_grouped_scan(const QueryPlan& plan, PlanNode& aggregate_node) {
  GroupedScan grouped{&aggregate_node};
  for (const ColumnId key : get_operator<AggregateOperator>(aggregate_node)->keys) {
    grouped.keys.push_back(make_column(plan, key));
  }
  for (PlanNode*& node = grouped.scan_node; !get_operator<ScanOperator>(*node);
       node = &node->children[0]) {
    if (const auto* project = get_operator<ProjectOperator>(*node)) {
      ColumnDefinitions definitions;
      for (const auto& [column_id, expression] : project->expressions) {
        definitions[column_id] = expression;
      }
      for (Expression& key : grouped.keys) substitute_columns(key, definitions);
      continue;
    }
    // Another aggregation, such as that of a DISTINCT argument, must pass the keys through.
    const auto* grouping = get_operator<AggregateOperator>(*node);
    if (grouping == nullptr || !std::ranges::all_of(grouped.keys, [&](const Expression& key) {
          return key.kind == ExpressionKind::kColumn && contains(grouping->keys, key.column_id);
        })) {
      return std::nullopt;
    }
  }
  ColumnSet plain_keys;
  for (const Expression& key : grouped.keys) {
    if (key.kind == ExpressionKind::kColumn) plain_keys.insert(key.column_id);
  }
  std::erase_if(grouped.keys, [&](const Expression& key) {
    return key.kind != ExpressionKind::kColumn && reads_only(key, plain_keys);
  });
  if (grouped.keys.empty() || !std::ranges::all_of(grouped.keys, is_cheap)) return std::nullopt;
  return grouped;
}

bool is_descending_count(const SortKey& key, const AggregateOperator& grouping) {
  return key.is_descending && std::ranges::any_of(grouping.aggregates, [&](const Aggregate& count) {
           return count.column_id == key.column_id &&
                  (count.function == AggregateFunction::kCountRows ||
                   count.function == AggregateFunction::kCount);
         });
}

class GroupPruning {
 public:
  GroupPruning(QueryPlan& plan, const OptimizerInput& input, GroupedScan grouped, int64_t row_limit)
      : plan_(plan),
        input_(input),
        scan_node_(*grouped.scan_node),
        keys_(std::move(grouped.keys)),
        row_limit_(row_limit) {
    CardinalityEstimator estimator(plan, input);
    row_count_ = estimator.describe_scan(get_scan());
    double domain_size = 1;
    for (const Expression& key : keys_) {
      domain_size = std::min(domain_size * estimator.estimate_distinct_count(key), 1e18);
    }
    group_count_ = std::min(domain_size, row_count_);
  }

  // `node` is the aggregation. Returns whether it was rewritten.
  bool prune_any_groups(PlanNode& node) {
    if (group_count_ < kMinGroupCount) return false;
    const Expression bucket = make_bucket(round_bucket_count(group_count_ / kUnorderedGroupCount));
    scan_node_ = add_filter(std::move(scan_node_),
                            {make_comparison(Comparison::kEqual, bucket, make_int64(0))});
    add_check(node, {{plan_.add_column(kBoolType)}}, {ValuesOperator{.rows = {{}}}}, std::nullopt);
    return true;
  }

  // `node` is a sort whose first key is a descending count. Returns whether it was rewritten.
  bool prune_small_groups(PlanNode& node) {
    const int64_t bucket_count = round_bucket_count(std::clamp(
        row_count_ / input_.node_count / kNodeRowsPerBucket, kMinBucketCount, kMaxBucketCount));
    // By Zipf's law.
    const double last_frequency = estimate_max_frequency() / static_cast<double>(row_limit_);
    if (group_count_ < std::max(kMinGroupCount, get_table().row_count / kMaxScannedRowsPerGroup) ||
        last_frequency * static_cast<double>(bucket_count) < kMinProminence ||
        !std::ranges::all_of(get_scan().filters, is_cheap)) {
      return false;
    }
    const ColumnId bucket = plan_.add_column(kInt64Type);
    scan_node_ = add_projection(std::move(scan_node_), {{bucket, make_bucket(bucket_count)}});
    const ColumnId count = plan_.add_column(kInt64Type);
    const auto scan_selected_buckets = share_fullest_buckets(bucket, count);

    const PlanNode buckets = scan_selected_buckets(bucket);
    const Expression is_selected = make_comparison(Comparison::kEqual, make_column(plan_, bucket),
                                                   make_column(plan_, buckets.output_columns[0]));
    scan_node_ = make_node(JoinOperator{.kind = JoinKind::kSemi, .conditions = {is_selected}},
                           std::move(scan_node_), buckets);

    // No pruned group has more rows than the emptiest selected bucket. A tie with one of them could
    // go either way, so the sentinel has one row more. It is NULL if the scan has no rows.
    const PlanNode counts = scan_selected_buckets(count);
    const Aggregate minimum{plan_.add_column(kInt64Type), AggregateFunction::kMin,
                            counts.output_columns[0]};
    add_check(node, get_operator<SortOperator>(node)->keys,
              make_node(AggregateOperator{.aggregates = {minimum}}, counts),
              make_function("int8pl", kInt64Type,
                            {make_column(plan_, minimum.column_id), make_int64(1)}));
    return true;
  }

 private:
  [[nodiscard]] const ScanOperator& get_scan() const {
    return std::get<ScanOperator>(scan_node_.operation);
  }
  [[nodiscard]] const TableInfo& get_table() const {
    return input_.tables.at(get_scan().table_index);
  }
  static int64_t round_bucket_count(double count) {
    return static_cast<int64_t>(std::bit_ceil(static_cast<uint64_t>(std::min(count, 1e9))));
  }

  // Returns the fraction of the rows in the largest group, if the plain keys are independent and
  // the computed ones do not split it.
  [[nodiscard]] double estimate_max_frequency() const {
    double frequency = 1;
    for (const ScanColumn& column : get_scan().columns) {
      if (!contains(keys_, make_column(plan_, column.column_id))) continue;
      const auto entry = get_table().column_statistics.find(column.schema.column_number);
      frequency *= entry != get_table().column_statistics.end() ? entry->second.max_frequency : 0;
    }
    return frequency < 1 ? frequency : 0;
  }

  [[nodiscard]] Expression make_bucket(int64_t bucket_count) const {
    Expression bucket = make_function("find_hash_bucket", kInt64Type, {make_int64(bucket_count)});
    for (const Expression& key : keys_) {
      bucket.arguments.push_back(make_function("hash_key", kInt64Type, {key}));
    }
    return bucket;
  }

  // Adds a shared plan with the fullest buckets and their row counts. Returns a function that maps
  // `bucket` or `count` to a scan of that column.
  std::function<PlanNode(ColumnId)> share_fullest_buckets(ColumnId bucket, ColumnId count) {
    PlanNode root = make_node(
        LimitOperator{std::max(kMinSelectedBucketCount, kSelectedBucketsPerRow * row_limit_)},
        make_node(SortOperator{{{count, true}}},
                  make_node(AggregateOperator{{bucket}, {{count}}}, scan_node_)));
    const ColumnMap columns = renumber_columns(plan_, root);
    root.output_columns = {columns.at(bucket), columns.at(count)};
    const auto plan_index = static_cast<uint32_t>(plan_.shared_plans.size());
    plan_.shared_plans.push_back({std::move(root)});
    return [this, columns, plan_index](ColumnId source) {
      const std::vector<ColumnId> output_columns{plan_.add_column(kInt64Type)};
      return PlanNode{
          SharedScanOperator{plan_index, output_columns, {columns.at(source)}}, {}, output_columns};
    };
  }

  // Sorts the first rows of `node` by `order`, together with a sentinel that is made of the one row
  // of `sentinel_source`. With `sentinel_count`, that is its first key. Otherwise the only key is a
  // new column, which marks the sentinel.
  void add_check(PlanNode& node, std::vector<SortKey> order, PlanNode sentinel_source,
                 const std::optional<Expression>& sentinel_count) {
    const ColumnId is_sentinel = sentinel_count ? plan_.add_column(kBoolType) : order[0].column_id;
    std::vector<ColumnId> columns = node.output_columns;
    for (const SortKey& key : order) append_unique(columns, key.column_id);
    append_unique(columns, is_sentinel);

    PlanNode groups = add_projection(make_node(LimitOperator{row_limit_}, std::move(node)),
                                     {{is_sentinel, make_boolean(false)}});
    const ColumnMap group_columns = renumber_columns(plan_, groups);
    AppendOperator append{columns, {{}, {}}};
    std::vector<NamedExpression> sentinel;
    for (const ColumnId column_id : columns) {
      const Type type = plan_.column_types[column_id];
      append.child_columns[0].push_back(group_columns.at(column_id));
      sentinel.push_back({append.child_columns[1].emplace_back(plan_.add_column(type)),
                          column_id == is_sentinel          ? make_boolean(true)
                          : column_id == order[0].column_id ? *sentinel_count
                                                            : make_null(type)});
    }
    node = make_node(std::move(append), std::move(groups),
                     add_projection(std::move(sentinel_source), std::move(sentinel)));
    node =
        add_filter(make_node(SortOperator{order, row_limit_}, std::move(node)),
                   {make_function(kCheckFunction, kBoolType, {make_column(plan_, is_sentinel)})});
    // This sort holds all rows back until each is checked.
    node = make_node(SortOperator{std::move(order)}, std::move(node));
  }

  QueryPlan& plan_;
  const OptimizerInput& input_;
  PlanNode& scan_node_;
  const std::vector<Expression> keys_;
  const int64_t row_limit_;
  // Estimates for the rows that pass the scan's filters.
  double row_count_ = 0;
  double group_count_ = 0;
};

bool try_prune_groups(QueryPlan& plan, const OptimizerInput& input, PlanNode& limit_node) {
  const auto* limit = get_operator<LimitOperator>(limit_node);
  if (limit == nullptr || limit->row_limit.value_or(0) <= 0 ||
      *limit->row_limit > kMaxRowLimit - limit->offset) {
    return false;
  }
  PlanNode& node = skip_projections(limit_node.children[0]);
  const auto* sort = get_operator<SortOperator>(node);
  PlanNode& aggregate_node = sort != nullptr ? skip_projections(node.children[0]) : node;
  const auto* grouping = get_operator<AggregateOperator>(aggregate_node);
  if (grouping == nullptr || grouping->is_partial || has_volatile_expression(node) ||
      (sort != nullptr &&
       (sort->row_limit || sort->keys.empty() || !is_descending_count(sort->keys[0], *grouping)))) {
    return false;
  }
  std::optional<GroupedScan> grouped = find_grouped_scan(plan, aggregate_node);
  if (!grouped) return false;
  GroupPruning pruning(plan, input, std::move(*grouped), *limit->row_limit + limit->offset);
  return sort != nullptr ? pruning.prune_small_groups(node) : pruning.prune_any_groups(node);
}

}  // namespace

bool prune_limited_groups(QueryPlan& plan, const OptimizerInput& input) {
  if (!input.options.can_restart || input.options.avoids_group_pruning ||
      has_streaming_append(plan.root)) {
    return false;
  }
  bool is_changed = false;
  visit_plan(plan.root, [&](PlanNode& node) { is_changed |= try_prune_groups(plan, input, node); });
  return is_changed;
}

bool has_pruned_groups(QueryPlan& plan) {
  return has_expression(plan.root,
                        [](const Expression& filter) { return filter.text == kCheckFunction; });
}

}  // namespace mpp
