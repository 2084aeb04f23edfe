#pragma once

// Keeps the ctids of queued trigger events and of locking cursors valid when their table is
// rewritten. A ctid does not name its storage, so the new storage gets only higher row ids than
// those of the events.

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <roaring/roaring64map.hh>

#include "coordinator/catalog/table_descriptor.h"

namespace mpp {

// A rewrite of a table for which events were queued.
struct EventRewrite {
  std::shared_ptr<const TableDescriptor> source;
  // Only versions in `source`, or in a storage before it, have lower row ids.
  RowId min_row_id = kInvalidRowId;
  // The copies of the events' versions, by their locators in `source`. A dead version has none.
  absl::flat_hash_map<int64_t, int64_t> copied_locators;
};

struct EventRow {
  int64_t locator = 0;
  // The replaced storage that has the version, or null for the table's current one.
  std::shared_ptr<const TableDescriptor> replaced_table;
};

// The state of one transaction. A rollback needs no change, because it restores the storage id.
class EventRows {
 public:
  // Notes a version to which an event may refer.
  void add_version(StorageId storage_id, int64_t locator) {
    locators_[storage_id].add(static_cast<uint64_t>(locator));
  }
  [[nodiscard]] roaring::Roaring64Map& get_versions(StorageId storage_id) {
    return locators_[storage_id];
  }
  // Returns a row id above those of all versions of the storage to which an event may refer.
  [[nodiscard]] RowId choose_min_row_id(StorageId storage_id);
  void add_rewrite(StorageId target_storage_id, EventRewrite rewrite);
  // Returns whether the locator is of a storage that `storage_id` has replaced.
  [[nodiscard]] bool is_replaced(StorageId storage_id, int64_t locator) const;
  // Returns where the version is now, if `storage_id` is its table's current storage.
  [[nodiscard]] EventRow find_version(StorageId storage_id, int64_t locator) const;

 private:
  std::map<StorageId, roaring::Roaring64Map> locators_;
  // By the new storage.
  std::map<StorageId, EventRewrite> rewrites_;
};

}  // namespace mpp
