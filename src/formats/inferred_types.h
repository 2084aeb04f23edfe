#pragma once

#include <arrow/type_fwd.h>

#include "formats/source_type.h"

namespace mpp {

// Returns the SQL name of the type that stores each value of a column unchanged.
std::string infer_type_name(const arrow::DataType& type, const SourceType& source);

}  // namespace mpp
