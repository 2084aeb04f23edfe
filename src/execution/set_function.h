#pragma once

// How a set-returning function passes through PostgresEvaluator::evaluate(). The arguments have one
// more column, a constant: the number of results of the first row to skip. The result is a constant
// string, a serialized SetFunctionResult.

#include <string>

namespace mpp {

struct SetFunctionResult {
  // The argument rows whose results are complete. `rows` may have some results of the next one.
  uint32_t finished_row_count = 0;
  // encode_batch() of the function's columns, followed by the index of the argument row (kInt64).
  std::string rows;
};

}  // namespace mpp
