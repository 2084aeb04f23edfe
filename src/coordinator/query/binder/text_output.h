#pragma once

#include <optional>

#include "coordinator/query/binder/expression_builder.h"

namespace mpp {

// Returns the result of the output function of the value's type, if the engine can compute it
// without a PostgreSQL call.
std::optional<Expression> convert_to_text(Expression value, const CallBuilder& calls);

}  // namespace mpp
