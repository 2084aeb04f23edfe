#pragma once

#include <optional>

namespace mpp {

// Decides when a silent connection is closed. A fault that is shorter than the timeout must not
// close it, although the silence outlasts a packet loss until both ends have retransmitted. The
// owner replaces the timer by a new one whenever it receives bytes.
class SilenceTimer {
 public:
  static constexpr int kTicksPerTimeout = 16;
  // So many consecutive retransmissions show that the link is losing all packets.
  static constexpr int kMinLossCount = 2;

  // `retransmission_count` is that of Connection::count_retransmissions().
  void add_tick(int retransmission_count);
  [[nodiscard]] int get_tick_count() const { return tick_count_; }
  [[nodiscard]] bool is_expired() const { return is_expired_; }

 private:
  int tick_count_ = 0;
  bool has_lost_packets_ = false;
  // The retransmission count when the timeout passed.
  std::optional<int> count_at_timeout_;
  // A retransmission has been sent after the timeout.
  bool has_retried_ = false;
  bool is_expired_ = false;
};

}  // namespace mpp
