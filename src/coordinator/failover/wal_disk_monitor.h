#pragma once

#include <chrono>
#include <cstdint>

namespace mpp {

// Detects that the disk of this server's WAL hangs. It reads only shared memory, without locks.
class WalDiskMonitor {
 public:
  // Counts a tick of `tick_interval`. Returns whether some process has been in a WAL write or flush
  // at each tick of the last mpp.peer_timeout, while `flush_position` has not advanced.
  bool check_hang(uint64_t flush_position, std::chrono::milliseconds tick_interval);

 private:
  uint64_t flush_position_ = 0;
  std::chrono::milliseconds wait_duration_{};
  bool is_hanging_ = false;
};

}  // namespace mpp
