#include "storage/table/merge_policy.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>

#include "storage/table/key_ranges.h"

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
// A segment of up to this many rows is cheap to rewrite, and the versions of one wide row may be
// most of its bytes.
constexpr uint32_t kMaxTinySegmentRowCount = 1024;
constexpr uint32_t kTinyDeadRowRatio = 16;
// Segments with similar bounds are merged unless one has this many times the rows of the others.
constexpr uint64_t kMaxOverlapSizeRatio = 3;
// A merge with several outputs needs the rows of about kMinFullInputCount full segments that
// overlap, and has at most kMaxOutputCount outputs. Each such rewrite of a row divides the number
// of segments that overlap it by about kMinFullInputCount or more.
constexpr size_t kMinFullInputCount = 4;
constexpr size_t kMaxOutputCount = 8;
// Sorting cannot separate the rows of a narrower range much further.
constexpr uint64_t kMinOverlapSpan = 8;
// These three bound the time for which one plan holds the store's lock.
constexpr size_t kMaxScannedCandidateCount = 64;
constexpr size_t kMaxOverlapSearchCount = 1024;
constexpr size_t kMaxOverlapTestCount = 8192;
// In the decoded bytes that a merge processes in the same time: the cost that each further segment
// adds to a scan, and the fixed cost of a merge. See journal/aging-and-scale.md.
constexpr uint64_t kScanOverheadByteCount = 3 << 10;
constexpr uint64_t kMergeOverheadByteCount = 200 << 10;

struct Candidate {
  SegmentId segment_id;
  TableSegment* segment;
  // The number of rows that are not dead.
  uint64_t row_count;
  uint64_t byte_count;
};

bool has_many_dead_rows(const TableSegment& segment) {
  const uint32_t row_count = segment.stored->metadata.row_count;
  const uint64_t ratio = row_count <= kMaxTinySegmentRowCount ? kTinyDeadRowRatio : kDeadRowRatio;
  return segment.versions.get_dead_count() * ratio >= row_count;
}

// A merge gives its outputs the table's design, so this is true only once for each row and design.
bool has_outdated_order(const Table& table, const TableSegment& segment) {
  const TableDesign& design = table.get_design();
  const SegmentDesign& old_design = segment.stored->metadata.design;
  return design.version > old_design.version &&
         std::ranges::mismatch(design.order_by, old_design.order_by).in1 != design.order_by.end();
}

bool needs_rewrite(const Table& table, const Candidate& candidate, const MergePolicy& policy) {
  const SegmentMetadata& metadata = candidate.segment->stored->metadata;
  const uint64_t dead_count = metadata.row_count - candidate.row_count;
  if (policy.forced_design) {
    return (dead_count > 0 || metadata.design != *policy.forced_design) &&
           (policy.size == MergeSize::kLarge || candidate.row_count <= kMaxSmallMergeRowCount);
  }
  // The dead rows may hold nearly all bytes. If the leader alone rewrote such a segment, its small
  // output would not be sent to the followers, and they would keep the dead rows.
  return (has_many_dead_rows(*candidate.segment) ||
          has_outdated_order(table, *candidate.segment)) &&
         (candidate.row_count <= kMaxSmallMergeRowCount) == (policy.size == MergeSize::kSmall);
}

bool is_mergeable(const Candidate& candidate, const MergePolicy& policy) {
  if (candidate.row_count > kMaxMergeInputRowCount ||
      candidate.byte_count > policy.max_byte_count / 4) {
    return false;
  }
  // A large segment whose rows are mostly deleted is not merged. Those rows become dead together
  // when the old snapshots end, and cleanup may then remove the file without rewriting it.
  const TableSegment& segment = *candidate.segment;
  return is_small_merge(candidate.row_count, candidate.byte_count) ||
         segment.versions.get_deleted_count() <= segment.stored->metadata.row_count / 2;
}

// Returns the longest run of `candidates`, which are sorted by size, in which no segment is larger
// than the others together. Each merge then at least doubles the size of the segment that holds a
// row, so a row is rewritten only a logarithmic number of times.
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
      const bool is_small_run = is_small_merge(row_count, byte_count);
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

// Returns nullopt if the segment cannot be merged now.
std::optional<Candidate> describe_candidate(Table& table, SegmentId segment_id,
                                            const MergePolicy& policy) {
  TableSegment& segment = table.get_segments().at(segment_id);
  const SegmentMetadata& metadata = segment.stored->metadata;
  const uint64_t row_count = metadata.row_count - segment.versions.get_dead_count();
  const bool is_delayed = segment.next_merge_time && !policy.forced_design &&
                          *segment.next_merge_time > std::chrono::steady_clock::now();
  if (segment.is_being_merged || is_delayed || row_count == 0 ||
      (segment.versions.get_owner() != kInvalidGxid && policy.forced_design)) {
    return std::nullopt;
  }
  return Candidate{segment_id, &segment, row_count,
                   metadata.decoded_byte_count * row_count / metadata.row_count};
}

// Returns whether the two ranges share at least half of their union.
bool are_ranges_similar(IntegerRange left, IntegerRange right) {
  const IntegerRange common{std::max(left.min, right.min), std::min(left.max, right.max)};
  return common.min <= common.max && get_span(common) >= get_span(unite_ranges(left, right)) / 2;
}

size_t count_outputs(uint64_t row_count, uint64_t byte_count, const MergePolicy& policy) {
  return 1 + std::max((row_count - 1) / kMaxSegmentRowCount,
                      (std::max<uint64_t>(byte_count, 1) - 1) / policy.max_byte_count);
}

// Segments that overlap only in a few late rows are not worth reclustering.
bool needs_reclustering(const Candidate& left, const Candidate& right) {
  const auto find_core = [](const Candidate& candidate) {
    return find_bounds(candidate.segment->stored->metadata.column_bounds, kCoreRangeColumn);
  };
  return find_core(left) == nullptr || find_core(right) == nullptr ||
         are_ranges_similar(find_core(left)->range, find_core(right)->range);
}

bool is_overlap_candidate(const Candidate& candidate, const MergePolicy& policy) {
  return !is_small_merge(candidate.row_count, candidate.byte_count) &&
         candidate.byte_count <= 2 * policy.max_byte_count &&
         candidate.segment->versions.get_owner() == kInvalidGxid &&
         candidate.segment->versions.get_deleted_count() <=
             candidate.segment->stored->metadata.row_count / 2;
}

bool have_same_columns_and_keys(const SegmentMetadata& left, const SegmentMetadata& right) {
  const IntegerRange left_hashes = get_key_hash_range(left);
  const IntegerRange right_hashes = get_key_hash_range(right);
  return left.column_set_hash == right.column_set_hash && left_hashes.min == right_hashes.min &&
         left_hashes.max == right_hashes.max;
}

// Returns segments whose cluster column has about the range of that of `seed`, or nothing. A query
// for any value in that range reads a row group of each, but only one of their merged segment.
std::vector<Candidate> choose_overlapping(Table& table, const Candidate& seed,
                                          const MergePolicy& policy) {
  const SegmentMetadata& metadata = seed.segment->stored->metadata;
  const ColumnNumber column = get_cluster_column(metadata.design);
  const ColumnBounds* bounds = find_bounds(metadata.column_bounds, column);
  std::vector<Candidate> candidates;
  if (bounds == nullptr || get_span(bounds->range) < kMinOverlapSpan) return candidates;
  // Every similar range contains the midpoint.
  const int64_t midpoint = std::midpoint(bounds->range.min, bounds->range.max);
  size_t test_count = 0;
  table.get_catalog().get_tree().visit_segments(
      [&](BoundsList list) {
        return ++test_count <= kMaxOverlapTestCount &&
               do_ranges_overlap(get_bounds(list, column).range, {midpoint, midpoint});
      },
      [&](const VisibleSegment& visible, BoundsList list) {
        if (!are_ranges_similar(get_bounds(list, column).range, bounds->range)) return;
        const auto candidate = describe_candidate(table, visible.segment_id, policy);
        if (!candidate || !is_overlap_candidate(*candidate, policy) ||
            !have_same_columns_and_keys(candidate->segment->stored->metadata, metadata)) {
          return;
        }
        if (is_mergeable(seed, policy) || is_mergeable(*candidate, policy) ||
            policy.forced_design || needs_reclustering(seed, *candidate)) {
          candidates.push_back(*candidate);
        }
      });
  std::ranges::sort(candidates, {}, &Candidate::row_count);
  size_t input_count = 0;
  uint64_t row_count = 0;
  uint64_t byte_count = 0;
  for (size_t index = 0; index < candidates.size(); ++index) {
    const bool is_balanced = candidates[index].row_count <= kMaxOverlapSizeRatio * row_count;
    row_count += candidates[index].row_count;
    byte_count += candidates[index].byte_count;
    const size_t output_count = count_outputs(row_count, byte_count, policy);
    if (output_count > (metadata.design.order_by.empty() ? 1 : kMaxOutputCount)) break;
    // Without this test, each small new segment would cause a rewrite of the full segments that it
    // overlaps.
    const bool is_worthwhile =
        output_count == 1 ? is_balanced
                          : row_count > (kMinFullInputCount - 1) * candidates[index].row_count;
    if (index > 0 && (is_worthwhile || policy.forced_design)) input_count = index + 1;
  }
  candidates.resize(input_count);
  return candidates;
}

uint64_t count_rows(std::span<const Candidate> candidates) {
  uint64_t row_count = 0;
  for (const Candidate& candidate : candidates) row_count += candidate.row_count;
  return row_count;
}

IntegerRange get_cluster_range(const Candidate& candidate) {
  const SegmentMetadata& metadata = candidate.segment->stored->metadata;
  return get_bounds(metadata.column_bounds, get_cluster_column(metadata.design)).range;
}

// Returns the kKeyRangeCount segments with too many keys that are nearest to `seed` in the cluster
// column, or nothing. Each such merge narrows the range of hashes of all its rows.
std::vector<Candidate> choose_key_division(Table& table, const Candidate& seed,
                                           const MergePolicy& policy) {
  const SegmentMetadata& metadata = seed.segment->stored->metadata;
  std::vector<Candidate> candidates;
  if (!needs_key_division(metadata) || needs_rewrite(table, seed, policy)) return candidates;
  for (const auto& [segment_id, segment] :
       table.get_segments() | std::views::reverse | std::views::take(kMaxOverlapTestCount)) {
    const SegmentMetadata& other = segment.stored->metadata;
    if (!needs_key_division(other) || !have_same_columns_and_keys(other, metadata) ||
        other.design != metadata.design) {
      continue;
    }
    const std::optional<Candidate> candidate = describe_candidate(table, segment_id, policy);
    if (candidate && is_overlap_candidate(*candidate, policy)) candidates.push_back(*candidate);
  }
  if (candidates.size() < kKeyRangeCount) return {};
  std::ranges::sort(candidates, {}, [&](const Candidate& candidate) {
    return get_span(unite_ranges(get_cluster_range(candidate), get_cluster_range(seed)));
  });
  candidates.resize(kKeyRangeCount);
  return candidates;
}

// Returns whether `input` would hardly widen the bounds of `target`, and is no separated core.
bool can_absorb(const Candidate& target, const Candidate& input) {
  const IntegerRange target_range = get_cluster_range(target);
  const IntegerRange input_range = get_cluster_range(input);
  return are_ranges_similar(target_range, is_small_merge(input.row_count, input.byte_count)
                                              ? unite_ranges(target_range, input_range)
                                              : input_range);
}

// Returns one of `candidates`, which ascend by size, and smaller ones whose scans have already
// cost more than the merge of them all would. Returns nothing if there are none.
std::vector<Candidate> choose_often_scanned(std::span<const Candidate> candidates,
                                            const MergePolicy& policy) {
  candidates = candidates.last(std::min(candidates.size(), kMaxScannedCandidateCount));
  for (size_t count = candidates.size(); count > 1; --count) {
    const Candidate& target = candidates[count - 1];
    std::vector<Candidate> inputs = {target};
    uint64_t row_count = target.row_count;
    uint64_t byte_count = target.byte_count;
    uint64_t scan_count = 0;
    for (const Candidate& input : candidates.first(count - 1)) {
      const uint64_t new_row_count = row_count + input.row_count;
      const uint64_t new_byte_count = byte_count + input.byte_count;
      if (count_outputs(new_row_count, new_byte_count, policy) > 1 ||
          (policy.size == MergeSize::kSmall && !is_small_merge(new_row_count, new_byte_count)) ||
          (new_row_count > kMaxMergeInputRowCount && !can_absorb(target, input))) {
        continue;
      }
      inputs.push_back(input);
      row_count = new_row_count;
      byte_count = new_byte_count;
      scan_count += input.segment->stored->segment->get_scan_count();
    }
    if (scan_count * kScanOverheadByteCount >= kMergeOverheadByteCount + byte_count &&
        is_small_merge(row_count, byte_count) == (policy.size == MergeSize::kSmall)) {
      return inputs;
    }
  }
  return {};
}

MergePlan reserve_inputs(const Table& table, std::span<const Candidate> candidates,
                         const MergePolicy& policy, bool may_separate_outliers) {
  MergePlan plan{.table_id = table.get_id()};
  uint64_t row_count = 0;
  uint64_t byte_count = 0;
  for (const Candidate& candidate : candidates) {
    candidate.segment->is_being_merged = true;
    row_count += candidate.row_count;
    byte_count += candidate.byte_count;
    plan.inputs.push_back({candidate.segment_id, candidate.segment->stored,
                           candidate.segment->versions.get_dead_positions()});
  }
  // Equal keys then keep the order of insertion, which keeps row ids compressible.
  std::ranges::sort(plan.inputs, {}, [](const MergePlan::Input& input) {
    return input.stored->metadata.max_row_id;
  });
  plan.design = policy.forced_design.value_or(plan.inputs.back().stored->metadata.design);
  if (const TableDesign& design = table.get_design();
      !policy.forced_design && design.version > plan.design.version) {
    plan.design.version = design.version;
    plan.design.order_by = design.order_by;
  }
  plan.output_count = std::min(candidates.size(), count_outputs(row_count, byte_count, policy));
  plan.may_separate_outliers = may_separate_outliers && plan.output_count == 1 &&
                               row_count > kMaxSmallMergeRowCount &&
                               candidates.front().segment->versions.get_owner() == kInvalidGxid;
  return plan;
}

}  // namespace

bool is_small_merge(uint64_t row_count, uint64_t byte_count) {
  return row_count <= kMaxSmallMergeRowCount && byte_count <= kMaxSmallMergeByteCount;
}

std::optional<MergePlan> plan_merge(Table& table, const MergePolicy& policy) {
  // Candidates are grouped by owner and by stored columns. Merging only segments with equal columns
  // is correct whichever ALTER TABLE statements have committed, which a data node does not know.
  std::map<std::pair<Gxid, uint64_t>, std::vector<Candidate>> groups;
  std::optional<Candidate> rewrite;
  std::vector<SegmentId> segment_ids = table.get_catalog().list_merge_candidates(policy.size);
  if (policy.forced_design) {
    const auto all_ids = std::views::keys(table.get_segments());
    segment_ids.assign(all_ids.begin(), all_ids.end());
  }
  size_t search_count = 0;
  for (const SegmentId segment_id : segment_ids) {
    const std::optional<Candidate> candidate = describe_candidate(table, segment_id, policy);
    if (!candidate) continue;
    const bool is_rewritten = needs_rewrite(table, *candidate, policy);
    if (!rewrite && is_rewritten) rewrite = candidate;
    if (policy.size == MergeSize::kSmall &&
        !is_small_merge(candidate->row_count, candidate->byte_count)) {
      if (!is_rewritten) table.get_catalog().dismiss_merge_candidate(policy.size, segment_id);
      continue;
    }
    const TableSegment& segment = *candidate->segment;
    bool needs_search = is_overlap_candidate(*candidate, policy);
    if (needs_search && ++search_count <= kMaxOverlapSearchCount) {
      const std::vector<Candidate> inputs = choose_overlapping(table, *candidate, policy);
      if (!inputs.empty()) return reserve_inputs(table, inputs, policy, true);
      if (const auto divided = choose_key_division(table, *candidate, policy); !divided.empty()) {
        MergePlan plan = reserve_inputs(table, divided, policy, false);
        plan.divides_keys = true;
        return plan;
      }
      needs_search = false;
    }
    if (is_mergeable(*candidate, policy)) {
      groups[{segment.versions.get_owner(), segment.stored->metadata.column_set_hash}].push_back(
          *candidate);
    } else if (!needs_search && !has_many_dead_rows(segment) &&
               !has_outdated_order(table, segment)) {
      table.get_catalog().dismiss_merge_candidate(policy.size, segment_id);
    }
  }
  for (auto& [key, candidates] : groups) {
    std::ranges::stable_sort(candidates, {}, &Candidate::row_count);
    // Merging ends because this rule lowers the number of segments, while the one above lowers the
    // sum of their spans without raising their number.
    if (const auto run = choose_run(candidates, policy); !run.empty()) {
      return reserve_inputs(table, run, policy, run.size() > 2);
    }
    // The parts of a smaller segment would only be merged again.
    if (const auto inputs = choose_often_scanned(candidates, policy); !inputs.empty()) {
      return reserve_inputs(table, inputs, policy, count_rows(inputs) > kMaxMergeInputRowCount);
    }
  }
  if (rewrite) return reserve_inputs(table, {&*rewrite, 1}, policy, false);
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
    } else if (has_many_dead_rows(segment) || has_outdated_order(table, segment)) {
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

}  // namespace mpp
