#include "coordinator/access/event_rewrite.h"

#include <algorithm>

#include "coordinator/catalog/uncommitted_rewrites.h"
#include "coordinator/query/distributed_query.h"
#include "coordinator/query/query_settings.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/xact.h"
#include "catalog/partition.h"
#include "commands/trigger.h"
}

namespace mpp {
namespace {

constexpr size_t kMaxBatchBytes = size_t{16} << 20;
// The peak size of EventRewrite::copied_locators, which grows by doubling.
constexpr size_t kBytesPerCopiedLocator = 64;

// Returns false once `locators` has more than `max_count` members.
bool try_add_visible_locators(Relation relation, Snapshot snapshot, uint64_t max_count,
                              roaring::Roaring64Map& locators) {
  const std::unique_ptr<DistributedQuery> scan = DistributedQuery::start_table_scan(
      relation, snapshot, {{.column_number = kRowLocatorColumn, .type = {TypeId::kInt64}}});
  for (Batch batch; scan->fetch_batch(batch);) {
    const Vector column = flatten_vector(batch.columns.back());
    locators.addMany(batch.row_count,
                     reinterpret_cast<const uint64_t*>(column.get_values<int64_t>()));
    if (locators.cardinality() > max_count) return false;
  }
  return true;
}

}  // namespace

bool has_queued_events(Relation relation) {
  return call_postgres([&] {
    foreach_oid(table_oid, lappend_oid(get_partition_ancestors(relation->rd_id), relation->rd_id)) {
      if (AfterTriggerPendingOnRel(table_oid)) return true;
    }
    return false;
  });
}

bool try_note_lockable_rows(Relation relation, std::span<const ReaderReference> readers) {
  const StorageId storage_id = describe_table(relation)->schema.storage_id;
  std::vector<Snapshot> snapshots;
  for (const auto& [snapshot, has_row_marks] : readers) {
    // An earlier rewrite has noted the copies for a reader of a replaced storage.
    if (has_row_marks && !find_replaced_storage(storage_id, snapshot))
      snapshots.push_back(snapshot);
  }
  if (snapshots.empty()) return true;
  // A lock continues with the newest version of its row.
  const LatestSnapshot latest_snapshot;
  snapshots.push_back(latest_snapshot.get());
  const uint64_t max_count = get_session_memory_limit_bytes() / kBytesPerCopiedLocator;
  roaring::Roaring64Map locators;
  for (Snapshot snapshot : snapshots) {
    if (!try_add_visible_locators(relation, snapshot, max_count, locators)) return false;
  }
  get_transaction_writes().event_rows.get_versions(storage_id) |= locators;
  return true;
}

double copy_rows_with_events(std::shared_ptr<const TableDescriptor> source, Relation relation) {
  TransactionWrites& writes = get_transaction_writes();
  const StorageId source_id = source->schema.storage_id;
  writes.buffers.visit_tracked_rows(
      source_id, [&](int64_t locator) { writes.event_rows.add_version(source_id, locator); });
  const roaring::Roaring64Map& event_locators = writes.event_rows.get_versions(source_id);
  std::vector<ColumnSchema> columns = source->schema.columns;
  BatchBuilder rows = RowConverter(columns).make_builder();
  columns.push_back({.column_number = kRowLocatorColumn, .type = {TypeId::kInt64}});
  EventRewrite rewrite{std::move(source), writes.event_rows.choose_min_row_id(source_id)};

  const std::shared_ptr<const TableDescriptor> target = describe_table(relation);
  TableWriter writer(target, call_postgres([] { return GetCurrentCommandId(true); }),
                     DuplicateKeyAction::kReportIndexBuild);
  writer.skip_row_ids(rewrite.min_row_id);
  std::vector<int64_t> old_locators;
  const auto write_rows = [&] {
    const auto locators = std::make_shared<std::vector<int64_t>>();
    writer.write({.rows = rows.finish(), .new_locators = locators});
    writer.finish();
    for (size_t row = 0; row < old_locators.size(); ++row) {
      if (event_locators.contains(static_cast<uint64_t>(old_locators[row])))
        rewrite.copied_locators[old_locators[row]] = locators->at(row);
    }
    old_locators.clear();
  };
  // A snapshot of the command that replaces a storage reads the old one.
  const LatestSnapshot snapshot;
  const std::unique_ptr<DistributedQuery> scan =
      DistributedQuery::start_table_scan(relation, snapshot.get(), std::move(columns));
  double row_count = 0;
  for (Batch batch; scan->fetch_batch(batch);) {
    const Vector locators = flatten_vector(batch.columns.back());
    old_locators.insert(old_locators.end(), locators.get_values<int64_t>(),
                        locators.get_values<int64_t>() + batch.row_count);
    batch.columns.pop_back();
    rows.append_batch(batch);
    row_count += batch.row_count;
    if (rows.get_byte_count() >= kMaxBatchBytes) write_rows();
  }
  write_rows();
  writes.event_rows.add_rewrite(target->schema.storage_id, std::move(rewrite));
  return row_count;
}

}  // namespace mpp
