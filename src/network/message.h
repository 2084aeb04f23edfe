#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "common/types.h"

namespace mpp {

// A data node's engine, the coordinator's dispatcher, or a coordinator session.
struct Address {
  NodeIndex node_index = kCoordinatorIndex;
  // Non-zero only for a session. Never reused, also across coordinator restarts.
  uint64_t session_id = 0;

  auto operator<=>(const Address&) const = default;
};

enum class Channel : uint8_t {
  kControl,       // Requests, replies and notifications; see engine/protocol.h.
  kStreamData,    // Stream payloads and end markers. Messages of other channels may overtake them.
  kStreamCredit,  // Credit grants and receiver closes.
};

struct Message {
  Address source;
  Address destination;
  Channel channel = Channel::kControl;
  std::string payload;
};

inline constexpr size_t kMaxPayloadBytes = size_t{1100} << 20;

class Transport {
 public:
  virtual ~Transport() = default;
  // Sets message.source and queues the message without blocking. Messages between two addresses on
  // one channel arrive in order. A message is lost only together with its connection, which both
  // ends then report. The destination may be the sender itself. Thread-safe on data nodes.
  virtual void send(Message message) = 0;
  // Returns whether `address` is this process, so that streams can bypass send().
  [[nodiscard]] virtual bool is_local(const Address& /*address*/) const { return false; }
};

// While an instance exists, this thread's messages to other processes are only queued. The
// outermost destructor writes them with one system call per connection.
class SendBatch {
 public:
  SendBatch();
  SendBatch(const SendBatch&) = delete;
  SendBatch& operator=(const SendBatch&) = delete;
  ~SendBatch();
};

}  // namespace mpp
