#include "common/log.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <chrono>
#include <tuple>

namespace mpp {

void write_log(std::string_view message) {
  const auto now = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
  const std::string line = fmt::format("{:%F %T} UTC [{}] LOG:  {}\n", now, getpid(), message);
  std::ignore = write(STDERR_FILENO, line.data(), line.size());
}

}  // namespace mpp
