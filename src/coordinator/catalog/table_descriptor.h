#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "planner/optimizer_input.h"
#include "postgres/server.h"
#include "storage/schema.h"
#include "transaction/snapshot.h"

extern "C" {
#include "storage/itemptr.h"
#include "utils/rel.h"
#include "utils/snapshot.h"
}

namespace mpp {

inline constexpr char kAccessMethodName[] = "mpp";

struct TableDescriptor {
  TableSchema schema;
  Placement placement = Placement::kRoundRobin;
  std::vector<ColumnNumber> distribution_columns;
  // The table that the user sees: the original, if this one is the target of its rewrite.
  Oid relation_oid = InvalidOid;
  // The columns that a foreign key can reference: those of unique keys, also WITHOUT OVERLAPS.
  std::vector<ColumnNumber> key_columns;
  // See checked_indexes.h. Only PostgreSQL's executor may then change rows.
  bool has_checked_index = false;

  // Returns the index of the column in schema.columns.
  [[nodiscard]] size_t get_column_index(ColumnNumber column_number) const;
  // Returns whether the values of `key` determine the shard. That is false only for the event
  // triggers of the statement that adds the key, because the rows move when that statement ends.
  [[nodiscard]] bool can_route_key(std::span<const ColumnNumber> key) const;
};

inline Placement choose_placement(bool is_replicated,
                                  const std::vector<ColumnNumber>& distribution_columns) {
  if (is_replicated) return Placement::kReplicated;
  return distribution_columns.empty() ? Placement::kRoundRobin : Placement::kHash;
}

// The `mpp` access method.
const TableAmRoutine* get_access_method();

// Returns whether the relation uses the mpp access method. Does not throw.
bool is_distributed_table(Relation relation);

// Returns whether the table or, for all that is known without a lock, one of its children is
// distributed. `table_oid` may be invalid. Throws PostgresError.
bool may_be_distributed(Oid table_oid, bool includes_children);

// A partitioned table has no storage id. Cached until the relation's relcache entry is invalidated.
// Throws Error or PostgresError.
std::shared_ptr<const TableDescriptor> describe_table(Relation relation);

// Returns the columns that are neither dropped nor virtual. Throws Error or PostgresError.
std::vector<ColumnSchema> describe_columns(TupleDesc tuple_descriptor);

// Throws kSerializationFailure if the relation was created, truncated or rewritten after
// `snapshot`.
void check_storage_is_visible(Relation relation, Snapshot snapshot);
[[noreturn]] void throw_outdated_snapshot(Relation relation);
bool is_storage_visible(StorageId storage_id, Snapshot snapshot);
// As describe_table() and check_storage_is_visible(), for a read. If the transaction has since
// moved the rows that `snapshot` sees, describes their old storage, without its keys and
// distribution.
std::shared_ptr<const TableDescriptor> describe_visible_table(Relation relation, Snapshot snapshot);

// While is_reading_past(), describe_visible_table() returns the result of `describe`.
void set_past_table_callback(std::shared_ptr<const TableDescriptor> (*describe)(Relation));

// Returns whether `snapshot` sees the transaction as finished, or it is the current transaction.
bool is_finished_in_snapshot(Gxid gxid, Snapshot snapshot);

// Releases up to 0.3.0 used the lower offsets, so a ctid that a client has kept from them names no
// other row.
inline constexpr OffsetNumber kFirstRowOffset = 32769;

// A row's ctid encodes its kRowLocatorColumn; see LocatorDictionary. The first function throws
// Error.
ItemPointerData make_item_pointer(int64_t row_locator);
int64_t get_row_locator(const ItemPointerData& item_pointer);

}  // namespace mpp
