#pragma once

#include "postgres/server.h"

extern "C" {
#include "utils/builtins.h"
#include "utils/guc.h"
}

namespace mpp {

// Tests the running server, whose minor version may differ from that of the headers.
inline bool is_server_before_18_7() {
  static const bool is_older =
      pg_strtoint32(GetConfigOption("server_version_num", false, false)) < 180007;
  return is_older;
}

}  // namespace mpp
