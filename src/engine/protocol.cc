#include "engine/protocol.h"

#include "common/serialization.h"

namespace mpp {

Message encode_control_message(Address destination, const ControlMessage& control) {
  return {.destination = destination, .channel = Channel::kControl, .payload = serialize(control)};
}

ControlMessage decode_control_message(const Message& message) {
  return deserialize<ControlMessage>(message.payload);
}

}  // namespace mpp
