#pragma once

// A table's sort order, which affects no result. Functions throw Error or PostgresError.

#include <vector>

#include "coordinator/catalog/placement_labels.h"

namespace mpp {

// Returns the leading ORDER BY keys of the statement's query that are sortable output columns.
std::vector<ColumnNumber> list_query_order(const CreateTableAsStmt& statement);

// Ends `columns` before the first one that has been changed to a type without an order on the
// nodes.
void truncate_sort_order(Relation table, std::vector<ColumnNumber>& columns);

// Writes `labels`, which differ from the table's only in `order_by`, and moves no row.
void change_sort_order(Relation table, const PlacementLabels& labels);

// Called before a commit. Sends the transaction's new sort orders to the data nodes' compaction.
void send_changed_sort_orders();

}  // namespace mpp
