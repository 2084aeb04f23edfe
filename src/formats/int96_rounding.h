#pragma once

#include <arrow/array/data.h>

namespace mpp {

// Arrow truncates an INT96 timestamp to microseconds, and its nanoseconds overflow outside the
// years 1677 to 2262. Given both readings of one column, this rounds those in `microseconds` as
// PostgreSQL rounds a timestamp's text. Returns false if the readings have different shapes.
bool round_int96_timestamps(arrow::ArrayData& microseconds, const arrow::ArrayData& nanoseconds);

}  // namespace mpp
