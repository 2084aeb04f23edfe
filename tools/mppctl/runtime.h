#pragma once

#include <optional>

#include "mppctl/files.h"

namespace mppctl {

// Where the server and the extension are. Each prefix has the directories bin, lib and share.
struct Runtime {
  fs::path server_prefix;
  fs::path extension_prefix;
};

// Returns the runtime that this program belongs to: a build tree, a package or an installation.
Runtime find_runtime();

// Copies all that a cluster needs at run time to `prefix`, skipping the files that are current.
// Running servers keep the files that they have open.
void copy_runtime(const Runtime& source, const fs::path& prefix);

// Returns find_runtime() if the account can run it in place, and otherwise a copy: under
// /var/cache for root, under `cluster_directory` for other users.
Runtime prepare_runtime(std::optional<Account> account, const fs::path& cluster_directory);

}  // namespace mppctl
