#pragma once

// How a set-returning function passes through HostEvaluator::evaluate(). The arguments have one
// more column, a constant: the number of results of the first row to skip. The result is a constant
// string, a serialized SetFunctionResult.

#include <string>

namespace mpp {

struct SetFunctionResult {
  // If false, the last argument row in `rows` may have more results, and later ones were not used.
  bool is_complete = false;
  // encode_batch() of the function's columns, followed by the index of the argument row (kInt64).
  std::string rows;
};

}  // namespace mpp
