#pragma once

// Precedes every source file of a sanitized build. Abseil's library is not sanitized, so its inline
// code must not use the sanitizers either: it would give hash maps another layout, and poison slots
// that the library then reuses.

#include <absl/base/config.h>

#undef ABSL_HAVE_ADDRESS_SANITIZER
#define NDEBUG_SANITIZER
