#pragma once

#include <fmt/format.h>
#include <sys/types.h>

#include <fstream>
#include <string>

namespace mpp {

// Returns the state letter of /proc/PID/stat, or 0 if the process does not exist.
inline char read_process_state(pid_t pid) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  // The state follows the process's name, which is in parentheses.
  const size_t position = line.rfind(") ");
  return position == std::string::npos ? '\0' : line[position + 2];
}

}  // namespace mpp
