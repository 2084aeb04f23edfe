#pragma once

// Builds the part of a plan that writes rows on the data nodes. Functions throw Error or
// PostgresError.

#include <span>
#include <vector>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/catalog/triggers.h"
#include "coordinator/load/row_constraints.h"
#include "execution/plan.h"

namespace mpp {

// Returns the property of the distributed table for which PostgreSQL must see every new row, or
// null. The caller has to compute stored generated columns.
const char* find_unsupported_table_property(Relation relation, const TriggerEvents& events);
// Returns whether the table has no property that needs PostgreSQL to see every new row.
bool can_write_on_nodes(Relation relation);

// Returns whether all partitions are distributed, and have only the table's triggers. Locks none.
bool has_plain_partitions(Relation table);

// Makes the nodes report the values of list_foreign_keys().
void add_foreign_keys(Relation relation, WriteOperator& write);

// Locks a partition for which a node has rows, and returns the operator that writes them.
WriteOperator make_partition_write(const WriteOperator& table_write, Oid partition_oid);

bool references_columns(const Expression& expression, std::span<const ColumnId> columns);

// `columns` are those of the table's schema. The result is empty unless the table is hashed.
std::vector<ColumnId> select_distribution_key(const TableDescriptor& table,
                                              const std::vector<ColumnId>& columns);

// Sets the root of `plan` to one that sends the rows of `input`, which runs on `input_nodes`, to
// the nodes that store them. `sources` has an entry for each column of the table's schema. The root
// is a gather above the WriteOperator, whose transaction is left unset. A rewrite checks no
// constraint, since one that is NOT VALID may not hold, and evens out a round-robin table.
void set_write_root(QueryPlan& plan, PlanNode input, std::vector<NodeIndex> input_nodes,
                    Relation relation, const std::vector<ColumnSource>& sources,
                    bool is_rewrite = false);

}  // namespace mpp
