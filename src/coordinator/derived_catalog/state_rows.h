#pragma once

// Reads and writes mpp.derived_table_states, a heap table with one row for each derived table.
// Functions throw Error or PostgresError.

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>

#include "coordinator/cluster/shared/retained_snapshot_list.h"
#include "coordinator/derived_catalog/derived_table.h"

extern "C" {
#include "utils/snapshot.h"
}

namespace mpp {

// Returns InvalidOid if the database has no extension, or an older version.
Oid find_state_table();

// The part of the latest state rows that never changes.
struct DerivedDependencies {
  absl::flat_hash_map<Oid, std::vector<Oid>> sources_by_object;
  absl::flat_hash_map<Oid, std::vector<Oid>> objects_by_source;
};

// Cached until a derived table is created or dropped.
std::shared_ptr<const DerivedDependencies> get_derived_dependencies();

bool has_state_row(Oid object_oid);

// An incremental view is also known by its security label, which starts with this word. It has only
// that after damage to the state table, or if a restore has found its query unsupported.
inline constexpr std::string_view kIncrementalLabel = "incremental";
// Returns null for any other relation.
const char* find_view_label(Oid relation_oid);

// A null `reader` selects the latest row. The result lacks `base`. Returns nullopt also if the
// object has been dropped since `reader`.
std::optional<DerivedTable> read_state_row(Oid object_oid, Snapshot reader);

// Inserts or updates. For both functions, the caller must have locked the object.
void write_state_row(const DerivedTable& table);
void delete_state_row(Oid object_oid);

// Returns whether no server of release 0.3.0 can take part in a build, or read its state row.
bool can_build_trusted_rows();

SnapshotKey make_base_key(Oid object_oid);

}  // namespace mpp
