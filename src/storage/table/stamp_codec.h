#pragma once

// Converts the stamps of a segment to and from their form in records and messages.

#include "storage/table/records.h"
#include "storage/table/row_versions.h"

namespace mpp {

// An empty set is encoded as an empty string.
std::string encode_positions(const PositionSet& positions);
EncodedStamps encode_stamps(const StampedPositions& stamps);

// These two throw Error(kDataCorrupted) unless all positions are below `row_count`.
PositionSet decode_positions(std::string_view bytes, uint32_t row_count);
StampedPositions decode_stamps(const EncodedStamps& encoded, uint32_t row_count);

}  // namespace mpp
