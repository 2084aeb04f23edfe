#pragma once

#include <sys/resource.h>

#include <cstddef>

namespace mpp {

// The dispatcher leaves this many descriptors to PostgreSQL, and as many to its own threads.
inline constexpr size_t kSpareFileCount = 64;

// Returns the number of the dispatcher's descriptors that sessions cannot use.
constexpr size_t get_reserved_file_count(size_t node_count) {
  return 2 * kSpareFileCount + node_count;
}

// Raises this process's limit of open files to the hard limit, if it can. Returns the new limit.
inline size_t raise_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return 0;
  limit.rlim_cur = limit.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace mpp
