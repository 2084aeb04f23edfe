#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "execution/copy_format.h"

namespace mpp {

struct FieldSpan {
  static constexpr uint32_t kNullLength = UINT32_MAX;

  uint32_t offset;
  uint32_t length;

  [[nodiscard]] bool is_null() const { return length == kNullLength; }
};

struct CopyLine {
  uint32_t offset;
  uint32_t byte_count;
  uint32_t line_index;
  // The line's row in TokenizedChunk::fields, or kNoRow if its syntax needs PostgreSQL.
  uint32_t row_index;

  static constexpr uint32_t kNoRow = UINT32_MAX;
};

struct TokenizedChunk {
  // The chunk, then the fields that had to be unescaped. 64 bytes past any field are readable.
  std::shared_ptr<std::string> bytes;
  std::vector<CopyLine> lines;
  uint32_t line_count = 0;
  bool is_last_line_complete = true;
  uint32_t row_count = 0;
  // Row by row.
  std::unique_ptr<FieldSpan[]> fields;
};

// Returns whether PostgreSQL would accept `text` as a value, and would not convert its encoding.
bool is_valid_text(std::string_view text, const CopyFormat& format);

// Splits the lines into fields. A line gets no row unless it has one valid field for each of
// `fields` and PostgreSQL would read the same ones; with no `fields`, none does.
TokenizedChunk tokenize_chunk(CopyChunk chunk, const CopyFormat& format,
                              std::span<const CopyField> fields);

}  // namespace mpp
