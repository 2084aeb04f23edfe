#pragma once

// Finds derived tables. `reader` must be active or registered. No function checks a privilege of
// the current user. All throw Error or PostgresError.

#include <optional>
#include <span>

#include "coordinator/derived_catalog/derived_table.h"

extern "C" {
#include "utils/snapshot.h"
}

namespace mpp {

struct UnusableDerivedTable {
  Oid object_oid = InvalidOid;
  std::string name;
  std::string reason;
};

struct DerivedTableCandidates {
  std::vector<DerivedTable> usable;
  std::vector<UnusableDerivedTable> rejected;
};

// Returns the derived tables whose sources are all among `source_oids`, which the caller has
// locked. The object and the storage table of a usable one are locked, and its base is pinned.
// Does not wait for maintenance. Costs one hash lookup for a table without derived tables.
DerivedTableCandidates list_usable_derived_tables(std::span<const Oid> source_oids,
                                                  Snapshot reader);

// Returns whether the relation is a derived table in the latest catalog. That includes an
// incremental view without a state row, which has no rows of its own either.
bool is_derived_table(Oid object_oid);

// Returns the state that `reader` sees, usable or not, and pins its base. Takes no lock on it.
std::optional<DerivedTable> find_derived_table(Oid object_oid, Snapshot reader);
// The same for all of the current database.
std::vector<DerivedTable> list_derived_tables(Snapshot reader);

struct UnusableReason {
  std::string text;
  // False if the reason is a lock or the reader's snapshot, or if a rebuild would fail.
  bool needs_rebuild = false;
};

// Returns nullopt if the stored rows and the changes since the base are exact for `reader`. Then
// the sources, their partitions, the object and the storage table are locked. Waits only for the
// locks of the sources and their partitions.
std::optional<UnusableReason> find_unusable_reason(const DerivedTable& table, Snapshot reader);
// Returns a reason if `table.owner_oid` lacks the privileges of a source's owner. Maintenance must
// not read that source: it checks no grant or policy, and its error messages can contain values.
std::optional<std::string> find_ownership_reason(const DerivedTable& table);

}  // namespace mpp
