#pragma once

// Bit packing of integer arrays for batch_codec.h.

#include <cstdint>
#include <span>
#include <string>

#include "common/serialization.h"

namespace mpp {

// decode_integers() may load this many bytes past the end of the reader's input.
inline constexpr size_t kIntegerCodecPaddingBytes = 8;

// Appends the values, but not their count. T is int64_t, uint32_t or uint8_t.
template <typename T>
void encode_integers(std::span<const T> values, std::string& output);

// Fills `values`. Throws Error on malformed input, which can also yield arbitrary values.
template <typename T>
void decode_integers(ByteReader& reader, std::span<T> values);

}  // namespace mpp
