#pragma once

// The rewrite of a table for which trigger events are queued, as by ATTACH PARTITION. Both
// functions throw Error or PostgresError.

#include "coordinator/catalog/table_descriptor.h"

namespace mpp {

// Returns whether a queued event may refer to a row of the table. An event of a partitioned table
// refers to the partitions between which a row has moved.
bool has_queued_events(Relation relation);

// Copies the rows of `source`, which the current command has replaced, into the table's new
// storage, and returns their count. They pass through the session, which notes their new locators.
double copy_rows_with_events(std::shared_ptr<const TableDescriptor> source, Relation relation);

}  // namespace mpp
