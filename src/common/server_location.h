#pragma once

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <filesystem>
#include <string>
#include <system_error>

namespace mpp {

// mppctl stores describe_server_location() in this setting whenever it starts a server.
inline constexpr char kServerLocationSetting[] = "mpp.server_location";

// Returns a text that differs between `data_directory` and a copy of it, on this machine or on
// another. Throws std::system_error.
inline std::string describe_server_location(const std::filesystem::path& data_directory) {
  struct stat status;
  utsname system;
  if (stat(data_directory.c_str(), &status) != 0 || uname(&system) != 0) {
    throw std::system_error(errno, std::generic_category(), data_directory.string());
  }
  // A server cannot resolve the path of its working directory if it may not search the ancestors.
  const auto path = data_directory == "." ? std::filesystem::current_path()
                                          : std::filesystem::canonical(data_directory);
  return fmt::format("{}:{} (inode {})", system.nodename, path.string(), status.st_ino);
}

}  // namespace mpp
