#pragma once

#include <span>
#include <vector>

#include "execution/containers/batch_buffer.h"

namespace mpp {

// Groups the rows by `partition_indexes`, which are below `partition_count`. Within a partition,
// the integer key with the widest range nearly ascends, so that encode_batch() stores its gaps. The
// row indexes of a partition therefore do not ascend. The rows keep their order if another column
// profits from it.
RowPartitions partition_in_key_order(std::vector<uint64_t> partition_indexes,
                                     size_t partition_count, const Batch& rows,
                                     std::span<const size_t> key_indexes);

}  // namespace mpp
