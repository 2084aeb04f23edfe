#pragma once

// The rewrite of a table for which trigger events are queued or a locking cursor is open, as by
// ATTACH PARTITION. All functions throw Error or PostgresError.

#include <span>

#include "coordinator/access/open_readers.h"
#include "coordinator/catalog/table_descriptor.h"

namespace mpp {

// Returns whether a queued event may refer to a row of the table. An event of a partitioned table
// refers to the partitions between which a row has moved.
bool has_queued_events(Relation relation);

// Makes copy_rows_with_events() treat each version that one of `readers` may lock as that of an
// event. Returns false if their locators would exceed mpp.session_memory_limit.
[[nodiscard]] bool try_note_lockable_rows(Relation relation,
                                          std::span<const ReaderReference> readers);

// Copies the rows of `source`, which the current command has replaced, into the table's new
// storage, and returns their count. They pass through the session, which notes their new locators.
double copy_rows_with_events(std::shared_ptr<const TableDescriptor> source, Relation relation);

}  // namespace mpp
