#include "coordinator/load/part_queue.h"

#include <algorithm>

#include "common/serialization.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/shared/read_routing.h"
#include "postgres/settings.h"

namespace mpp {

PartQueue::PartQueue(std::span<CopySource> parts, std::vector<NodeIndex> parsers,
                     std::unique_ptr<StreamSender> stream)
    : parts_(parts), parsers_(std::move(parsers)), stream_(std::move(stream)) {
  // One reader feeds about two executor threads. A further part hides the time to request and open
  // the next one.
  const size_t open_count = 1 + std::max<size_t>(get_read_routing().node_thread_count / 2, 1);
  for (size_t index = 0; index < open_count * parsers_.size(); ++index)
    free_positions_.push_back(index % parsers_.size());
}

void PartQueue::complete_part(NodeIndex parser_index) {
  ++completed_count_;
  free_positions_.push_back(std::ranges::find(parsers_, parser_index) - parsers_.begin());
}

bool PartQueue::send_parts() {
  if (!stream_) return false;
  if (sent_count_ == parts_.size()) {
    std::exchange(stream_, nullptr)->finish();
    return true;
  }
  const uint32_t previous_count = sent_count_;
  for (auto position = free_positions_.begin();
       position != free_positions_.end() && sent_count_ < parts_.size();) {
    parts_[sent_count_].node_name = get_data_nodes()[parsers_[*position]].name;
    std::string payload = serialize(InputPart{sent_count_, parts_[sent_count_]});
    // A closed receiver belongs to a node that has failed, and whose error will arrive.
    if (stream_->send(*position, payload, 1) == SendResult::kSent) {
      ++sent_count_;
      position = free_positions_.erase(position);
    } else {
      ++position;
    }
  }
  return sent_count_ > previous_count;
}

}  // namespace mpp
