#pragma once

// The framing of messages on TCP connections and on the Unix sockets of sessions.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "network/message.h"

namespace mpp {

// The first three values are those of Channel.
enum class FrameKind : uint8_t {
  kControl,
  kStreamData,
  kStreamCredit,
  // Has no payload and only shows that the connection works, or wakes its reader.
  kHeartbeat,
  // Has no payload, and is answered at once by kHeartbeat.
  kPing,
  // Session to dispatcher: a kLowPriorityControl that may also wait for further ones.
  kDelayableControl,
  // Session to dispatcher: the destinations of the next frame.
  kRoute,
  // Session to dispatcher: a control message that those of other sessions may overtake.
  kLowPriorityControl,
};

struct FrameHeader {
  uint32_t payload_bytes = 0;
  FrameKind kind = FrameKind::kHeartbeat;
  uint8_t padding = 0;
  // Dispatcher to session: the node that sent the payload.
  NodeIndex node_index = 0;
  // The session that is the source or the destination, or 0.
  uint64_t session_id = 0;
};
static_assert(sizeof(FrameHeader) == 16);

constexpr FrameKind get_frame_kind(Channel channel) { return static_cast<FrameKind>(channel); }
constexpr bool has_channel(FrameKind kind) { return kind <= FrameKind::kStreamCredit; }
constexpr Channel get_channel(FrameKind kind) { return static_cast<Channel>(kind); }

// Throws Error if `payload_bytes` exceeds kMaxPayloadBytes.
void append_frame_header(std::string& output, FrameHeader header, size_t payload_bytes);
void append_frame(std::string& output, FrameHeader header, std::string_view payload);

// Splits a byte stream into frames. The rest of a large payload is read in place, without a copy.
class FrameDecoder {
 public:
  using FrameHandler = absl::FunctionRef<void(const FrameHeader&, std::string)>;

  // Returns where the next bytes of the stream must be stored; never empty.
  [[nodiscard]] std::span<char> get_read_buffer();
  // Consumes the first `byte_count` bytes of that buffer. Throws Error for an invalid header; the
  // decoder is then unusable, as it is after an exception from `handle_frame`.
  void decode(size_t byte_count, FrameHandler handle_frame);
  [[nodiscard]] bool has_partial_payload() const { return !payload_.empty(); }

 private:
  static constexpr size_t kBufferBytes = size_t{32} << 10;

  [[nodiscard]] bool is_reading_in_place() const;

  std::unique_ptr<char[]> buffer_ = std::make_unique_for_overwrite<char[]>(kBufferBytes);
  FrameHeader header_;
  size_t received_header_bytes_ = 0;
  std::string payload_;
  size_t received_payload_bytes_ = 0;
};

}  // namespace mpp
