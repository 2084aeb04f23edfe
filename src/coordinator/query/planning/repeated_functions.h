#pragma once

// PostgreSQL inlines a stable SQL function in FROM. If a statement calls it twice, the two copies
// must select the same rows. C-style code.

#include "postgres/server.h"

extern "C" {
#include "nodes/pathnodes.h"
}

namespace mpp {

// Marks the FROM items of `statement` whose function it calls more than once.
void mark_repeated_functions(Query* statement);

// Returns whether `root` plans a part of such a function that can show the order of its input.
bool is_in_repeated_function(const PlannerInfo* root);

}  // namespace mpp
