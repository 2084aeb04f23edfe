#include "execution/expression/run_evaluation.h"

#include <algorithm>
#include <array>
#include <bit>

#include "common/string_equality.h"
#include "execution/expression/vector_operations.h"

namespace mpp {
namespace {

// The first rows decide whether the others are examined.
constexpr uint32_t kSampleRowCount = 64;
constexpr uint32_t kMinMeanRunLength = 4;

template <typename T>
void mark_changed_elements(const T* values, uint32_t row_count, uint8_t* starts_run) {
  if (values == nullptr) return;
  for_each_row(row_count - 1, [=](size_t row) {
    starts_run[row + 1] |= !are_values_equal(values[row], values[row + 1]);
  });
}

// Sets a flag for each of the first `row_count` rows, and returns how many are 1.
uint32_t mark_runs(std::span<const Vector> columns, uint32_t row_count, uint8_t* starts_run) {
  std::fill_n(starts_run, row_count, 0);
  starts_run[0] = 1;
  for (const Vector& column : columns) {
    if (column.layout == Layout::kDictionary) {
      mark_changed_elements(column.codes.get(), row_count, starts_run);
    }
    if (column.layout != Layout::kFlat) continue;
    mark_changed_elements(column.nulls.get(), row_count, starts_run);
    mark_changed_elements(column.display_scales.get(), row_count, starts_run);
    visit_physical_type(column.physical_type, [&]<typename T>() {
      const T* values = column.get_values<T>();
      if constexpr (std::is_same_v<T, double>) {
        // 0 and -0 are equal, but a function can distinguish them.
        for_each_row(row_count - 1, [=](size_t row) {
          starts_run[row + 1] |=
              std::bit_cast<int64_t>(values[row]) != std::bit_cast<int64_t>(values[row + 1]);
        });
      } else {
        mark_changed_elements(values, row_count, starts_run);
      }
    });
  }
  return sum_rows<uint32_t>(row_count, [=](size_t row) { return starts_run[row]; });
}

}  // namespace

std::vector<uint32_t> find_run_starts(std::span<const Vector> columns, uint32_t min_mean_length) {
  const uint32_t row_count = columns[0].row_count;
  std::vector<uint32_t> first_rows;
  std::array<uint8_t, kSampleRowCount> sample_flags;
  // The sample's first run may have begun long before it.
  if (row_count < kSampleRowCount ||
      (mark_runs(columns, kSampleRowCount, sample_flags.data()) - 1) * min_mean_length >
          kSampleRowCount) {
    return first_rows;
  }
  const Mask starts_run = allocate_array<uint8_t>(row_count);
  if (mark_runs(columns, row_count, starts_run.get()) * min_mean_length <= row_count)
    collect_set_rows(starts_run.get(), row_count, first_rows);
  return first_rows;
}

Vector evaluate_per_run(std::span<const Vector> arguments,
                        absl::FunctionRef<Vector(std::span<const Vector>)> function) {
  const uint32_t row_count = arguments[0].row_count;
  std::vector<uint32_t> first_rows = find_run_starts(arguments, kMinMeanRunLength);
  if (first_rows.empty()) return function(arguments);
  std::vector<Vector> run_arguments;
  for (const Vector& argument : arguments)
    run_arguments.push_back(select_rows(argument, first_rows));
  auto results = std::make_shared<const Vector>(flatten_vector(function(run_arguments)));
  std::shared_ptr<uint32_t[]> codes = allocate_array<uint32_t>(row_count);
  first_rows.push_back(row_count);
  for (uint32_t run = 0; run < results->row_count; ++run) {
    std::fill(codes.get() + first_rows[run], codes.get() + first_rows[run + 1], run);
  }
  return make_dictionary_vector(std::move(results), std::move(codes), row_count);
}

}  // namespace mpp
