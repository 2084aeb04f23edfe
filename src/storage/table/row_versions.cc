#include "storage/table/row_versions.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <ranges>
#include <tuple>
#include <utility>

namespace mpp {
namespace {

using ClassId = VisibilityClassifier::ClassId;
using ClassStamp = std::pair<ClassId, Gxid>;

PositionSet translate_positions(const PositionSet& positions, PositionMap map) {
  PositionSet result;
  roaring::BulkContext context;
  auto position = positions.begin();
  position.move_equalorlarger(map.first_position);
  for (; position != positions.end(); ++position) {
    const size_t index = *position - map.first_position;
    if (index >= map.new_positions.size()) break;
    if (map.new_positions[index] != kRemovedPosition)
      result.addBulk(context, map.new_positions[index]);
  }
  return result;
}

StampedPositions translate_stamps(const StampedPositions& stamps, PositionMap map) {
  StampedPositions result;
  for (const auto& [gxid, positions] : stamps) {
    PositionSet translated = translate_positions(positions, map);
    if (!translated.isEmpty()) result.emplace_hint(result.end(), gxid, std::move(translated));
  }
  return result;
}

// Calls `visit` with each stamp that `snapshot` does not see, and with its positions.
template <typename Visit>
void visit_unseen(const StampedPositions& stamps, const DistributedSnapshot& snapshot,
                  Visit visit) {
  if (stamps.empty()) return;
  const Gxid max_gxid = stamps.rbegin()->first;
  for (const Gxid gxid : snapshot.running_gxids) {
    if (gxid > max_gxid) return;
    if (const auto stamp = stamps.find(gxid); stamp != stamps.end()) visit(gxid, stamp->second);
  }
  for (auto stamp = stamps.lower_bound(std::max(snapshot.xmax, kFrozenGxid + 1));
       stamp != stamps.end(); ++stamp) {
    visit(stamp->first, stamp->second);
  }
}

// Returns the positions of the stamps that `to_snapshot` sees and `from_snapshot` does not.
PositionSet unite_stamps_between(const StampedPositions& stamps,
                                 const DistributedSnapshot& from_snapshot,
                                 const DistributedSnapshot& to_snapshot) {
  PositionSet result;
  visit_unseen(stamps, from_snapshot, [&](Gxid gxid, const PositionSet& positions) {
    if (to_snapshot.is_finished(gxid)) result |= positions;
  });
  return result;
}

// Returns for each position the label of the set that holds it. `sets` yields pairs of a label and
// a PositionSet, with the most recent sets last.
template <typename Label, typename Sets>
std::vector<Label> find_labels(const Sets& sets, std::span<const uint32_t> positions,
                               Label default_label) {
  std::vector<Label> labels(positions.size(), default_label);
  // Testing each position against each set would be quadratic if both were numerous.
  if (positions.size() <= 4 || sets.size() <= 4) {
    for (size_t index = 0; index < positions.size(); ++index) {
      for (const auto& [label, set] : std::views::reverse(sets)) {
        if (!set.contains(positions[index])) continue;
        labels[index] = label;
        break;
      }
    }
    return labels;
  }
  const PositionSet requested(positions.size(), positions.data());
  absl::flat_hash_map<uint32_t, Label> labels_by_position;
  for (const auto& [label, set] : sets) {
    if (!set.intersect(requested)) continue;
    for (const uint32_t position : set& requested) labels_by_position[position] = label;
  }
  for (size_t index = 0; index < positions.size(); ++index) {
    const auto entry = labels_by_position.find(positions[index]);
    if (entry != labels_by_position.end()) labels[index] = entry->second;
  }
  return labels;
}

// Replaces the stamps of each class by the lowest of them. Returns the classes other than the
// frozen one in ascending order, each with its stamp.
std::vector<ClassStamp> merge_stamps(StampedPositions& stamps, VisibilityClassifier& classifier) {
  absl::btree_map<ClassId, std::pair<Gxid, PositionSet>> classes;
  for (auto stamp = stamps.upper_bound(kFrozenGxid);
       stamp != stamps.end() && stamp->first < classifier.get_floor().xmax;) {
    const std::optional<ClassId> class_id = classifier.classify(stamp->first);
    if (!class_id) {
      ++stamp;
      continue;
    }
    if (const auto known = classes.find(*class_id); known != classes.end()) {
      known->second.second |= stamp->second;
    } else {
      classes.try_emplace(*class_id, stamp->first, std::move(stamp->second));
    }
    stamp = stamps.erase(stamp);
  }
  std::vector<ClassStamp> class_stamps;
  for (auto& [class_id, merged] : classes) {
    if (class_id == VisibilityClassifier::kFrozenClass) {
      stamps[kFrozenGxid] |= merged.second;
    } else {
      stamps.emplace(merged.first, std::move(merged.second));
      class_stamps.emplace_back(class_id, merged.first);
    }
  }
  return class_stamps;
}

}  // namespace

PositionSet make_position_range(uint32_t row_count) {
  PositionSet positions;
  positions.addRange(0, row_count);
  return positions;
}

void IntentRows::add_positions(uint32_t command_id, uint32_t subtransaction_id, bool is_moved,
                               PositionSet positions) {
  positions -= positions_;
  if (positions.isEmpty()) return;
  positions_ |= positions;
  max_command_id_ = std::max(max_command_id_, command_id);
  if (!commands_.empty() && commands_.back().command_id == command_id &&
      commands_.back().subtransaction_id == subtransaction_id &&
      commands_.back().is_moved == is_moved) {
    commands_.back().positions |= positions;
  } else {
    commands_.push_back({command_id, subtransaction_id, is_moved, std::move(positions)});
  }
}

PositionSet IntentRows::roll_back(const AbortedSubtransactions& aborted) {
  PositionSet removed;
  std::erase_if(commands_, [&](const Command& command) {
    if (!aborted.contains(command.subtransaction_id)) return false;
    removed |= command.positions;
    return true;
  });
  positions_ -= removed;
  return removed;
}

void IntentRows::absorb(const IntentRows& source, PositionMap map) {
  for (const Command& command : source.commands_) {
    add_positions(command.command_id, command.subtransaction_id, command.is_moved,
                  translate_positions(command.positions, map));
  }
}

PositionSet IntentRows::get_moved_positions() const {
  PositionSet moved;
  for (const Command& command : commands_) {
    if (command.is_moved) moved |= command.positions;
  }
  return moved;
}

PositionSet IntentRows::get_positions_since(uint32_t command_id) const {
  PositionSet positions;
  if (command_id > max_command_id_) return positions;
  for (const Command& command : commands_) {
    if (command.command_id >= command_id) positions |= command.positions;
  }
  return positions;
}

std::vector<uint32_t> IntentRows::find_command_ids(std::span<const uint32_t> positions) const {
  if (std::ranges::none_of(positions, [&](uint32_t each) { return positions_.contains(each); })) {
    return std::vector<uint32_t>(positions.size());
  }
  const auto get_labelled_set = [](const Command& command) {
    return std::tie(command.command_id, command.positions);
  };
  return find_labels(std::views::transform(commands_, get_labelled_set), positions, uint32_t{0});
}

void RowVersions::set_owner(Gxid gxid, uint32_t command_id, uint32_t subtransaction_id) {
  owner_ = gxid;
  owner_rows_.add_positions(command_id, subtransaction_id, false, make_position_range(row_count_));
}

void RowVersions::add_deletions(const StampedPositions& deletions,
                                const PositionSet& moved_positions) {
  if (deletions.empty()) return;
  // Captures and probes on other threads may share the old set, which is then copied. Taking a new
  // reference synchronizes with their release of it, so their reads precede the change. use_count()
  // alone is a relaxed load, and gives no such order.
  const bool is_shared = deleted_.use_count() > 1;
  auto deleted = std::const_pointer_cast<PositionSet>(deleted_);
  if (!deleted || is_shared) {
    deleted = deleted ? std::make_shared<PositionSet>(*deleted) : std::make_shared<PositionSet>();
  }
  for (const auto& [gxid, positions] : deletions) {
    deletions_[gxid] |= positions;
    *deleted |= positions;
  }
  moved_ |= moved_positions;
  deleted_count_ = deleted->cardinality();
  deleted_ = deleted_count_ == 0 ? nullptr : std::move(deleted);
}

void RowVersions::commit(Gxid gxid) {
  if (owner_ == gxid) {
    insertions_[gxid] = make_position_range(row_count_);
    owner_ = kInvalidGxid;
    owner_rows_ = {};
  }
  if (const auto intents = deletion_intents_.extract(gxid)) {
    add_deletions({{gxid, intents.mapped().get_positions()}},
                  intents.mapped().get_moved_positions());
  }
}

void RowVersions::roll_back(Gxid gxid, const AbortedSubtransactions& aborted) {
  if (const auto intents = deletion_intents_.find(gxid); intents != deletion_intents_.end()) {
    intents->second.roll_back(aborted);
    if (intents->second.get_positions().isEmpty()) deletion_intents_.erase(intents);
  }
  if (owner_ != gxid) return;
  if (PositionSet removed = owner_rows_.roll_back(aborted); !removed.isEmpty()) {
    add_deletions({{kFrozenGxid, std::move(removed)}}, {});
  }
}

PositionSet RowVersions::clean_up(VisibilityClassifier& classifier) {
  const auto creators = merge_stamps(insertions_, classifier);
  insertions_.erase(kFrozenGxid);
  PositionSet dead;
  // Every snapshot that sees the deleter of a row sees its creator, so the row is dead only if the
  // two are in one class.
  for (const auto& [class_id, deleter] : merge_stamps(deletions_, classifier)) {
    const auto creator = std::ranges::lower_bound(creators, class_id, {}, &ClassStamp::first);
    if (creator == creators.end() || creator->first != class_id) continue;
    PositionSet& deleted = deletions_[deleter];
    const PositionSet unseen = insertions_[creator->second] & deleted;
    dead |= unseen;
    deleted -= unseen;
    if (deleted.isEmpty()) deletions_.erase(deleter);
  }
  if (dead.isEmpty()) return {};
  deletions_[kFrozenGxid] |= dead;
  return dead & moved_;
}

void RowVersions::absorb(const RowVersions& source, PositionMap map) {
  owner_ = source.owner_;
  owner_rows_.absorb(source.owner_rows_, map);
  for (auto& [gxid, positions] : translate_stamps(source.insertions_, map)) {
    const auto [stamp, is_new] = insertions_.try_emplace(gxid);
    if (is_new) {
      stamp->second = std::move(positions);
    } else {
      stamp->second |= positions;
    }
  }
  add_deletions(translate_stamps(source.deletions_, map), translate_positions(source.moved_, map));
  for (const auto& [gxid, intents] : source.deletion_intents_) {
    deletion_intents_[gxid].absorb(intents, map);
    if (deletion_intents_[gxid].get_positions().isEmpty()) deletion_intents_.erase(gxid);
  }
}

RowVersions RowVersions::copy_committed() const {
  RowVersions copy = *this;
  copy.deletion_intents_.clear();
  return copy;
}

RowVersions::HiddenRows RowVersions::get_hidden_rows(const TransactionContext& transaction) const {
  if (owner_ != kInvalidGxid && owner_ != transaction.gxid) return {.is_whole_segment = true};
  std::shared_ptr<PositionSet> hidden;
  const auto get_private_copy = [&]() -> PositionSet& {
    if (!hidden) hidden = std::make_shared<PositionSet>(deleted_ ? *deleted_ : PositionSet());
    return *hidden;
  };
  visit_unseen(deletions_, transaction.snapshot,
               [&](Gxid, const PositionSet& positions) { get_private_copy() -= positions; });
  visit_unseen(insertions_, transaction.snapshot,
               [&](Gxid, const PositionSet& positions) { get_private_copy() |= positions; });
  if (owner_ != kInvalidGxid) {
    get_private_copy() |= owner_rows_.get_positions_since(transaction.command_id);
  }
  if (const auto own = deletion_intents_.find(transaction.gxid); own != deletion_intents_.end()) {
    get_private_copy() |= own->second.get_positions_before(transaction.command_id);
  }
  if (!hidden) return {.positions = deleted_, .is_whole_segment = deleted_count_ == row_count_};
  const uint64_t hidden_count = hidden->cardinality();
  return {.positions = hidden_count == 0 ? nullptr : std::move(hidden),
          .is_whole_segment = hidden_count == row_count_,
          .is_latest = false};
}

RowVersions::ChangedRows RowVersions::find_changed_rows(
    const DistributedSnapshot& from_snapshot, const TransactionContext& transaction) const {
  if (owner_ != kInvalidGxid && owner_ != transaction.gxid) return {};
  ChangedRows rows{unite_stamps_between(insertions_, from_snapshot, transaction.snapshot),
                   unite_stamps_between(deletions_, from_snapshot, transaction.snapshot)};
  if (owner_ != kInvalidGxid) {
    rows.inserted = owner_rows_.get_positions_before(transaction.command_id);
  }
  if (const auto own = deletion_intents_.find(transaction.gxid); own != deletion_intents_.end()) {
    rows.deleted |= own->second.get_positions_before(transaction.command_id);
  }
  rows.inserted -= rows.deleted;
  rows.inserted -= get_dead_positions();
  if (owner_ != kInvalidGxid) rows.deleted = PositionSet();
  if (rows.deleted.isEmpty()) return rows;
  visit_unseen(insertions_, from_snapshot,
               [&](Gxid, const PositionSet& positions) { rows.deleted -= positions; });
  return rows;
}

std::vector<Gxid> RowVersions::find_creators(std::span<const uint32_t> positions) const {
  return find_labels(insertions_, positions, owner_ != kInvalidGxid ? owner_ : kFrozenGxid);
}

std::vector<Gxid> RowVersions::find_deleters(std::span<const uint32_t> positions) const {
  if (std::ranges::none_of(positions, [&](uint32_t position) { return is_deleted(position); })) {
    return std::vector<Gxid>(positions.size(), kInvalidGxid);
  }
  return find_labels(deletions_, positions, kInvalidGxid);
}

Gxid RowVersions::find_undecided_deleter(uint32_t position, Gxid preferred_gxid) const {
  Gxid deleter = kInvalidGxid;
  for (const auto& [gxid, intents] : deletion_intents_) {
    if (!intents.get_positions().contains(position)) continue;
    if (gxid == preferred_gxid) return gxid;
    deleter = gxid;
  }
  return deleter;
}

const PositionSet& RowVersions::get_own_deletions(Gxid gxid) const {
  static const PositionSet kEmpty;
  const auto own = deletion_intents_.find(gxid);
  return own == deletion_intents_.end() ? kEmpty : own->second.get_positions();
}

PositionSet RowVersions::find_delete_conflicts(Gxid gxid, const PositionSet& positions) const {
  PositionSet conflicts = deleted_ ? *deleted_ & positions : PositionSet();
  for (const auto& [deleter, intents] : deletion_intents_) {
    if (deleter != gxid) conflicts |= intents.get_positions() & positions;
  }
  return conflicts;
}

const PositionSet& RowVersions::get_dead_positions() const {
  static const PositionSet kEmpty;
  const auto dead = deletions_.begin();
  return dead != deletions_.end() && dead->first == kFrozenGxid ? dead->second : kEmpty;
}

}  // namespace mpp
