#include "execution/load/scan_inputs.h"

#include "common/serialization.h"
#include "execution/load/node_sources.h"

namespace mpp {

ScanInputs::ScanInputs(const CopyScanOperator& scan, NodeIndex node_index,
                       std::unique_ptr<StreamReceiver> session_stream, MemoryBudget& budget,
                       SpillDirectory spill_directory, size_t max_field_bytes, WakeCallback wake)
    : scan_(scan),
      session_stream_(std::move(session_stream)),
      budget_(budget),
      spill_directory_(std::move(spill_directory)),
      max_field_bytes_(max_field_bytes),
      wake_(std::move(wake)) {
  if (session_stream_) return;
  const MutexLock lock(mutex_);
  for (const NodeIndex index : list_sources_of_node(scan.sources, node_index))
    open_input(index, scan.sources.at(index));
}

void ScanInputs::open_input(uint32_t index, CopySource source) {
  inputs_.try_emplace(index, scan_, std::move(source), budget_, spill_directory_, max_field_bytes_,
                      wake_);
}

bool ScanInputs::open_assigned_parts() {
  for (std::string payload;;) {
    const ReceiveResult result = session_stream_->receive(payload);
    if (result != ReceiveResult::kPayload) return result == ReceiveResult::kBlocked;
    auto part = deserialize<InputPart>(payload);
    open_input(part.index, std::move(part.source));
  }
}

ReceiveResult ScanInputs::receive_chunk(CopyChunk& chunk, ChunkOrigin& origin) {
  if (session_stream_ && !scan_.reads_parts) {
    std::string payload;
    const ReceiveResult result = session_stream_->receive(payload);
    if (result == ReceiveResult::kPayload) chunk = decode_chunk(std::move(payload));
    return result;
  }
  const MutexLock lock(mutex_);
  const bool expects_parts = scan_.reads_parts && open_assigned_parts();
  // The earliest part goes first, so that the rows of an ordered input stay nearly in order.
  for (auto entry = inputs_.begin(); entry != inputs_.end();) {
    const uint32_t index = entry->first;
    const ReceiveResult result = entry->second.receive_chunk(chunk);
    const bool is_finished = result == ReceiveResult::kFinished;
    entry = is_finished ? inputs_.erase(entry) : std::next(entry);
    if (result == ReceiveResult::kBlocked || (is_finished && !scan_.reads_parts)) continue;
    origin = scan_.reads_parts ? ChunkOrigin{.part_index = index, .ends_part = is_finished}
                               : ChunkOrigin{static_cast<NodeIndex>(index)};
    return ReceiveResult::kPayload;
  }
  return expects_parts || !inputs_.empty() ? ReceiveResult::kBlocked : ReceiveResult::kFinished;
}

}  // namespace mpp
