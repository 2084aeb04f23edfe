#include "coordinator/cluster/shared/read_routing.h"

#include <new>

#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/settings.h"

namespace mpp {
namespace {

ReadRouting* read_routing;

}  // namespace

ReadRouting& get_read_routing() { return *read_routing; }

void initialize_read_routing() {
  add_shared_memory(
      "mpp read routing", [] { return sizeof(ReadRouting); },
      [](void* memory) {
        read_routing = new (memory) ReadRouting;
        read_routing->node_thread_count = get_executor_thread_count();
        read_routing->node_memory_bytes = get_memory_limit_bytes();
      });
}

}  // namespace mpp
