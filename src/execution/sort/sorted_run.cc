#include "execution/sort/sorted_run.h"

#include <algorithm>
#include <ranges>

#include "common/batch_limiter.h"
#include "common/vector_builder.h"

namespace mpp {
namespace {

class PermutedRows {
 public:
  PermutedRows() = default;
  PermutedRows(Batch rows, std::vector<uint32_t> row_indexes)
      : rows_(std::move(rows)), row_indexes_(std::move(row_indexes)) {
    const size_t row_byte_count = rows_.get_byte_count() / std::max(1U, rows_.row_count);
    batch_row_count_ = std::clamp<size_t>(
        get_run_batch_bytes(rows_.columns.size()) / (row_byte_count + 1), 1, kBatchRowCount);
    limiter_ = BatchLimiter(2 * get_run_batch_bytes(rows_.columns.size()));
  }

  bool read_batch(Batch& batch) {
    const size_t count = std::min(batch_row_count_, row_indexes_.size() - offset_);
    if (count == 0) return false;
    batch = select_rows(rows_, std::span(row_indexes_).subspan(offset_, count));
    // The widest rows may be adjacent in the sort order.
    const uint32_t fitting_count = limiter_.count_fitting_rows(batch);
    if (fitting_count < count) batch = slice_rows(batch, 0, fitting_count);
    offset_ += fitting_count;
    return true;
  }

 private:
  Batch rows_;
  std::vector<uint32_t> row_indexes_;
  size_t batch_row_count_ = 0;
  size_t offset_ = 0;
  BatchLimiter limiter_{};
};

class MemoryRun final : public SortedRun {
 public:
  MemoryRun(Batch rows, std::vector<uint32_t> row_indexes, MemoryBudget& budget)
      : reservation_(budget) {
    reservation_.resize(rows.get_byte_count() + row_indexes.size() * sizeof(uint32_t));
    rows_ = {std::move(rows), std::move(row_indexes)};
  }

  bool read_batch(Batch& batch) override {
    if (rows_.read_batch(batch)) return true;
    rows_ = {};
    reservation_.resize(0);
    return false;
  }

 private:
  PermutedRows rows_;
  MemoryReservation reservation_;
};

class SpilledRun final : public SortedRun {
 public:
  explicit SpilledRun(std::unique_ptr<SpillFile> file) : file_(std::move(file)) {}

  bool read_batch(Batch& batch) override { return file_->read_batch(batch); }

 private:
  std::unique_ptr<SpillFile> file_;
};

// Merges a batch at a time. No unread row precedes the least of the inputs' last buffered rows, so
// all buffered rows up to that one are sorted together and emitted. That uses the SIMD sort in
// place of a comparison per row and heap level.
class MergedRun final : public SortedRun {
 public:
  MergedRun(std::vector<std::unique_ptr<SortedRun>> runs, std::span<const OrderColumn> order)
      : order_(order) {
    for (std::unique_ptr<SortedRun>& run : runs) inputs_.push_back({std::move(run), {}});
  }

  bool read_batch(Batch& batch) override {
    if (merged_rows_.read_batch(batch)) return true;
    for (Input& input : inputs_) refill(input);
    std::erase_if(inputs_, [](const Input& input) { return input.rows.row_count == 0; });
    if (inputs_.empty()) return false;
    const Batch frontier =
        std::ranges::min_element(inputs_, [&](const Input& left, const Input& right) {
          return compare_rows(left.rows, left.rows.row_count - 1, right.rows,
                              right.rows.row_count - 1, order_) < 0;
        })->rows;
    std::vector<Batch> prefixes;
    for (Input& input : inputs_) {
      const uint32_t count = count_rows_up_to(input.rows, frontier);
      if (count == 0) continue;
      prefixes.push_back(slice_rows(input.rows, 0, count));
      input.rows = slice_rows(input.rows, count, input.rows.row_count - count);
    }
    if (prefixes.size() == 1) {
      batch = std::move(prefixes[0]);
      return true;
    }
    Batch rows = concatenate_batches(prefixes);
    std::vector<uint32_t> row_indexes = sort_rows(rows, order_);
    merged_rows_ = {std::move(rows), std::move(row_indexes)};
    return merged_rows_.read_batch(batch);
  }

 private:
  struct Input {
    // Null once it is exhausted.
    std::unique_ptr<SortedRun> run;
    Batch rows;
    uint32_t last_batch_row_count = 0;
  };

  // Tops up half-empty buffers, so that each step takes many rows from every input.
  static void refill(Input& input) {
    Batch batch;
    if (!input.run || input.rows.row_count > input.last_batch_row_count / 2) return;
    if (!input.run->read_batch(batch)) return input.run.reset();
    input.last_batch_row_count = batch.row_count;
    input.rows = input.rows.row_count == 0 ? std::move(batch)
                                           : concatenate_batches(std::array{input.rows, batch});
  }

  [[nodiscard]] uint32_t count_rows_up_to(const Batch& rows, const Batch& frontier) const {
    const auto row_indexes = std::views::iota(0U, rows.row_count);
    return std::ranges::partition_point(row_indexes,
                                        [&](uint32_t row) {
                                          return compare_rows(rows, row, frontier,
                                                              frontier.row_count - 1, order_) <= 0;
                                        }) -
           row_indexes.begin();
  }

  std::span<const OrderColumn> order_;
  std::vector<Input> inputs_;
  PermutedRows merged_rows_;
};

}  // namespace

std::unique_ptr<SortedRun> make_memory_run(Batch rows, std::vector<uint32_t> row_indexes,
                                           MemoryBudget& budget) {
  return std::make_unique<MemoryRun>(std::move(rows), std::move(row_indexes), budget);
}

std::unique_ptr<SortedRun> make_spilled_run(std::unique_ptr<SpillFile> file) {
  return std::make_unique<SpilledRun>(std::move(file));
}

std::unique_ptr<SortedRun> make_merged_run(std::vector<std::unique_ptr<SortedRun>> inputs,
                                           std::span<const OrderColumn> order) {
  if (inputs.size() == 1) return std::move(inputs[0]);
  return std::make_unique<MergedRun>(std::move(inputs), order);
}

}  // namespace mpp
