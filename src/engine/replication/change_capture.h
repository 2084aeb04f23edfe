#pragma once

#include <vector>

#include "engine/commit_protocol.h"
#include "storage/table/node_store.h"

namespace mpp {

// The rows that a transaction has changed in the shards that a node leads, for its vote.
class PendingCapture {
 public:
  // Takes the store's lock, and reads no segment. Precondition: the transaction's rollbacks are
  // applied, and it writes no more.
  PendingCapture(NodeStore& store, const PrepareTransaction& request);

  // Returns the number of rows that read_changes() reads.
  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }
  // Returns one element for each of request.captures. A failed read makes its element incomplete,
  // and does not fail the commit.
  [[nodiscard]] std::vector<CapturedChanges> read_changes() const;

 private:
  struct ChangedSegment {
    SegmentRows rows;
    int64_t change_tag = 0;
  };

  struct StorageChanges {
    std::vector<ColumnNumber> columns;
    // Nullopt if the rows are too many.
    std::optional<std::vector<ChangedSegment>> segments;
  };

  static CapturedChanges read_storage_changes(const StorageChanges& storage, size_t& byte_budget);

  std::vector<StorageChanges> storages_;
  uint64_t row_count_ = 0;
};

}  // namespace mpp
