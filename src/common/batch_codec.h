#pragma once

#include <string>
#include <string_view>

#include "common/vector.h"

namespace mpp {

// Appends the self-describing encoding of `batch` that messages and spill files use. Integers are
// bit-packed, and repeated strings become dictionaries.
void encode_batch(const Batch& batch, std::string& output);

// The result does not refer to `bytes`. Throws Error on malformed input.
Batch decode_batch(std::string_view bytes);
// The same for the first of several concatenated batches, which it removes from `bytes`.
Batch decode_next_batch(std::string_view& bytes);

}  // namespace mpp
