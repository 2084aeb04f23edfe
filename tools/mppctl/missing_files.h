#pragma once

// Keeps a start from taking a cluster directory that has lost one of its files for a new one.

#include <vector>

#include "mppctl/server.h"

namespace mppctl {

// Call if the directory has no stored configuration. Throws if it has a configured server.
void check_config_is_not_lost(const fs::path& directory);

// Throws if one of `servers` has last run with a setting that `config` lacks. A stored
// configuration may have been edited, so with one, that holds only for a setting whose loss deletes
// data.
void check_settings_are_not_lost(const ClusterConfig& config, bool has_stored_config,
                                 const std::vector<Server>& servers, const Runtime& runtime);

// Throws if `config` has no password or secret, its file is missing, and one of `servers` depends
// on the previous value.
void check_credentials_are_not_lost(const ClusterConfig& config, const fs::path& directory,
                                    const std::vector<Server>& servers);

[[noreturn]] void throw_lost_password(const fs::path& directory);

}  // namespace mppctl
