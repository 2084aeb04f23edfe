#include "execution/expression/evaluation_slicer.h"

#include <absl/cleanup/cleanup.h>

#include "common/error.h"
#include "common/string_arena.h"

namespace mpp {
namespace {

constinit thread_local bool is_slicing = false;

}  // namespace

void throw_value_too_large(std::string_view description, size_t limit_bytes) {
  throw Error(sqlstate::kOutOfMemory, fmt::format("{} exceeds {} bytes", description, limit_bytes),
              {}, "Increase mpp.memory_limit.");
}

uint32_t EvaluationSlicer::evaluate_prefix(const Batch& input, uint32_t offset,
                                           absl::FunctionRef<void(const Batch&)> evaluate) {
  const auto evaluate_rows = [&](uint32_t row_count) {
    row_count == input.row_count ? evaluate(input) : evaluate(slice_rows(input, offset, row_count));
    return row_count;
  };
  if (is_slicing) return evaluate_rows(input.row_count - offset);
  is_slicing = true;
  const absl::Cleanup end_slicing = [] { is_slicing = false; };
  // The value of a row may be copied once, as by the final function of string_agg.
  const size_t max_row_bytes = 2 * context_.max_value_bytes;
  while (true) {
    const uint32_t row_count = std::min(input.row_count - offset, max_row_count_);
    try {
      const StringAllocationLimit limit(row_count > 1 ? kMaxEvaluationBytes : max_row_bytes);
      evaluate_rows(row_count);
      if (row_count == max_row_count_ && limit.get_used_bytes() < kMaxEvaluationBytes / 4) {
        max_row_count_ *= 2;
      }
      return row_count;
    } catch (const StringAllocationError&) {
      if (row_count == 1) throw_value_too_large("the evaluation of one row", max_row_bytes);
      max_row_count_ = (row_count + 7) / 8;
    }
  }
}

}  // namespace mpp
