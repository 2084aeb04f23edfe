#pragma once

// Decides which replication connection receives WAL as the standby, and which confirms commits.
//
// A standby that reconnects receives its current WAL segment again from the start, so a coordinator
// with an old disk would overwrite commits that only the standby has. The standby therefore names
// its last record when it connects, and is refused if the coordinator lacks that record.
//
// A copy of the standby has its name, slot and certificate. The standby therefore also sends a
// random token, and its stream confirms commits only if the server at the partner's address, which
// is the one that can be promoted, reports the same token.

#include <cstdint>
#include <optional>

namespace mpp {

// Called from _PG_init. A standby's WAL receiver calls `on_connection_failure` if it cannot
// connect.
void initialize_stream_gate(void (*on_connection_failure)());

// Returns the token of this run of the server.
uint64_t get_stream_token();

// The rest is for the succession worker of a coordinator, and throws PostgresError.

// Returns whether the standby with `token` has been refused for a record that this server lacks.
bool has_standby_diverged(uint64_t token);
// Makes the stream with `token` confirm commits, and no other. Returns the position that its
// standby has flushed, or nullopt if there is no such stream.
std::optional<uint64_t> select_confirming_stream(uint64_t token);
// Ends the streams of copies of the standby with `token`, which may hold its replication slot.
void terminate_other_streams(uint64_t token);

}  // namespace mpp
