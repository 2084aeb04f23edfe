#include "planner/join_distribution.h"

#include "execution/join/join_layout.h"
#include "planner/plan_tree.h"

namespace mpp {
namespace {

constexpr double kCacheHitFraction = 0.9;
constexpr double kMaxCachedRowsPerProbeRow = 200;
// The nodes wait for each other to agree on the version of a cached broadcast.
constexpr double kVersionCheckCost = 1e6;
// A more selective join gains more from passing its filter to the probe side's scan.
constexpr double kMinMatchFractionForCachedBroadcast = 0.5;

// Returns whether the join emits a row of `side` only together with a row of the other side. Only
// then may every node have a copy of it.
bool can_copy_side(JoinKind kind, size_t side) {
  using enum JoinKind;
  const bool is_right_kind = kind == kRight || kind == kRightSemi || kind == kRightAnti;
  return kind == kInner || (kind != kFull && is_right_kind == (side == 0));
}

class DistributionEnumerator {
 public:
  DistributionEnumerator(const JoinInput& join, const CostModel& costs,
                         absl::FunctionRef<void(JoinDistribution)> visit)
      : join_(join), costs_(costs), visit_(visit) {}

  void enumerate_distributions() {
    if (!join_.is_coordinator_only) {
      if (is_colocated())
        return emit_distribution({}, get_partitioned_result(0, get_side(0).distribution));
      for (const size_t side : {0, 1}) {
        broadcast_side(side);
        repartition_side(side);
        if (get_side(side).max_key_frequency > 0) spread_side(side);
      }
      repartition_both_sides();
      read_cached_broadcast();
    }
    const Motion gather{Motion::Kind::kBroadcast};
    emit_distribution({gather, gather}, make_single_distribution(kCoordinatorIndex));
  }

 private:
  [[nodiscard]] const JoinSide& get_side(size_t side) const { return join_.sides[side]; }

  // Returns the keys of the other side that correspond to the hash key of `side`, or nothing.
  [[nodiscard]] ColumnList match_hash_keys(size_t side) const {
    const ColumnList& keys = get_side(side).keys;
    ColumnList other_keys;
    for (const ColumnList& equal_columns : get_side(side).distribution.hash_keys) {
      const auto key = std::ranges::find_first_of(keys, equal_columns);
      if (key == keys.end()) return {};
      other_keys.push_back(get_side(1 - side).keys[key - keys.begin()]);
    }
    return other_keys;
  }

  [[nodiscard]] bool is_colocated() const {
    const ColumnList right_keys = match_hash_keys(0);
    return !right_keys.empty() &&
           std::ranges::equal(get_side(1).distribution.hash_keys, right_keys,
                              [](const ColumnList& equal_columns, ColumnId key) {
                                return contains(equal_columns, key);
                              });
  }

  // Returns the distribution of the output when it is that of `side`. A column may name the hash
  // key only if the join emits it and never replaces it by NULL.
  [[nodiscard]] Distribution get_partitioned_result(size_t side, Distribution result) const {
    if (join_.kind == JoinKind::kFull) result.hash_keys.clear();
    for (ColumnList& equal_columns : result.hash_keys) {
      ColumnList other_columns;
      for (size_t index = 0; index < get_side(side).keys.size(); ++index) {
        if (contains(equal_columns, get_side(side).keys[index])) {
          other_columns.push_back(get_side(1 - side).keys[index]);
        }
      }
      if (join_.kind == JoinKind::kInner) {
        for (const ColumnId column_id : other_columns) append_unique(equal_columns, column_id);
      } else if (can_copy_side(join_.kind, side)) {
        // In a row without a match these columns can differ, and only one of them was hashed.
        if (other_columns.size() > 1) return {result.locus, result.node_index};
        equal_columns = other_columns;
      }
    }
    return result;
  }

  void broadcast_side(size_t side) {
    const Distribution& target = get_side(1 - side).distribution;
    if (target.is_partitioned() && !can_copy_side(join_.kind, side)) return;
    if (target.locus == Locus::kConstant && get_side(side).distribution != target) return;
    std::array<Motion, 2> motions;
    motions[side].kind = Motion::Kind::kBroadcast;
    emit_distribution(motions, get_partitioned_result(1 - side, target));
  }

  void read_cached_broadcast() {
    const JoinSide& probe = get_side(0);
    const RowVolume* build_rows = get_side(1).cached_rows;
    if (build_rows == nullptr || !probe.distribution.is_partitioned() ||
        !can_copy_side(join_.kind, 1) ||
        (!needs_unmatched_probe_rows(join_.kind) &&
         join_.output_row_count < kMinMatchFractionForCachedBroadcast * probe.rows.row_count)) {
      return;
    }
    const double probe_cost =
        CostModel::get_join_cost(
            costs_.get_local_rows(probe.rows.row_count, probe.distribution), *build_rows,
            costs_.get_local_rows(join_.output_row_count, probe.distribution), true) -
        CostModel::get_join_cost(0, *build_rows, 0, true);
    visit_({{Motion{}, Motion{Motion::Kind::kCachedBroadcast}},
            get_partitioned_result(0, probe.distribution),
            probe_cost + kVersionCheckCost});
  }

  void repartition_side(size_t side) {
    std::array<Motion, 2> motions;
    motions[side] = {Motion::Kind::kRepartition, match_hash_keys(1 - side)};
    if (motions[side].keys.empty()) return;
    emit_distribution(motions, get_partitioned_result(1 - side, get_side(1 - side).distribution));
  }

  void repartition_both_sides() {
    if (get_side(0).keys.empty()) return;
    emit_distribution({Motion{Motion::Kind::kRepartition, get_side(0).keys},
                       Motion{Motion::Kind::kRepartition, get_side(1).keys}},
                      get_partitioned_result(0, make_hash_distribution(get_side(0).keys)));
  }

  void spread_side(size_t side) {
    // If the other side need not move otherwise, its exchange costs more than moderate skew does.
    constexpr double kMinShareForExtraExchange = 4;
    const double min_share =
        match_hash_keys(1 - side).empty() ? kFrequentKeyShare : kMinShareForExtraExchange;
    if (get_side(side).max_key_frequency * costs_.get_node_count() < min_share ||
        !can_copy_side(join_.kind, 1 - side)) {
      return;
    }
    emit_distribution({Motion{Motion::Kind::kRepartition, get_side(0).keys, side == 0},
                       Motion{Motion::Kind::kRepartition, get_side(1).keys, side == 1}},
                      {Locus::kPartitioned});
  }

  [[nodiscard]] double get_broadcast_cost(const JoinSide& side, const Distribution& target) const {
    const OptimizerOptions& options = costs_.get_options();
    const bool is_avoided =
        target.locus == Locus::kSingle ? options.avoids_gathers : options.avoids_broadcasts;
    RowVolume rows = side.rows;
    if (is_avoided && side.distribution.is_partitioned()) rows.row_count = side.max_row_count;
    return costs_.get_broadcast_cost(rows, side.distribution, target);
  }

  void emit_distribution(const std::array<Motion, 2>& motions, Distribution distribution) {
    double cost = 0;
    std::array<RowVolume, 2> local_rows;
    for (const size_t side : {0, 1}) {
      const JoinSide& input = get_side(side);
      const RowVolume rows = input.rows;
      local_rows[side] = rows;
      if (motions[side].kind == Motion::Kind::kBroadcast) {
        cost += get_broadcast_cost(input, distribution);
        continue;
      }
      local_rows[side].row_count = costs_.get_local_rows(rows.row_count, distribution);
      if (motions[side].kind == Motion::Kind::kRepartition) {
        cost += costs_.get_repartition_cost(rows, input.distribution);
        if (motions[side].spreads_frequent_keys ||
            input.max_key_frequency * costs_.get_node_count() < kFrequentKeyShare) {
          continue;
        }
        const double frequent_row_count = rows.row_count * input.max_key_frequency;
        cost += CostModel::get_transfer_cost({frequent_row_count, rows.row_bytes});
        local_rows[side].row_count += frequent_row_count;
      }
    }
    cost += CostModel::get_join_cost(local_rows[0].row_count, local_rows[1],
                                     costs_.get_local_rows(join_.output_row_count, distribution),
                                     !get_side(0).keys.empty());
    // With very few probe rows, building on those is cheap whether or not the cache would hit.
    const bool has_few_probe_rows =
        local_rows[0].row_count * kMaxCachedRowsPerProbeRow < local_rows[1].row_count;
    if (get_side(1).is_cacheable && !has_few_probe_rows &&
        motions[1].kind != Motion::Kind::kRepartition &&
        get_side(1).distribution.is_complete_at(distribution)) {
      cost -= kCacheHitFraction * CostModel::get_join_cost(0, local_rows[1], 0, true);
    }
    visit_({motions, std::move(distribution), cost});
  }

  const JoinInput& join_;
  const CostModel& costs_;
  absl::FunctionRef<void(JoinDistribution)> visit_;
};

}  // namespace

void enumerate_join_distributions(const JoinInput& join, const CostModel& costs,
                                  absl::FunctionRef<void(JoinDistribution)> visit) {
  DistributionEnumerator(join, costs, visit).enumerate_distributions();
}

}  // namespace mpp
