#include "engine/protocol.h"

#include "common/serialization.h"

namespace mpp {

Message encode_control_message(Address destination, const ControlMessage& control) {
  return {.destination = destination, .channel = Channel::kControl, .payload = serialize(control)};
}

ControlMessage decode_control_message(const Message& message) {
  return deserialize<ControlMessage>(message.payload);
}

bool is_vote(const Message& message) {
  if (message.channel != Channel::kControl) return false;
  static const size_t vote_index = ControlBody(PrepareTransactionReply{}).index();
  ByteReader reader(message.payload);
  reader.read<decltype(ControlMessage::request_id)>();
  return reader.read<uint8_t>() == vote_index;
}

}  // namespace mpp
