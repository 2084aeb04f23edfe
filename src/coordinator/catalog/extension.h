#pragma once

// Whether the current database has the extension. Both functions report errors with ereport.

namespace mpp {

bool is_extension_installed();
// Installs the extension, which a database that was created from template0 lacks.
void ensure_extension_exists();

}  // namespace mpp
