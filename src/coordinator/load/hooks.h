#pragma once

namespace mpp {

// Called from _PG_init.
void install_copy_hook();
void install_insert_hooks();
// Must follow initialize_tables(), so that it sees a statement first.
void install_restore_hooks();

}  // namespace mpp
