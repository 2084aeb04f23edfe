#pragma once

// Finds the line boundaries of COPY's formats where PostgreSQL finds them.

#include <absl/functional/function_ref.h>
#include <boost/endian/conversion.hpp>

#include <algorithm>
#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "execution/copy_format.h"

namespace mpp {

// PostgreSQL's limit.
inline constexpr size_t kMaxLineBytes = (size_t{1} << 30) - 1;
inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
// The signature, no flags, and an empty extension.
inline constexpr std::string_view kBinaryHeader("PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0", 19);

struct LineExtent {
  // Includes the line's end.
  size_t byte_count = 0;
  // What the line adds to PostgreSQL's line number: CSV also counts quoted line breaks.
  uint64_t line_count = 1;
  bool is_complete = true;
};

// Measures the first line of `bytes`. With kUnknown, either line break character ends it.
LineExtent measure_line(std::string_view bytes, const CopyFormat& format, LineEnd line_end);

enum class TupleStatus { kComplete, kTruncated, kMalformed };

// Calls `visit_field(index, offset, length)` for the fields of the binary tuple at `offset`, with a
// length of -1 for NULL. Moves `offset` past a complete tuple. The end marker counts as malformed.
template <typename VisitField>
TupleStatus visit_tuple(std::string_view bytes, uint16_t field_count, size_t& offset,
                        VisitField visit_field) {
  const auto* const data = reinterpret_cast<const unsigned char*>(bytes.data());
  size_t end = offset + sizeof(int16_t);
  if (end > bytes.size()) return TupleStatus::kTruncated;
  if (boost::endian::load_big_u16(data + offset) != field_count) return TupleStatus::kMalformed;
  for (size_t index = 0; index < field_count; ++index) {
    if (end + sizeof(int32_t) > bytes.size()) return TupleStatus::kTruncated;
    const int32_t length = boost::endian::load_big_s32(data + end);
    if (length < -1 || length >= int64_t{kMaxLineBytes}) return TupleStatus::kMalformed;
    visit_field(index, end + sizeof(int32_t), length);
    end += sizeof(int32_t) + std::max(length, 0);
  }
  if (end > bytes.size()) return TupleStatus::kTruncated;
  offset = end;
  return TupleStatus::kComplete;
}

// Fills a buffer of the given capacity; returns the byte count, or 0 at the end of the input.
using ReadFunction = absl::FunctionRef<size_t(char*, size_t)>;

// Reads one input. The lines of FORMAT jsonl may end in different ways, and all get a line feed.
class LineEndConverter {
 public:
  explicit LineEndConverter(FileFormat format) : is_enabled_(format == FileFormat::kJsonLines) {}

  size_t read_bytes(ReadFunction read, char* buffer, size_t capacity);

 private:
  bool is_enabled_;
  bool follows_carriage_return_ = false;
};

// Cuts an input into chunks. Removes a UTF-8 byte order mark, the binary header and the end marker,
// and terminates the last line.
class CopyChunker {
 public:
  // `prefix` holds the bytes that were already read from the input. With `limits_lines`,
  // `max_field_bytes` also bounds a line, which a small compressed file can expand to.
  CopyChunker(CopyFormat format, size_t chunk_bytes, size_t max_field_bytes,
              std::string prefix = {}, bool limits_lines = false);

  // Returns nullopt after the last chunk. Throws Error for a line of more than 1 GB, for a quoted
  // CSV field of more than `max_field_bytes`, and for a bad binary header.
  std::optional<CopyChunk> read_chunk(ReadFunction read);

 private:
  // Returns an empty string at the end.
  std::string read_lines(ReadFunction read);
  void split_json_lines(std::string_view lines);
  void check_incomplete_line() const;
  void fill_buffer(ReadFunction read, size_t byte_count);
  // These two return the length of the next chunk, or 0 if that depends on more input.
  size_t find_text_chunk_end();
  size_t find_binary_chunk_end();
  bool remove_binary_header();
  void detect_line_end();
  [[nodiscard]] size_t find_last_line_end() const;
  void terminate_last_line(size_t line_start);
  void apply_end_marker(std::string& bytes);

  CopyFormat format_;
  size_t chunk_bytes_;
  size_t max_field_bytes_;
  bool limits_lines_;
  LineEndConverter line_ends_{format_.file_format};
  // The bytes of the next chunks, which precede `buffer_`.
  std::deque<std::string> parts_;
  // Starts at the beginning of a line.
  std::string buffer_;
  uint64_t sequence_ = 0;
  LineEnd line_end_ = LineEnd::kUnknown;
  bool is_at_start_ = true;
  bool is_at_end_ = false;
};

}  // namespace mpp
