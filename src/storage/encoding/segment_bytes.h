#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>

namespace mpp {

// The bytes of a segment, followed by at least kPackedPaddingBytes of readable memory.
class SegmentBytes {
 public:
  explicit SegmentBytes(std::string bytes);
  // Maps the file, or reads it if it is small. Throws Error if it cannot be opened.
  explicit SegmentBytes(const std::filesystem::path& path);
  SegmentBytes(const SegmentBytes&) = delete;
  SegmentBytes& operator=(const SegmentBytes&) = delete;
  ~SegmentBytes();

  [[nodiscard]] std::string_view get_bytes() const { return bytes_; }
  // For error messages.
  [[nodiscard]] std::string_view get_name() const {
    return name_.empty() ? std::string_view("a segment held in memory") : name_;
  }
  // Returns a positive number that changes when a mapped file is overwritten, which invalidates
  // earlier verifications. Throws Error if it was truncated, since reading it would raise SIGBUS.
  // Examines the file at most once per clock tick.
  [[nodiscard]] uint32_t check_generation() const;
  // Starts reading `section`, a part of get_bytes(), from disk unless it is cached. Touching a
  // page that was not requested reads around it, by up to megabytes of other columns.
  void prefetch(std::string_view section) const;
  // Waits until `section` is in memory. Throws Error if the disk cannot supply it, where touching
  // it would raise SIGBUS. Call it before the first read of a section.
  void load_section(std::string_view section) const;
  // Waits for a prefetched section, and returns false if the disk cannot supply it.
  bool try_populate(std::string_view section) const;
  // Returns whether `section` can be read without waiting for the disk.
  [[nodiscard]] bool is_in_memory(std::string_view section) const;
  // While set, a page fault reads only its own page, so it evicts nothing that others have loaded.
  // The kernel then also ignores accesses when it chooses pages to evict.
  void set_random_access(bool is_random) const;

 private:
  // Returns the mapped bytes from the start of the first page of `section` to the end of its
  // padding; empty if there are none.
  [[nodiscard]] std::span<char> get_pages(std::string_view section) const;
  void map_file(int descriptor, size_t byte_count);
  void read_file(int descriptor, size_t byte_count);

  std::filesystem::path path_;
  std::string name_;
  std::string buffer_;
  std::string_view bytes_;
  void* mapped_region_ = nullptr;
  size_t mapped_byte_count_ = 0;
  uint64_t inode_ = 0;
  // In nanoseconds.
  mutable std::atomic<int64_t> modification_time_ = 0;
  mutable std::atomic<int64_t> check_time_ = 0;
  mutable std::atomic<uint32_t> generation_ = 1;
  mutable std::atomic<bool> is_access_random_ = false;
};

}  // namespace mpp
