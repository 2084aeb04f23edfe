#pragma once

#include <atomic>
#include <string>

#include "engine/protocol.h"
#include "engine/store/group_commit.h"

namespace mpp {

struct Requester {
  Address address;
  // 0 for a notification.
  uint64_t request_id = 0;
  // Identifies the connection to the coordinator at the arrival of the request.
  uint64_t connection_number = 0;
};

// Sends the store's replies, and tracks the connection to the coordinator. Thread-safe.
class ReplySender {
 public:
  ReplySender(std::string node_name, Transport& transport, GroupCommit& group_commit)
      : node_name_(std::move(node_name)), transport_(transport), group_commit_(group_commit) {}

  [[nodiscard]] Requester make_requester(Address source, uint64_t request_id) const {
    return {source, request_id, connection_number_};
  }
  // Called once the coordinator has checked the node's disk on the current connection.
  void activate_connection() { is_active_ = true; }
  // The pending replies to the coordinator are dropped, because a later connection may reuse their
  // request ids.
  void end_connection();
  // Throws unless the current connection has been activated.
  void check_is_active() const;
  // Throws if the connection on which the request arrived has ended.
  void check_is_current(const Requester& requester) const;

  // Adds the node's name to an error.
  void send_reply(const Requester& requester, ControlBody reply);
  // Sends the reply once the store's current changes are durable.
  void send_reply_after_flush(const Requester& requester, ControlBody reply);
  // Calls `serve()`. Its result, unless that is void, or its exception is the reply.
  template <typename Serve>
  void serve_request(const Requester& requester, Serve&& serve) {
    try {
      if constexpr (std::is_void_v<decltype(serve())>) {
        serve();
      } else {
        send_reply(requester, serve());
      }
    } catch (...) {
      send_reply(requester, describe_current_exception());
    }
  }
  [[nodiscard]] ErrorInfo add_node_name(ErrorInfo error) const;

 private:
  const std::string node_name_;
  Transport& transport_;
  GroupCommit& group_commit_;
  std::atomic<bool> is_active_ = false;
  std::atomic<uint64_t> connection_number_ = 0;
};

}  // namespace mpp
