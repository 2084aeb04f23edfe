#pragma once

namespace mpp {

// Installs the hooks for DDL on distributed tables. Reports errors with ereport.
void install_utility_hooks();

}  // namespace mpp
