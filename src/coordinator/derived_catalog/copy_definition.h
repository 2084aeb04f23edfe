#pragma once

// Derives the storage table of a copy from its index. Functions throw Error or PostgresError.

#include <optional>

#include "coordinator/derived_catalog/derived_table.h"
#include "coordinator/derived_catalog/storage_table.h"

namespace mpp {

inline constexpr char kCopyAccessMethodName[] = "mpp_copy";

// Returns the column names of the option order_by in pg_class.reloptions. Throws for any other
// option.
std::vector<std::string> parse_copy_order(Datum options);
std::vector<std::string> read_copy_order(Oid index_oid);

struct CopyDefinition {
  // `identity_columns` is empty if the source has no suitable key.
  CopyColumns columns;
  StorageDefinition storage;
};

// Ignores a name in order_by that is not stored, such as a column of a dropped key.
CopyDefinition define_copy(Oid index_oid);

// Returns the reason if no key identifies the rows of the table.
std::optional<std::string> find_missing_identity(Oid source_oid);

// Returns the reason if the stored columns differ from the source's, or no longer identify a row.
std::optional<std::string> find_copy_mismatch(const DerivedTable& copy);

}  // namespace mpp
