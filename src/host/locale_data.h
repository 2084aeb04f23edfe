#pragma once

namespace mpp {

// Gives the native kernels the host's time zone directory and Unicode case mappings, so that both
// use the same versions. Call it from _PG_init.
void share_locale_data();

}  // namespace mpp
