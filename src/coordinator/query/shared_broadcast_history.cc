#include "coordinator/query/shared_broadcast_history.h"

#include <new>

#include "coordinator/cluster/shared/shared_state.h"

namespace mpp {
namespace {

BroadcastHistory* history;

}  // namespace

BroadcastHistory& get_broadcast_history() { return *history; }

void initialize_broadcast_history() {
  add_shared_memory(
      "mpp broadcast history", [] { return sizeof(BroadcastHistory); },
      [](void* memory) { history = new (memory) BroadcastHistory; });
}

}  // namespace mpp
