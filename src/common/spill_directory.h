#pragma once

// The limits on temporary files. Every writer of such a file holds a SpillReservation.

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>

namespace mpp {

// Sets mpp.reserved_disk_space for this process. Temporary files leave twice `byte_count` free, so
// that they cannot make inserts fail. The default is 0.
void set_reserved_disk_bytes(uint64_t byte_count);

// The directory and the quota of one query's temporary files. Copies share the quota. Thread-safe.
class SpillDirectory {
 public:
  explicit(false) SpillDirectory(std::filesystem::path path = {}, uint64_t limit_bytes = UINT64_MAX)
      : state_(std::make_shared<State>(std::move(path), limit_bytes)) {}

  [[nodiscard]] const std::filesystem::path& get_path() const { return state_->path; }

 private:
  friend class SpillReservation;
  struct State {
    const std::filesystem::path path;
    const uint64_t limit_bytes;
    std::atomic<uint64_t> used_bytes = 0;
  };

  std::shared_ptr<State> state_;
};

// One file's share of the quota, which the destructor releases. Not thread-safe.
class SpillReservation {
 public:
  explicit SpillReservation(const SpillDirectory& directory) : state_(directory.state_) {}
  SpillReservation(const SpillReservation&) = delete;
  SpillReservation& operator=(const SpillReservation&) = delete;
  ~SpillReservation() { state_->used_bytes -= byte_count_; }

  // Called before the file grows by `byte_count`. Creates the directory if it is absent. Throws
  // Error if the quota would be exceeded, or if too little disk space would remain.
  void add_bytes(uint64_t byte_count);

 private:
  const std::shared_ptr<SpillDirectory::State> state_;
  uint64_t byte_count_ = 0;
};

}  // namespace mpp
