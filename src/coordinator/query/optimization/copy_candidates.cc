#include "coordinator/query/optimization/copy_candidates.h"

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/derived_catalog/derived_activity.h"
#include "coordinator/derived_catalog/logged_changes.h"
#include "coordinator/query/binder/snapshot_constraints.h"
#include "coordinator/query/binder/table_statistics.h"
#include "execution/scan/partitioned_tables.h"
#include "postgres/postgres_objects.h"
#include "storage/hidden_columns.h"

extern "C" {
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

std::shared_ptr<const TableDescriptor> describe_locked_table(Oid table_oid) {
  return describe_table(OpenRelation(table_oid, NoLock).get());
}

// Returns the column of the source or of its partition `member_oid` for each column of the copy.
std::vector<ColumnSchema> list_member_columns(const DerivedTable& table, Oid member_oid) {
  const Oid source_oid = table.sources.front().table_oid;
  const std::shared_ptr<const TableDescriptor> member = describe_locked_table(member_oid);
  std::vector<ColumnSchema> columns;
  for (ColumnNumber number : table.copy.source_columns) {
    if (number > 0 && member_oid != source_oid) {
      number = call_postgres(
          [&] { return get_attnum(member_oid, get_attname(source_oid, number, false)); });
    }
    columns.push_back(number < 0 ? get_hidden_column(number)
                                 : member->schema.columns[member->get_column_index(number)]);
  }
  return columns;
}

ScanOperator make_scan(StorageId storage_id, std::span<const ColumnSchema> columns) {
  ScanOperator scan{storage_id};
  for (const ColumnSchema& column : columns) scan.columns.push_back({.schema = column});
  return scan;
}

uint32_t add_table(BoundQuery& bound, BoundTable table) {
  bound.tables.push_back(std::move(table));
  return bound.tables.size() - 1;
}

// Partitions with the same columns share a change scan. Each one in `logged` has its own log scan.
std::vector<ScanOperator> make_change_scans(const DerivedTable& table, const DerivedSource& source,
                                            BoundQuery& bound,
                                            const std::optional<LoggedChanges>& logged) {
  const auto list_fields = [](const ScanColumn& column) {
    return std::tie(column.schema.column_number, column.schema.type, column.schema.missing_value);
  };
  std::vector<ScanOperator> scans;
  for (const auto& [member_oid, storage_id, column_numbers] : source.members) {
    // A copy needs a scan even without changes.
    if (logged && (logged->empty() ? !scans.empty() : !logged->contains(storage_id))) continue;
    ScanOperator scan = make_scan(storage_id, list_member_columns(table, member_oid));
    scan.is_replicated =
        !logged && describe_locked_table(member_oid)->placement == Placement::kReplicated;
    const auto similar = std::ranges::find_if(scans, [&](const ScanOperator& other) {
      return scan.is_replicated == other.is_replicated &&
             std::ranges::equal(scan.columns, other.columns, {}, list_fields, list_fields);
    });
    if (similar != scans.end() && !logged) {
      add_scanned_partition(*similar, storage_id);
      continue;
    }
    scan.versions = {table.base, bound.copied_versions.to_snapshot};
    if (logged)
      scan.versions.log_selection = logged->empty() ? LogSelection() : logged->at(storage_id);
    scan.table_index =
        add_table(bound, {.relation_oid = member_oid,
                          .named_oid = source.table_oid,
                          .alias = call_postgres([&] { return get_rel_name(source.table_oid); }),
                          .versions = scan.versions});
    scans.push_back(std::move(scan));
  }
  return scans;
}

}  // namespace

std::optional<CopyCandidate> describe_copy_candidate(const DerivedTable& table, BoundQuery& bound,
                                                     Snapshot snapshot, bool may_read_log) {
  const auto reject_copy = [&](const char* reason) {
    bound.derived_tables.record_rejection(table.object_oid, reason);
    return std::nullopt;
  };
  const DerivedSource& source = table.sources.front();
  if (source.members.empty()) return reject_copy("the table has no partition");
  CopyCandidate copy{.id = table.object_oid,
                     .key_column_count = table.copy.key_column_count,
                     .pending_row_count = static_cast<double>(
                         get_derived_activity(table.object_oid).pending_row_count.value_or(0))};
  for (uint32_t index = 0; index < bound.tables.size(); ++index) {
    const BoundTable& scanned = bound.tables[index];
    if (scanned.named_oid != source.table_oid || scanned.versions != bound.copied_versions)
      continue;
    if (scanned.has_hidden_rows) return reject_copy("the table is behind a security barrier");
    // The identity columns are unique and not NULL only under the current constraints.
    if (!do_reference_constraints_hold(scanned, snapshot))
      return reject_copy("a constraint is newer than the snapshot");
    copy.sources[index] = {list_member_columns(table, scanned.relation_oid), scanned.reference_id,
                           scanned.reference_scan_count};
  }
  if (copy.sources.empty()) return reject_copy("the query reads past rows");

  std::optional<LoggedChanges> logged;
  if (may_read_log && bound.copied_versions.is_current()) {
    logged = select_logged_changes(source, table.copy.source_columns, table.base,
                                   make_read_context(snapshot));
  }
  if (logged) copy.pending_row_count = static_cast<double>(count_logged_rows(*logged));
  copy.change_scans = make_change_scans(table, source, bound, logged);
  if (std::ranges::adjacent_find(copy.change_scans, std::not_equal_to(),
                                 &ScanOperator::is_replicated) != copy.change_scans.end()) {
    return reject_copy("only some partitions are replicated");
  }
  const std::shared_ptr<const TableDescriptor> storage = describe_locked_table(table.storage_oid);
  copy.stored_scan = make_scan(storage->schema.storage_id, storage->schema.columns);
  copy.stored_scan.table_index =
      add_table(bound, {table.storage_oid, table.storage_oid, table.name});
  for (const ColumnNumber number : storage->schema.order_by)
    copy.sort_indexes.push_back(number - 1);
  const std::vector<ColumnNumber>& numbers = table.copy.source_columns;
  for (const ColumnNumber number : table.copy.identity_columns) {
    copy.identity_indexes.push_back(std::ranges::find(numbers, number) - numbers.begin());
  }
  for (const SourceMember& member : source.members) {
    if (member.table_oid != source.table_oid)
      copy.source_row_count += estimate_table_rows(OpenRelation(member.table_oid, NoLock).get());
  }
  return copy;
}

}  // namespace mpp
