// Linked into mppctl only in a build with AddressSanitizer. PostgreSQL is not built with it, so the
// servers that mppctl starts must load its runtime before any other library.

#include <cstdlib>

namespace {

[[gnu::constructor]] void export_sanitizer_environment() {
  setenv("LD_PRELOAD", MPP_SANITIZER_RUNTIME, 1);
  // PostgreSQL frees nothing at exit. The postmaster logs an abort, which fails the running test.
  setenv("ASAN_OPTIONS", "detect_leaks=0:abort_on_error=1:quarantine_size_mb=32", 1);
  setenv("UBSAN_OPTIONS", "abort_on_error=1:print_stacktrace=1", 1);
}

}  // namespace
