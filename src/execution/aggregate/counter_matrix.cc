#include "execution/aggregate/counter_matrix.h"

#include <array>
#include <utility>

#include "common/prefetch.h"

namespace mpp {
namespace {

constexpr size_t kLaneCount = 4;
// With few groups, consecutive rows often update the same counters, and each update waits for the
// previous store. Rows then take turns among this many replicas of the matrix.
constexpr size_t kReplicaCount = 4;
constexpr uint32_t kMinRowsPerReplicatedGroup = 32;
constexpr size_t kPrefetchDistance = 64;
// Summing a run of rows of one group costs about as much as scattering this many rows.
constexpr uint32_t kMinRowsPerRun = 32;

using Lanes4 = int64_t __attribute__((vector_size(32), aligned(8), may_alias));
using Lanes2 = int64_t __attribute__((vector_size(16), aligned(8), may_alias));

struct Scatter {
  const uint32_t* groups;
  size_t row_count;
  // The counters of row r start at counters + groups[r] * group_stride + r % 4 * replica_stride.
  int64_t* counters;
  size_t group_stride;
  size_t replica_stride;
  // Whether the counters exceed the cache. They are then not replicated.
  bool needs_prefetch;
  std::array<const int64_t*, kLaneCount> columns;
};

template <size_t kWidth>
MPP_VECTORIZED void add_rows(const Scatter scatter) noexcept {
  const auto& columns = scatter.columns;
  size_t row = 0;
  const auto locate = [&](size_t offset) {
    return scatter.counters + scatter.groups[row + offset] * scatter.group_stride +
           offset * scatter.replica_stride;
  };
  for (; row + 4 <= scatter.row_count; row += 4) {
    if (scatter.needs_prefetch && row + kPrefetchDistance + 4 <= scatter.row_count) {
      for (size_t offset = 0; offset < 4; ++offset) {
        __builtin_prefetch(locate(kPrefetchDistance + offset));
      }
    }
    if constexpr (kWidth == 1) {
      for (size_t offset = 0; offset < 4; ++offset) *locate(offset) += columns[0][row + offset];
    } else if constexpr (kWidth == 2) {
      for (size_t offset = 0; offset < 4; offset += 2) {
        const Lanes2 first = *reinterpret_cast<const Lanes2*>(columns[0] + row + offset);
        const Lanes2 second = *reinterpret_cast<const Lanes2*>(columns[1] + row + offset);
        *reinterpret_cast<Lanes2*>(locate(offset)) += __builtin_shufflevector(first, second, 0, 2);
        *reinterpret_cast<Lanes2*>(locate(offset + 1)) +=
            __builtin_shufflevector(first, second, 1, 3);
      }
    } else {
      // Transposes four rows of four columns.
      Lanes4 block[4];
      for (size_t lane = 0; lane < 4; ++lane) {
        block[lane] = *reinterpret_cast<const Lanes4*>(columns[lane] + row);
      }
      const Lanes4 even_low = __builtin_shufflevector(block[0], block[1], 0, 4, 2, 6);
      const Lanes4 odd_low = __builtin_shufflevector(block[0], block[1], 1, 5, 3, 7);
      const Lanes4 even_high = __builtin_shufflevector(block[2], block[3], 0, 4, 2, 6);
      const Lanes4 odd_high = __builtin_shufflevector(block[2], block[3], 1, 5, 3, 7);
      *reinterpret_cast<Lanes4*>(locate(0)) +=
          __builtin_shufflevector(even_low, even_high, 0, 1, 4, 5);
      *reinterpret_cast<Lanes4*>(locate(1)) +=
          __builtin_shufflevector(odd_low, odd_high, 0, 1, 4, 5);
      *reinterpret_cast<Lanes4*>(locate(2)) +=
          __builtin_shufflevector(even_low, even_high, 2, 3, 6, 7);
      *reinterpret_cast<Lanes4*>(locate(3)) +=
          __builtin_shufflevector(odd_low, odd_high, 2, 3, 6, 7);
    }
  }
  for (; row < scatter.row_count; ++row) {
    for (size_t lane = 0; lane < kWidth; ++lane) locate(0)[lane] += columns[lane][row];
  }
}

// The runs of equal groups end at `last_rows`.
template <size_t kWidth>
MPP_VECTORIZED void add_runs(const Scatter scatter, std::span<const uint32_t> last_rows) noexcept {
  size_t begin_row = 0;
  for (const size_t last_row : last_rows) {
    int64_t sums[kWidth] = {};
    for (size_t row = begin_row; row <= last_row; ++row) {
      for (size_t lane = 0; lane < kWidth; ++lane) sums[lane] += scatter.columns[lane][row];
    }
    int64_t* counters = scatter.counters + scatter.groups[last_row] * scatter.group_stride;
    for (size_t lane = 0; lane < kWidth; ++lane) counters[lane] += sums[lane];
    begin_row = last_row + 1;
  }
}

}  // namespace

size_t CounterMatrix::add_column() {
  addends_.emplace_back();
  const size_t column_count = addends_.size();
  stride_ =
      column_count <= 2 ? column_count : (column_count + kLaneCount - 1) / kLaneCount * kLaneCount;
  return column_count - 1;
}

void CounterMatrix::set_addends(size_t column, std::shared_ptr<const void> int64_values) {
  addends_[column].values = std::move(int64_values);
}

void CounterMatrix::set_unit_addends(size_t column) { addends_[column].constant = 1; }

void CounterMatrix::resize_groups(uint32_t group_count) {
  group_count_ = std::max(group_count_, group_count);
  counters_.resize(group_count_ * stride_);
}

void CounterMatrix::scatter_addends(const GroupedRows& rows) {
  if (zeros_.size() < rows.row_count) {
    zeros_.resize(rows.row_count, 0);
    ones_.resize(rows.row_count, 1);
  }
  const bool has_runs = try_find_runs(rows);
  const bool is_replicated =
      !has_runs && size_t{group_count_} * kMinRowsPerReplicatedGroup <= rows.row_count;
  if (is_replicated) replicas_.assign(counters_.size() * kReplicaCount, 0);
  for (size_t first = 0; first < addends_.size(); first += kLaneCount) {
    Scatter scatter{.groups = rows.groups,
                    .row_count = rows.row_count,
                    .counters = (is_replicated ? replicas_ : counters_).data() + first,
                    .group_stride = stride_,
                    .replica_stride = is_replicated ? counters_.size() : 0,
                    .needs_prefetch = !is_replicated &&
                                      counters_.size() * sizeof(int64_t) > kMaxCachedTableBytes};
    const size_t width = std::min(addends_.size() - first, kLaneCount);
    scatter.columns.fill(zeros_.data());
    for (size_t lane = 0; lane < width; ++lane) {
      const Addends& addends = addends_[first + lane];
      if (addends.constant != 0) scatter.columns[lane] = ones_.data();
      if (addends.values) scatter.columns[lane] = static_cast<const int64_t*>(addends.values.get());
    }
    if (width == 1) {
      has_runs ? add_runs<1>(scatter, last_rows_) : add_rows<1>(scatter);
    } else if (width == 2) {
      has_runs ? add_runs<2>(scatter, last_rows_) : add_rows<2>(scatter);
    } else {
      has_runs ? add_runs<kLaneCount>(scatter, last_rows_) : add_rows<kLaneCount>(scatter);
    }
  }
  if (!is_replicated) return;
  for_each_row(counters_.size(), [counters = counters_.data(), replicas = replicas_.data(),
                                  size = counters_.size()](size_t index) {
    for (size_t replica = 0; replica < kReplicaCount; ++replica) {
      counters[index] += replicas[replica * size + index];
    }
  });
}

void CounterMatrix::add_run(uint32_t group, uint32_t begin_row, uint32_t end_row) {
  for (size_t column = 0; column < addends_.size(); ++column) {
    const auto* values = static_cast<const int64_t*>(addends_[column].values.get());
    get_counter(group, column) += values == nullptr
                                      ? addends_[column].constant * (end_row - begin_row)
                                      : sum_rows<int64_t>(end_row - begin_row, [=](size_t offset) {
                                          return values[begin_row + offset];
                                        });
  }
}

bool CounterMatrix::try_find_runs(const GroupedRows& rows) {
  const uint32_t* groups = rows.groups;
  const auto ends_run = [=](size_t row) { return groups[row] != groups[row + 1]; };
  constexpr uint32_t kSampleRowCount = 32;
  if (rows.row_count <= kSampleRowCount || sum_rows<uint32_t>(kSampleRowCount, ends_run) > 2) {
    return false;
  }
  collect_set_rows(make_mask(rows.row_count - 1, ends_run).get(), rows.row_count - 1, last_rows_);
  if (last_rows_.size() * kMinRowsPerRun > rows.row_count) return false;
  last_rows_.push_back(rows.row_count - 1);
  return true;
}

void CounterMatrix::add_batch(const GroupedRows& rows) {
  resize_groups(rows.group_count);
  if (addends_.empty()) return;
  if (rows.is_single_group) {
    add_run(rows.groups[0], 0, rows.row_count);
  } else {
    scatter_addends(rows);
  }
  for (Addends& addends : addends_) addends = {};
}

Vector CounterMatrix::read_column(size_t column, TypeId type_id, uint32_t first_group,
                                  uint32_t group_count) {
  resize_groups(first_group + group_count);
  Vector result =
      generate_vector<int64_t>(type_id, group_count,
                               [counters = &get_counter(first_group, column),
                                stride = stride_](size_t row) { return counters[row * stride]; });
  result.range = compute_bounds(result);
  return result;
}

Vector CounterMatrix::take_counters(size_t column, std::span<const uint32_t> groups) {
  Vector result = make_flat_vector(TypeId::kInt64, groups.size());
  int64_t* output = result.get_values<int64_t>();
  int64_t* counters = &get_counter(0, column);
  const size_t stride = stride_;
#pragma GCC unroll 4
  for (const uint32_t group : groups) *output++ = std::exchange(counters[group * stride], 0);
  result.range = compute_bounds(result);
  return result;
}

}  // namespace mpp
