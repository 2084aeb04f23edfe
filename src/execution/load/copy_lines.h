#pragma once

// Finds the line boundaries of COPY's text and CSV formats where the host finds them.

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "execution/load/copy_format.h"

namespace mpp {

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

struct LineExtent {
  // Includes the line's end.
  size_t byte_count = 0;
  // What the line adds to the host's line number: CSV also counts quoted line breaks.
  uint64_t line_count = 1;
  bool is_complete = true;
};

// Measures the first line of `bytes`. With kUnknown, either line break character ends it.
LineExtent measure_line(std::string_view bytes, const CopyFormat& format, LineEnd line_end);

// Cuts an input into chunks. Removes a UTF-8 byte order mark and the text format's end marker, and
// terminates the last line.
class CopyChunker {
 public:
  // Fills a buffer of the given capacity; returns the byte count, or 0 at the end of the input.
  using ReadFunction = absl::FunctionRef<size_t(char*, size_t)>;

  // `prefix` holds the bytes that were already read from the input.
  CopyChunker(CopyFormat format, size_t chunk_bytes, std::string prefix = {});

  // Returns nullopt after the last chunk. Throws Error for a line of more than 1 GB.
  std::optional<CopyChunk> read_chunk(ReadFunction read);

 private:
  void fill_buffer(ReadFunction read, size_t byte_count);
  void detect_line_end();
  [[nodiscard]] size_t find_last_line_end() const;
  void terminate_last_line(size_t line_start);
  void apply_end_marker(std::string& bytes);

  CopyFormat format_;
  size_t chunk_bytes_;
  // Starts at the beginning of a line.
  std::string buffer_;
  uint64_t sequence_ = 0;
  LineEnd line_end_ = LineEnd::kUnknown;
  bool is_at_start_ = true;
  bool is_at_end_ = false;
};

}  // namespace mpp
