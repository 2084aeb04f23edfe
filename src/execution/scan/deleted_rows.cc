#include "execution/scan/deleted_rows.h"

#include <roaring/containers/containers.h>
#include <roaring/roaring_array.h>

#include <algorithm>
#include <span>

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

MPP_VECTORIZED void remove_listed_rows(std::span<const uint16_t> rows, RowWindow window,
                                       uint64_t* words) {
  const auto begin = std::ranges::lower_bound(rows, window.begin_row);
  for (const uint32_t row : std::span(begin, std::lower_bound(begin, rows.end(), window.end_row))) {
    words[row % kRowGroupRowCount / 64] &= ~(uint64_t{1} << row % 64);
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
  uint64_t* words = selection.get_mutable_words();
  if (type == ARRAY_CONTAINER_TYPE) {
    const auto& list = *static_cast<const containers::array_container_t*>(container);
    remove_listed_rows({list.array, list.array + list.cardinality}, window, words);
  } else if (type == RUN_CONTAINER_TYPE) {
    const auto& list = *static_cast<const containers::run_container_t*>(container);
    remove_runs({list.runs, list.runs + list.n_runs}, window, selection);
  } else {
    const uint64_t* deleted_words =
        static_cast<const containers::bitset_container_t*>(container)->words + first_row / 64;
    const uint32_t end_word = selection.get_end_word();
    for (uint32_t word = selection.get_begin_word(); word < end_word; ++word) {
      words[word] &= ~deleted_words[word];
    }
  }
  selection.finish_update();
}

}  // namespace mpp
