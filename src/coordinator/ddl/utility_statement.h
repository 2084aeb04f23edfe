#pragma once

namespace mpp {

// Installs the hooks for DDL on distributed tables. Reports errors with ereport.
void install_utility_hooks();

// Host code. Refers to the current database.
bool is_extension_installed();

// Host code. Installs the extension, which a database that was created from template0 lacks.
void ensure_extension_exists();

}  // namespace mpp
