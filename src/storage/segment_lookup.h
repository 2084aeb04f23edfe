#pragma once

#include <vector>

#include "common/vector.h"
#include "storage/encoding/encoded_column.h"

namespace mpp {

// Returns the ascending indexes of the rows of `candidates` that equal a non-NULL row of `keys`.
std::vector<uint32_t> select_equal_rows(const Vector& candidates, const Vector& keys);

// Returns the ascending positions at which `column` equals a non-NULL row of `keys`.
std::vector<uint32_t> find_positions(const EncodedColumn& column, const Vector& keys);

// As find_positions(), but the result may include positions whose value only shares hash bits with
// a key. Precondition: the column has an index.
std::vector<uint32_t> find_candidate_positions(const EncodedColumn& column,
                                               const Vector& flat_keys);

}  // namespace mpp
