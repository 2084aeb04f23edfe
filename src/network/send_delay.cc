#include "network/send_delay.h"

#include <utility>

namespace mpp {
namespace {

thread_local SendDelay* thread_instance = nullptr;

}  // namespace

SendDelay::Scope::Scope(SendDelay* delay) { thread_instance = delay; }

SendDelay::Scope::~Scope() { thread_instance = nullptr; }

bool SendDelay::try_delay_flush(std::weak_ptr<Connection> connection) {
  SendDelay* delay = thread_instance;
  if (delay == nullptr) return false;
  const MutexLock lock(delay->mutex_);
  if (delay->max_delay_ == Clock::duration::zero()) return false;
  if (delay->connections_.empty()) delay->first_frame_time_ = Clock::now();
  delay->connections_.push_back(std::move(connection));
  return true;
}

SendDelay::Connections SendDelay::set_max_delay(Clock::duration max_delay) {
  const MutexLock lock(mutex_);
  max_delay_ = max_delay;
  if (connections_.empty() || Clock::now() - first_frame_time_ < max_delay) return {};
  return std::exchange(connections_, {});
}

}  // namespace mpp
