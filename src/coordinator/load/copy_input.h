#pragma once

#include <string>

#include "execution/load/copy_lines.h"
#include "formats/arrow_module.h"
#include "postgres/server.h"

extern "C" {
#include "commands/copy.h"
#include "commands/copyfrom_internal.h"
}

namespace mpp {

// The raw bytes of the client, file or program that BeginCopyFrom() has opened. PostgreSQL then
// reads from a callback instead. Methods throw PostgresError.
class CopyInput {
 public:
  // The bytes are those of `files` instead, unless it is null.
  CopyInput(CopyFromState state, copy_data_source_cb callback, InputStream* files,
            FileFormat format);

  // Returns the number of bytes, or 0 at the end.
  size_t read_bytes(char* buffer, size_t capacity);
  // Appends to `bytes` until it has `byte_count` bytes. Returns false if the input ends before.
  bool fill_string(std::string& bytes, size_t byte_count);
  // Consumes what a client sends after the end marker.
  void skip_remainder();
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }

 private:
  size_t read_raw_bytes(char* buffer, size_t capacity);

  CopyFromState state_;
  InputStream* files_;
  bool is_client_;
  LineEndConverter line_ends_;
  // What PostgreSQL read together with a binary header, and the part of it that was returned.
  std::string prefix_;
  size_t prefix_offset_ = 0;
  bool is_at_end_ = false;
  uint64_t byte_count_ = 0;
};

}  // namespace mpp
