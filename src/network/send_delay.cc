#include "network/send_delay.h"

#include <utility>

#include "network/connection.h"

namespace mpp {
namespace {

thread_local SendDelay* thread_instance = nullptr;
thread_local bool is_session_scope_active = false;

}  // namespace

SendDelay::SessionScope::SessionScope(bool is_enabled) { is_session_scope_active = is_enabled; }

SendDelay::SessionScope::~SessionScope() { is_session_scope_active = false; }

bool SendDelay::SessionScope::is_active() { return is_session_scope_active; }

void SendDelay::attach_thread(SendDelay* delay) { thread_instance = delay; }

bool SendDelay::try_delay_flush(std::weak_ptr<Connection> connection) {
  SendDelay* delay = thread_instance;
  if (delay == nullptr) return false;
  const std::lock_guard lock(delay->mutex_);
  if (delay->max_delay_ == Clock::duration::zero()) return false;
  if (delay->connections_.empty()) delay->first_frame_time_ = Clock::now();
  delay->connections_.push_back(std::move(connection));
  return true;
}

void SendDelay::set_max_delay(Clock::duration max_delay) {
  std::vector<std::weak_ptr<Connection>> expired_connections;
  {
    const std::lock_guard lock(mutex_);
    max_delay_ = max_delay;
    if (connections_.empty() || Clock::now() - first_frame_time_ < max_delay) return;
    expired_connections.swap(connections_);
  }
  flush_connections(expired_connections);
}

bool SendDelay::has_frames() const {
  const std::lock_guard lock(mutex_);
  return !connections_.empty();
}

}  // namespace mpp
