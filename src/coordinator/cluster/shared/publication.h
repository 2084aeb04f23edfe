#pragma once

// Waits until a WAL position is published: flushed by the attached standby, and then by half of the
// voters. README.md has the rules. Functions throw Error or PostgresError.

#include <chrono>
#include <cstdint>

namespace mpp {

// Returns whether the flushed record that ends at `record_end` is published within `timeout`. It
// may return false early if an interrupt is pending.
bool wait_for_publication(uint64_t record_end, std::chrono::milliseconds timeout);

// For sessions: throws unless the flushed `position` is published within mpp.peer_timeout.
void require_published(uint64_t position);

// For the dispatcher, which must go on admitting queries: waits briefly, and not at all while a
// position is unpublished for which an earlier call has failed.
[[nodiscard]] bool try_publish_in_dispatcher(uint64_t position);
[[nodiscard]] bool is_publication_stalled();

// Returns whether the commit record of `gxid` is known to be published. Does not wait, and needs no
// transaction. Precondition: pg_xact shows `gxid` as committed.
[[nodiscard]] bool is_commit_known_published(uint64_t gxid);

// Returns whether the current transaction, if it committed now, would wait for its publication.
[[nodiscard]] bool is_commit_synchronous();
// The last step before a record for whose publication PostgreSQL waits. Until
// finish_commit_publication(), a cancel request cannot end that wait. Once the wait has lasted for
// mpp.peer_timeout, a cancel request or a timeout closes the client's connection instead.
void begin_commit_publication();
// Called at the end of every transaction. Returns false if its commit record is not published,
// which happens only while the server stops.
bool finish_commit_publication(bool is_committed) noexcept;

// Stops this server permanently, because the data nodes follow a promoted standby.
void stop_superseded_coordinator();

}  // namespace mpp
