#include "engine/replication/segment_adoption.h"

#include "engine/replication/row_matcher.h"
#include "storage/table/compaction.h"

namespace mpp {
namespace {

bool has_remaining_rows(const MergePlan::Input& input) {
  return input.dead_positions.cardinality() < input.stored->metadata.row_count;
}

// Also adds the rows to the input's dead positions. Precondition: `matches` is not empty.
MergedSegment::Input map_matched_rows(MergePlan::Input& input, std::span<const RowMatch> matches) {
  const uint32_t first_position = matches.front().position;
  std::vector<uint32_t> new_positions(matches.back().position - first_position + 1,
                                      kRemovedPosition);
  std::vector<uint32_t> positions;
  positions.reserve(matches.size());
  for (const RowMatch& match : matches) {
    new_positions[match.position - first_position] = match.merged_position;
    positions.push_back(match.position);
  }
  input.dead_positions.addMany(positions.size(), positions.data());
  return {input.segment_id, std::move(new_positions), first_position};
}

PositionSet list_unmatched_positions(const MergedSegment& output) {
  PositionSet matched_positions;
  for (const MergedSegment::Input& input : output.inputs) {
    for (const uint32_t position : input.new_positions) {
      if (position != kRemovedPosition) matched_positions.add(position);
    }
  }
  return make_position_range(output.stored->metadata.row_count) - matched_positions;
}

// A merge whose main outputs are given. Its inputs are reserved for as long as it exists.
class Adoption {
 public:
  Adoption(NodeStore& store, TableId table_id) : store_(store), table_id_(table_id) {}
  Adoption(const Adoption&) = delete;
  ~Adoption() {
    const NodeStore::Lock lock = store_.acquire_lock();
    Table* table = store_.find_table(table_id_);
    if (table == nullptr) return;
    for (const auto& [segment_id, input] : inputs_) {
      const auto segment = table->get_segments().find(segment_id);
      if (segment != table->get_segments().end()) segment->second.is_being_merged = false;
    }
  }

  // Returns false if a local segment with rows of `stored` cannot be reserved.
  bool try_add_output(const std::shared_ptr<const StoredSegment>& stored) {
    const RowMatcher matcher(*stored);
    MergedSegment output{stored};
    uint32_t matched_count = 0;
    const auto add_input = [&](SegmentId segment_id, const std::vector<RowMatch>& matches) {
      if (matches.empty()) return;
      output.inputs.push_back(map_matched_rows(inputs_.at(segment_id), matches));
      matched_count += matches.size();
    };
    // The outputs of one merge have the same inputs, so only the first needs a search of the table.
    for (const auto& [segment_id, input] : inputs_) {
      if (has_remaining_rows(input)) add_input(segment_id, matcher.match_rows(*input.stored));
    }
    if (matched_count < stored->metadata.row_count) {
      NodeStore::Lock lock = store_.acquire_lock();
      const auto results = probe_segments(
          store_, lock, table_id_,
          [&](const TableSegment& segment) { return matcher.overlaps(segment.stored->metadata); },
          [&](const ProbeTarget& target) {
            return inputs_.contains(target.segment_id) ? std::vector<RowMatch>()
                                                       : matcher.match_rows(*target.stored);
          },
          matcher.select_segments(store_.find_table(table_id_)));
      for (const auto& result : results) {
        if (!try_reserve_input(result.segment_id)) return false;
      }
      lock.unlock();
      for (const auto& result : results) add_input(result.segment_id, result.matches);
    }
    if (matched_count == 0) return true;
    // A committed row that this replica lacks has been removed by its cleanup.
    if (matched_count < stored->metadata.row_count)
      output.dead_positions = list_unmatched_positions(output);
    outputs_.push_back(std::move(output));
    return true;
  }

  // Returns false if cleanup has removed an input meanwhile.
  bool try_install_outputs(const SegmentBuilder& builder) {
    if (outputs_.empty()) return true;
    for (const auto& [segment_id, input] : inputs_) {
      if (!has_remaining_rows(input)) continue;
      std::ranges::move(execute_merge({table_id_, input.stored->metadata.design, {input}}, builder),
                        std::back_inserter(outputs_));
    }
    const NodeStore::Lock lock = store_.acquire_lock();
    Table* table = store_.find_table(table_id_);
    return table == nullptr || table->install_merged_segments(outputs_);
  }

 private:
  bool try_reserve_input(SegmentId segment_id) MPP_REQUIRES(store_) {
    TableSegment& segment = store_.find_table(table_id_)->get_segments().at(segment_id);
    if (segment.is_being_merged || segment.versions.get_owner() != kInvalidGxid) return false;
    segment.is_being_merged = true;
    inputs_[segment_id] = {segment_id, segment.stored, segment.versions.get_dead_positions()};
    return true;
  }

  NodeStore& store_;
  const TableId table_id_;
  // Their dead positions also include the rows that are in an output.
  std::map<SegmentId, MergePlan::Input> inputs_;
  std::vector<MergedSegment> outputs_;
};

}  // namespace

bool try_adopt_segments(NodeStore& store, const SegmentBuilder& builder, TableId table_id,
                        std::span<const std::shared_ptr<const StoredSegment>> segments) {
  Adoption adoption(store, table_id);
  for (const auto& stored : segments) {
    if (!adoption.try_add_output(stored)) return false;
  }
  return adoption.try_install_outputs(builder);
}

}  // namespace mpp
