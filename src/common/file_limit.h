#pragma once

#include <sys/resource.h>

namespace mpp {

// Raises this process's limit of open files to the hard limit, if it can.
inline void raise_file_limit() {
  rlimit limit;
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace mpp
