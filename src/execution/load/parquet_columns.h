#pragma once

#include <span>

#include "common/vector.h"
#include "execution/copy_format.h"
#include "formats/arrow_module.h"

namespace mpp {

// Returns the values that the field's input function gives for the column's texts, without making
// those. Sets `is_deferred` for the rows where that is uncertain. Returns nullopt if the pair of
// types has no such conversion.
std::optional<Vector> convert_parquet_column(const ColumnView& view, const CopyField& field,
                                             const CopyFormat& format,
                                             std::span<uint8_t> is_deferred);

}  // namespace mpp
