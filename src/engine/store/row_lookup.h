#pragma once

#include <span>
#include <vector>

#include "engine/write_protocol.h"
#include "storage/table/segment_probe.h"

namespace mpp {

// A sorted set of row ids, or of origins, to look up in segments.
class RowIdSet {
 public:
  explicit RowIdSet(std::vector<RowId> row_ids);

  [[nodiscard]] size_t get_size() const { return row_ids_.size(); }
  [[nodiscard]] bool contains(RowId row_id) const;
  // Returns the members within the inclusive bounds.
  [[nodiscard]] std::span<const RowId> select_range(RowId min_row_id, RowId max_row_id) const;
  // Returns whether a member lies within the segment's range of row ids.
  [[nodiscard]] bool overlaps(const SegmentMetadata& metadata) const;
  // Returns the segments for which overlaps() holds. `table` may be null. Requires the store's
  // lock.
  [[nodiscard]] SegmentSelection select_segments(const Table* table) const;
  // These two return the ascending positions of the rows whose row id, or origin, is a member.
  [[nodiscard]] std::vector<uint32_t> find_by_row_id(const StoredSegment& stored) const;
  [[nodiscard]] std::vector<uint32_t> find_by_origin(const StoredSegment& stored) const;

 private:
  std::vector<RowId> row_ids_;
};

// Returns whether an undecided transaction other than `requester` has inserted the segment. A row
// id does not identify such a row: the transaction may have aborted on a former leader, which then
// gave the same id to a committed row.
inline bool has_other_owner(const TableSegment& segment, Gxid requester) {
  const Gxid owner = segment.versions.get_owner();
  return owner != kInvalidGxid && owner != requester;
}

// Calls `describe(const StoredSegment&, std::vector<uint32_t> positions)` for the rows of each
// segment that have one of `row_ids`, and returns its results as probe_segments() does.
template <typename Describe>
auto probe_row_ids(NodeStore& store, NodeStore::Lock& lock MPP_REQUIRES(store), TableId table_id,
                   const RowIdSet& row_ids, Describe describe) {
  return probe_segments(
      store, lock, table_id,
      [&](const TableSegment& segment) { return row_ids.overlaps(segment.stored->metadata); },
      [&](const ProbeTarget& target) {
        return describe(*target.stored, row_ids.find_by_row_id(*target.stored));
      },
      row_ids.select_segments(store.find_table(table_id)));
}

struct RowIdentity {
  uint32_t position;
  RowId row_id;
  RowId origin;
};

// Precondition: `positions` is ascending.
std::vector<RowIdentity> read_identities(const StoredSegment& stored,
                                         std::span<const uint32_t> positions);

// A stored row version with its stamps. Valid while the store's lock is held.
struct StoredVersion {
  const TableSegment* segment = nullptr;
  RowIdentity identity{};
  Gxid creator = kInvalidGxid;
  // Committed, or kInvalidGxid.
  Gxid deleter = kInvalidGxid;
  // Set if the requesting transaction created, or deleted, the version.
  uint32_t own_creator_command_id = 0;
  uint32_t own_deleter_command_id = 0;

  // Returns the result for this version with status kOk.
  [[nodiscard]] RowResult make_result() const {
    return {.row_id = identity.row_id,
            .origin = identity.origin,
            .creator_gxid = creator,
            .creator_command_id = own_creator_command_id};
  }
};

// Requires the store's lock.
std::vector<StoredVersion> describe_versions(const TableSegment& segment,
                                             std::span<const RowIdentity> identities,
                                             Gxid requester);

}  // namespace mpp
