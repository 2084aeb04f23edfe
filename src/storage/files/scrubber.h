#pragma once

#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <thread>

#include "common/mutex.h"
#include "storage/io/damage_report.h"

namespace mpp {

struct ScrubOptions {
  // 0 disables scrubbing.
  uint64_t bytes_per_second = 0;
  // The pause before each pass over the files.
  std::chrono::milliseconds pause{0};
};

// A thread that verifies all files of a DamageReport on the disk, over and over, so that damage is
// found while another copy is still intact, even in files that no query reads.
class Scrubber {
 public:
  using IntactFileHandler = std::function<void(const std::string& file_name)>;

  // The thread calls `report_intact` for each file that passes the verification.
  Scrubber(std::filesystem::path directory, DamageReport& report, ScrubOptions options,
           IntactFileHandler report_intact);
  // Waits until the current file is verified.
  ~Scrubber();

 private:
  void run_passes();
  // Returns the number of bytes that count toward the rate.
  uint64_t verify_file(const std::string& file_name);
  // Returns false as soon as the scrubber is stopped.
  bool wait_for_duration(std::chrono::duration<double> duration);

  const std::filesystem::path directory_;
  DamageReport& report_;
  const ScrubOptions options_;
  const IntactFileHandler report_intact_;
  Mutex mutex_;
  std::condition_variable stop_requested_;
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
  std::thread thread_;
};

}  // namespace mpp
