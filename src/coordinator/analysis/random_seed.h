#pragma once

// Once a session has had a seed, its client can observe the number and the order of the calls of
// random(). Neither a rollback nor RESET discards the generator's state. C-style code.

namespace mpp {

// Also invalidates the cached plans, which may draw their values on the data nodes.
void record_random_seed();
bool is_random_seed_set();

// Makes each assignment of the setting `seed` call record_random_seed(). Called once.
void initialize_seed_tracking();

}  // namespace mpp
