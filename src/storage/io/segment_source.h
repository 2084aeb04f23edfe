#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/error.h"

namespace mpp {

// The number of readable bytes that follow the bytes of every SharedBytes.
inline constexpr size_t kSourcePaddingBytes = 640;

struct ByteRange {
  uint64_t offset = 0;
  uint64_t byte_count = 0;
};

// Immutable bytes in this process's own memory, which the kernel never reads from the file again.
struct SharedBytes {
  std::shared_ptr<const char> data;
  size_t byte_count = 0;

  [[nodiscard]] std::string_view get_view() const { return {data.get(), byte_count}; }
};

[[noreturn]] void throw_corruption(std::string_view source_name, std::string_view problem);

// Where the unverified bytes of a segment come from: a file, or memory. Thread-safe. It opens the
// file for each read, so it holds no descriptor and notices when the file is replaced.
class SegmentSource {
 public:
  struct FileOptions {
    // Reads the disk even if the page cache has the bytes, and leaves the page cache unchanged.
    bool bypasses_page_cache = false;
    // Called with each error that shows the file to be damaged, missing or unreadable.
    std::function<void(const Error&)> report_damage;
    // The size in the segment's record; 0 if it is unknown.
    uint64_t expected_byte_count = 0;
  };

  SegmentSource(const std::filesystem::path& path, FileOptions options);
  // Copies `bytes`.
  explicit SegmentSource(std::string_view bytes, std::string name = {});

  // For error messages.
  [[nodiscard]] std::string_view get_name() const {
    return name_.empty() ? std::string_view("a segment held in memory") : name_;
  }
  [[nodiscard]] bool is_in_memory() const { return window_.data != nullptr; }

  // All methods below throw Error if the file cannot be read or ends too early.
  [[nodiscard]] uint64_t measure_size() const;
  [[nodiscard]] SharedBytes read_range(ByteRange range, bool bypasses_page_cache = false) const;
  // Returns a source in memory that has only `range`, at the same offsets.
  [[nodiscard]] std::shared_ptr<const SegmentSource> read_window(ByteRange range) const;
  // Makes the kernel start reading `range` into the page cache.
  void prefetch_range(ByteRange range) const;

  // Returns verify(). If that throws Error(kDataCorrupted), calls the damage handler first.
  template <typename Verify>
  auto run_verification(const Verify& verify) const {
    try {
      return verify();
    } catch (const Error& error) {
      if (error.get_info().sqlstate == sqlstate::kDataCorrupted) report_damage(error);
      throw;
    }
  }

 private:
  class OpenFile;

  void report_damage(const Error& error) const;
  [[noreturn]] void throw_io_error(std::string_view action) const;

  // A std::filesystem::path would take several allocations for each of many segments.
  std::string path_;
  std::string name_;
  FileOptions options_;
  SharedBytes window_;
  uint64_t window_offset_ = 0;
};

}  // namespace mpp
