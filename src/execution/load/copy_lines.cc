#include "execution/load/copy_lines.h"

#include <algorithm>
#include <cstring>

#include "common/serialization.h"
#include "common/simd.h"

namespace mpp {
namespace {

// Bytes for a chunk's trailer and the stream's, and for the tokenizer's padding.
constexpr size_t kSpareCapacity = 256;
constexpr char kLimitDetail[] =
    "The limit is half of mpp.memory_limit, at least 64 MB and at most 1 GB.";
constexpr std::string_view kEndMarker = "\\.";

struct ChunkTrailer {
  static constexpr size_t kFixedFieldCount = 3;
  uint64_t sequence;
  LineEnd line_end;
  bool is_row_group;
};
constexpr size_t kChunkTrailerBytes = sizeof(uint64_t) + sizeof(LineEnd) + sizeof(bool);

std::string_view get_line_break(LineEnd line_end) {
  if (line_end == LineEnd::kCarriageReturnNewline) return "\r\n";
  return line_end == LineEnd::kCarriageReturn ? "\r" : "\n";
}

MPP_VECTORIZED bool has_odd_count(std::string_view bytes, char character) {
  uint8_t count = 0;
  for (const char byte : bytes) count += byte == character;
  return count % 2 == 1;
}

bool ends_with_escape(std::string_view bytes) {
  return (bytes.size() - (bytes.find_last_not_of('\\') + 1)) % 2 == 1;
}

}  // namespace

std::string encode_chunk(CopyChunk chunk) {
  ByteWriter(chunk.bytes).write(ChunkTrailer{chunk.sequence, chunk.line_end, chunk.is_row_group});
  return std::move(chunk.bytes);
}

CopyChunk decode_chunk(std::string payload) {
  const size_t byte_count = payload.size() - std::min(payload.size(), kChunkTrailerBytes);
  const auto trailer = deserialize<ChunkTrailer>(std::string_view(payload).substr(byte_count));
  payload.resize(byte_count);
  return {std::move(payload), trailer.sequence, trailer.line_end, 0, trailer.is_row_group};
}

LineExtent measure_line(std::string_view bytes, const CopyFormat& format, LineEnd line_end) {
  const char last_break = get_line_break(line_end).back();
  const char counted_break = line_end == LineEnd::kNewline ? '\n' : '\r';
  uint64_t line_count = 1;
  bool is_quoted = false;
  for (size_t index = 0; index < bytes.size(); ++index) {
    const char byte = bytes[index];
    const char next_byte = index + 1 < bytes.size() ? bytes[index + 1] : '\0';
    if (is_quoted) {
      if (byte == format.escape && (next_byte == format.escape || next_byte == format.quote)) {
        ++index;
      } else {
        is_quoted = byte != format.quote;
        line_count += byte == counted_break;
      }
    } else if (format.is_csv && byte == format.quote) {
      is_quoted = true;
    } else if (!format.is_csv && byte == '\\') {
      ++index;
    } else if (byte == last_break) {
      return {index + 1, line_count};
    } else if (line_end == LineEnd::kUnknown && byte == '\r') {
      return {index + (next_byte == '\n' ? 2 : 1), line_count};
    }
  }
  return {bytes.size(), line_count, false};
}

size_t LineEndConverter::read_bytes(ReadFunction read, char* buffer, size_t capacity) {
  while (const size_t byte_count = read(buffer, capacity)) {
    const std::string_view bytes(buffer, byte_count);
    if (!is_enabled_ || (!follows_carriage_return_ && bytes.find('\r') == bytes.npos))
      return byte_count;
    size_t kept_count = 0;
    for (const char byte : bytes) {
      if (std::exchange(follows_carriage_return_, byte == '\r') && byte == '\n') continue;
      buffer[kept_count++] = byte == '\r' ? '\n' : byte;
    }
    if (kept_count > 0) return kept_count;
  }
  return 0;
}

CopyChunker::CopyChunker(CopyFormat format, size_t chunk_bytes, size_t max_field_bytes,
                         std::string prefix, bool limits_lines)
    : format_(std::move(format)),
      chunk_bytes_(std::max(chunk_bytes, kByteOrderMark.size())),
      max_field_bytes_(max_field_bytes),
      limits_lines_(limits_lines),
      buffer_(std::move(prefix)) {}

std::optional<CopyChunk> CopyChunker::read_chunk(ReadFunction read) {
  if (parts_.empty()) {
    std::string lines = read_lines(read);
    if (lines.empty()) return std::nullopt;
    if (format_.file_format != FileFormat::kJsonLines)
      return CopyChunk{std::move(lines), sequence_++, line_end_};
    split_json_lines(lines);
  }
  CopyChunk chunk{std::move(parts_.front()), sequence_++, line_end_};
  parts_.pop_front();
  return chunk;
}

// A missing key takes no byte, so the bytes of a chunk do not bound its values.
void CopyChunker::split_json_lines(std::string_view lines) {
  constexpr size_t kMaxValueCount = 256 << 10;
  const size_t max_line_count = kMaxValueCount / format_.target_columns.size();
  while (!lines.empty()) {
    size_t end = 0;
    for (size_t count = 0; count < max_line_count && end < lines.size(); ++count)
      end = std::min(lines.find('\n', end), lines.size() - 1) + 1;
    parts_.emplace_back(lines.substr(0, end));
    lines.remove_prefix(end);
  }
}

std::string CopyChunker::read_lines(ReadFunction read) {
  size_t end = 0;
  for (size_t byte_count = chunk_bytes_; end == 0;
       byte_count = std::min(2 * byte_count, 2 * kMaxLineBytes)) {
    if (byte_count > chunk_bytes_) check_incomplete_line();
    // With this bound, an unterminated field is found before it is much longer than its limit.
    fill_buffer(read, std::min({byte_count, buffer_.size() + max_field_bytes_ / 2 + chunk_bytes_,
                                kMaxLineBytes}));
    end = format_.is_binary ? find_binary_chunk_end() : find_text_chunk_end();
    if (is_at_end_ && buffer_.empty()) return {};
  }
  std::string bytes = std::exchange(buffer_, buffer_.substr(end));
  bytes.resize(end);
  if (!format_.is_csv && !format_.is_binary) apply_end_marker(bytes);
  return bytes;
}

void CopyChunker::check_incomplete_line() const {
  const char* hint = format_.is_csv ? "Check the input for an unterminated quoted field." : "";
  if (buffer_.size() >= kMaxLineBytes) {
    throw Error(sqlstate::kProgramLimitExceeded, "a line of the COPY input is longer than 1 GB", "",
                hint);
  }
  if (limits_lines_ && buffer_.size() > max_field_bytes_) {
    throw Error(sqlstate::kProgramLimitExceeded,
                fmt::format("a line of the compressed COPY input is longer than {} bytes",
                            max_field_bytes_),
                kLimitDetail, hint);
  }
  if (!format_.is_csv || buffer_.size() <= max_field_bytes_) return;
  size_t field_start = 0;
  bool is_quoted = false;
  for (size_t index = 0; index < buffer_.size(); ++index) {
    if (buffer_[index] == format_.quote) {
      is_quoted = !is_quoted;
    } else if (is_quoted && buffer_[index] == format_.escape) {
      ++index;
    } else if (!is_quoted && buffer_[index] == format_.delimiter) {
      field_start = index;
    }
  }
  if (!is_quoted || buffer_.size() - field_start <= max_field_bytes_) return;
  throw Error(
      sqlstate::kOutOfMemory,
      fmt::format("a quoted field of the COPY input is longer than {} bytes", max_field_bytes_),
      kLimitDetail, hint);
}

void CopyChunker::fill_buffer(ReadFunction read, size_t byte_count) {
  size_t filled_count = buffer_.size();
  if (is_at_end_ || filled_count >= byte_count) return;
  buffer_.reserve(byte_count + kSpareCapacity);
  buffer_.resize(byte_count);
  while (!is_at_end_ && filled_count < byte_count) {
    const size_t read_count =
        line_ends_.read_bytes(read, buffer_.data() + filled_count, byte_count - filled_count);
    filled_count += read_count;
    is_at_end_ = read_count == 0;
  }
  buffer_.resize(filled_count);
}

size_t CopyChunker::find_text_chunk_end() {
  if (std::exchange(is_at_start_, false) && format_.has_byte_order_mark &&
      buffer_.starts_with(kByteOrderMark)) {
    buffer_.erase(0, kByteOrderMark.size());
  }
  if (line_end_ == LineEnd::kUnknown) detect_line_end();
  const size_t end = line_end_ == LineEnd::kUnknown ? 0 : find_last_line_end();
  if (!is_at_end_) return end;
  if (end < buffer_.size()) terminate_last_line(end);
  return buffer_.size();
}

// Returns false if the header is not complete yet.
bool CopyChunker::remove_binary_header() {
  constexpr size_t kSignatureBytes = 11;
  constexpr size_t kCriticalFlagBytes = 2;
  constexpr size_t kLengthOffset = 15;
  size_t header_bytes = kBinaryHeader.size();
  if (buffer_.size() >= header_bytes) {
    if (!buffer_.starts_with(kBinaryHeader.substr(0, kSignatureBytes))) {
      throw Error(sqlstate::kBadCopyFileFormat, "COPY file signature not recognized");
    }
    if (!buffer_.starts_with(kBinaryHeader.substr(0, kSignatureBytes + kCriticalFlagBytes))) {
      throw Error(sqlstate::kBadCopyFileFormat, "unrecognized critical flags in COPY file header");
    }
    header_bytes +=
        boost::endian::load_big_u32(reinterpret_cast<unsigned char*>(&buffer_[kLengthOffset]));
  }
  if (buffer_.size() >= header_bytes) {
    buffer_.erase(0, header_bytes);
    return true;
  }
  if (!is_at_end_ || buffer_.empty()) return false;
  throw Error(sqlstate::kBadCopyFileFormat, "invalid COPY file header (wrong length)");
}

size_t CopyChunker::find_binary_chunk_end() {
  constexpr std::string_view kBinaryEndMarker = "\xFF\xFF";
  if (is_at_start_ && !remove_binary_header()) return 0;
  is_at_start_ = false;
  size_t end = 0;
  TupleStatus status = TupleStatus::kComplete;
  while (status == TupleStatus::kComplete) {
    status = visit_tuple(buffer_, format_.field_count, end, [](size_t, size_t, int32_t) {});
  }
  const std::string_view remainder = std::string_view(buffer_).substr(end);
  // PostgreSQL also accepts an input that ends in place of the marker, or within it.
  const bool may_be_end = remainder == kBinaryEndMarker || remainder.size() < 2;
  if (may_be_end && is_at_end_) buffer_.resize(end);
  if (may_be_end || (status == TupleStatus::kTruncated && !is_at_end_)) return end;
  // PostgreSQL raises its error when it gets the remainder.
  is_at_end_ = true;
  return buffer_.size();
}

void CopyChunker::detect_line_end() {
  const LineExtent line = measure_line(buffer_, format_, LineEnd::kUnknown);
  // The byte after a carriage return decides, so it must have been read.
  if (!is_at_end_ && line.byte_count == buffer_.size()) return;
  const std::string_view text(buffer_.data(), line.byte_count);
  if (line.is_complete && text.ends_with('\r')) {
    line_end_ = LineEnd::kCarriageReturn;
  } else if (line.is_complete && text.ends_with("\r\n") &&
             (format_.is_csv || !ends_with_escape(text.substr(0, text.size() - 2)))) {
    line_end_ = LineEnd::kCarriageReturnNewline;
  } else {
    line_end_ = LineEnd::kNewline;
  }
}

size_t CopyChunker::find_last_line_end() const {
  const std::string_view bytes = buffer_;
  if (format_.is_csv && format_.escape != format_.quote &&
      bytes.find(format_.quote) != bytes.npos) {
    for (size_t end = 0;;) {
      const LineExtent line = measure_line(bytes.substr(end), format_, line_end_);
      if (!line.is_complete) return end;
      end += line.byte_count;
    }
  }
  // A doubled quote does not change the parity, which therefore tells whether a byte is quoted.
  bool is_quoted = format_.is_csv && has_odd_count(bytes, format_.quote);
  const char last_break = get_line_break(line_end_).back();
  for (size_t end = bytes.size(); end > 0; --end) {
    if (format_.is_csv && bytes[end - 1] == format_.quote) is_quoted = !is_quoted;
    if (bytes[end - 1] != last_break || is_quoted) continue;
    if (format_.is_csv || !ends_with_escape(bytes.substr(0, end - 1))) return end;
  }
  return 0;
}

// Leaves the line incomplete only if PostgreSQL will raise an error for it.
void CopyChunker::terminate_last_line(size_t line_start) {
  if (!format_.is_csv) {
    if (std::string_view(buffer_).substr(line_start).starts_with(kEndMarker)) return;
    // PostgreSQL ignores a backslash at the end of the input.
    if (ends_with_escape(buffer_)) buffer_.pop_back();
  }
  const size_t byte_count = buffer_.size();
  buffer_ += get_line_break(line_end_);
  if (!measure_line(std::string_view(buffer_).substr(line_start), format_, line_end_).is_complete) {
    buffer_.resize(byte_count);
  }
}

// Any other use of the marker makes PostgreSQL raise an error when it gets the line.
void CopyChunker::apply_end_marker(std::string& bytes) {
  const std::string_view line_break = get_line_break(line_end_);
  const std::string marker = std::string(kEndMarker).append(line_break);
  for (size_t offset = 0;; ++offset) {
    const void* match =
        memmem(bytes.data() + offset, bytes.size() - offset, marker.data(), marker.size());
    if (match == nullptr) return;
    offset = static_cast<const char*>(match) - bytes.data();
    const std::string_view earlier_bytes(bytes.data(), offset);
    if (offset == 0 || (earlier_bytes.ends_with(line_break.back()) &&
                        !ends_with_escape(earlier_bytes.substr(0, offset - 1)))) {
      bytes.resize(offset);
      buffer_.clear();
      is_at_end_ = true;
      return;
    }
  }
}

}  // namespace mpp
