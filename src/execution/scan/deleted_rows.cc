#include "execution/scan/deleted_rows.h"

#include <roaring/containers/containers.h>
#include <roaring/roaring_array.h>

#include <algorithm>
#include <span>

#include "common/memory_pool.h"
#include "common/simd.h"

namespace mpp {
namespace {

// Roaring's iterator takes several times longer per position than reading its containers.
namespace containers = roaring::internal;

constexpr uint32_t kContainerRowCount = 1 << 16;

// Rows of a container; those before `first_row` belong to earlier row groups.
struct RowWindow {
  uint32_t first_row;
  uint32_t begin_row;
  uint32_t end_row;
};

std::span<const uint16_t> get_listed_rows(const containers::container_t* container) {
  const auto& list = *static_cast<const containers::array_container_t*>(container);
  return {list.array, list.array + list.cardinality};
}

const uint64_t* get_bitset_words(const containers::container_t* container) {
  return static_cast<const containers::bitset_container_t*>(container)->words;
}

// Consecutive rows often change one word, and would wait for each other's stores.
MPP_VECTORIZED void remove_listed_rows(std::span<const uint16_t> rows, uint64_t* words) {
  constexpr size_t kStreamCount = 4;
  const auto remove_row = [words](uint32_t row) {
    words[row % kRowGroupRowCount / 64] &= ~(uint64_t{1} << row % 64);
  };
  const size_t stride = rows.size() / kStreamCount;
  for (size_t index = 0; index < stride; ++index) {
#pragma GCC unroll 4
    for (size_t stream = 0; stream < kStreamCount; ++stream) {
      remove_row(rows[stream * stride + index]);
    }
  }
  for (const uint32_t row : rows.subspan(kStreamCount * stride)) remove_row(row);
}

// Each container and its data are separate allocations. The row groups of one container each
// request a part of the next one's data, and the header of the container after that.
void prefetch_containers(const roaring::api::roaring_array_t& directory, int32_t index,
                         uint32_t first_row) {
  if (index + 2 < directory.size) __builtin_prefetch(directory.containers[index + 2]);
  if (index + 1 == directory.size) return;
  const containers::container_t* next = directory.containers[index + 1];
  std::span<const std::byte> data;
  if (directory.typecodes[index + 1] == ARRAY_CONTAINER_TYPE) {
    data = std::as_bytes(get_listed_rows(next));
  } else if (directory.typecodes[index + 1] == BITSET_CONTAINER_TYPE) {
    data = std::as_bytes(std::span(get_bitset_words(next), kContainerRowCount / 64));
  }
  const size_t end = data.size() * (first_row + kRowGroupRowCount) / kContainerRowCount;
  for (size_t offset = data.size() * first_row / kContainerRowCount; offset < end;
       offset += kCacheLineBytes) {
    __builtin_prefetch(&data[offset]);
  }
}

void remove_runs(std::span<const containers::rle16_t> runs, RowWindow window,
                 RowSelection& selection) {
  const auto get_end_row = [](containers::rle16_t run) { return run.value + run.length + 1U; };
  for (auto run = std::ranges::upper_bound(runs, window.begin_row, {}, get_end_row);
       run != runs.end() && run->value < window.end_row; ++run) {
    selection.remove_rows(std::max<uint32_t>(run->value, window.begin_row) - window.first_row,
                          std::min(get_end_row(*run), window.end_row) - window.first_row);
  }
}

}  // namespace

void remove_deleted_rows(const roaring::Roaring& deleted_positions, uint32_t group_index,
                         RowSelection& selection) {
  const auto& directory = deleted_positions.roaring.high_low_container;
  const uint32_t first_position = group_index * kRowGroupRowCount;
  const int32_t index = containers::ra_get_index(&directory, first_position / kContainerRowCount);
  if (index < 0) return;
  uint8_t type = directory.typecodes[index];
  const auto* container = containers::container_unwrap_shared(directory.containers[index], &type);
  const uint32_t first_row = first_position % kContainerRowCount;
  const RowWindow window{first_row, first_row + selection.get_begin_word() * 64,
                         first_row + selection.get_end_word() * 64};
  prefetch_containers(directory, index, first_row);
  uint64_t* words = selection.get_mutable_words();
  if (type == ARRAY_CONTAINER_TYPE) {
    const std::span<const uint16_t> rows = get_listed_rows(container);
    const auto begin = std::ranges::lower_bound(rows, window.begin_row);
    if (begin == rows.end() || *begin >= window.end_row) return;
    remove_listed_rows({begin, std::lower_bound(begin, rows.end(), window.end_row)}, words);
  } else if (type == RUN_CONTAINER_TYPE) {
    const auto& list = *static_cast<const containers::run_container_t*>(container);
    remove_runs({list.runs, list.runs + list.n_runs}, window, selection);
  } else {
    const uint64_t* deleted_words = get_bitset_words(container) + first_row / 64;
    const uint32_t end_word = selection.get_end_word();
    for (uint32_t word = selection.get_begin_word(); word < end_word; ++word) {
      words[word] &= ~deleted_words[word];
    }
  }
  selection.finish_update();
}

}  // namespace mpp
