#pragma once

// Answers an equality scan of a distributed table's index, which is empty, from the data nodes.

#include <vector>

#include "postgres/server.h"

extern "C" {
#include "access/genam.h"
#include "access/relscan.h"
}

namespace mpp {

// Returns the ctids of the live rows that match the scan's keys. PostgreSQL makes such scans for
// INSERT ... ON CONFLICT, and to find the row that a subscription updates or deletes. Throws Error
// for any other kind of scan, or PostgresError.
std::vector<ItemPointerData> search_index(IndexScanDesc scan);

}  // namespace mpp
