#include "coordinator/advisor/hypothetical_views.h"

#include "coordinator/advisor/recoverable_step.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/derived_catalog/derived_lookup.h"
#include "coordinator/query/binder/table_statistics.h"
#include "coordinator/query/view_definition/view_analysis.h"
#include "coordinator/query/view_definition/view_binding.h"
#include "planner/derived/matching/logical_cost.h"
#include "planner/derived/matching/view_matching.h"
#include "planner/derived/matching/view_pattern.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "parser/analyze.h"
#include "tcop/tcopprot.h"
}

namespace mpp {
namespace {

constexpr double kPendingRowCount = 1000;

HypotheticalView make_view(std::shared_ptr<const ViewDefinition> definition, double row_count) {
  auto pattern = std::make_shared<const ViewPattern>(make_view_pattern(*definition));
  return {std::move(definition), std::move(pattern), row_count};
}

// Adds the scans of hypothetical views to a statement's plan. A filter on a view's key has the
// selectivity of that filter on the source column.
class HypotheticalBinder final : public SelectivityEstimator {
 public:
  explicit HypotheticalBinder(const StatementSample& statement)
      : statement_(statement),
        estimator_(make_selectivity_estimator(statement.bound.tables, statement.tables)) {}

  double estimate_comparison(uint32_t table_index, ColumnNumber column, Comparison comparison,
                             const Expression& value) override {
    if (table_index >= statement_.tables.size()) {
      const auto source = source_columns_.find({table_index, column});
      if (source == source_columns_.end()) return -1;
      std::tie(table_index, column) = source->second;
    }
    return estimator_->estimate_comparison(table_index, column, comparison, value);
  }

  std::vector<Value> list_frequent_values(uint32_t, ColumnNumber, double) override { return {}; }

  SignedRows bind_view(const HypotheticalView& view, QueryPlan& plan, OptimizerInput& input) {
    const ViewDefinition& definition = *view.definition;
    const auto largest_source = std::ranges::max_element(
        definition.sources, {},
        [&](const ViewSource& source) { return statement_.tables[find_table(source)].row_count; });
    std::vector<ChangeHandling> handlings(definition.sources.size(), ChangeHandling::kRefused);
    handlings[largest_source - definition.sources.begin()] = ChangeHandling::kJoined;
    std::vector<SignedRows> terms = make_change_terms(
        plan, definition, handlings, [&](const ViewSource& source, SourceVersions versions) {
          return scan_source(source, versions, plan, input);
        });
    terms.insert(terms.begin(), scan_stored_rows(view, plan, input));
    return append_signed_rows(plan, std::move(terms));
  }

 private:
  using TableColumn = std::pair<uint32_t, ColumnNumber>;

  [[nodiscard]] uint32_t find_table(const ViewSource& source) const {
    const std::vector<BoundTable>& tables = statement_.bound.tables;
    return std::ranges::find(tables, source.relation_id, &BoundTable::named_oid) - tables.begin();
  }

  static SignedRows make_scan(std::span<const ColumnSchema> columns, VersionRange versions,
                              TableInfo table, QueryPlan& plan, OptimizerInput& input) {
    ScanOperator scan{.table_index = static_cast<uint32_t>(input.tables.size()),
                      .versions = std::move(versions)};
    input.tables.push_back(std::move(table));
    std::vector<ColumnId> column_ids;
    for (const ColumnSchema& column : columns)
      scan.columns.push_back({column_ids.emplace_back(plan.add_column(column.type)), column});
    return {{std::move(scan)}, std::move(column_ids)};
  }

  SignedRows scan_source(const ViewSource& source, SourceVersions versions, QueryPlan& plan,
                         OptimizerInput& input) const {
    TableInfo table = statement_.tables[find_table(source)];
    std::vector<ColumnSchema> columns;
    columns.reserve(source.columns.size() + 1);
    for (const ScanColumn& column : source.columns) columns.push_back(column.schema);
    VersionRange range;
    if (versions == SourceVersions::kChanges) {
      range.from_snapshot.emplace();
      columns.push_back({kChangeSignColumn, {TypeId::kInt64}});
      table.apply_version_range(range);
      table.row_count = kPendingRowCount;
    }
    return make_scan(columns, std::move(range), std::move(table), plan, input);
  }

  // Returns the column that `key` is, or is a period of, if their values are comparable.
  [[nodiscard]] std::optional<TableColumn> find_source_column(const ViewDefinition& view,
                                                              const Expression& key) const {
    for (const ViewSource& source : view.sources) {
      for (const auto& [column_id, schema] : source.columns) {
        const bool is_comparable =
            schema.type.id == key.type.id ||
            (schema.type.id == TypeId::kTimestampTz && key.type.id == TypeId::kTimestamp);
        if (is_comparable && reads_any(key, {column_id}))
          return TableColumn(find_table(source), schema.column_number);
      }
    }
    return std::nullopt;
  }

  SignedRows scan_stored_rows(const HypotheticalView& view, QueryPlan& plan,
                              OptimizerInput& input) {
    TableInfo table{.row_count = view.row_count, .sort_columns = {1}};
    std::vector<ColumnSchema> columns;
    for (const StoredColumn& stored : view.definition->columns) {
      const auto number = static_cast<ColumnNumber>(columns.size() + 1);
      columns.push_back({number, stored.type});
      if (stored.role != StoredRole::kKey) continue;
      const auto source = find_source_column(*view.definition, *stored.argument);
      if (!source) continue;
      source_columns_[{input.tables.size(), number}] = *source;
      const auto& statistics = statement_.tables[source->first].column_statistics;
      if (statistics.contains(source->second))
        table.column_statistics[number] = statistics.at(source->second);
    }
    return make_scan(columns, {}, std::move(table), plan, input);
  }

  const StatementSample& statement_;
  const std::unique_ptr<SelectivityEstimator> estimator_;
  std::map<TableColumn, TableColumn> source_columns_;
};

}  // namespace

std::optional<HypotheticalView> define_hypothetical_view(const std::string& select,
                                                         double row_count) {
  std::optional<HypotheticalView> view;
  try_step([&] {
    Query* query = call_postgres([&] {
      return parse_analyze_fixedparams(linitial_node(RawStmt, pg_parse_query(select.c_str())),
                                       select.c_str(), nullptr, 0, nullptr);
    });
    view = make_view(std::make_shared<const ViewDefinition>(analyze_view_query(query).definition),
                     row_count);
  });
  return view;
}

std::vector<HypotheticalView> describe_existing_views(std::span<const Oid> table_oids) {
  std::vector<HypotheticalView> views;
  for (const DerivedTable& table :
       list_usable_derived_tables(table_oids, GetActiveSnapshot()).usable) {
    if (table.kind != DerivedKind::kView) continue;
    try_step([&] {
      views.push_back(make_view(get_view_definition(table.object_oid),
                                estimate_table_rows(OpenRelation(table.storage_oid).get())));
    });
  }
  return views;
}

HypotheticalCost estimate_cost_with_views(const StatementSample& statement,
                                          std::span<const HypotheticalView> views) {
  check_for_interrupts();
  HypotheticalBinder binder(statement);
  DerivedCandidates candidates{.relations = statement.relations};
  for (const HypotheticalView& view : views) {
    candidates.views.push_back(
        {static_cast<DerivedTableId>(candidates.views.size()), view.pattern,
         std::bind_front(&HypotheticalBinder::bind_view, &binder, std::cref(view))});
  }
  QueryPlan plan = statement.bound.plan;
  OptimizerInput input{
      .tables = statement.tables, .node_count = get_node_count(), .estimator = &binder};
  DerivedTableReport report;
  double cost = 0;
  visit_roots(plan, [&](PlanNode& root) {
    match_views(plan, root, input, candidates, report);
    cost += estimate_logical_cost(plan, input, root);
  });
  return {cost, std::move(report.used_ids)};
}

}  // namespace mpp
