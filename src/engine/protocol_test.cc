#include "engine/protocol.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace mpp {
namespace {

// Mostly small values, which are plausible as counts, flags and variant indexes.
char generate_byte(std::mt19937_64& random) {
  const uint64_t choice = random() % 16;
  return static_cast<char>(choice < 13 ? 0 : choice < 15 ? random() % 4 : random());
}

// Grows random input byte by byte until it decodes, so that the test reaches every message type
// without knowing its fields.
TEST(ControlMessageTest, RandomInputGivesAnErrorOrAStableEncoding) {
  std::mt19937_64 random(1);
  std::set<size_t> decoded_types;
  for (size_t iteration = 0; iteration < 60 * std::variant_size_v<ControlBody>; ++iteration) {
    Message message{.payload = std::string(sizeof(uint64_t), '\0')};
    message.payload += static_cast<char>(iteration % (std::variant_size_v<ControlBody> + 1));
    const bool is_all_zero = iteration <= std::variant_size_v<ControlBody>;
    // The field count.
    message.payload += static_cast<char>(is_all_zero ? 0 : random() % 10);
    for (; message.payload.size() < 200;
         message.payload += is_all_zero ? '\0' : generate_byte(random)) {
      ControlMessage control;
      try {
        control = decode_control_message(message);
      } catch (const Error& error) {
        ASSERT_EQ(error.get_info().sqlstate, sqlstate::kProtocolViolation);
        continue;
      }
      decoded_types.insert(control.body.index());
      const Message encoded = encode_control_message({}, control);
      // The input may spell out trailing fields that have their defaults.
      ASSERT_LE(encoded.payload.size(), message.payload.size());
      ASSERT_EQ(encode_control_message({}, decode_control_message(encoded)).payload,
                encoded.payload);
      break;
    }
  }
  EXPECT_EQ(decoded_types.size(), std::variant_size_v<ControlBody>);
}

}  // namespace
}  // namespace mpp
