#pragma once

#include <chrono>
#include <memory>
#include <vector>

#include "common/mutex.h"

namespace mpp {

class Connection;

// Delays the small frames that executor threads send until more have accumulated, so that
// concurrent queries share packets. Between many nodes most messages are small, and the fixed cost
// of a packet in the two kernels exceeds the cost of its bytes. Frames that fill a packet are not
// delayed.
//
// There is no timer. The owner calls set_max_delay() frequently, and with zero before all its
// threads become idle. Thread-safe.
class SendDelay {
 public:
  using Clock = std::chrono::steady_clock;
  using Connections = std::vector<std::weak_ptr<Connection>>;

  // While an instance exists, `delay` applies to the frames that the calling thread sends. It may
  // be null.
  class Scope {
   public:
    explicit Scope(SendDelay* delay);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();
  };

  // Returns true if the owner of the calling thread's instance will flush `connection` later.
  static bool try_delay_flush(std::weak_ptr<Connection> connection);

  // If the oldest frame has waited for `max_delay`, returns all connections with delayed frames.
  // The caller passes them to flush_connections().
  [[nodiscard]] Connections set_max_delay(Clock::duration max_delay);

 private:
  // Acquired after the mutex of a connection.
  Mutex mutex_;
  Clock::duration max_delay_ ABSL_GUARDED_BY(mutex_){};
  Clock::time_point first_frame_time_ ABSL_GUARDED_BY(mutex_);
  Connections connections_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace mpp
