#pragma once

#include <deque>
#include <memory>
#include <span>

#include "execution/copy_format.h"
#include "network/stream.h"

namespace mpp {

// Assigns each part of an input to exactly one node, in order. A node gets its next part when it
// has read an earlier one, so a slow node reads fewer.
class PartQueue {
 public:
  // `stream` goes to `parsers`. Each assignment sets the `node_name` in `parts`.
  PartQueue(std::span<CopySource> parts, std::vector<NodeIndex> parsers,
            std::unique_ptr<StreamSender> stream);

  // Call for a report with `ends_part`.
  void complete_part(NodeIndex parser_index);
  // Returns false if there is nothing to send now.
  bool send_parts();
  [[nodiscard]] bool is_complete() const { return completed_count_ == parts_.size(); }

 private:
  const std::span<CopySource> parts_;
  const std::vector<NodeIndex> parsers_;
  // Null after the last part.
  std::unique_ptr<StreamSender> stream_;
  // A parser's position in `parsers_`, once for each part that it can take.
  std::deque<size_t> free_positions_;
  uint32_t sent_count_ = 0;
  uint32_t completed_count_ = 0;
};

}  // namespace mpp
