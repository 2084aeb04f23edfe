#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "execution/load/local_shards.h"
#include "execution/pipeline/pipeline.h"

namespace mpp {

// Indexed by RowAction.
using RowCounters = std::array<std::atomic<uint64_t>, kRowActionCount>;

// What all tasks of one WriteOperator share.
struct WriteContext {
  const SliceContext& slice;
  LocalShards shards;
  std::unique_ptr<StreamSender> reports;
  std::vector<ColumnId> input_columns;
};

// Returns one task's sink for a table or a leaf partition. It passes its rows to the store whenever
// it has collected `request_bytes`. After finish() it is ready only when the store has all its
// rows, and then accepts further ones. All arguments must outlive it.
std::unique_ptr<PipelineWriter> make_table_sink(const WriteContext& context,
                                                const WriteOperator& write, RowCounters& row_counts,
                                                size_t request_bytes);

}  // namespace mpp
