#pragma once

// Decodes the row changes of one published table, and writes rows to its local table. All functions
// throw Error or PostgresError, after which the transaction must abort. Memory is allocated in
// CurrentMemoryContext.

#include <absl/container/node_hash_map.h>

#include <optional>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/subscription/stream_message.h"
#include "postgres/datum_conversion.h"

extern "C" {
#include "nodes/execnodes.h"
#include "replication/logicalrelation.h"
#include "utils/usercontext.h"
}

namespace mpp {

// Returns whether one of the table's triggers fires in a replication worker.
bool has_replica_trigger(Relation relation);

// Values for some columns of the local table, indexed by its attributes. The others count as NULL.
struct PartialRow {
  struct Column {
    Datum value;
    bool is_null;
    bool is_set;
  };

  // Takes from `other` the columns that are not set.
  void fill_from(const PartialRow& other) const;

  std::span<Column> columns;
};

// A distributed table or partition that receives rows.
struct TargetLeaf {
  [[nodiscard]] Relation get_relation() const { return result->ri_RelationDesc; }

  ResultRelInfo* result = nullptr;
  std::shared_ptr<const TableDescriptor> table;
  // Per attribute: its index in a PartialRow, or -1 if it is dropped.
  std::vector<int> root_indexes;
  // The unique key by which the publisher identifies rows. Null if there is none.
  const UniqueKey* key = nullptr;
  std::vector<DatumConverter> key_converters;
  // Whether two changes can be reordered if their values of `key` differ in their bytes.
  bool are_keys_independent = false;
  TupleTableSlot* old_slot = nullptr;
  TupleTableSlot* new_slot = nullptr;
};

struct DecodedChange {
  // Null for an INSERT.
  const TargetLeaf* old_leaf = nullptr;
  // Null for a DELETE.
  const TargetLeaf* new_leaf = nullptr;
  // Has the key of the changed row.
  PartialRow old_row;
  PartialRow new_row;
};

class TargetTable {
 public:
  // Switches to the role that applies the changes.
  explicit TargetTable(LogicalRepRelId relation_id);
  // Must be called unless the transaction aborts.
  void close();

  // Returns nullopt if only PostgreSQL's handler can apply the change.
  std::optional<DecodedChange> decode_change(const StreamMessage& message);

  // Returns the whole row that the version becomes with the values of `changes`. The result refers
  // to `leaf.old_slot`.
  PartialRow merge_row(const TargetLeaf& leaf, int64_t locator, const PartialRow& changes) const;
  // Returns whether `row` has the version's values in all unique keys.
  bool has_same_keys(const TargetLeaf& leaf, int64_t locator, const PartialRow& row) const;
  // Returns a copy that refers to no slot.
  PartialRow copy_row(const PartialRow& row) const;

  // These check the constraints, and only buffer the write.
  void insert_row(const TargetLeaf& leaf, const PartialRow& row);
  void update_row(const TargetLeaf& leaf, int64_t locator, const PartialRow& row);
  void delete_row(const TargetLeaf& leaf, int64_t locator);

 private:
  struct ColumnInput {
    FmgrInfo function;
    Oid parameter;
  };
  struct ColumnDecoder {
    // The column's position in the publisher's rows, or -1.
    int remote_index = -1;
    // For text and for binary values. Looked up on first use.
    std::array<ColumnInput, 2> inputs{};
    ExprState* default_value = nullptr;
  };

  // C-style code.
  [[nodiscard]] PartialRow make_row() const;
  bool try_decode_row(LogicalRepTupleData& tuple, PartialRow& row);
  void fill_defaults(const PartialRow& row);

  const TargetLeaf* route_row(const PartialRow& row);
  std::optional<TargetLeaf> describe_leaf(ResultRelInfo* result);

  LogicalRepRelMapEntry* entry_ = nullptr;
  UserContext user_context_{};
  EState* state_ = nullptr;
  ResultRelInfo* root_ = nullptr;
  ModifyTableState* modify_state_ = nullptr;
  PartitionTupleRouting* routing_ = nullptr;
  TupleTableSlot* routing_slot_ = nullptr;
  std::vector<ColumnDecoder> decoders_;
  absl::node_hash_map<ResultRelInfo*, std::optional<TargetLeaf>> leaves_;
};

}  // namespace mpp
