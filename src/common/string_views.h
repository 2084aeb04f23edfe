#pragma once

#include <span>

#include "common/vector.h"

namespace mpp {

// Returns the rows of `parts` as one flat vector, which shares their string bytes and keeps their
// owners alive. Precondition: there is a part, and all are flat kString vectors.
Vector concatenate_string_views(std::span<const Vector> parts);

// Returns flatten_vector(vector).get_byte_count(), without flattening strings.
size_t count_flat_bytes(const Vector& vector);

}  // namespace mpp
