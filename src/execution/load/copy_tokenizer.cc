#include "execution/load/copy_tokenizer.h"

#include <hwy/highway.h>

#include <algorithm>
#include <bit>

#include "common/simd.h"
#include "execution/load/copy_lines.h"

namespace mpp {
namespace {

constexpr uint32_t kBlockBytes = 64;

MPP_VECTORIZED bool is_ascii(std::string_view text) {
  uint8_t bits = 0;
  for (const char byte : text) bits |= byte;
  return bits < 0x80;
}

MPP_VECTORIZED uint32_t count_bytes(std::string_view text, char character) {
  uint32_t count = 0;
  for (const char byte : text) count += byte == character;
  return count;
}

bool is_valid_utf8(std::string_view text) {
  for (size_t index = 0; index < text.size();) {
    const uint8_t lead = text[index++];
    if (lead < 0x80) continue;
    const int length = std::countl_one(lead);
    if (length < 2 || length > 4 || index + length - 1 > text.size()) return false;
    uint32_t code_point = lead & (0x7F >> length);
    for (int count = 1; count < length; ++count) {
      if ((text[index] & 0xC0) != 0x80) return false;
      code_point = code_point << 6 | (text[index++] & 0x3F);
    }
    constexpr uint32_t kMinCodePoints[] = {0, 0, 0x80, 0x800, 0x10000};
    if (code_point < kMinCodePoints[length] || code_point > 0x10FFFF || code_point >> 11 == 0x1B) {
      return false;
    }
  }
  return true;
}

bool has_valid_encoding(std::string_view text, const CopyFormat& format) {
  return is_ascii(text) || (format.is_utf8 && is_valid_utf8(text));
}

// Returns whether PostgreSQL would accept the bytes of a binary tuple's field as text, and leaves
// only that text in `span`.
bool extract_text(const char* bytes, const CopyFormat& format, FieldForm form, FieldSpan& span) {
  if (form == FieldForm::kVersionedText) {
    if (span.length == 0 || bytes[span.offset] != 1) return false;
    span = {span.offset + 1, span.length - 1};
  }
  return is_valid_text({bytes + span.offset, span.length}, format);
}

TokenizedChunk tokenize_tuples(CopyChunk chunk, const CopyFormat& format,
                               std::span<const CopyField> fields) {
  const size_t byte_count = chunk.bytes.size();
  chunk.bytes.resize(byte_count + kBlockBytes);
  TokenizedChunk result{.bytes = std::make_shared<std::string>(std::move(chunk.bytes))};
  const std::string_view bytes(result.bytes->data(), byte_count);
  // Each field has a length.
  result.fields =
      std::make_unique_for_overwrite<FieldSpan[]>(byte_count / sizeof(int32_t) + fields.size());
  for (size_t offset = 0; offset < byte_count;) {
    CopyLine line{static_cast<uint32_t>(offset), 0, result.line_count++, CopyLine::kNoRow};
    FieldSpan* const spans = &result.fields[result.row_count * fields.size()];
    const auto store_span = [&](size_t index, uint32_t field_offset, uint32_t length) {
      if (!fields.empty()) spans[index] = {field_offset, length};
    };
    if (visit_tuple(bytes, format.field_count, offset, store_span) != TupleStatus::kComplete) {
      result.is_last_line_complete = false;
      offset = byte_count;
    }
    bool is_valid = result.is_last_line_complete && !fields.empty();
    for (size_t index = 0; is_valid && index < fields.size(); ++index) {
      is_valid = fields[index].form == FieldForm::kBinary || spans[index].is_null() ||
                 extract_text(bytes.data(), format, fields[index].form, spans[index]);
    }
    if (is_valid) line.row_index = result.row_count++;
    line.byte_count = offset - line.offset;
    result.lines.push_back(line);
  }
  return result;
}

// Yields the offsets of the bytes that end a plain field. Zero padding stops it at the end.
class SpecialByteScanner {
 public:
  SpecialByteScanner(const char* bytes, const CopyFormat& format)
      : bytes_(reinterpret_cast<const uint8_t*>(bytes)),
        delimiter_(format.delimiter),
        escape_start_(format.is_csv ? format.quote : '\\') {}

  void seek(uint32_t offset) {
    block_offset_ = offset;
    mask_ = classify_block();
  }

  uint32_t find_next() {
    while (mask_ == 0) seek(block_offset_ + kBlockBytes);
    const uint32_t offset = block_offset_ + std::countr_zero(mask_);
    mask_ &= mask_ - 1;
    return offset;
  }

 private:
  [[nodiscard]] uint64_t classify_block() const {
    namespace hn = hwy::HWY_NAMESPACE;
    const hn::CappedTag<uint8_t, 16> tag;
    uint64_t mask = 0;
    for (size_t offset = 0; offset < kBlockBytes; offset += hn::Lanes(tag)) {
      const auto bytes = hn::LoadU(tag, bytes_ + block_offset_ + offset);
      const auto is_equal = [&](uint8_t value) { return hn::Eq(bytes, hn::Set(tag, value)); };
      const auto is_special =
          hn::Or(hn::Or(is_equal(delimiter_), is_equal(escape_start_)),
                 hn::Or(hn::Or(is_equal('\n'), is_equal('\r')), is_equal('\0')));
      mask |= hn::BitsFromMask(tag, is_special) << offset;
    }
    return mask;
  }

  const uint8_t* bytes_;
  uint8_t delimiter_;
  uint8_t escape_start_;
  uint32_t block_offset_ = 0;
  uint64_t mask_ = 0;
};

class Tokenizer {
 public:
  Tokenizer(CopyChunk chunk, const CopyFormat& format, std::span<const CopyField> fields)
      : format_(format),
        fields_(fields),
        line_end_(chunk.line_end),
        is_first_chunk_(chunk.sequence == 0),
        byte_count_(chunk.bytes.size()),
        is_ascii_(is_ascii(chunk.bytes)),
        unescaped_end_(byte_count_ + kBlockBytes) {
    const bool has_escapes =
        chunk.bytes.find(format.is_csv ? format.quote : '\\') != chunk.bytes.npos;
    // A valid line has a byte for each field, so a chunk of empty lines needs no large array.
    const size_t max_row_count =
        std::min<size_t>(count_bytes(chunk.bytes, '\n'),
                         byte_count_ / std::max<size_t>(fields.size(), 1)) +
        1;
    result_.fields = std::make_unique_for_overwrite<FieldSpan[]>(max_row_count * fields.size());
    result_.lines.reserve(max_row_count);
    chunk.bytes.resize(unescaped_end_ + (has_escapes ? byte_count_ : 0) + kBlockBytes);
    result_.bytes = std::make_shared<std::string>(std::move(chunk.bytes));
    bytes_ = result_.bytes->data();
  }

  TokenizedChunk tokenize_lines() && {
    const bool is_supported = !fields_.empty() && line_end_ != LineEnd::kCarriageReturn;
    SpecialByteScanner scanner(bytes_, format_);
    scanner.seek(0);
    for (uint32_t offset = 0; offset < byte_count_;) {
      const bool is_first_line = is_first_chunk_ && offset == 0;
      CopyLine line{offset, 0, result_.line_count, result_.row_count};
      quoted_break_count_ = 0;
      if (is_supported && !is_first_line) line.byte_count = split_line(scanner, offset);
      if (line.byte_count > 0 &&
          (is_ascii_ || has_valid_encoding({bytes_ + offset, line.byte_count}, format_))) {
        ++result_.row_count;
        result_.line_count += 1 + quoted_break_count_;
      } else {
        const LineExtent extent = measure_line({bytes_ + offset, byte_count_ - offset}, format_,
                                               is_first_line ? LineEnd::kUnknown : line_end_);
        line.byte_count = extent.byte_count;
        line.row_index = CopyLine::kNoRow;
        result_.line_count += extent.line_count;
        result_.is_last_line_complete = extent.is_complete;
        scanner.seek(offset + line.byte_count);
      }
      result_.lines.push_back(line);
      offset += line.byte_count;
    }
    return std::move(result_);
  }

 private:
  // Returns the length of the line, or 0 if it needs PostgreSQL.
  uint32_t split_line(SpecialByteScanner& shared_scanner, uint32_t line_offset) {
    // The copies stay in registers, since no store to a field can alias them.
    SpecialByteScanner scanner = shared_scanner;
    const char* const bytes = bytes_;
    const char delimiter = format_.delimiter;
    const char escape_start = format_.is_csv ? format_.quote : '\\';
    const std::string_view null_text = format_.null_text;
    const size_t field_count = fields_.size();
    FieldSpan* const spans = &result_.fields[result_.row_count * field_count];
    uint32_t start = line_offset;
    for (size_t index = 0;; ++index) {
      uint32_t end = scanner.find_next();
      if (bytes[end] == escape_start) [[unlikely]] {
        end = format_.is_csv ? read_quoted_field(start, fields_[index], spans[index])
                             : read_escaped_field(start, spans[index]);
        scanner.seek(end + 1);
      } else if (std::string_view(bytes + start, end - start) == null_text &&
                 !fields_[index].is_never_null) {
        spans[index] = {start, FieldSpan::kNullLength};
      } else {
        spans[index] = {start, end - start};
      }
      start = end + 1;
      if (index + 1 == field_count) break;
      if (bytes[end] != delimiter) return 0;
    }
    if (line_end_ == LineEnd::kCarriageReturnNewline) {
      if (bytes[start - 1] != '\r' || scanner.find_next() != start++) return 0;
    }
    if (bytes[start - 1] != '\n') return 0;
    shared_scanner = scanner;
    return start - line_offset;
  }

  [[nodiscard]] bool is_field_end(char byte) const {
    return byte == format_.delimiter || byte == '\n' || byte == '\r' || byte == '\0';
  }

  FieldSpan finish_unescaped_field(const char* end) {
    const uint32_t offset = std::exchange(unescaped_end_, end - bytes_);
    return {offset, unescaped_end_ - offset};
  }

  // These two return the offset of the byte that ends the field. For a field that needs PostgreSQL,
  // that byte is neither a delimiter nor a line break.
  uint32_t read_quoted_field(uint32_t offset, const CopyField& field, FieldSpan& span) {
    const char quote = format_.quote;
    const char escape = format_.escape;
    const char counted_break = line_end_ == LineEnd::kNewline ? '\n' : '\r';
    char* output = bytes_ + unescaped_end_;
    for (bool is_quoted = false; is_quoted || !is_field_end(bytes_[offset]); ++offset) {
      const char byte = bytes_[offset];
      if (byte == '\0') return byte_count_;
      if (is_quoted && byte == escape &&
          (bytes_[offset + 1] == escape || bytes_[offset + 1] == quote)) {
        *output++ = bytes_[++offset];
      } else if (byte == quote) {
        is_quoted = !is_quoted;
      } else {
        quoted_break_count_ += byte == counted_break;
        *output++ = byte;
      }
    }
    span = finish_unescaped_field(output);
    if (field.is_quoted_null &&
        std::string_view(bytes_ + span.offset, span.length) == format_.null_text) {
      span.length = FieldSpan::kNullLength;
    }
    return offset;
  }

  uint32_t read_escaped_field(uint32_t start, FieldSpan& span) {
    constexpr std::string_view kLetters = "bfnrtv";
    constexpr std::string_view kControls = "\b\f\n\r\t\v";
    char* output = bytes_ + unescaped_end_;
    uint32_t offset = start;
    for (; !is_field_end(bytes_[offset]); ++offset) {
      char byte = bytes_[offset];
      if (byte == '\\') {
        byte = bytes_[++offset];
        // Numeric escapes can produce any byte, and a period is the end marker.
        if (byte == '\0' || byte == '.' || byte == 'x' || (byte >= '0' && byte <= '7')) {
          return byte_count_;
        }
        if (const size_t index = kLetters.find(byte); index != kLetters.npos)
          byte = kControls[index];
      }
      *output++ = byte;
    }
    const bool is_null = std::string_view(bytes_ + start, offset - start) == format_.null_text;
    span = is_null ? FieldSpan{start, FieldSpan::kNullLength} : finish_unescaped_field(output);
    return offset;
  }

  const CopyFormat& format_;
  const std::span<const CopyField> fields_;
  const LineEnd line_end_;
  const bool is_first_chunk_;
  const uint32_t byte_count_;
  const bool is_ascii_;
  char* bytes_ = nullptr;
  uint32_t unescaped_end_;
  // In the current line.
  uint32_t quoted_break_count_ = 0;
  TokenizedChunk result_;
};

}  // namespace

bool is_valid_text(std::string_view text, const CopyFormat& format) {
  uint8_t bits = 0;
  // The high bit is set by a zero byte and by a byte that is not ASCII.
  for (const uint8_t byte : text) bits |= byte | static_cast<uint8_t>(byte - 1);
  return bits < 0x80 || (text.find('\0') == text.npos && has_valid_encoding(text, format));
}

TokenizedChunk tokenize_chunk(CopyChunk chunk, const CopyFormat& format,
                              std::span<const CopyField> fields) {
  if (format.is_binary) return tokenize_tuples(std::move(chunk), format, fields);
  return Tokenizer(std::move(chunk), format, fields).tokenize_lines();
}

}  // namespace mpp
