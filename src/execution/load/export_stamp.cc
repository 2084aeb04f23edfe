#include "execution/load/export_stamp.h"

#include <sys/stat.h>
#include <sys/xattr.h>

#include <array>
#include <string>

#include "common/serialization.h"

namespace mpp {
namespace {

// The attribute survives when another program overwrites the file.
std::string encode_attribute(int descriptor, const ExportStamp& stamp) {
  struct stat status{};
  fstat(descriptor, &status);
  const std::array<int64_t, 3> version{status.st_size, status.st_mtim.tv_sec,
                                       status.st_mtim.tv_nsec};
  return serialize(stamp) + serialize(version);
}

}  // namespace

void write_export_stamp(int descriptor, const ExportStamp& stamp) {
  const std::string value = encode_attribute(descriptor, stamp);
  fsetxattr(descriptor, kExportStampName, value.data(), value.size(), 0);
}

std::optional<ExportStamp> read_export_stamp(int descriptor) {
  std::string value = encode_attribute(descriptor, {});
  if (fgetxattr(descriptor, kExportStampName, value.data(), value.size()) != std::ssize(value))
    return std::nullopt;
  const auto stamp = deserialize<ExportStamp>(value.substr(0, serialize(ExportStamp{}).size()));
  return value == encode_attribute(descriptor, stamp) ? std::optional(stamp) : std::nullopt;
}

}  // namespace mpp
