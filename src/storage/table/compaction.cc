#include "storage/table/compaction.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "common/vector_builder.h"

namespace mpp {
namespace {

constexpr uint32_t kMaxSmallMergeRowCount = 8192;
constexpr uint64_t kMaxSmallMergeByteCount = uint64_t{8} << 20;
// A larger segment gains little from a merge, and its row ids would start to take space.
constexpr uint32_t kMaxMergeInputRowCount = 1 << 17;
// The fixed cost of a segment, in rows.
constexpr uint64_t kSegmentOverheadRowCount = 8;
// A segment is rewritten when one in this many of its rows is dead.
constexpr uint32_t kDeadRowRatio = 4;
constexpr uint32_t kFailureBackoffPassCount = 30;

struct Candidate {
  SegmentId segment_id;
  TableSegment* segment;
  // Of the rows that are not dead.
  uint64_t row_count;
  uint64_t byte_count;
};

bool is_small(uint64_t row_count, uint64_t byte_count) {
  return row_count <= kMaxSmallMergeRowCount && byte_count <= kMaxSmallMergeByteCount;
}

bool has_many_dead_rows(const TableSegment& segment) {
  return uint64_t{segment.versions.get_dead_count()} * kDeadRowRatio >=
         segment.stored->metadata.row_count;
}

bool needs_rewrite(const Candidate& candidate, const MergePolicy& policy) {
  const SegmentMetadata& metadata = candidate.segment->stored->metadata;
  const uint64_t dead_count = metadata.row_count - candidate.row_count;
  if (policy.forced_design) return dead_count > 0 || metadata.design != *policy.forced_design;
  return has_many_dead_rows(*candidate.segment) &&
         is_small(candidate.row_count, candidate.byte_count) == (policy.size == MergeSize::kSmall);
}

bool is_mergeable(const Candidate& candidate, const MergePolicy& policy) {
  if (candidate.row_count > kMaxMergeInputRowCount ||
      candidate.byte_count > policy.max_byte_count / 4) {
    return false;
  }
  // Rows that only old snapshots see will die together, and their segment is then just unlinked.
  const TableSegment& segment = *candidate.segment;
  return is_small(candidate.row_count, candidate.byte_count) ||
         segment.versions.get_deleted_count() <= segment.stored->metadata.row_count / 2;
}

// Returns the longest run of `candidates`, which ascend by size, in which no segment is larger than
// the others together. Each merge then at least doubles the segment of a row.
std::span<const Candidate> choose_run(std::span<const Candidate> candidates,
                                      const MergePolicy& policy) {
  std::span<const Candidate> best_run;
  for (size_t begin = 0; begin + best_run.size() < candidates.size(); ++begin) {
    uint64_t row_count = 0;
    uint64_t byte_count = 0;
    for (size_t end = begin; end < candidates.size(); ++end) {
      const size_t input_count = end - begin + 1;
      const bool is_balanced =
          candidates[end].row_count <= row_count + input_count * kSegmentOverheadRowCount;
      row_count += candidates[end].row_count;
      byte_count += candidates[end].byte_count;
      const bool is_small_run = is_small(row_count, byte_count);
      if (row_count > kMaxSegmentRowCount || byte_count > policy.max_byte_count ||
          (policy.size == MergeSize::kSmall && !is_small_run)) {
        break;
      }
      const bool is_acceptable =
          policy.forced_design.has_value() ||
          (is_balanced && is_small_run == (policy.size == MergeSize::kSmall));
      if (is_acceptable && input_count > best_run.size()) {
        best_run = candidates.subspan(begin, input_count);
      }
    }
    if (best_run.size() >= policy.min_input_count) return best_run;
  }
  return {};
}

MergePlan reserve_inputs(const Table& table, std::span<const Candidate> candidates,
                         const MergePolicy& policy) {
  MergePlan plan{.table_id = table.get_id()};
  for (const Candidate& candidate : candidates) {
    candidate.segment->is_being_merged = true;
    plan.inputs.push_back({candidate.segment_id, candidate.segment->stored,
                           candidate.segment->versions.get_dead_positions()});
  }
  // Equal keys then keep the order of insertion, which keeps row ids compressible.
  std::ranges::sort(plan.inputs, {}, [](const MergePlan::Input& input) {
    return input.stored->metadata.max_row_id;
  });
  plan.design = policy.forced_design.value_or(plan.inputs.back().stored->metadata.design);
  return plan;
}

}  // namespace

std::optional<MergePlan> plan_merge(Table& table, const MergePolicy& policy) {
  // Merging only equal column sets needs no knowledge of which DDL has committed.
  std::map<std::pair<Gxid, uint64_t>, std::vector<Candidate>> groups;
  std::optional<Candidate> rewrite;
  for (auto& [segment_id, segment] : table.get_segments()) {
    if (segment.is_being_merged || (segment.merge_backoff > 0 && !policy.forced_design)) continue;
    const SegmentMetadata& metadata = segment.stored->metadata;
    const uint64_t row_count = metadata.row_count - segment.versions.get_dead_count();
    if (row_count == 0) continue;
    const Candidate candidate{segment_id, &segment, row_count,
                              metadata.decoded_byte_count * row_count / metadata.row_count};
    const Gxid owner = segment.versions.get_owner();
    if (owner != kInvalidGxid && policy.forced_design) continue;
    if (!rewrite && needs_rewrite(candidate, policy)) rewrite = candidate;
    if (is_mergeable(candidate, policy)) {
      groups[{owner, metadata.column_set_hash}].push_back(candidate);
    }
  }
  for (auto& [key, candidates] : groups) {
    if (candidates.size() < policy.min_input_count) continue;
    std::ranges::stable_sort(candidates, {}, &Candidate::row_count);
    if (const auto run = choose_run(candidates, policy); !run.empty()) {
      return reserve_inputs(table, run, policy);
    }
  }
  if (rewrite) return reserve_inputs(table, {&*rewrite, 1}, policy);
  return std::nullopt;
}

std::vector<SegmentId> list_merge_backlog(Table& table, uint64_t max_byte_count) {
  std::vector<TableSegment*> planned_segments;
  const absl::Cleanup release_segments = [&] {
    for (TableSegment* segment : planned_segments) segment->is_being_merged = false;
  };
  planned_segments.reserve(table.get_segments().size());
  std::vector<SegmentId> backlog;
  // Rewrites are listed first, because plan_merge() would search the whole table for each.
  for (auto& [segment_id, segment] : table.get_segments()) {
    if (segment.is_being_merged) {
      backlog.push_back(segment_id);
    } else if (has_many_dead_rows(segment)) {
      segment.is_being_merged = true;
      planned_segments.push_back(&segment);
      backlog.push_back(segment_id);
    }
  }
  for (const MergeSize size : {MergeSize::kSmall, MergeSize::kLarge}) {
    while (const auto plan = plan_merge(table, {.size = size, .max_byte_count = max_byte_count})) {
      for (const MergePlan::Input& input : plan->inputs) {
        planned_segments.push_back(&table.get_segments().at(input.segment_id));
      }
      for (const MergePlan::Input& input : plan->inputs) backlog.push_back(input.segment_id);
    }
  }
  return backlog;
}

MergedSegment execute_merge(const MergePlan& plan, const SegmentBuilder& builder) {
  std::vector<std::vector<uint32_t>> kept_positions;
  NumberedRows rows;
  for (const MergePlan::Input& input : plan.inputs) {
    const PositionSet kept =
        make_position_range(input.stored->metadata.row_count) - input.dead_positions;
    kept.toUint32Array(kept_positions.emplace_back(kept.cardinality()).data());
    rows.batch.row_count += kept_positions.back().size();
  }
  for (const ColumnSchema& column : plan.inputs.front().stored->segment->get_columns()) {
    VectorBuilder values(column.type.id);
    for (size_t index = 0; index < plan.inputs.size(); ++index) {
      const Segment& segment = *plan.inputs[index].stored->segment;
      values.append_vector(plan.inputs[index].dead_positions.isEmpty()
                               ? segment.read_column(column)
                               : segment.read_rows(column, kept_positions[index]));
    }
    rows.add_column(column.column_number, values.finish());
  }

  const std::vector<uint32_t> order = sort_rows(rows, plan.design.order_by);
  std::vector<uint32_t> sorted_positions(order.size());
  for (uint32_t position = 0; position < order.size(); ++position) {
    sorted_positions[order[position]] = position;
  }
  MergedSegment merged{.stored =
                           builder.build_segment(plan.table_id.storage_id, rows, plan.design)};
  auto sorted_position = sorted_positions.begin();
  for (size_t index = 0; index < plan.inputs.size(); ++index) {
    const MergePlan::Input& input = plan.inputs[index];
    std::vector<uint32_t> new_positions(input.stored->metadata.row_count, kRemovedPosition);
    for (const uint32_t position : kept_positions[index]) {
      new_positions[position] = *sorted_position++;
    }
    merged.inputs.push_back({input.segment_id, std::move(new_positions)});
  }
  return merged;
}

void finish_merge(NodeStore& store, const MergePlan& plan, const MergedSegment* merged) {
  Table* table = store.find_table(plan.table_id);
  if (table == nullptr || (merged != nullptr && table->install_merged_segment(*merged))) return;
  for (const MergePlan::Input& input : plan.inputs) {
    const auto entry = table->get_segments().find(input.segment_id);
    if (entry == table->get_segments().end()) continue;
    entry->second.is_being_merged = false;
    if (merged == nullptr) entry->second.merge_backoff = kFailureBackoffPassCount;
  }
}

}  // namespace mpp
