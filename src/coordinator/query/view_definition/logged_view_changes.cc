#include "coordinator/query/view_definition/logged_view_changes.h"

#include <xxhash.h>

#include "common/serialization.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/shared_change_log.h"
#include "coordinator/derived_catalog/storage_table.h"
#include "coordinator/query/view_definition/view_binding.h"
#include "postgres/postgres_objects.h"

namespace mpp {
namespace {

// With more commits between two queries, hardly any query finds groups that it can use unchanged.
constexpr uint64_t kMaxExtendingEntryCount = 16;

uint64_t count_entries(const LoggedChanges& changes) {
  uint64_t entry_count = 0;
  for (const auto& [storage_id, selection] : changes) {
    for (const auto& [first, end] : selection.ranges) entry_count += end - first;
  }
  return entry_count;
}

// A view may name a source several times.
std::vector<ColumnNumber> list_read_columns(const ViewDefinition& definition, Oid source_oid) {
  std::vector<ColumnNumber> numbers;
  for (const ViewSource& source : definition.sources) {
    if (source.relation_id != source_oid) continue;
    for (const ScanColumn& column : source.columns) numbers.push_back(column.schema.column_number);
  }
  return numbers;
}

LoggedViewChanges select_source_changes(const DerivedTable& view, const DistributedSnapshot& base,
                                        const TransactionContext& reader) {
  const std::shared_ptr<const ViewDefinition> definition = get_view_definition(view.object_oid);
  LoggedViewChanges changes;
  for (const DerivedSource& source : view.sources) {
    if (std::optional<LoggedChanges> logged = select_logged_changes(
            source, list_read_columns(*definition, source.table_oid), base, reader))
      changes.sources[source.table_oid] = std::move(*logged);
  }
  return changes;
}

}  // namespace

void open_view_streams(const DerivedTable& view) {
  const std::shared_ptr<const ViewDefinition> definition = get_view_definition(view.object_oid);
  for (const DerivedSource& source : view.sources)
    open_log_streams(source, list_read_columns(*definition, source.table_oid));
}

LoggedViewChanges select_view_changes(const DerivedTable& view, const TransactionContext& reader) {
  return select_source_changes(view, view.base, reader);
}

// A change of partitions keeps the base.
Int128 hash_view_base(const DerivedTable& view) {
  const std::string bytes = serialize(view.base) + serialize(view.sources);
  return std::bit_cast<Int128>(XXH3_128bits(bytes.data(), bytes.size()));
}

StorageId get_view_storage_id(const DerivedTable& view) {
  return describe_table(OpenRelation(view.storage_oid).get())->schema.storage_id;
}

std::optional<PendingGroups> find_pending_groups(const DerivedTable& view) {
  const ChangeLog* log = find_change_log();
  if (log == nullptr) return std::nullopt;
  return log->find_groups(get_view_storage_id(view), hash_view_base(view));
}

std::optional<LoggedViewChanges> select_changes_after_groups(const DerivedTable& view,
                                                             const DistributedSnapshot& target,
                                                             const TransactionContext& reader) {
  if (!reader.snapshot.is_at_or_after(target)) return std::nullopt;
  LoggedViewChanges changes = select_source_changes(view, target, reader);
  if (changes.sources.size() < view.sources.size()) return std::nullopt;
  // The nodes do not retain `target`. With two changed sources, or a changed nullable one, a change
  // term would read it.
  const std::shared_ptr<const ViewDefinition> definition = get_view_definition(view.object_oid);
  const auto is_changed = [&](const ViewSource& source) {
    return !changes.sources.at(source.relation_id).empty();
  };
  if (std::ranges::count_if(definition->sources, is_changed) > 1) return std::nullopt;
  for (const ViewSource& source : definition->sources) {
    if (source.left_join && is_changed(source)) return std::nullopt;
  }
  return changes;
}

std::optional<LoggedViewChanges> select_grouped_changes(const DerivedTable& view,
                                                        const std::optional<PendingGroups>& groups,
                                                        const TransactionContext& reader) {
  if (!groups || !groups->selection) return std::nullopt;
  std::optional<LoggedViewChanges> changes =
      select_changes_after_groups(view, groups->target, reader);
  if (changes) changes->groups = groups->selection;
  return changes;
}

bool should_extend_groups(const DerivedTable& view, const LoggedViewChanges& changes) {
  if (get_node_count() < get_view_grouping_node_count()) return false;
  uint64_t entry_count = 0;
  for (const auto& [source_oid, logged] : changes.sources) entry_count += count_entries(logged);
  if (entry_count == 0 || (changes.groups && entry_count > kMaxExtendingEntryCount)) return false;
  const auto is_distributed = [&](const ViewSource& source) {
    return !std::ranges::all_of(get_members(view, source.relation_id), is_replicated_table,
                                &SourceMember::table_oid);
  };
  const std::shared_ptr<const ViewDefinition> definition = get_view_definition(view.object_oid);
  return std::ranges::count_if(definition->sources, is_distributed) > 1;
}

}  // namespace mpp
