#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace mpp {

// A directory named NAME=VALUE, which gives a column one value in all files below it.
struct PartitionValue {
  std::string name;
  // nullopt for NULL.
  std::optional<std::string> text;
};

// From the outermost directory of `path` to the innermost. Anything but a path or a URL, such as
// the command of a program, has none.
std::vector<PartitionValue> list_partition_values(std::string_view path);

}  // namespace mpp
