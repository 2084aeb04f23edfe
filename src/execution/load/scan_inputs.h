#pragma once

#include <map>
#include <memory>

#include "execution/load/node_input.h"

namespace mpp {

// Where a chunk comes from; see the same fields of ChunkReport.
struct ChunkOrigin {
  NodeIndex source_index = kCoordinatorIndex;
  std::optional<uint32_t> part_index;
  bool ends_part = false;
};

// The chunks that one node parses for a CopyScanOperator: those of the session, of the node's own
// sources, or of the parts that the session assigns to it. Thread-safe.
class ScanInputs {
 public:
  // `session_stream` is null if `scan` has sources. See NodeInput for the other parameters.
  ScanInputs(const CopyScanOperator& scan, NodeIndex node_index,
             std::unique_ptr<StreamReceiver> session_stream, MemoryBudget& budget,
             SpillDirectory spill_directory, size_t max_field_bytes, WakeCallback wake);

  // Throws Error if an input cannot be read.
  ReceiveResult receive_chunk(CopyChunk& chunk, ChunkOrigin& origin);

 private:
  void open_input(uint32_t index, CopySource source) MPP_REQUIRES(mutex_);
  // Returns whether the session may assign further parts.
  bool open_assigned_parts() MPP_REQUIRES(mutex_);

  const CopyScanOperator& scan_;
  const std::unique_ptr<StreamReceiver> session_stream_;
  MemoryBudget& budget_;
  const SpillDirectory spill_directory_;
  const size_t max_field_bytes_;
  const WakeCallback wake_;
  Mutex mutex_;
  // The unfinished ones, by the index of their source or part.
  std::map<uint32_t, NodeInput> inputs_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace mpp
