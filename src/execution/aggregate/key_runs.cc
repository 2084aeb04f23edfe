#include "execution/aggregate/key_runs.h"

#include "execution/expression/run_evaluation.h"

namespace mpp {
namespace {

constexpr uint32_t kMinMeanRunLength = 16;
constexpr uint32_t kSkippedBatchCount = 3;
constexpr uint32_t kFilledRowCount = 32;

// May write kFilledRowCount elements past the last run, which saves the remainder loops.
MPP_VECTORIZED void fill_runs(std::span<const uint32_t> run_starts, const uint32_t* run_groups,
                              uint32_t* __restrict groups) {
  for (size_t run = 0; run + 1 < run_starts.size(); ++run) {
    const uint32_t group = run_groups[run];
    for (size_t row = run_starts[run]; row < run_starts[run + 1]; row += kFilledRowCount) {
      for (size_t offset = 0; offset < kFilledRowCount; ++offset) groups[row + offset] = group;
    }
  }
}

}  // namespace

bool KeyRuns::try_collapse_runs(std::span<Vector> keys) {
  if (keys.empty()) return false;
  if (skipped_batch_count_ > 0) {
    --skipped_batch_count_;
    return false;
  }
  run_starts_ = find_run_starts(keys, kMinMeanRunLength);
  if (run_starts_.empty()) {
    skipped_batch_count_ = kSkippedBatchCount;
    return false;
  }
  const uint32_t row_count = keys.front().row_count;
  for (Vector& key : keys) key = select_rows(key, run_starts_);
  run_starts_.push_back(row_count);
  return true;
}

GroupedRows KeyRuns::expand_groups(const GroupedRows& runs) {
  GroupedRows rows = runs;
  rows.row_count = run_starts_.back();
  first_rows_.clear();
  for (const uint32_t run : runs.first_rows) first_rows_.push_back(run_starts_[run]);
  rows.first_rows = first_rows_;
  if (runs.groups == nullptr) return rows;
  groups_.resize(rows.row_count + kFilledRowCount);
  fill_runs(run_starts_, runs.groups, groups_.data());
  rows.groups = groups_.data();
  return rows;
}

}  // namespace mpp
