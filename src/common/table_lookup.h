#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace mpp {

// Sets output[row] to table[indexes[row]], and returns the bitwise OR of the results. `output` may
// be `indexes`. A small table whose elements are below 255 or UINT32_MAX is kept in registers.
uint32_t look_up_rows(std::span<const uint32_t> table, const uint32_t* indexes, size_t row_count,
                      uint32_t* output);

}  // namespace mpp
