#pragma once

// A standby shows commits in the order of their records, and the coordinator in the order in which
// their sessions leave the process array. With a standby, the commits that it can show therefore
// hold a lock from before their record until they are visible. journal/bugs/standby_commit_order.md
// has the cost and the alternatives. C-style code.

#include "postgres/hook_calls.h"

namespace mpp {

// Takes the lock if the transaction has changed rows of a user's logged heap table. It follows the
// commits of foreign servers, which may be sessions of this one.
void order_heap_commit();

// Takes the lock for COMMIT PREPARED.
void order_prepared_commit(const Node* statement);

}  // namespace mpp
