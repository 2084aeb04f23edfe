#include "execution/scan/segment_pruning.h"

#include <algorithm>

#include "execution/scan/key_condition.h"

namespace mpp {
namespace {

// The filters of a scan, as conditions on the bounds of segments.
class BoundsFilter {
 public:
  BoundsFilter(const ScanOperator& scan, std::span<const FilterDefinition> filters) {
    for (const FilterDefinition& filter : filters) {
      if (filter.column_indexes.size() != 1) continue;
      const ColumnSchema& column = scan.columns[filter.column_indexes.front()].schema;
      if (has_comparable_bounds(column.type.id)) add_filter(filter, column);
    }
  }

  bool operator()(BoundsList list) const {
    return std::ranges::all_of(conditions_, [list](const Condition& condition) {
      const ColumnBounds* bounds = find_bounds(list, condition.column_number);
      return bounds == nullptr || condition.may_hold(*bounds);
    });
  }

 private:
  struct Condition {
    [[nodiscard]] bool may_hold(const ColumnBounds& bounds) const {
      if (accepts_null && bounds.has_nulls) return true;
      const auto interval =
          std::ranges::lower_bound(intervals, bounds.range.min, {}, &IntegerRange::max);
      return interval != intervals.end() && do_ranges_overlap(*interval, bounds.range) &&
             (predicate == nullptr || predicate->match_range(bounds.range) != Match::kNone);
    }

    ColumnNumber column_number = 0;
    IntervalSet intervals;
    bool accepts_null = false;
    // A further test of the values, or null.
    const IntegerPredicate* predicate = nullptr;
  };

  void add_filter(const FilterDefinition& filter, const ColumnSchema& column) {
    if (const KeyFilter* keys = filter.key_filter.get()) {
      conditions_.push_back({.column_number = column.column_number,
                             .intervals = {keys->get_order_key_bounds()},
                             .predicate = keys->get_integer_predicate()});
      return;
    }
    const Expression& expression = filter.expression.value();
    std::optional<KeyCondition> condition = derive_key_condition(
        filter.exceptional_keys ? expression.arguments.back() : expression, column.type.id, 0);
    if (!condition) return;
    if (filter.exceptional_keys) {
      std::ranges::copy(*filter.exceptional_keys, std::back_inserter(condition->intervals));
      condition->intervals = merge_intervals(std::move(condition->intervals));
    }
    conditions_.push_back(
        {column.column_number, std::move(condition->intervals), condition->null_result == true});
  }

  std::vector<Condition> conditions_;
};

// Orders the segments by taking, for each threshold in turn, the remaining segment whose bounds
// sort earliest for it.
std::vector<ScanSegment> order_by_rank(std::span<const ScanSegment> segments,
                                       const std::deque<TopRowsThreshold>& thresholds) {
  std::vector<std::vector<std::pair<TopRowsThreshold::Rank, size_t>>> rankings;
  for (const TopRowsThreshold& threshold : thresholds) {
    auto& ranking = rankings.emplace_back();
    for (const ScanSegment& segment : segments) {
      ranking.emplace_back(threshold.get_best_rank(segment.bounds), ranking.size());
    }
    std::ranges::sort(ranking);
  }
  std::vector<ScanSegment> ordered;
  std::vector<bool> is_taken(segments.size());
  for (size_t position = 0; ordered.size() < segments.size(); ++position) {
    for (const auto& ranking : rankings) {
      const size_t index = ranking[position].second;
      if (!is_taken[index]) ordered.push_back(segments[index]);
      is_taken[index] = true;
    }
  }
  return ordered;
}

}  // namespace

std::vector<ScanSegment> select_scan_segments(const TableSnapshot& table, const ScanOperator& scan,
                                              std::span<const FilterDefinition> filters,
                                              const std::deque<TopRowsThreshold>& thresholds,
                                              bool has_further_deletions) {
  const bool emits_all_rows = filters.empty() && !has_further_deletions;
  const BoundsFilter may_have_rows(scan, filters);
  std::vector<ScanSegment> segments;
  const auto get_column = [&](const FilterDefinition& filter) {
    return &scan.columns[filter.column_indexes.front()].schema;
  };
  for (const ShardSnapshot& shard : table.shards) {
    const auto lookup = std::ranges::find_if(filters, [&](const FilterDefinition& filter) {
      return filter.lookup_keys &&
             find_key_directory(shard.key_directories.get(), {get_column(filter), 1});
    });
    if (lookup == filters.end()) {
      std::vector<TopRowsThreshold::Rank> last_ranks;
      for (size_t index = 0; emits_all_rows && index < thresholds.size(); ++index) {
        last_ranks.push_back(thresholds[index].find_guaranteed_rank(shard.segments));
      }
      const auto may_be_needed = [&](BoundsList bounds) {
        for (size_t index = 0; index < last_ranks.size(); ++index) {
          if (thresholds[index].get_best_rank(bounds) <= last_ranks[index]) return true;
        }
        return last_ranks.empty() && may_have_rows(bounds);
      };
      shard.segments.visit_segments(may_be_needed, [&](const auto& visible, BoundsList bounds) {
        if (visible.segment) segments.push_back({&visible, bounds, &shard});
      });
      continue;
    }
    shard.visit_key_candidates(*get_column(*lookup), flatten_vector(lookup->lookup_keys.value()),
                               [&](const VisibleSegment& visible, BoundsList bounds) {
                                 if (!may_have_rows(bounds)) return;
                                 segments.push_back({&visible, bounds, &shard});
                               });
  }
  if (thresholds.empty()) return segments;
  return order_by_rank(segments, thresholds);
}

}  // namespace mpp
