#include "engine/replication/segment_adoption.h"

#include <absl/container/flat_hash_map.h>

#include "engine/store/row_lookup.h"
#include "storage/table/compaction.h"

namespace mpp {
namespace {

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
    const Vector column =
        flatten_vector(stored->segment->read_column(get_hidden_column(kRowIdColumn)));
    const std::span<const RowId> row_ids(column.get_values<RowId>(), column.row_count);
    const RowIdSet row_id_set({row_ids.begin(), row_ids.end()});
    NodeStore::Lock lock = store_.acquire_lock();
    const auto matches = probe_row_ids(store_, lock, table_id_, row_id_set, read_identities);
    for (const auto& match : matches) {
      if (!try_reserve_input(match.segment_id)) return false;
    }
    lock.unlock();
    if (matches.empty()) return true;

    absl::flat_hash_map<RowId, uint32_t> unmatched_positions(row_ids.size());
    for (uint32_t position = 0; position < row_ids.size(); ++position)
      unmatched_positions[row_ids[position]] = position;
    MergedSegment& output = outputs_.emplace_back(stored);
    for (const auto& match : matches) {
      MergePlan::Input& input = inputs_.at(match.segment_id);
      const uint32_t first_position = match.matches.front().position;
      std::vector<uint32_t> new_positions(match.matches.back().position - first_position + 1,
                                          kRemovedPosition);
      for (const RowIdentity& row : match.matches) {
        new_positions[row.position - first_position] = unmatched_positions.at(row.row_id);
        unmatched_positions.erase(row.row_id);
        input.dead_positions.add(row.position);
      }
      output.inputs.push_back({match.segment_id, std::move(new_positions), first_position});
    }
    // A committed row that this replica lacks has been removed by its cleanup.
    for (const auto& [row_id, position] : unmatched_positions) output.dead_positions.add(position);
    return true;
  }

  // Returns false if cleanup has removed an input meanwhile.
  bool try_install_outputs(const SegmentBuilder& builder) {
    if (outputs_.empty()) return true;
    for (const auto& [segment_id, input] : inputs_) {
      const SegmentMetadata& metadata = input.stored->metadata;
      if (input.dead_positions.cardinality() == metadata.row_count) continue;
      std::ranges::move(execute_merge({table_id_, metadata.design, {input}}, builder),
                        std::back_inserter(outputs_));
    }
    const NodeStore::Lock lock = store_.acquire_lock();
    Table* table = store_.find_table(table_id_);
    return table == nullptr || table->install_merged_segments(outputs_);
  }

 private:
  bool try_reserve_input(SegmentId segment_id) MPP_REQUIRES(store_) {
    if (inputs_.contains(segment_id)) return true;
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
