#pragma once

// Finds the extension in the current database. The functions report errors with ereport.

#include "postgres/server.h"

namespace mpp {

bool is_extension_installed();
// Installs the extension, which a database that was created from template0 lacks.
void ensure_extension_exists();

// Returns the extension's schema mpp, or InvalidOid without the extension. Never look that schema
// up by name: in a database without the extension, any role may own one.
Oid find_extension_schema();
// Returns a table of that schema, or InvalidOid if the installed version, if any, lacks it.
Oid find_internal_table(const char* name);

}  // namespace mpp
