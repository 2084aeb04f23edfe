#pragma once

namespace mpp {

// Called from _PG_init.
void install_copy_hook();
void install_insert_hooks();

}  // namespace mpp
