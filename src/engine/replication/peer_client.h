#pragma once

#include <chrono>
#include <future>
#include <map>

#include "common/mutex.h"
#include "engine/protocol.h"

namespace mpp {

// Sends requests to other data nodes, for worker threads that wait for the replies. Thread-safe.
class PeerClient {
 public:
  // `first_request_id` must differ between the runs of a node, since a peer may answer late.
  PeerClient(Transport& transport, uint64_t first_request_id,
             std::chrono::milliseconds reply_timeout)
      : transport_(transport), reply_timeout_(reply_timeout), next_request_id_(first_request_id) {}

  void send_notification(NodeIndex node_index, ControlBody notification);
  std::future<ControlBody> send_request(NodeIndex node_index, ControlBody request);
  // Throws an error reply, and Error(kConnectionFailure) after a disconnect or the timeout.
  template <typename Reply>
  Reply await_reply(std::future<ControlBody> reply) {
    return std::get<Reply>(await_body(std::move(reply)));
  }
  // Returns the bytes of a segment that the node has exported, or nullopt if it has removed the
  // segment since.
  std::optional<std::string> fetch_segment(NodeIndex node_index, const SegmentReference& reference);

  // Returns false, and leaves `message` unchanged, unless it answers a request to that node.
  bool handle_reply(NodeIndex node_index, ControlMessage& message);
  void handle_disconnect(NodeIndex node_index, const ErrorInfo& error);
  // Fails all current and later requests.
  void stop();

 private:
  ControlBody await_body(std::future<ControlBody> reply);

  Transport& transport_;
  const std::chrono::milliseconds reply_timeout_;
  Mutex mutex_;
  uint64_t next_request_id_ ABSL_GUARDED_BY(mutex_);
  // By node index and request id.
  std::map<std::pair<NodeIndex, uint64_t>, std::promise<ControlBody>> pending_replies_
      ABSL_GUARDED_BY(mutex_);
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace mpp
