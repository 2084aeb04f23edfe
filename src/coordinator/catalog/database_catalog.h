#pragma once

// Reads a catalog of a database to which this session is not connected, from its pages.

#include <string>
#include <vector>

#include "postgres/server.h"

namespace mpp {

struct SchemaLabel {
  std::string provider;
  std::string text;
};

// Returns the committed security labels of the database's schemas, except those that are stored in
// a TOAST table. Waits for no lock. Throws Error or PostgresError if a catalog is locked or
// damaged.
std::vector<SchemaLabel> read_schema_labels(Oid database_oid);

}  // namespace mpp
