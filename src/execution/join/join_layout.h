#pragma once

#include <optional>
#include <vector>

#include "execution/plan.h"

namespace mpp {

// Whether a probe row without a match has an effect on the result.
constexpr bool needs_unmatched_probe_rows(JoinKind kind) {
  return kind == JoinKind::kLeft || kind == JoinKind::kFull || kind == JoinKind::kAnti ||
         kind == JoinKind::kSingle || kind == JoinKind::kMark;
}

constexpr bool needs_unmatched_build_rows(JoinKind kind) {
  return kind == JoinKind::kRight || kind == JoinKind::kFull || kind == JoinKind::kRightAnti;
}

// Whether build rows are emitted after the probe, depending on whether they matched.
constexpr bool tracks_build_matches(JoinKind kind) {
  return needs_unmatched_build_rows(kind) || kind == JoinKind::kRightSemi;
}

// Whether unmatched probe rows are emitted with NULL build columns.
constexpr bool extends_probe_rows(JoinKind kind) {
  return kind == JoinKind::kLeft || kind == JoinKind::kFull || kind == JoinKind::kSingle;
}

// Whether each probe row is emitted at most once, depending on whether it matched.
constexpr bool is_existence_join(JoinKind kind) {
  return kind == JoinKind::kSemi || kind == JoinKind::kAnti || kind == JoinKind::kMark;
}

// How a join table is built from batches.
struct BuildLayout {
  std::vector<TypeId> type_ids;
  std::vector<size_t> key_indexes;
  std::optional<size_t> in_column_index;
  // By column: whether the output, a condition or a remote filter reads it.
  std::vector<bool> is_payload;
  // By key: whether a KeyFilter is needed.
  std::vector<bool> needs_filter;
  // Whether an all-NULL row follows the last row, for unmatched probe rows to refer to.
  bool has_null_row = false;
  // Whether the one key comes from group-joins with the same key space on both sides.
  bool expects_slots = false;
};

// The columns of a join's input and output batches.
struct JoinLayout {
  const QueryPlan& plan;
  const JoinOperator& join;
  std::vector<ColumnId> output_columns;
  std::vector<ColumnId> probe_columns;
  std::vector<ColumnId> build_columns;
  BuildLayout build;
};

}  // namespace mpp
