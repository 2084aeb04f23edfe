#pragma once

#include <absl/functional/function_ref.h>

#include <array>

#include "planner/distribution.h"

namespace mpp {

// A key is frequent if its rows exceed this fraction of the mean number of rows per node.
inline constexpr double kFrequentKeyShare = 0.5;

struct JoinSide {
  const Distribution& distribution;
  RowVolume rows;
  // In the same order on both sides.
  ColumnList keys;
  // Whether the side is a scan with unique keys, whose join table the nodes can cache.
  bool is_cacheable = false;
  // An upper bound of the row count that holds even if the estimate is wrong.
  double max_row_count = 1e15;
  // The fraction of the rows that have the most frequent key, or 0 if unknown.
  double max_key_frequency = 0;
  // Set if the side may be a cached broadcast, which has these rows.
  const RowVolume* cached_rows = nullptr;
};

struct JoinInput {
  JoinKind kind = JoinKind::kInner;
  // The probe side, then the build side.
  std::array<JoinSide, 2> sides;
  double output_row_count = 0;
  bool is_coordinator_only = false;
};

// How one side reaches the nodes of the join.
struct Motion {
  enum class Kind : uint8_t { kNone, kBroadcast, kCachedBroadcast, kRepartition };
  Kind kind = Kind::kNone;
  ColumnList keys;
  // kRepartition: the rows of frequent keys are spread, and those of the other side are copied.
  bool spreads_frequent_keys = false;
};

struct JoinDistribution {
  std::array<Motion, 2> motions;
  // Where the join runs; also the target of a broadcast.
  Distribution distribution;
  double cost = 0;
};

// Calls `visit` for every way to bring the matching rows together; there is at least one.
void enumerate_join_distributions(const JoinInput& join, const CostModel& costs,
                                  absl::FunctionRef<void(JoinDistribution)> visit);

}  // namespace mpp
