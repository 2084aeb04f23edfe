#pragma once

// Compares the partitions and storages of a source table with those of a base. Functions lock the
// source and its partitions, and throw Error or PostgresError.

#include <optional>

#include "coordinator/derived_catalog/derived_table.h"

namespace mpp {

struct SourceInspection {
  DerivedSource source;
  // Why no derived table can be built from the table in its current form.
  std::optional<std::string> unsupported_reason;
};

// Returns false instead of waiting for the lock of a source or a partition.
bool try_lock_sources(const DerivedTable& table);

// Returns whether the storage id of a distributed table cannot be read.
bool has_damaged_file(Oid table_oid);

SourceInspection inspect_source(Oid table_oid);

// Returns why the changes of `current` since `base` do not lead from the rows that `recorded` has
// in `base` to the current rows, or nullopt if they do.
std::optional<std::string> find_missing_history(const DerivedSource& recorded,
                                                const DerivedSource& current,
                                                const DistributedSnapshot& base);

}  // namespace mpp
