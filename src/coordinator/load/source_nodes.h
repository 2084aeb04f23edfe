#pragma once

// Assigns the files or programs of a COPY with ON_NODES to the data nodes.

#include <span>
#include <string_view>
#include <vector>

#include "execution/copy_format.h"
#include "postgres/server.h"

extern "C" {
#include "storage/lockdefs.h"
}

namespace mpp {

// Returns one source for each node of the current layout, with the placeholders in `text` replaced.
// Throws Error if a node that is not drained is down.
std::vector<CopySource> assign_sources(std::string_view text, bool is_program);

// Returns the nodes that open `sources`, in ascending order.
std::vector<NodeIndex> list_source_nodes(std::span<const CopySource> sources);

// An import holds ShareLock on the name of its files, and an export ExclusiveLock while it replaces
// them. Otherwise each node could see another order of the two statements. Does nothing for a
// program. After an error, the abort releases the lock.
void lock_source_files(std::span<const CopySource> sources, LOCKMODE mode);
void unlock_source_files(std::span<const CopySource> sources, LOCKMODE mode);

}  // namespace mpp
