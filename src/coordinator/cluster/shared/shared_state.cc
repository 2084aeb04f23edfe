#include "coordinator/cluster/shared/shared_state.h"

#include <new>
#include <thread>
#include <vector>

#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "storage/ipc.h"
#include "storage/latch.h"
#include "storage/proc.h"
#include "storage/shmem.h"
}

namespace mpp {
namespace {

struct SharedMemoryArea {
  const char* name;
  size_t (*get_size)();
  void (*initialize)(void* memory);
};

std::vector<SharedMemoryArea> areas;
shmem_request_hook_type previous_request_hook;
shmem_startup_hook_type previous_startup_hook;
SharedState* shared_state;

void request_shared_memory() {
  if (previous_request_hook != nullptr) previous_request_hook();
  for (const SharedMemoryArea& area : areas) RequestAddinShmemSpace(area.get_size());
}

// Runs only in the postmaster, whose children inherit the addresses.
void create_shared_memory() {
  if (previous_startup_hook != nullptr) previous_startup_hook();
  for (const SharedMemoryArea& area : areas) {
    bool is_found = false;
    void* memory = ShmemInitStruct(area.name, area.get_size(), &is_found);
    memset(memory, 0, area.get_size());
    call_cpp([&] { area.initialize(memory); });
  }
}

}  // namespace

void NodeStatus::set_state(NodeState state, std::string_view error) {
  if (!error.empty()) {
    ++last_error_version_;
    for (size_t index = 0; index + 1 < last_error_.size(); ++index) {
      last_error_[index].store(index < error.size() ? error[index] : '\0',
                               std::memory_order_release);
    }
    ++last_error_version_;
  }
  if (state_ == NodeState::kUp && state != NodeState::kUp) {
    down_since_ = std::chrono::steady_clock::now();
    ++generation_;
  }
  state_ = state;
}

std::chrono::steady_clock::duration NodeStatus::get_downtime() const {
  return std::chrono::steady_clock::now() - down_since_.load();
}

std::string NodeStatus::get_last_error() const {
  // The attempts are bounded because the dispatcher may be paused in the middle of a write.
  for (int attempt = 0; attempt < 100; ++attempt, std::this_thread::yield()) {
    const uint32_t version = last_error_version_;
    std::string error(last_error_.begin(), last_error_.end());
    if (version % 2 == 0 && version == last_error_version_) return error.c_str();
  }
  return {};
}

SharedState& get_shared_state() {
  if (shared_state == nullptr) {
    throw Error(sqlstate::kObjectNotInPrerequisiteState, "this server is not a pg_mpp coordinator");
  }
  return *shared_state;
}

Error make_node_error(NodeIndex node_index) {
  const NodeStatus& status = get_node_status(node_index);
  const Endpoint& endpoint = get_data_nodes().at(node_index);
  const std::string reason = status.get_last_error();
  return Error(
      sqlstate::kConnectionFailure,
      fmt::format("data node \"{}\" {}: {}", get_data_nodes()[node_index].name,
                  status.get_state() == NodeState::kUp ? "was disconnected" : "is not available",
                  reason.empty() ? "the dispatcher has not connected to it" : reason),
      fmt::format("Its engine is at host \"{}\", port {}.", endpoint.host, endpoint.port),
      "The view mpp.nodes shows the state of every node.");
}

void wake_dispatcher() {
  const int process_number = get_shared_state().dispatcher_process_number;
  if (process_number >= 0) SetLatch(&GetPGProcByNumber(process_number)->procLatch);
}

uint64_t generate_random_id() {
  uint64_t id = 0;
  if (!pg_strong_random(&id, sizeof id)) {
    throw Error(sqlstate::kInternalError, "could not generate a random id");
  }
  // The result leaves room for counting up without wrapping around to zero.
  return (id >> 1) + 1;
}

void add_shared_memory(const char* name, size_t (*get_size)(), void (*initialize)(void* memory)) {
  if (areas.empty()) {
    previous_request_hook = std::exchange(shmem_request_hook, request_shared_memory);
    previous_startup_hook = std::exchange(shmem_startup_hook, create_shared_memory);
  }
  areas.push_back({name, get_size, initialize});
}

void initialize_shared_state() {
  add_shared_memory(
      "mpp cluster state", [] { return sizeof(SharedState); },
      [](void* memory) {
        shared_state = new (memory) SharedState;
        shared_state->next_session_id = generate_random_id();
      });
}

}  // namespace mpp
