#pragma once

#include <absl/container/btree_map.h>

#include "storage/durable_store.h"
#include "storage/table/records.h"

namespace mpp {

// The changes that memory has and the DurableStore does not. They are applied as one atomic unit,
// so the durable state is always a state that memory once had. Not thread-safe.
class RecordLog {
 public:
  // Makes allocate_id() return higher ids.
  void reserve_id(RecordId record_id) { next_id_ = std::max(next_id_, record_id + 1); }
  RecordId allocate_id() { return next_id_++; }

  // Precondition: the record does not exist.
  void insert_record(RecordId record_id, const Record& record);
  RecordId insert_record(const Record& record);
  void replace_record(RecordId record_id, const Record& record);
  void erase_record(RecordId record_id);
  std::vector<RecordChange> take_changes();

 private:
  struct PendingChange {
    std::optional<std::string> value;
    // The DurableStore has no record with this id.
    bool is_new = false;
  };

  RecordId next_id_ = 16;
  absl::btree_map<RecordId, PendingChange> changes_;
};

}  // namespace mpp
