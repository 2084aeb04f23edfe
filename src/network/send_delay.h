#pragma once

#include <chrono>
#include <memory>
#include <mutex>
#include <vector>

namespace mpp {

class Connection;

// Lets the rows that executor threads send to other data nodes wait for later rows, so that
// concurrent queries share packets. Between many nodes most messages are small, and a packet costs
// both kernels more than its bytes do. Frames that fill a packet are not delayed.
//
// There is no timer: the owner calls set_max_delay() frequently, and with zero before all attached
// threads become idle. Thread-safe.
class SendDelay {
 public:
  using Clock = std::chrono::steady_clock;

  // While an enabled instance exists, the calling thread's frames for sessions are delayed too.
  class SessionScope {
   public:
    explicit SessionScope(bool is_enabled);
    SessionScope(const SessionScope&) = delete;
    SessionScope& operator=(const SessionScope&) = delete;
    ~SessionScope();

    [[nodiscard]] static bool is_active();
  };

  // Applies `delay`, which may be null, to the frames that the calling thread sends from now on.
  static void attach_thread(SendDelay* delay);
  // Returns true if the calling thread's instance will flush `connection` later.
  static bool try_delay_flush(std::weak_ptr<Connection> connection);

  // Also flushes all delayed frames if the oldest has waited for `max_delay`.
  void set_max_delay(Clock::duration max_delay);
  [[nodiscard]] bool has_frames() const;

 private:
  // Acquired after the mutex of a connection.
  mutable std::mutex mutex_;
  Clock::duration max_delay_{};
  Clock::time_point first_frame_time_;
  std::vector<std::weak_ptr<Connection>> connections_;
};

}  // namespace mpp
