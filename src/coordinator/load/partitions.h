#pragma once

// The leaf partitions of a table that a plan writes. Functions throw Error or PostgresError.

#include <vector>

#include "common/error.h"
#include "coordinator/catalog/table_descriptor.h"

namespace mpp {

inline bool is_partitioned_table(Relation relation) {
  return relation->rd_rel->relkind == RELKIND_PARTITIONED_TABLE;
}

// Neither function locks a partition, so their properties may change at any time. The first
// includes those that are partitioned themselves.
std::vector<Oid> list_partitions(Relation table);
std::vector<Oid> list_leaf_partitions(Relation table);
// Returns the leaves that the transaction has locked along with their ancestors, including those
// that are being detached. They include all leaves that a running statement scans through `table`.
std::vector<Oid> list_locked_leaves(Relation table);

// Returns the number that a column of `source_oid` has in `target_oid`, which is another member of
// the same partitioned table.
ColumnNumber map_column(Oid source_oid, ColumnNumber column, Oid target_oid);

// As describe_table(). A partitioned table gets the placement of its first leaf partition, by which
// a plan sends all new rows to their nodes. Locks no partition.
std::shared_ptr<const TableDescriptor> describe_written_table(Relation relation);

// `table` is a result of describe_written_table().
bool has_same_placement(const TableDescriptor& table, const TableDescriptor& partition);
// ALTER TABLE on `table` skips a partition whose concurrent detachment is pending. Takes no lock.
bool has_same_columns(Relation table, Oid partition_oid);
bool has_pending_detachment(Relation table);
bool has_same_generated_columns(Relation table, Relation partition);

// A partition that a plan did not lock lacks a property on which the plan relies.
class UnsupportedPartition : public Error {
 public:
  explicit UnsupportedPartition(Relation partition)
      : Error(sqlstate::kSerializationFailure,
              fmt::format("partition \"{}\" was attached or altered during the statement",
                          RelationGetRelationName(partition))) {}
};

}  // namespace mpp
