#pragma once

// A COPY with ON_NODES has one CopySource for each node index. Its node_name is that of the node
// that opens it: the node with that index, or the substitute of a drained node that is down.

#include <span>
#include <vector>

#include "execution/copy_format.h"

namespace mpp {

// Returns the indexes of the sources that the node opens, beginning with its own.
inline std::vector<NodeIndex> list_sources_of_node(std::span<const CopySource> sources,
                                                   NodeIndex node_index) {
  std::vector<NodeIndex> indexes = {node_index};
  for (NodeIndex index = 0; index < sources.size(); ++index) {
    if (index != node_index && sources[index].node_name == sources[node_index].node_name)
      indexes.push_back(index);
  }
  return indexes;
}

// The input index of the chunks that the session sends.
inline constexpr uint32_t kSessionInputIndex = UINT32_MAX;

// Returns the index of the report's part or source, or kSessionInputIndex.
inline uint32_t get_input_index(const ChunkReport& report) {
  return report.part_index.value_or(report.source_index == kCoordinatorIndex ? kSessionInputIndex
                                                                             : report.source_index);
}

// The value of ChunkDefaults::sequence, which is unique among the chunks of all sources.
inline uint64_t get_chunk_key(const ChunkReport& report) {
  if (report.part_index) return uint64_t{*report.part_index} << 40 | report.sequence;
  return uint64_t{report.source_index} << 48 | report.sequence;
}

}  // namespace mpp
