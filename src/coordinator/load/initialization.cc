#include "coordinator/coordinator.h"
#include "coordinator/load/hooks.h"

namespace mpp {

void initialize_loads() {
  install_copy_hook();
  install_insert_hooks();
  install_restore_hooks();
}

}  // namespace mpp
