#pragma once

#include <memory>
#include <string>
#include <vector>

#include "host/server.h"
#include "planner/optimizer.h"
#include "storage/schema.h"

extern "C" {
#include "storage/itemptr.h"
#include "utils/rel.h"
#include "utils/snapshot.h"
}

namespace mpp {

struct TableDescriptor {
  TableSchema schema;
  Placement placement = Placement::kRoundRobin;
  std::vector<ColumnNumber> distribution_columns;
};

// Returns whether the relation uses the mpp access method. Does not throw.
bool is_distributed_table(Relation relation);

// Cached until the relation's relcache entry is invalidated. Throws Error or HostError.
std::shared_ptr<const TableDescriptor> describe_table(Relation relation);

// Throws kSerializationFailure if the relation was truncated or rewritten after `snapshot`.
void check_storage_is_visible(Relation relation, Snapshot snapshot);

// A row's ctid encodes its kRowLocatorColumn.
ItemPointerData make_item_pointer(int64_t row_locator);
int64_t get_row_locator(const ItemPointerData& item_pointer);

}  // namespace mpp
