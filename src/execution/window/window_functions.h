#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "execution/window/window_frames.h"

namespace mpp {

// One function call over sorted rows that consist of whole partitions.
struct WindowCall {
  const WindowFunction& function;
  TypeId result_type_id;
  const WindowLayout& layout;
  // Empty unless uses_frames(function).
  std::span<const RowRange> frames;
  // Flat.
  std::vector<Vector> arguments;
  const Vector* filter;
  const std::atomic<bool>& is_cancelled;
};

bool uses_frames(const WindowFunction& function);
Vector evaluate_window_function(const WindowCall& call);
// Precondition: the kind of the function is kAggregate.
Vector evaluate_window_aggregate(const WindowCall& call);

inline constexpr uint32_t kNullRow = UINT32_MAX;
// As select_rows() for a flat vector, but kNullRow selects NULL.
Vector select_rows_or_null(const Vector& flat, PooledVector<uint32_t> row_indexes);

}  // namespace mpp
