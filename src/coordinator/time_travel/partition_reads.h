#pragma once

// Ensures that the reads with a transaction's snapshot have the partitions that a named snapshot of
// it records. They may precede or follow its creation, and be those of another session.

#include "postgres/server.h"

extern "C" {
#include "executor/execdesc.h"
}

namespace mpp {

// These two run before each statement, and report errors with ereport. The first raises 40001 if
// `query` would read other partitions than an existing named snapshot of its snapshot has.
void note_partition_reads(const QueryDesc& query);
void note_snapshot_import(Node* statement);

// Raises 40001 if a read with `snapshot` may have had other partitions. Called once the named
// snapshot is listed, so that note_partition_reads() detects each later change. Throws Error.
void check_partition_reads(Snapshot snapshot);

}  // namespace mpp
