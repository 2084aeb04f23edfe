#include "network/silence_timer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <vector>

namespace mpp {
namespace {

constexpr double kTimeout = 5;
constexpr double kTickInterval = kTimeout / SilenceTimer::kTicksPerTimeout;

// Returns the time of the tick at which a silence from time 0 on expires.
double find_expiry_time(const std::function<int(double time)>& count_retransmissions) {
  SilenceTimer timer;
  while (!timer.is_expired())
    timer.add_tick(count_retransmissions((timer.get_tick_count() + 1) * kTickInterval));
  return timer.get_tick_count() * kTickInterval;
}

std::vector<double> list_retransmission_times(double send_time, double max_interval) {
  std::vector<double> times;
  for (double interval = 0.2; times.size() < 30; interval = std::min(2 * interval, max_interval))
    times.push_back(send_time += interval);
  return times;
}

int count_times_before(const std::vector<double>& times, double time) {
  return static_cast<int>(std::ranges::lower_bound(times, time) - times.begin());
}

TEST(SilenceTimerTest, PausedProcessExpiresWithoutWaitingForRetransmissions) {
  const double time = find_expiry_time([](double) { return 0; });
  EXPECT_GT(time, kTimeout);
  EXPECT_LE(time, kTimeout + 2 * kTickInterval);
}

TEST(SilenceTimerTest, LostMachineExpiresAfterTheNextRetransmission) {
  for (const double max_interval : {1.0, 120.0}) {
    const std::vector<double> times = list_retransmission_times(0.3, max_interval);
    EXPECT_LT(find_expiry_time([&](double time) { return count_times_before(times, time); }), 7.3);
  }
}

TEST(SilenceTimerTest, PacketLossBelowTheTimeoutNeverExpires) {
  for (const double max_interval : {1.0, 120.0}) {
    for (int start_step = 0; start_step <= 6; ++start_step) {
      for (int duration_step = 1; duration_step < 50; ++duration_step) {
        const double start_time = 0.1 * start_step;
        const double end_time = start_time + 0.1 * duration_step;
        const auto own_times = list_retransmission_times(start_time, max_interval);
        const auto peer_times = list_retransmission_times(start_time + 0.3, max_interval);
        const double acknowledgement_time = *std::ranges::lower_bound(own_times, end_time);
        const double expiry_time = find_expiry_time([&](double time) {
          return time > acknowledgement_time + 0.05 ? 0 : count_times_before(own_times, time);
        });
        EXPECT_GT(expiry_time, *std::ranges::lower_bound(peer_times, end_time))
            << "max_interval=" << max_interval << " fault=" << start_time << ".." << end_time;
      }
    }
  }
}

}  // namespace
}  // namespace mpp
