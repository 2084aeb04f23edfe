#pragma once

#include <arrow/array.h>

#include "formats/arrow_module.h"
#include "formats/source_type.h"

namespace mpp {

// Appends values[index] to `output`, as the input function of `target` reads it. Returns false, and
// appends nothing, for NULL. Throws Error for a value that has no meaning in `target`, for a number
// that `target` would round, and if `output` grows beyond `max_output_bytes`.
bool append_value_text(const arrow::Array& values, int64_t index, const SourceType& source,
                       const TargetColumn& target, size_t max_output_bytes, std::string& output);

}  // namespace mpp
