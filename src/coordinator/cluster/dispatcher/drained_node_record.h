#pragma once

#include <optional>
#include <set>

#include "common/types.h"

namespace mpp {

// Stores which drained nodes still run. A resize can put such a node into use again, so a copy of
// this disk must await it. One that has stopped may be gone for good, and must block no restart.
class DrainedNodeRecord {
 public:
  // These are for the dispatcher's main thread, outside a transaction. They throw Error or
  // PostgresError.
  void run_step();
  // For an orderly shutdown, after which the operator may stop the nodes unnoticed.
  void clear_nodes();

 private:
  void store_nodes(std::set<NodeIndex> nodes);

  std::optional<std::set<NodeIndex>> stored_nodes_;
};

}  // namespace mpp
