#pragma once

#include <absl/container/btree_map.h>
#include <roaring/roaring.hh>

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "transaction/coverage.h"
#include "transaction/participant.h"

namespace mpp {

using PositionSet = roaring::Roaring;
// Disjoint sets of positions, by the committed transaction that inserted or deleted them.
using StampedPositions = absl::btree_map<Gxid, PositionSet>;

// Marks a row that compaction did not copy.
inline constexpr uint32_t kRemovedPosition = UINT32_MAX;

// The positions that a merge has given to the rows of one input in one output.
struct PositionMap {
  // The row at first_position + i is now at new_positions[i]. Other rows are not in the output.
  std::span<const uint32_t> new_positions;
  uint32_t first_position = 0;
};

PositionSet make_position_range(uint32_t row_count);

// The rows of one segment that one undecided transaction has inserted, or has deleted.
class IntentRows {
 public:
  void add_positions(uint32_t command_id, uint32_t subtransaction_id, bool is_moved,
                     PositionSet positions);
  // Removes and returns the positions of the aborted subtransactions.
  PositionSet roll_back(const AbortedSubtransactions& aborted);
  void absorb(const IntentRows& source, PositionMap map);

  [[nodiscard]] const PositionSet& get_positions() const { return positions_; }
  [[nodiscard]] PositionSet get_moved_positions() const;
  // Returns the positions of commands whose id is at least `command_id`.
  [[nodiscard]] PositionSet get_positions_since(uint32_t command_id) const;
  [[nodiscard]] PositionSet get_positions_before(uint32_t command_id) const {
    return positions_ - get_positions_since(command_id);
  }
  // Returns one id per position; 0 for those that are not in the set.
  [[nodiscard]] std::vector<uint32_t> find_command_ids(std::span<const uint32_t> positions) const;

 private:
  struct Command {
    uint32_t command_id;
    uint32_t subtransaction_id;
    bool is_moved;
    PositionSet positions;
  };

  std::vector<Command> commands_;
  // The union of commands_.
  PositionSet positions_;
  uint32_t max_command_id_ = 0;
};

// Who inserted and who deleted each row of one segment. Not thread-safe.
//
// Either one undecided transaction, the owner, inserted all rows, or committed ones did. A row
// with no insertion stamp is frozen. A row whose deletion stamp is kFrozenGxid is dead: no covered
// snapshot sees it.
class RowVersions {
 public:
  struct HiddenRows {
    // Null if there are none.
    std::shared_ptr<const PositionSet> positions;
    bool is_whole_segment = false;
    // True if the statement sees all committed changes of the segment and no others.
    bool is_latest = true;
  };

  struct ChangedRows {
    PositionSet inserted;
    PositionSet deleted;
  };

  explicit RowVersions(uint32_t row_count) : row_count_(row_count) {}

  void set_owner(Gxid gxid, uint32_t command_id, uint32_t subtransaction_id);
  IntentRows& open_deletion_intents(Gxid gxid) { return deletion_intents_[gxid]; }
  void add_insertions(Gxid gxid, const PositionSet& positions) { insertions_[gxid] |= positions; }
  void add_deletions(const StampedPositions& deletions, const PositionSet& moved_positions);

  void commit(Gxid gxid);
  // Precondition: `gxid` is not the owner, whose abort removes the segment.
  void abort(Gxid gxid) { deletion_intents_.erase(gxid); }
  void roll_back(Gxid gxid, const AbortedSubtransactions& aborted);
  // Replaces the stamps of each visibility class by one, and marks the versions that no covered
  // snapshot sees as dead. Returns the moved rows that it marked as dead although a covered
  // snapshot precedes the move; see Table::may_have_removed_move().
  PositionSet clean_up(VisibilityClassifier& classifier);
  // Adds the state of `source` for the rows in `map`. All sources must have the same owner.
  void absorb(const RowVersions& source, PositionMap map);

  // Returns a copy without the deletions of undecided transactions. Precondition: there is no
  // owner.
  [[nodiscard]] RowVersions copy_committed() const;

  // Precondition: no prepared transaction that changed the segment is finished in the snapshot.
  [[nodiscard]] HiddenRows get_hidden_rows(const TransactionContext& transaction) const;
  // Returns the rows that only `transaction` sees, and those that only `from_snapshot` sees.
  // Preconditions: that of get_hidden_rows(), and the former's snapshot is at or after the latter.
  [[nodiscard]] ChangedRows find_changed_rows(const DistributedSnapshot& from_snapshot,
                                              const TransactionContext& transaction) const;
  // These two return one gxid per position; kInvalidGxid for a row without a committed deletion.
  [[nodiscard]] std::vector<Gxid> find_creators(std::span<const uint32_t> positions) const;
  [[nodiscard]] std::vector<Gxid> find_deleters(std::span<const uint32_t> positions) const;
  // Returns kInvalidGxid if there is none. Prefers `preferred_gxid` if there are several.
  [[nodiscard]] Gxid find_undecided_deleter(uint32_t position, Gxid preferred_gxid) const;
  // Returns the positions that `gxid` has deleted.
  [[nodiscard]] const PositionSet& get_own_deletions(Gxid gxid) const;
  // Returns the positions that `gxid` cannot delete, because another transaction has deleted them
  // and is committed or undecided.
  [[nodiscard]] PositionSet find_delete_conflicts(Gxid gxid, const PositionSet& positions) const;

  [[nodiscard]] bool is_deleted(uint32_t position) const {
    return deleted_ && deleted_->contains(position);
  }
  [[nodiscard]] bool is_dead(uint32_t position) const {
    return get_dead_positions().contains(position);
  }
  [[nodiscard]] Gxid get_owner() const { return owner_; }
  [[nodiscard]] const IntentRows& get_owner_rows() const { return owner_rows_; }
  [[nodiscard]] const StampedPositions& get_insertions() const { return insertions_; }
  [[nodiscard]] const StampedPositions& get_deletions() const { return deletions_; }
  [[nodiscard]] const std::map<Gxid, IntentRows>& get_deletion_intents() const {
    return deletion_intents_;
  }
  [[nodiscard]] const PositionSet& get_moved_positions() const { return moved_; }
  [[nodiscard]] const PositionSet& get_dead_positions() const;
  // The union of get_deletions(), or null. The set is not modified while a copy of the pointer
  // exists.
  [[nodiscard]] const std::shared_ptr<const PositionSet>& get_deleted_positions() const {
    return deleted_;
  }
  [[nodiscard]] uint32_t get_deleted_count() const { return deleted_count_; }
  [[nodiscard]] uint32_t get_dead_count() const { return get_dead_positions().cardinality(); }

 private:
  uint32_t row_count_;
  uint32_t deleted_count_ = 0;
  Gxid owner_ = kInvalidGxid;
  IntentRows owner_rows_;
  StampedPositions insertions_;
  StampedPositions deletions_;
  std::shared_ptr<const PositionSet> deleted_;
  // The deleted rows whose next version is in another shard or in another table.
  PositionSet moved_;
  std::map<Gxid, IntentRows> deletion_intents_;
};

}  // namespace mpp
