#pragma once

#include <memory>
#include <vector>

#include "storage/table/node_store.h"

namespace mpp {

// Rows of one segment that were live until the current request deleted them.
struct ReplacedRows {
  std::shared_ptr<const StoredSegment> stored;
  std::vector<uint32_t> positions;
};

// Marks row versions as deleted by one transaction. Its methods take the store's lock, may read
// segments, and throw Error.
class RowDeleter {
 public:
  // A follower checks no conflict, because it may learn the outcome of an earlier deleter later
  // than the leader has.
  enum class Role { kLeader, kFollower };

  RowDeleter(NodeStore& store, const TransactionContext& transaction, TableId table_id, Role role)
      : store_(store), transaction_(transaction), table_id_(table_id), role_(role) {}

  // Returns kInvalidGxid, or marks no row and returns an undecided transaction that has deleted
  // one.
  Gxid delete_rows(std::vector<RowId> deleted_row_ids, bool is_moved);
  [[nodiscard]] const std::vector<ReplacedRows>& get_replaced_rows() const {
    return replaced_rows_;
  }

 private:
  NodeStore& store_;
  const TransactionContext& transaction_;
  const TableId table_id_;
  const Role role_;
  std::vector<ReplacedRows> replaced_rows_;
};

}  // namespace mpp
