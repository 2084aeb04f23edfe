#include "storage/files/scrubber.h"

#include <algorithm>
#include <random>

#include "common/error.h"
#include "common/log.h"
#include "common/thread.h"
#include "storage/segment.h"

namespace mpp {

Scrubber::Scrubber(std::filesystem::path directory, DamageReport& report, ScrubOptions options,
                   IntactFileHandler report_intact)
    : directory_(std::move(directory)),
      report_(report),
      options_(options),
      report_intact_(std::move(report_intact)) {
  if (options.bytes_per_second > 0) thread_ = start_thread("mpp-scrub", [this] { run_passes(); });
}

Scrubber::~Scrubber() {
  {
    const MutexLock lock(mutex_);
    is_stopped_ = true;
  }
  stop_requested_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void Scrubber::run_passes() {
  std::minstd_rand random(std::random_device{}());
  while (wait_for_duration(options_.pause)) {
    std::vector<std::string> file_names = report_.list_files();
    // In a fixed order, a node that restarts often would never reach the last files.
    std::ranges::shuffle(file_names, random);
    for (const std::string& file_name : file_names) {
      const std::chrono::duration<double> delay(static_cast<double>(verify_file(file_name)) /
                                                static_cast<double>(options_.bytes_per_second));
      if (!wait_for_duration(delay)) return;
    }
  }
}

uint64_t Scrubber::verify_file(const std::string& file_name) {
  // The requests for a small file cost as much as transferring this many bytes.
  constexpr uint64_t kMinCountedBytes = 64 << 10;
  const std::filesystem::path path = directory_ / file_name;
  bool is_damaged = false;
  try {
    verify_segment_file(
        path,
        [&](const Error& error) {
          is_damaged = true;
          report_.mark_damaged(file_name, error.what());
        },
        report_.get_byte_count(file_name));
    report_intact_(file_name);
  } catch (...) {
    if (!is_damaged) write_log("scrubbing failed: " + describe_current_exception().message);
  }
  std::error_code error;
  const uint64_t byte_count = std::filesystem::file_size(path, error);
  return error ? kMinCountedBytes : std::max(byte_count, kMinCountedBytes);
}

bool Scrubber::wait_for_duration(std::chrono::duration<double> duration) {
  MutexLock lock(mutex_);
  return !stop_requested_.wait_for(lock, duration,
                                   [this]() MPP_REQUIRES(mutex_) { return is_stopped_; });
}

}  // namespace mpp
