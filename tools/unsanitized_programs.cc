// Linked into the extension only in a build with AddressSanitizer. The programs that a server
// starts must not inherit the LD_PRELOAD of sanitized_servers.cc: the runtime aborts dd, for one.

#include <cstdlib>

namespace {

[[gnu::constructor]] void unset_sanitizer_preload() { unsetenv("LD_PRELOAD"); }

}  // namespace
