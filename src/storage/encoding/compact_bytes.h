#pragma once

// Variable-length integers and bounds-checked reading for the segment format.

#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "common/error.h"
#include "common/integer_range.h"
#include "common/vector.h"
#include "storage/io/segment_source.h"

namespace mpp {

inline void write_varint(uint64_t value, std::string& output) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

inline void write_signed_varint(int64_t value, std::string& output) {
  write_varint((static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63), output);
}

inline void write_uint32(uint32_t value, std::string& output) {
  output.append(reinterpret_cast<const char*>(&value), sizeof value);
}

inline void write_range(IntegerRange range, std::string& output) {
  write_signed_varint(range.min, output);
  write_varint(get_span(range), output);
}

// Throws Error(kDataCorrupted), which names `source_name`, on malformed input.
class CompactReader {
 public:
  CompactReader(std::string_view input, std::string_view source_name)
      : input_(input), source_name_(source_name) {}

  [[nodiscard]] std::string_view get_remaining_bytes() const { return input_; }
  [[nodiscard]] std::string_view get_source_name() const { return source_name_; }

  void require(bool condition, const char* problem) const {
    if (!condition) [[unlikely]] {
      throw_corruption(source_name_, problem);
    }
  }

  std::string_view read_bytes(uint64_t byte_count) {
    require(byte_count <= input_.size(), "a field extends past the end of its section");
    const std::string_view bytes(input_.data(), byte_count);
    input_.remove_prefix(byte_count);
    return bytes;
  }

  // Removes the first `byte_count` bytes from `range`, and returns them.
  ByteRange split_range(ByteRange& range, uint64_t byte_count) const {
    require(byte_count <= range.byte_count, "a field extends past the end of its section");
    range = {range.offset + byte_count, range.byte_count - byte_count};
    return {range.offset - byte_count, byte_count};
  }

  uint8_t read_byte() { return static_cast<uint8_t>(read_bytes(1)[0]); }

  uint32_t read_uint32() {
    uint32_t value = 0;
    std::memcpy(&value, read_bytes(sizeof value).data(), sizeof value);
    return value;
  }

  uint64_t read_varint() {
    uint64_t value = 0;
    for (int shift = 0;; shift += 7) {
      require(shift < 64, "a variable-length integer is longer than 10 bytes");
      const uint8_t byte = read_byte();
      value |= uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) return value;
    }
  }

  uint32_t read_count(uint32_t max_count) {
    const uint64_t count = read_varint();
    require(count <= max_count, "a count exceeds its limit");
    return static_cast<uint32_t>(count);
  }

  int64_t read_signed_varint() {
    const uint64_t bits = read_varint();
    return static_cast<int64_t>((bits >> 1) ^ -(bits & 1));
  }

  IntegerRange read_range() {
    const int64_t min = read_signed_varint();
    const auto max = static_cast<int64_t>(static_cast<uint64_t>(min) + read_varint());
    require(min <= max, "a maximum is less than its minimum");
    return {min, max};
  }

 private:
  std::string_view input_;
  std::string_view source_name_;
};

}  // namespace mpp
