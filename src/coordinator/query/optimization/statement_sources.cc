#include "coordinator/query/optimization/statement_sources.h"

#include <absl/container/flat_hash_set.h>

#include "coordinator/derived_catalog/source_members.h"
#include "coordinator/query/changes/table_history.h"

extern "C" {
#include "catalog/partition.h"
#include "catalog/pg_class.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

using OidSet = absl::flat_hash_set<Oid>;

OidSet list_visible_leaves(Oid table_oid, Snapshot snapshot) {
  OidSet leaf_oids;
  for (const Oid oid : list_visible_members(table_oid, snapshot)) {
    if (call_postgres([&] { return get_rel_relkind(oid); }) != RELKIND_PARTITIONED_TABLE)
      leaf_oids.insert(oid);
  }
  return leaf_oids;
}

// Returns whether the reference reads only `leaf_oids`, and each of them that it has not pruned. A
// partition that was attached after the statement was planned is neither scanned nor pruned.
bool covers_leaves(const PartitionChoice& choice, const OidSet& leaf_oids) {
  if (!std::ranges::all_of(choice.scanned_oids, [&](Oid oid) { return leaf_oids.contains(oid); }))
    return false;
  OidSet covered_oids(choice.scanned_oids.begin(), choice.scanned_oids.end());
  covered_oids.insert(choice.pruned_oids.begin(), choice.pruned_oids.end());
  return std::ranges::all_of(leaf_oids, [&](Oid leaf_oid) {
    if (covered_oids.contains(leaf_oid)) return true;
    foreach_oid(oid, call_postgres([&] { return get_partition_ancestors(leaf_oid); })) {
      if (covered_oids.contains(oid)) return true;
    }
    return false;
  });
}

}  // namespace

std::optional<DerivedSource> StatementSources::inspect_members(Oid table_oid) const {
  SourceInspection current = inspect_source(table_oid);
  if (current.unsupported_reason) return std::nullopt;
  OidSet leaf_oids;
  for (const SourceMember& member : current.source.members) leaf_oids.insert(member.table_oid);
  if (!leaf_oids.contains(table_oid) && leaf_oids != list_visible_leaves(table_oid, snapshot_))
    return std::nullopt;
  const PartitionChoice* checked_choice = nullptr;
  for (const BoundTable& table : bound_.tables) {
    if (table.named_oid != table_oid) continue;
    const PartitionChoice* choice = table.partition_choice.get();
    if (choice == nullptr
            ? !leaf_oids.contains(table.relation_oid)
            : choice != std::exchange(checked_choice, choice) && !covers_leaves(*choice, leaf_oids))
      return std::nullopt;
  }
  return std::move(current.source);
}

bool StatementSources::try_update_members(DerivedTable& table) {
  for (DerivedSource& source : table.sources) {
    if (!sources_.contains(source.table_oid))
      sources_[source.table_oid] = inspect_members(source.table_oid);
    const std::optional<DerivedSource>& current = sources_[source.table_oid];
    if (!current || find_missing_history(source, *current, table.base)) return false;
    source = *current;
  }
  return true;
}

}  // namespace mpp
