#pragma once

#include "common/error.h"
#include "formats/file_types.h"

namespace mpp {

inline constexpr std::string_view kUndefinedFileSqlstate = "58P01";

class InputStream {
 public:
  virtual ~InputStream() = default;
  // Returns the number of bytes, or 0 at the end.
  virtual size_t read_bytes(char* buffer, size_t capacity) = 0;
};

// One version of a file or an object. read_bytes() starts at its beginning.
class FileReader : public InputStream {
 public:
  [[nodiscard]] virtual uint64_t get_byte_count() const = 0;
  // Whether a read has so much latency that it should not be small.
  [[nodiscard]] virtual bool is_remote() const { return false; }
  // Precondition: the range is within the file.
  virtual void read_range(uint64_t offset, size_t byte_count, char* buffer) = 0;
};

[[noreturn]] inline void throw_changed_file(std::string_view path) {
  throw Error(sqlstate::kObjectNotInPrerequisiteState,
              fmt::format("file \"{}\" has changed since it was listed or opened", path), "",
              "Repeat the statement when no other program writes the files.");
}

}  // namespace mpp
