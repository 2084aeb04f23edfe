#pragma once

#include "storage/table/node_store.h"

namespace mpp {

// Makes `segments`, which another replica has merged from committed rows, part of the table. They
// replace the local segments that have any of their rows, and take over the stamps. The other rows
// of those go to new segments. Returns false, with nothing changed, if such a local segment is
// being merged, is removed meanwhile or belongs to an undecided transaction. Takes the store's
// lock, reads and writes segments, and throws Error. Precondition: no row is in two of `segments`.
bool try_adopt_segments(NodeStore& store, const SegmentBuilder& builder, TableId table_id,
                        std::span<const std::shared_ptr<const StoredSegment>> segments);

}  // namespace mpp
