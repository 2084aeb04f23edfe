#pragma once

namespace mpp {

// Gives the native kernels PostgreSQL's Unicode case mappings and character classes, so that both
// use the same version. Call it from _PG_init.
void share_locale_data();

}  // namespace mpp
