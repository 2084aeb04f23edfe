#include "coordinator/derived/maintenance/maintenance_query.h"

#include "coordinator/derived_catalog/derived_activity.h"
#include "coordinator/load/distributed_load.h"
#include "coordinator/load/partitions.h"
#include "coordinator/load/plan_stack.h"
#include "coordinator/load/write_plan.h"
#include "coordinator/modify/change_plan.h"
#include "coordinator/query/binder/plan_builder.h"
#include "coordinator/query/node_assignment.h"
#include "coordinator/query/optimization/query_optimization.h"
#include "postgres/datum_conversion.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/xact.h"
}

namespace mpp {
namespace {

PlanNode make_table_scan(BoundQuery& query, Oid table_oid,
                         std::span<const ColumnNumber> column_numbers,
                         const VersionRange& versions) {
  const OpenRelation relation(table_oid);
  const std::shared_ptr<const TableDescriptor> table = describe_table(relation.get());
  ScanOperator scan{.storage_id = table->schema.storage_id,
                    .table_index = static_cast<uint32_t>(query.tables.size()),
                    .is_replicated = table->placement == Placement::kReplicated,
                    .versions = versions};
  query.tables.push_back({.relation_oid = table_oid,
                          .named_oid = table_oid,
                          .alias = RelationGetRelationName(relation),
                          .columns = {column_numbers.begin(), column_numbers.end()},
                          .versions = versions});
  std::vector<ColumnId> columns;
  for (const ColumnNumber number : column_numbers) {
    const ColumnSchema column =
        number < 0 ? ColumnSchema{number} : table->schema.columns[table->get_column_index(number)];
    scan.columns.push_back({columns.emplace_back(query.plan.add_column(column.type)), column});
  }
  return {std::move(scan), {}, std::move(columns)};
}

QueryPlan optimize_query(BoundQuery query, bool is_result_stored) {
  // Nothing restarts a plan whose estimates were too low.
  const bool has_counted_changes = std::ranges::any_of(
      query.tables, [](const BoundTable& table) { return table.counted_row_count.has_value(); });
  optimize_bound_query(query, GetActiveSnapshot(),
                       {.avoids_gathers = is_result_stored,
                        .avoids_broadcasts = !has_counted_changes,
                        .is_result_stored = is_result_stored,
                        .may_read_derived_tables = !query.copied_versions.is_current()});
  for (const Oid copy_oid : query.derived_tables.used_ids) record_derived_table_use(copy_oid);
  return std::move(query.plan);
}

uint64_t run_write_plan(QueryPlan plan, RowAction action) {
  avoid_cut_links(plan);
  WriteExecution execution(std::move(plan), call_postgres([] { return GetCurrentCommandId(true); }),
                           GetActiveSnapshot(), {}, false, DuplicateKeyAction::kReportViolation);
  // A storage table has no constraint and no concurrent writer.
  const auto check_report = [](const WriteReport& report) {
    if (!report.unwritten_rows.empty() || !report.deferred_rows.empty())
      throw Error(sqlstate::kInternalError, "unexpected write conflict in a derived table");
  };
  while (!execution.is_finished()) {
    if (!execution.make_progress(check_report)) wait_for_messages();
  }
  execution.flush_buffered_rows();
  return execution.get_row_count(action);
}

}  // namespace

PlanNode make_source_scan(BoundQuery& query, const DerivedSource& source,
                          std::span<const ColumnNumber> column_numbers,
                          const VersionRange& versions,
                          const std::optional<LoggedChanges>& logged) {
  VersionRange member_versions = versions;
  AppendOperator append;
  std::vector<PlanNode> scans;
  for (const SourceMember& member : source.members) {
    std::vector<ColumnNumber> numbers;
    for (const ColumnNumber number : column_numbers)
      numbers.push_back(number < 0 ? number
                                   : map_column(source.table_oid, number, member.table_oid));
    if (logged) {
      const auto entry = logged->find(member.storage_id);
      member_versions.log_selection = entry == logged->end() ? LogSelection() : entry->second;
    }
    scans.push_back(make_table_scan(query, member.table_oid, numbers, member_versions));
    append.child_columns.push_back(scans.back().output_columns);
  }
  if (scans.size() == 1) return std::move(scans.front());
  for (const ColumnId column_id : scans.at(0).output_columns)
    append.columns.push_back(query.plan.add_column(query.plan.column_types[column_id]));
  return {append, std::move(scans), append.columns};
}

PlanNode make_storage_scan(BoundQuery& query, Oid storage_oid) {
  std::vector<ColumnNumber> numbers(RelationGetNumberOfAttributes(OpenRelation(storage_oid)));
  std::iota(numbers.begin(), numbers.end(), 1);
  numbers.push_back(kRowLocatorColumn);
  return make_table_scan(query, storage_oid, numbers, {});
}

std::vector<std::vector<Value>> fetch_query_rows(BoundQuery query) {
  QueryPlan plan = optimize_query(std::move(query), false);
  avoid_cut_links(plan);
  const std::unique_ptr<DistributedQuery> execution = DistributedQuery::start(
      std::make_shared<const QueryPlan>(std::move(plan)), GetActiveSnapshot());
  std::vector<std::vector<Value>> rows;
  for (Batch batch; execution->fetch_batch(batch);) {
    for (uint32_t row_index = 0; row_index < batch.row_count; ++row_index) {
      std::vector<Value>& row = rows.emplace_back();
      for (const Vector& column : batch.columns) row.push_back(column.get_value(row_index));
    }
  }
  return rows;
}

uint64_t insert_stored_rows(BoundQuery query, Oid storage_oid) {
  QueryPlan plan = optimize_query(std::move(query), true);
  PlanNode input = std::move(plan.root);
  const std::vector<ColumnSource> columns(input.output_columns.begin(), input.output_columns.end());
  std::vector<NodeIndex> senders = remove_gather(input).value_or(std::vector{kCoordinatorIndex});
  set_write_root(plan, std::move(input), std::move(senders),
                 OpenRelation(storage_oid, RowExclusiveLock).get(), columns);
  return run_write_plan(std::move(plan), RowAction::kInsert);
}

uint64_t delete_stored_rows(BoundQuery query, Oid storage_oid) {
  // See ChangeLayout.
  PlanNode& root = query.plan.root;
  std::vector<ColumnId> columns = root.output_columns;
  for (const Expression& constant :
       {make_constant(static_cast<int64_t>(RowAction::kDelete), kInt32Type),
        make_int64(storage_oid)}) {
    columns.push_back(project_expression(query.plan, root, constant));
  }
  root.output_columns = std::move(columns);
  QueryPlan plan = optimize_query(std::move(query), true);
  set_change_root(plan, OpenRelation(storage_oid, RowExclusiveLock).get(), {.has_old_rows = true});
  return run_write_plan(std::move(plan), RowAction::kDelete);
}

}  // namespace mpp
