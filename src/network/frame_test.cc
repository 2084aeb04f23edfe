#include "network/frame.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "common/error.h"

namespace mpp {
namespace {

using Frames = std::vector<std::pair<uint64_t, std::string>>;

// Feeds `bytes` in pieces of random size, and returns the session id and payload of each frame.
Frames decode_in_pieces(std::string_view bytes, std::mt19937_64& random) {
  FrameDecoder decoder;
  Frames frames;
  while (!bytes.empty()) {
    const std::span<char> buffer = decoder.get_read_buffer();
    const size_t piece_bytes = 1 + random() % (size_t{1} << random() % 18);
    const size_t byte_count = bytes.copy(buffer.data(), std::min(buffer.size(), piece_bytes));
    bytes.remove_prefix(byte_count);
    decoder.decode(byte_count, [&](const FrameHeader& header, std::string payload) {
      frames.emplace_back(header.session_id, std::move(payload));
    });
  }
  return frames;
}

std::string encode_random_frames(std::mt19937_64& random, int max_size_bits, Frames& frames) {
  std::string bytes;
  for (int index = 0; index < 20; ++index) {
    std::string payload(random() % (size_t{1} << random() % max_size_bits), '\0');
    for (char& byte : payload) byte = static_cast<char>(random());
    frames.emplace_back(random(), payload);
    append_frame(bytes, {.kind = FrameKind::kControl, .session_id = frames.back().first}, payload);
  }
  return bytes;
}

TEST(FrameDecoderTest, ResultIsIndependentOfReadBoundaries) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    Frames expected;
    const std::string bytes = encode_random_frames(random, 18, expected);
    ASSERT_EQ(decode_in_pieces(bytes, random), expected) << "seed " << seed;
  }
}

TEST(FrameDecoderTest, RejectsOversizedFrameBeforeAllocatingIt) {
  std::mt19937_64 random(1);
  const FrameHeader header{.payload_bytes = kMaxPayloadBytes + 1, .kind = FrameKind::kControl};
  EXPECT_THROW(decode_in_pieces({reinterpret_cast<const char*>(&header), sizeof header}, random),
               Error);
}

TEST(FrameDecoderTest, CorruptInputGivesAnErrorOrFramesWithinTheInput) {
  int error_count = 0;
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    Frames ignored;
    std::string bytes = encode_random_frames(random, 5, ignored);
    // Most other values would make a valid length of up to a gigabyte, which slows the test.
    bytes[random() % bytes.size()] = static_cast<char>(random() % 2 == 0 ? 0xFF : 0);
    try {
      size_t decoded_bytes = 0;
      for (const auto& [session_id, payload] : decode_in_pieces(bytes, random)) {
        decoded_bytes += sizeof(FrameHeader) + payload.size();
      }
      ASSERT_LE(decoded_bytes, bytes.size());
    } catch (const Error&) {
      ++error_count;
    }
  }
  EXPECT_GT(error_count, 0);
}

}  // namespace
}  // namespace mpp
