#pragma once

// Include this header after all standard and library headers, and before any other PostgreSQL
// header. Wrap those in `extern "C"`.

#include <fmt/format.h>

extern "C" {
#include "postgres.h"

#include "fmgr.h"
#include "miscadmin.h"
}

// port.h and c.h define these names as macros, which breaks C++ library headers.
#undef printf
#undef fprintf
#undef sprintf
#undef snprintf
#undef vprintf
#undef vfprintf
#undef vsprintf
#undef vsnprintf
#undef strerror
#undef strerror_r
#undef qsort
#undef gettext
#undef dgettext
#undef ngettext
#undef dngettext
