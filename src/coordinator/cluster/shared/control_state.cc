#include "coordinator/cluster/shared/control_state.h"

#include <thread>

#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

namespace mpp {
namespace {

ControlState* control_state;

}  // namespace

ControlState& get_control_state() {
  // Both areas exist only on a coordinator, and this call raises the error for other servers.
  get_shared_state();
  return *control_state;
}

bool wait_for_dispatcher(absl::FunctionRef<bool()> is_done) {
  const auto deadline = std::chrono::steady_clock::now() + get_peer_timeout();
  while (!is_done()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    check_for_interrupts();
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

uint64_t request_controller_step() {
  const uint64_t request_count = ++get_control_state().request_count;
  wake_dispatcher();
  return request_count;
}

void notify_shard_controller(absl::FunctionRef<bool()> is_done) {
  ControlState& state = get_control_state();
  const uint64_t request_count = request_controller_step();
  if (wait_for_dispatcher(
          [&] { return state.handled_request_count >= request_count && is_done(); }))
    return;
  throw_error(sqlstate::kConnectionFailure,
              "the dispatcher did not apply the request within mpp.peer_timeout ({} ms)",
              get_peer_timeout().count());
}

void initialize_control_state() {
  add_shared_memory(
      "mpp control state", [] { return sizeof(ControlState); },
      [](void* memory) { control_state = new (memory) ControlState; });
}

}  // namespace mpp
