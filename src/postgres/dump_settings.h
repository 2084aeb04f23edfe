#pragma once

#include "postgres/server.h"

extern "C" {
#include "catalog/namespace.h"
#include "utils/guc.h"
}

namespace mpp {

// Recognizes the settings at the start of every dump.
inline bool has_dump_settings() {
  return !check_function_bodies && namespace_search_path[0] == '\0';
}

}  // namespace mpp
