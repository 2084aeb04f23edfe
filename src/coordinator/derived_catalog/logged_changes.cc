#include "coordinator/derived_catalog/logged_changes.h"

#include "coordinator/cluster/shared/gxid.h"
#include "coordinator/cluster/shared/shared_change_log.h"
#include "coordinator/cluster/shared/write_horizons.h"
#include "coordinator/derived_catalog/storage_table.h"
#include "storage/storage_id.h"

extern "C" {
#include "access/parallel.h"
}

namespace mpp {
namespace {

// Every entry has the row id. Of a replicated table, only the existence of an entry matters.
LoggedColumns map_columns(const SourceMember& member,
                          std::span<const ColumnNumber> source_columns) {
  LoggedColumns columns;
  if (is_replicated_table(member.table_oid)) return columns;
  for (const ColumnNumber number : source_columns) {
    if (number != kRowIdColumn)
      columns.set(member.column_numbers.empty() ? number : member.column_numbers.at(number - 1));
  }
  return columns;
}

void open_stream(ChangeLog& log, StorageId storage_id, const LoggedColumns& columns) {
  log.open_stream(
      storage_id, columns, [&] { return get_write_horizon(storage_id); }, ChangeLog::Clock::now());
}

std::optional<bool> find_commit_status(Gxid gxid) {
  const Outcome outcome = find_outcome(gxid);
  if (outcome != Outcome::kCommitted && outcome != Outcome::kAborted) return std::nullopt;
  return outcome == Outcome::kCommitted;
}

}  // namespace

uint64_t count_logged_rows(const LoggedChanges& changes) {
  uint64_t row_count = 0;
  for (const auto& [storage_id, selection] : changes) row_count += selection.row_count;
  return row_count;
}

void open_log_streams(const DerivedSource& source, std::span<const ColumnNumber> columns) {
  ChangeLog* log = find_change_log();
  if (log == nullptr) return;
  for (const SourceMember& member : source.members)
    open_stream(*log, member.storage_id, map_columns(member, columns));
}

std::optional<LoggedChanges> select_logged_changes(const DerivedSource& source,
                                                   std::span<const ColumnNumber> source_columns,
                                                   const DistributedSnapshot& base,
                                                   const TransactionContext& reader) {
  ChangeLog* log = find_change_log();
  // A parallel worker does not know which storages its transaction has written.
  if (log == nullptr || (IsParallelWorker() && reader.gxid != kInvalidGxid)) return std::nullopt;
  LoggedChanges changes;
  for (const SourceMember& member : source.members) {
    const StorageId storage_id = member.storage_id;
    if (!may_be_written_since(storage_id, base)) continue;
    const LoggedColumns columns = map_columns(member, source_columns);
    open_stream(*log, storage_id, columns);
    // The creator of a storage can fill it without a write request, as a clone does.
    if (!base.is_finished(get_creator_gxid(storage_id)) ||
        list_written_storages(reader.gxid).contains(storage_id))
      return std::nullopt;
    std::optional<LogSelection> selection =
        log->select_entries(storage_id, columns, base, reader.snapshot, find_commit_status);
    if (selection && selection->row_count == 0) continue;
    if (!selection || is_replicated_table(member.table_oid)) return std::nullopt;
    changes[storage_id] = std::move(*selection);
  }
  return changes;
}

}  // namespace mpp
