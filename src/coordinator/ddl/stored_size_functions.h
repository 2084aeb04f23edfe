#pragma once

// A CHECK or a default from release 0.2.0, or from before the extension was installed, calls
// PostgreSQL's own size functions. It therefore differs from a new one with the same text.

#include "postgres/server.h"

struct Node;

namespace mpp {

// Called before a utility statement. If PostgreSQL will compare the expressions of a table with
// those of its parent or children, stores them with the extension's functions. C-style code.
void update_compared_size_functions(::Node* statement);

}  // namespace mpp
