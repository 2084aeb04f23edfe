#pragma once

// Encodings of up to kRowGroupRowCount non-NULL values that are not 64-bit integers.

#include <span>
#include <string>
#include <string_view>

#include "common/string_arena.h"
#include "storage/encoding/compact_bytes.h"
#include "storage/encoding/row_selection.h"

namespace mpp {

// Precondition: `values` is not empty.
void encode_values(std::span<const Int128> values, std::string& output);
void encode_values(std::span<const double> values, std::string& output);
void encode_values(std::span<const std::string_view> values, std::string& output);

// Write the selected ones of `value_count` values. Strings refer to the input or to `arena`.
void decode_values(CompactReader& reader, uint32_t value_count, const RowSelection& selection,
                   Int128* values);
void decode_values(CompactReader& reader, uint32_t value_count, const RowSelection& selection,
                   double* values);
void decode_values(CompactReader& reader, uint32_t value_count, const RowSelection& selection,
                   std::string_view* values, StringArena& arena);

// Removes from `selection` strings that equal none of `keys`, as far as their encoding shows that
// without decoding them.
void remove_unequal_strings(CompactReader& reader, uint32_t value_count,
                            std::span<const std::string_view> keys, RowSelection& selection);

}  // namespace mpp
