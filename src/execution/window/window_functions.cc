#include "execution/window/window_functions.h"

#include <optional>

#include "common/error.h"
#include "common/vector_builder.h"

namespace mpp {
namespace {

using RowContext = WindowLayout::RowContext;

constexpr std::string_view kInvalidArgumentForNtile = "22014";
constexpr std::string_view kInvalidArgumentForNthValue = "22016";

std::optional<int64_t> get_integer(const Vector& flat, uint32_t row) {
  if (flat.nulls && flat.nulls[row] != 0) return std::nullopt;
  return flat.get_values<int64_t>()[row];
}

template <typename T, typename Function>
Vector map_rows(const WindowCall& call, Function function) {
  Vector result = make_flat_vector(call.result_type_id, call.layout.get_row_count());
  call.layout.visit_rows([&, values = result.get_values<T>()](const RowContext& context) {
    values[context.row] = function(context);
  });
  return result;
}

// get_source_row(context) returns a row of `values`, or kNullRow.
template <typename Function>
Vector gather_rows(const WindowCall& call, const Vector& values, Function get_source_row) {
  PooledVector<uint32_t> source_rows(call.layout.get_row_count());
  call.layout.visit_rows(
      [&](const RowContext& context) { source_rows[context.row] = get_source_row(context); });
  return select_rows_or_null(values, std::move(source_rows));
}

double divide_counts(uint32_t dividend, uint32_t divisor) {
  return divisor == 0 ? 0 : static_cast<double>(dividend) / divisor;
}

// As in PostgreSQL, the buckets start at the first row of the partition whose argument is not NULL.
Vector evaluate_ntile(const WindowCall& call) {
  VectorBuilder result(call.result_type_id);
  std::optional<int64_t> bucket_count;
  uint32_t first_row = 0;
  call.layout.visit_rows([&](const RowContext& context) {
    if (!bucket_count || context.row == context.partition.begin) {
      bucket_count = get_integer(call.arguments[0], context.row);
      first_row = context.row;
    }
    if (!bucket_count) return result.append_null();
    if (*bucket_count <= 0) {
      throw_error(kInvalidArgumentForNtile, "argument of ntile must be greater than zero");
    }
    const int64_t row_count = context.partition.end - context.partition.begin;
    const int64_t small_size = row_count / *bucket_count;
    const int64_t large_count = row_count % *bucket_count;
    const int64_t index = context.row - first_row;
    result.append_int64(1 + (index < large_count * (small_size + 1)
                                 ? index / (small_size + 1)
                                 : (index - large_count) / small_size));
  });
  return result.finish();
}

Vector evaluate_shift(const WindowCall& call, int direction) {
  const bool has_default = call.arguments.size() > 2;
  Vector values = call.arguments[0];
  if (has_default) {
    VectorBuilder builder(call.result_type_id);
    builder.append_vector(values);
    builder.append_vector(call.arguments[2]);
    values = builder.finish();
  }
  return gather_rows(call, values, [&](const RowContext& context) -> uint32_t {
    const std::optional<int64_t> offset =
        call.arguments.size() > 1 ? get_integer(call.arguments[1], context.row) : 1;
    if (!offset) return kNullRow;
    const Int128 row = context.row + Int128{*offset} * direction;
    if (row >= context.partition.begin && row < context.partition.end) return row;
    return has_default ? call.layout.get_row_count() + context.row : kNullRow;
  });
}

Vector evaluate_frame_value(const WindowCall& call) {
  return gather_rows(call, call.arguments[0], [&](const RowContext& context) -> uint32_t {
    const RowRange frame = call.frames[context.row];
    const std::optional<int64_t> ordinal = call.function.kind == WindowFunctionKind::kNthValue
                                               ? get_integer(call.arguments[1], context.row)
                                               : 1;
    if (ordinal && *ordinal <= 0) {
      throw_error(kInvalidArgumentForNthValue, "argument of nth_value must be greater than zero");
    }
    if (!ordinal || *ordinal > frame.end - frame.begin) return kNullRow;
    return call.function.kind == WindowFunctionKind::kLastValue ? frame.end - 1
                                                                : frame.begin + *ordinal - 1;
  });
}

}  // namespace

Vector select_rows_or_null(const Vector& flat, PooledVector<uint32_t> row_indexes) {
  const std::shared_ptr<uint8_t[]> nulls = allocate_array<uint8_t>(row_indexes.size());
  bool has_nulls = false;
  for (size_t row = 0; row < row_indexes.size(); ++row) {
    const bool is_absent = row_indexes[row] == kNullRow;
    if (is_absent) row_indexes[row] = 0;
    nulls[row] = is_absent || (flat.nulls && flat.nulls[row_indexes[row]] != 0);
    has_nulls |= nulls[row] != 0;
  }
  Vector result = select_rows(flat, row_indexes);
  result.nulls = has_nulls ? nulls : nullptr;
  return result;
}

bool uses_frames(const WindowFunction& function) {
  using enum WindowFunctionKind;
  return function.kind == kAggregate || function.kind == kFirstValue ||
         function.kind == kLastValue || function.kind == kNthValue;
}

Vector evaluate_window_function(const WindowCall& call) {
  switch (call.function.kind) {
    using enum WindowFunctionKind;
    case kAggregate:
      return evaluate_window_aggregate(call);
    case kRowNumber:
      return map_rows<int64_t>(call, [](const RowContext& context) {
        return context.row - context.partition.begin + 1;
      });
    case kRank:
      return map_rows<int64_t>(call, [](const RowContext& context) {
        return context.peers.begin - context.partition.begin + 1;
      });
    case kDenseRank:
      return map_rows<int64_t>(call, [](const RowContext& context) {
        return context.group - context.partition_groups.begin + 1;
      });
    case kPercentRank:
      return map_rows<double>(call, [](const RowContext& context) {
        const auto [begin, end] = context.partition;
        return divide_counts(context.peers.begin - begin, end - begin - 1);
      });
    case kCumeDist:
      return map_rows<double>(call, [](const RowContext& context) {
        const auto [begin, end] = context.partition;
        return divide_counts(context.peers.end - begin, end - begin);
      });
    case kNtile:
      return evaluate_ntile(call);
    case kLag:
      return evaluate_shift(call, -1);
    case kLead:
      return evaluate_shift(call, 1);
    default:
      return evaluate_frame_value(call);
  }
}

}  // namespace mpp
