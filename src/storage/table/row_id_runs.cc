#include "storage/table/row_id_runs.h"

#include <algorithm>

namespace mpp {

RowIdRuns::RowIdRuns(const Segment& segment) {
  constexpr uint32_t kMinMeanRunLength = 8;
  charge_bytes(sizeof *this);
  const Vector column = flatten_vector(segment.read_column({kRowIdColumn}));
  std::vector<Run> runs;
  for (uint32_t position = 0; position < column.row_count; ++position) {
    const RowId row_id = column.get_values<RowId>()[position];
    if (runs.empty() || runs.back().last_row_id + 1 != row_id) {
      if (runs.size() > column.row_count / kMinMeanRunLength) return;
      runs.emplace_back();
    }
    runs.back() = {row_id, position, runs.back().row_count + 1};
  }
  std::ranges::sort(runs, {}, &Run::last_row_id);
  runs_.assign(runs.begin(), runs.end());
  charge_bytes(std::span(runs_).size_bytes());
}

std::vector<uint32_t> RowIdRuns::find_positions(std::span<const RowId> row_ids) const {
  std::vector<uint32_t> positions;
  for (const RowId row_id : row_ids) {
    const auto run = std::ranges::lower_bound(runs_, row_id, {}, &Run::last_row_id);
    if (run != runs_.end() && run->last_row_id - row_id < run->row_count) {
      positions.push_back(run->last_position - (run->last_row_id - row_id));
    }
  }
  std::ranges::sort(positions);
  return positions;
}

}  // namespace mpp
