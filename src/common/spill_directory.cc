#include "common/spill_directory.h"

#include "common/error.h"

namespace mpp {
namespace {

constexpr std::string_view kConfigurationLimitExceeded = "53400";

constinit std::atomic<uint64_t> min_free_bytes = 0;

}  // namespace

void set_reserved_disk_bytes(uint64_t byte_count) { min_free_bytes = 2 * byte_count; }

void SpillReservation::add_bytes(uint64_t byte_count) {
  // The caller reports a failure when it opens the file. The free space is then UINT64_MAX.
  std::error_code ignored_error;
  if (byte_count_ == 0) std::filesystem::create_directories(state_->path, ignored_error);
  byte_count_ += byte_count;
  if ((state_->used_bytes += byte_count) > state_->limit_bytes) {
    throw_error(kConfigurationLimitExceeded,
                "temporary file size exceeds \"temp_file_limit\" ({}kB)",
                state_->limit_bytes >> 10);
  }
  const uint64_t free_bytes = std::filesystem::space(state_->path, ignored_error).available;
  if (free_bytes < min_free_bytes + byte_count) {
    throw Error(
        sqlstate::kDiskFull,
        fmt::format("the disk of \"{}\" has no space for a spill file", state_->path.native()),
        fmt::format("{} bytes are free; the file needs {}, and twice "
                    "mpp.reserved_disk_space ({} bytes) must remain.",
                    free_bytes, byte_count, min_free_bytes.load()));
  }
}

}  // namespace mpp
