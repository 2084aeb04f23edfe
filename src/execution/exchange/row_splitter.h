#pragma once

#include <vector>

#include "execution/containers/batch_buffer.h"

namespace mpp {

// Returns the rows of each partition, as select_rows() would.
std::vector<Batch> split_rows(const Batch& rows, const RowPartitions& partitions);
// The same if the row indexes of a partition do not ascend.
std::vector<Batch> split_permuted_rows(const Batch& rows, const RowPartitions& partitions);

}  // namespace mpp
