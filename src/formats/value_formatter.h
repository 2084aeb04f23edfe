#pragma once

#include <arrow/array.h>

#include "formats/arrow_module.h"

namespace mpp {

// Appends values[index] to `output`, as the input function of `target` reads it under any settings.
// Returns false, and appends nothing, for NULL. With `is_utc`, a timestamp without a time zone is
// in UTC. Throws Error for an unsupported type, and for a decimal that `target` would round.
bool append_value_text(const arrow::Array& values, int64_t index, const TargetColumn& target,
                       bool is_utc, std::string& output);

}  // namespace mpp
