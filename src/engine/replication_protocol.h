#pragma once

// Messages that keep a data node's mirror synchronous. A cluster without mirrors sends none.

#include <cstdint>
#include <vector>

namespace mpp {

// Dispatcher to the primary, before any session's message and whenever a field changes. As a
// request, it is answered like a vote: once the mirror has all that the node has flushed.
struct ConfigureReplication {
  // By node index; see Mesh::set_terms.
  std::vector<uint32_t> terms;
  // Whether the replies that follow a flush also wait for the mirror's flush.
  bool is_mirror_required = false;
};

// Primary to dispatcher, as a notification, several times a second.
struct MirrorReport {
  // If the mirror is required: it still confirms flushes. Otherwise: it has almost caught up.
  bool is_healthy = false;
};

// The vote numbers of a term exceed those of all earlier terms. So the disk of a former primary,
// which may have counted votes that nobody received, never passes for a later one.
constexpr uint64_t get_first_vote_number(uint32_t term) { return uint64_t{term} << 44; }

}  // namespace mpp
