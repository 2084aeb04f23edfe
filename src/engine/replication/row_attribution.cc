#include "engine/replication/row_attribution.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <numeric>

#include "common/hash.h"
#include "engine/store/row_lookup.h"

namespace mpp {
namespace {

std::vector<uint32_t> list_positions(const StoredSegment& stored) {
  std::vector<uint32_t> positions(stored.metadata.row_count);
  std::iota(positions.begin(), positions.end(), 0);
  return positions;
}

// Covers the row id and all other stored columns, which no merge or split changes.
std::vector<uint64_t> hash_rows(const StoredSegment& stored, std::span<const uint32_t> positions) {
  std::vector<uint64_t> hashes(positions.size());
  std::vector<uint64_t> column_hashes(positions.size());
  for (const ColumnSchema& column : stored.segment->get_columns()) {
    const Vector values = flatten_vector(stored.segment->read_rows(column, positions));
    hash_keys({&values, 1}, column_hashes);
    for (size_t row = 0; row < hashes.size(); ++row)
      hashes[row] += hash_integer(column_hashes[row] + hash_integer(column.column_number));
  }
  return hashes;
}

// Returns nothing unless the segment stores all of `column_numbers`.
std::vector<uint64_t> hash_distribution_keys(const StoredSegment& stored,
                                             std::span<const ColumnNumber> column_numbers) {
  const std::vector<ColumnSchema> columns = stored.segment->get_columns();
  std::vector<Vector> keys;
  for (const ColumnNumber column_number : column_numbers) {
    const auto column = std::ranges::find(columns, column_number, &ColumnSchema::column_number);
    if (column == columns.end()) return {};
    keys.push_back(flatten_vector(stored.segment->read_column(*column)));
  }
  std::vector<uint64_t> hashes(keys.empty() ? 0 : stored.metadata.row_count);
  hash_keys(keys, hashes);
  return hashes;
}

}  // namespace

RowAttribution::RowAttribution(const TableImage& table, const RecoverReplica& request)
    : table_(table),
      request_(request),
      has_dropped_column_(
          std::ranges::count(request.ambiguous_storage_ids, table.record.table_id.storage_id) > 0),
      is_round_robin_(has_dropped_column_ ||
                      std::ranges::count(request.splits.front().round_robin_storage_ids,
                                         table.record.table_id.storage_id) > 0),
      evidence_(table.segments.size()) {
  for (const SegmentImage& segment : table.segments)
    add_sibling_design(segment.stored->metadata.design);
}

void RowAttribution::add_sibling_design(const SegmentDesign& design) {
  if (design.distribution_columns.empty()) {
    is_round_robin_ = true;
  } else {
    distribution_columns_ = design.distribution_columns;
  }
}

void RowAttribution::add_sibling_row_ids(std::vector<RowId> row_ids) {
  const RowIdSet row_id_set(std::move(row_ids));
  for (size_t index = 0; index < evidence_.size(); ++index) {
    const std::vector<uint32_t> positions =
        row_id_set.find_by_row_id(*table_.segments[index].stored);
    evidence_[index].excluded.addMany(positions.size(), positions.data());
    evidence_[index].assigned.addMany(positions.size(), positions.data());
  }
}

void RowAttribution::add_sibling_rows(const StoredSegment& sibling_segment, bool has_same_history) {
  const std::vector<uint32_t> sibling_positions = list_positions(sibling_segment);
  std::vector<RowId> row_ids;
  std::vector<RowId> updated_origins;
  absl::flat_hash_map<RowId, RowId> newest_row_ids;
  for (const RowIdentity& row : read_identities(sibling_segment, sibling_positions)) {
    row_ids.push_back(row.row_id);
    if (row.origin == row.row_id) continue;
    updated_origins.push_back(row.origin);
    newest_row_ids[row.origin] = std::max(newest_row_ids[row.origin], row.row_id);
  }
  if (has_same_history) {
    add_sibling_row_ids(std::move(row_ids));
    const RowIdSet origin_set(std::move(updated_origins));
    for (size_t index = 0; index < evidence_.size(); ++index) {
      const StoredSegment& stored = *table_.segments[index].stored;
      // A split by hash can separate the versions of a row, so a later one refutes no candidate.
      for (const RowIdentity& row : read_identities(stored, origin_set.find_by_origin(stored))) {
        if (row.row_id < newest_row_ids.at(row.origin)) evidence_[index].excluded.add(row.position);
      }
    }
    return;
  }
  // Such a sibling may have assigned the row ids again, or taken rows of other parts.
  const RowIdSet row_id_set(std::move(row_ids));
  absl::flat_hash_set<uint64_t> sibling_hashes;
  for (size_t index = 0; index < evidence_.size(); ++index) {
    const StoredSegment& stored = *table_.segments[index].stored;
    const std::vector<uint32_t> positions = row_id_set.find_by_row_id(stored);
    if (positions.empty()) continue;
    if (sibling_hashes.empty()) {
      const std::vector<uint64_t> hashes = hash_rows(sibling_segment, sibling_positions);
      sibling_hashes.insert(hashes.begin(), hashes.end());
    }
    const std::vector<uint64_t> hashes = hash_rows(stored, positions);
    for (size_t row = 0; row < positions.size(); ++row) {
      if (sibling_hashes.contains(hashes[row])) evidence_[index].excluded.add(positions[row]);
    }
  }
}

std::vector<RowAttribution::Candidate> RowAttribution::list_candidates() const {
  std::vector<Candidate> candidates;
  for (const std::vector<SplitReplica>& splits : request_.possible_splits) {
    const size_t max_count = distribution_columns_.empty() ? 0 : splits.size();
    for (size_t count = 0; count <= max_count; ++count) candidates.push_back({splits, count});
  }
  return candidates;
}

std::vector<PositionSet> RowAttribution::apply_candidates(std::span<const Candidate> candidates,
                                                          const StoredSegment& stored) const {
  const Vector origins =
      flatten_vector(stored.segment->read_column(get_hidden_column(kOriginColumn)));
  const std::vector<uint64_t> hashes = hash_distribution_keys(stored, distribution_columns_);
  std::vector<PositionSet> results;
  for (const auto& [splits, hash_split_count] : candidates) {
    std::vector<uint32_t> positions = list_positions(stored);
    for (size_t index = 0; index < splits.size(); ++index) {
      const std::vector<SplitPart>& parts = splits[index].parts;
      const size_t part_index = find_next_part(splits, index, request_.replica.shard_id);
      const bool is_hashed = index < hash_split_count && !hashes.empty();
      std::erase_if(positions, [&](uint32_t position) {
        return is_hashed ? !parts.at(part_index).buckets.contains(get_bucket(hashes[position]))
                         : find_part_by_origin(origins.get_values<RowId>()[position], parts) !=
                               part_index;
      });
    }
    results.emplace_back(positions.size(), positions.data());
  }
  return results;
}

bool RowAttribution::is_evidence_sufficient() const {
  // A division by origin is then wrongly left unrefuted with a probability below e^-32.
  size_t needed_run_count = 32;
  for (const SplitReplica& split : request_.splits) needed_run_count *= split.parts.size();
  absl::flat_hash_set<RowId> runs;
  for (size_t index = 0; index < evidence_.size() && runs.size() < needed_run_count; ++index) {
    const PositionSet& assigned = evidence_[index].assigned;
    const std::vector<uint32_t> positions(assigned.begin(), assigned.end());
    for (const RowIdentity& row : read_identities(*table_.segments[index].stored, positions))
      runs.insert(row.origin / kRoundRobinRunLength);
  }
  return runs.size() >= needed_run_count;
}

std::vector<PositionSet> RowAttribution::select_rows() const {
  std::vector<Candidate> candidates = list_candidates();
  // VACUUM may have removed the distribution columns from every remaining segment.
  if (has_dropped_column_ && distribution_columns_.empty() && !is_evidence_sufficient())
    candidates.clear();
  std::vector<bool> is_refuted(candidates.size());
  for (size_t index = 0; index < evidence_.size(); ++index) {
    if (evidence_[index].assigned.isEmpty()) continue;
    const auto rows = apply_candidates(candidates, *table_.segments[index].stored);
    for (size_t candidate = 0; candidate < candidates.size(); ++candidate) {
      if (rows[candidate].intersect(evidence_[index].assigned)) is_refuted[candidate] = true;
    }
  }
  bool may_be_hashed = false;
  for (size_t candidate = 0; candidate < candidates.size(); ++candidate)
    may_be_hashed |= !is_refuted[candidate] && candidates[candidate].hash_split_count > 0;
  const bool has_candidate = std::ranges::count(is_refuted, false) > 0;

  std::vector<PositionSet> results;
  for (size_t index = 0; index < evidence_.size(); ++index) {
    const StoredSegment& stored = *table_.segments[index].stored;
    PositionSet positions =
        has_candidate ? PositionSet() : make_position_range(stored.metadata.row_count);
    const auto rows = apply_candidates(candidates, stored);
    for (size_t candidate = 0; candidate < candidates.size(); ++candidate) {
      // In a split by hash, release 0.3.0 divided a segment without distribution columns by origin.
      if (!is_refuted[candidate] ||
          (may_be_hashed && !rows[candidate].intersect(evidence_[index].assigned)))
        positions |= rows[candidate];
    }
    results.push_back(positions - evidence_[index].excluded);
  }
  return results;
}

}  // namespace mpp
