#pragma once

// Keeps a subscription from stalling on something that distributed tables cannot do.

struct Node;

namespace mpp {

// Raises an error if `statement` enables two_phase for a subscription in a database with
// distributed tables, whose writes cannot be prepared. C-style code.
void check_subscription_options(::Node* statement);

// A subscription with two_phase may be older than the first distributed table. The first function
// precedes `statement`, and the second raises an error if the statement has added a distributed
// table to those that such subscriptions write. C-style code.
int count_two_phase_tables(::Node* statement);
void refuse_new_two_phase_tables(::Node* statement, int previous_count);

// Makes subscriptions apply streamed transactions in the leader. A parallel worker can hold the
// lock of a table with a checked index while it waits for the leader, which deadlocks on every
// attempt. Called from _PG_init.
void disable_parallel_apply();

}  // namespace mpp
