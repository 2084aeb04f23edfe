#include "coordinator/derived_catalog/derived_lookup.h"

#include <absl/algorithm/container.h>

#include <set>

#include "coordinator/analysis/view_dependence.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/session/retained_snapshots.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/shared/data_loss.h"
#include "coordinator/derived_catalog/copy_definition.h"
#include "coordinator/derived_catalog/source_members.h"
#include "coordinator/derived_catalog/state_rows.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/xlog.h"
#include "postgres/restricted_role_scope.h"
#include "storage/lmgr.h"
#include "utils/acl.h"
#include "utils/lsyscache.h"
#include "utils/rls.h"
}

namespace mpp {
namespace {

// Returns false if another transaction has dropped the relation, or holds or awaits a lock for it.
bool try_lock_relation(Oid relation_oid) {
  return call_postgres([&] {
    return ConditionalLockRelationOid(relation_oid, AccessShareLock) &&
           get_rel_relkind(relation_oid) != '\0';
  });
}

bool is_visible_source(const DerivedSource& source, Snapshot reader) {
  return std::ranges::all_of(source.members, [&](const SourceMember& member) {
    return is_storage_visible(member.storage_id, reader);
  });
}

// The reasons that apply only to a query that does not name the derived table.
std::optional<std::string> find_security_reason(const DerivedTable& table) {
  for (const DerivedSource& source : table.sources) {
    const OpenRelation relation(source.table_oid);
    const char* name = RelationGetRelationName(relation);
    if (call_postgres([&] { return check_enable_rls(source.table_oid, InvalidOid, true); }) ==
        RLS_ENABLED)
      return fmt::format("\"{}\" has row security", name);
  }
  return std::nullopt;
}

std::optional<std::string> find_rejection_reason(const std::optional<DerivedTable>& table,
                                                 Snapshot reader) {
  if (!table) return "newer than the snapshot";
  // The query may have pruned that partition.
  if (!try_lock_sources(*table)) return "a partition is locked";
  if (std::optional<std::string> reason = find_security_reason(*table)) return reason;
  if (std::optional<UnusableReason> reason = find_unusable_reason(*table, reader))
    return std::move(reason->text);
  return std::nullopt;
}

}  // namespace

DerivedTableCandidates list_usable_derived_tables(std::span<const Oid> source_oids,
                                                  Snapshot reader) {
  const std::shared_ptr<const DerivedDependencies> dependencies = get_derived_dependencies();
  std::set<Oid> object_oids;
  for (const Oid source_oid : source_oids) {
    const auto found = dependencies->objects_by_source.find(source_oid);
    if (found != dependencies->objects_by_source.end())
      object_oids.insert(found->second.begin(), found->second.end());
  }
  DerivedTableCandidates candidates;
  for (const Oid object_oid : object_oids) {
    if (!std::ranges::all_of(dependencies->sources_by_object.at(object_oid),
                             [&](Oid oid) { return absl::c_linear_search(source_oids, oid); }))
      continue;
    std::optional<DerivedTable> table = find_derived_table(object_oid, reader);
    if (std::optional<std::string> reason = find_rejection_reason(table, reader)) {
      if (const char* name = call_postgres([&] { return get_rel_name(object_oid); }))
        candidates.rejected.push_back({object_oid, name, std::move(*reason)});
    } else if (table) {
      candidates.usable.push_back(std::move(*table));
    }
  }
  return candidates;
}

bool is_derived_table(Oid object_oid) {
  return has_state_row(object_oid) || find_view_label(object_oid) != nullptr;
}

std::optional<DerivedTable> find_derived_table(Oid object_oid, Snapshot reader) {
  std::optional<DerivedTable> table = read_state_row(object_oid, reader);
  if (!table || !table->is_valid) return table;
  std::optional<RetainedSnapshot> base;
  if (!RecoveryInProgress()) base = find_retained_snapshot(make_base_key(object_oid), reader);
  table->is_valid = base.has_value();
  if (base) table->base = std::move(base->snapshot);
  return table;
}

std::vector<DerivedTable> list_derived_tables(Snapshot reader) {
  const std::shared_ptr<const DerivedDependencies> dependencies = get_derived_dependencies();
  std::vector<DerivedTable> tables;
  for (const auto& [object_oid, source_oids] : dependencies->sources_by_object) {
    if (std::optional<DerivedTable> table = find_derived_table(object_oid, reader))
      tables.push_back(std::move(*table));
  }
  std::ranges::sort(tables, {}, &DerivedTable::object_oid);
  return tables;
}

std::optional<std::string> find_ownership_reason(const DerivedTable& table) {
  for (const DerivedSource& source : table.sources) {
    const OpenRelation relation(source.table_oid);
    if (!call_postgres(
            [&] { return has_privs_of_role(table.owner_oid, relation->rd_rel->relowner); }))
      return fmt::format("its owner does not own \"{}\"", RelationGetRelationName(relation));
  }
  return std::nullopt;
}

std::optional<UnusableReason> find_unusable_reason(const DerivedTable& table, Snapshot reader) {
  // The state row has no history, so the base of the past stored rows is unknown.
  if (is_reading_past()) return UnusableReason{"mpp.read_as_of is set"};
  const RestrictedRoleScope scope(table.owner_oid, UserCode::kRefused);
  std::vector<DerivedSource> sources;
  for (const DerivedSource& recorded : table.sources) {
    const bool exists = call_postgres([&] {
      LockRelationOid(recorded.table_oid, AccessShareLock);
      return get_rel_relkind(recorded.table_oid) != '\0';
    });
    if (!exists) return UnusableReason{"a source was dropped"};
    SourceInspection inspection = inspect_source(recorded.table_oid);
    if (inspection.unsupported_reason) return UnusableReason{*inspection.unsupported_reason};
    sources.push_back(std::move(inspection.source));
  }
  if (auto reason = find_ownership_reason(table)) return UnusableReason{*reason};
  const bool is_copy = table.kind == DerivedKind::kCopy;
  if (auto reason = is_copy ? find_missing_identity(sources.front().table_oid) : std::nullopt)
    return UnusableReason{*reason};
  if (!try_lock_relation(table.object_oid) || !try_lock_relation(table.storage_oid))
    return UnusableReason{"concurrently rebuilt, altered or dropped"};
  // Release 0.3.0 has stored the rows of such a view. A build removes them and releases the base.
  if (auto reason = is_copy ? std::nullopt : find_dependence_reason(table.object_oid))
    return UnusableReason{*reason, table.is_valid};
  if (!table.is_valid) {
    const bool is_populated = RelationIsPopulated(OpenRelation(table.object_oid, NoLock).get());
    return UnusableReason{is_populated ? "not built" : "not populated", is_populated};
  }
  if (!table.has_trusted_rows) return UnusableReason{"built before the upgrade from 0.3.0", true};
  if (has_damaged_file(table.storage_oid)) return UnusableReason{"its file is damaged", true};
  if (precedes_data_loss(table.base)) return UnusableReason{"a data loss was accepted", true};
  const OpenRelation storage(table.storage_oid, NoLock);
  if (!is_storage_visible(describe_table(storage.get())->schema.storage_id, reader))
    return UnusableReason{"rewritten after the snapshot"};
  for (size_t index = 0; index < sources.size(); ++index) {
    if (!is_visible_source(sources[index], reader))
      return UnusableReason{"a source is newer than the snapshot"};
    if (auto reason = find_missing_history(table.sources[index], sources[index], table.base))
      return UnusableReason{*reason, true};
  }
  if (auto reason = is_copy ? find_copy_mismatch(table) : std::nullopt)
    return UnusableReason{*reason, true};
  // A transaction sees its own state row even if it has recorded a base after its snapshot.
  if (!make_read_context(reader).snapshot.is_at_or_after(table.base))
    return UnusableReason{"newer than the snapshot"};
  return std::nullopt;
}

}  // namespace mpp
