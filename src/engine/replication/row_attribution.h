#pragma once

// Decides which rows of a round-robin table on an unsplit replica belong to a lost part, if no
// record says how the splits have divided them.
//
// A row that a sibling shard has is not the part's. Any other row was either in a lost part, or was
// deleted from a sibling. A candidate is one way in which the splits may have divided the table,
// and is refuted if it assigns a sibling's row to the part. The real one is never refuted, so the
// part loses no row if it takes those of all remaining candidates.

#include "engine/replication/replica_split.h"

namespace mpp {

class RowAttribution {
 public:
  // Both arguments must outlive this object.
  RowAttribution(const TableImage& table, const RecoverReplica& request);

  // These three take what a sibling has. The second reads the segment, and throws Error.
  void add_sibling_design(const SegmentDesign& design);
  void add_sibling_rows(const StoredSegment& sibling_segment, bool has_same_history);
  // Precondition: the sibling has the same history.
  void add_sibling_row_ids(std::vector<RowId> row_ids);

  // Returns false if the table is still hashed. Needs only the siblings' designs.
  [[nodiscard]] bool is_round_robin() const { return is_round_robin_; }
  // Returns the part's positions in each segment of the table. Throws Error.
  [[nodiscard]] std::vector<PositionSet> select_rows() const;

 private:
  // A split by origin removes the distribution columns, so no split by hash follows it.
  struct Candidate {
    std::span<const SplitReplica> splits;
    size_t hash_split_count = 0;
  };

  struct SegmentEvidence {
    // A sibling has this row, or a later version of it.
    PositionSet excluded;
    // The splits have assigned these rows to a sibling.
    PositionSet assigned;
  };

  [[nodiscard]] std::vector<Candidate> list_candidates() const;
  // Returns the positions that each of `candidates` assigns to the part.
  [[nodiscard]] std::vector<PositionSet> apply_candidates(std::span<const Candidate> candidates,
                                                          const StoredSegment& stored) const;
  // Returns whether a split by the hash of unknown columns would have refuted the candidates.
  [[nodiscard]] bool is_evidence_sufficient() const;

  const TableImage& table_;
  const RecoverReplica& request_;
  const bool has_dropped_column_;
  bool is_round_robin_;
  // Empty if no segment names any.
  std::vector<ColumnNumber> distribution_columns_;
  // For each segment of the table.
  std::vector<SegmentEvidence> evidence_;
};

}  // namespace mpp
