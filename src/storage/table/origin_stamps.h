#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "storage/table/record_log.h"
#include "storage/table/row_locks.h"
#include "transaction/coverage.h"

namespace mpp {

// The rows of one table that have had one kind of change, as sets of origins with a gxid each. A
// set outlives the row versions that showed the change, until all covered snapshots see its gxid.
// Every change goes to the RecordLog in the same call. Not thread-safe.
class OriginStamps {
 public:
  using OriginSet = RowLocks::OriginSet;

  OriginStamps(TableId table_id, OriginStampKind kind, RecordLog& log)
      : table_id_(table_id), kind_(kind), log_(log) {}

  void add_stamp(Gxid gxid, OriginSet origins);
  void restore_stamp(RecordId record_id, const OriginStampRecord& record);
  void export_stamps(std::vector<OriginStampRecord>& records) const;
  // Erases the stamps below `gxid`, with their records.
  void erase_stamps_before(Gxid gxid);
  // Unites small sets whose stamps no covered snapshot can tell apart, under the highest of those.
  void merge_stamps(VisibilityClassifier& classifier);

  [[nodiscard]] bool is_empty() const { return stamps_.empty(); }
  [[nodiscard]] bool contains(RowId origin) const;
  // Returns the members of `origins` that have a stamp which the covered `snapshot` does not see.
  [[nodiscard]] OriginSet select_unseen(const DistributedSnapshot& snapshot,
                                        const OriginSet& origins) const;

 private:
  struct Stamp {
    RecordId record_id = kInvalidRecordId;
    OriginSet origins;
  };

  [[nodiscard]] OriginStampRecord make_record(Gxid gxid, const OriginSet& origins) const {
    return {table_id_, kind_, gxid, encode_set(origins)};
  }

  TableId table_id_;
  OriginStampKind kind_;
  RecordLog& log_;
  absl::btree_multimap<Gxid, Stamp> stamps_;
  // At most the number of stamps that the last merge has left.
  size_t merged_stamp_count_ = 0;
};

}  // namespace mpp
