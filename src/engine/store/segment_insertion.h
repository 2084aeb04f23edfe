#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "engine/write_protocol.h"
#include "storage/table/node_store.h"
#include "storage/table/unique_key_set.h"

namespace mpp {

// Rows of one segment that were live until the current request deleted them.
struct ReplacedRows {
  std::shared_ptr<const StoredSegment> stored;
  std::vector<uint32_t> positions;
};

// The insertion of some rows by one command: first build(), then install() until that succeeds.
// Those two take the store's lock, and throw Error.
class SegmentInsertion {
 public:
  enum class Numbering {
    kInputOrder,
    // The row ids are consecutive in the segment, so they take no space.
    kStoredOrder,
  };

  // Ignores the rows and the deletes of `request`.
  SegmentInsertion(NodeStore& store, const WriteRows& request);

  // See WriteRows::are_keys_unchanged. Precedes build().
  void skip_key_checks() { are_keys_checked_ = false; }
  // `batch` has the schema's columns and then the origins, and is not empty.
  void build(Batch batch, Numbering numbering, const SegmentBuilder& builder);
  // As above, in kStoredOrder.
  void build(CompactRows compact_rows, const SegmentBuilder& builder);
  // Drops the check of each unique key whose new values all belonged to `replaced_rows`, as in most
  // updates. No other row can have them: the deleted rows still block other transactions.
  void inherit_keys(std::span<const ReplacedRows> replaced_rows);
  // Checks the unique keys and adds the rows to the table, unless the reply names a conflict.
  WriteRowsReply install();

 private:
  void build_segments(NumberedRows rows, Numbering numbering, const SegmentBuilder& builder);

  NodeStore& store_;
  TransactionContext transaction_;
  TableSchema schema_;
  // Node 0 has numbered the rows and checked their keys.
  bool is_replica_;
  bool are_keys_checked_ = true;
  RowId first_row_id_;
  std::vector<UniqueKeySet> key_sets_;
  std::optional<DuplicateKey> duplicate_key_;
  std::vector<std::shared_ptr<const StoredSegment>> segments_;
};

inline bool has_conflict(const WriteRowsReply& reply) {
  return reply.blocking_gxid != kInvalidGxid || reply.duplicate_key;
}

}  // namespace mpp
