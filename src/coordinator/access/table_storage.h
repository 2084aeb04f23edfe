#pragma once

// Operations on a table's whole storage. All functions throw Error or PostgresError.

#include <absl/functional/function_ref.h>

#include "coordinator/catalog/table_descriptor.h"

extern "C" {
#include "access/tableam.h"
}

namespace mpp {

// These three take effect if the transaction commits.
void drop_table_storage(Relation relation);
void drop_database_storages(Oid database_oid);
// The data nodes remove the storages once no snapshot can read them.
void retire_storages(const std::vector<StorageId>& storage_ids);

// Moves the rows into a new storage that enforces the table's unique keys, and has the placement
// that results from `change_labels`. Takes an exclusive lock. The caller must have opened the table
// once.
void rewrite_storage(Relation relation, absl::FunctionRef<void()> change_labels);

// Makes the data nodes sort the segments by schema.order_by in the background.
void send_sort_order(const TableDescriptor& table);

// Called when PostgreSQL has created the transient table into which it will rewrite another.
void note_transient_table(Relation transient);
// The same if a distributed table is about to become a heap table.
void note_transient_heap(Relation transient);

void set_storage_callbacks(TableAmRoutine& routine);

}  // namespace mpp
