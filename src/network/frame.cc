#include "network/frame.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "common/error.h"

namespace mpp {
namespace {

void validate_header(const FrameHeader& header) {
  if (header.kind > FrameKind::kLowPriorityControl) {
    throw_error(sqlstate::kProtocolViolation, "received a frame of unknown kind {}",
                static_cast<int>(header.kind));
  }
  if (header.payload_bytes > kMaxPayloadBytes) {
    throw_error(sqlstate::kProtocolViolation, "received a frame of {} bytes; the limit is {}",
                header.payload_bytes, kMaxPayloadBytes);
  }
}

// Moves up to `byte_count` bytes from the front of `input` to `output`, and returns their number.
size_t take_bytes(std::string_view& input, char* output, size_t byte_count) {
  byte_count = input.copy(output, byte_count);
  input.remove_prefix(byte_count);
  return byte_count;
}

}  // namespace

void append_frame_header(std::string& output, FrameHeader header, size_t payload_bytes) {
  if (payload_bytes > kMaxPayloadBytes) {
    throw_error(sqlstate::kProgramLimitExceeded, "a message of {} bytes exceeds the limit of {}",
                payload_bytes, kMaxPayloadBytes);
  }
  header.payload_bytes = static_cast<uint32_t>(payload_bytes);
  output.append(reinterpret_cast<const char*>(&header), sizeof header);
}

void append_frame(std::string& output, FrameHeader header, std::string_view payload) {
  append_frame_header(output, header, payload.size());
  output.append(payload);
}

bool FrameDecoder::is_reading_in_place() const {
  return payload_.size() - received_payload_bytes_ >= kBufferBytes / 2;
}

std::span<char> FrameDecoder::get_read_buffer() {
  if (is_reading_in_place()) return std::span(payload_).subspan(received_payload_bytes_);
  return {buffer_.get(), kBufferBytes};
}

void FrameDecoder::decode(size_t byte_count, FrameHandler handle_frame) {
  std::string_view input;
  if (is_reading_in_place()) {
    received_payload_bytes_ += byte_count;
  } else {
    input = {buffer_.get(), byte_count};
  }
  while (true) {
    if (received_header_bytes_ < sizeof header_) {
      received_header_bytes_ +=
          take_bytes(input, reinterpret_cast<char*>(&header_) + received_header_bytes_,
                     sizeof header_ - received_header_bytes_);
      if (received_header_bytes_ < sizeof header_) return;
      validate_header(header_);
      payload_.resize(header_.payload_bytes);
    }
    received_payload_bytes_ += take_bytes(input, payload_.data() + received_payload_bytes_,
                                          payload_.size() - received_payload_bytes_);
    if (received_payload_bytes_ < payload_.size()) return;
    received_header_bytes_ = 0;
    received_payload_bytes_ = 0;
    handle_frame(header_, std::exchange(payload_, {}));
  }
}

}  // namespace mpp
