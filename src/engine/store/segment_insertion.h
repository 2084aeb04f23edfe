#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "engine/store/row_deleter.h"
#include "engine/store/write_environment.h"
#include "engine/write_protocol.h"
#include "storage/table/unique_key_set.h"

namespace mpp {

// The insertion of some rows by one command: first build(), then install() until that succeeds.
// Those two take the store's lock, and throw Error.
class SegmentInsertion {
 public:
  enum class Numbering {
    kInputOrder,
    // The row ids are consecutive in the segment, so they take no space.
    kStoredOrder,
  };

  SegmentInsertion(const WriteEnvironment& environment, InsertionTarget target)
      : environment_(environment), target_(std::move(target)) {}

  // `batch` has the schema's columns and then the origins, and is not empty.
  void build(Batch batch, Numbering numbering);
  // As above, in kStoredOrder.
  void build(CompactRows compact_rows);
  // Skips the conflict check of each unique key whose new values all occur in `replaced_rows`, as
  // in most updates. No other transaction can have inserted such a value, because the deleted row
  // holds it until this transaction commits.
  void inherit_keys(std::span<const ReplacedRows> replaced_rows);
  // Checks the unique keys and adds the rows to the table, unless the reply names a conflict.
  WriteRowsReply install();

 private:
  // Also sets duplicate_key_ if two of the rows have the same key.
  void collect_keys(const NumberedRows& rows);
  void build_segments(NumberedRows rows, Numbering numbering);

  const WriteEnvironment& environment_;
  const InsertionTarget target_;
  RowId first_row_id_ = kInvalidRowId;
  std::vector<UniqueKeySet> key_sets_;
  std::optional<DuplicateKey> duplicate_key_;
  std::vector<std::shared_ptr<const StoredSegment>> segments_;
};

inline bool has_conflict(const WriteRowsReply& reply) {
  return reply.blocking_gxid != kInvalidGxid || reply.duplicate_key;
}

}  // namespace mpp
