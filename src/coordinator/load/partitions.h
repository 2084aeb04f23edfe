#pragma once

// The tables that store the rows of a write. Functions throw Error or HostError.

#include <vector>

#include "coordinator/catalog/table_descriptor.h"

namespace mpp {

// Each has an entry in every plan, and a write buffer on every node.
inline constexpr int kMaxWrittenPartitionCount = 256;

// Returns the leaf partitions of a partitioned table, which it locks for writing, or else the
// table.
std::vector<Oid> list_stored_relations(Relation relation);

// Returns whether `partition` is distributed, and has the attribute numbers of `table`.
bool is_interchangeable_partition(Relation table, Relation partition);

// Describes the first of list_stored_relations(), whose columns and placement stand for all.
// Precondition: can_write_on_nodes().
std::shared_ptr<const TableDescriptor> describe_stored_relation(Relation relation);

}  // namespace mpp
