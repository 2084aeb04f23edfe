#include "execution/load/file_access.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <random>

#include "execution/load/export_stamp.h"

namespace mpp {
namespace {

constexpr char kAccessAclName[] = "system.posix_acl_access";
constexpr char kDefaultAclName[] = "system.posix_acl_default";
// PostgreSQL's COPY TO creates a file with mode 0666 under the umask 022. A directory's default ACL
// replaces that umask.
constexpr mode_t kRequestedMode = 0666;
constexpr mode_t kMaskedMode = 0644;
constexpr mode_t kPrivateMode = 0600;

bool try_copy_attributes(const char* source_path, int descriptor) {
  // The temporary file may have inherited an ACL that the source lacks.
  if (fremovexattr(descriptor, kAccessAclName) != 0 && errno != ENODATA && errno != ENOTSUP)
    return false;
  std::string names(XATTR_LIST_MAX, '\0');
  const ssize_t name_bytes = listxattr(source_path, names.data(), names.size());
  if (name_bytes < 0) return errno == ENOTSUP;
  names.resize(name_bytes);
  std::string value(XATTR_SIZE_MAX, '\0');
  for (const std::string_view name : absl::StrSplit(names, '\0', absl::SkipEmpty())) {
    if (name == kExportStampName) continue;
    // A zero byte follows each name.
    const char* const terminated_name = name.data();
    const ssize_t byte_count = getxattr(source_path, terminated_name, value.data(), value.size());
    if (byte_count < 0 || fsetxattr(descriptor, terminated_name, value.data(), byte_count, 0) != 0)
      return false;
  }
  return true;
}

}  // namespace

int create_temporary_output(const std::filesystem::path& directory, bool replaces_file,
                            std::string& path) {
  std::random_device device;
  const std::string name = directory / fmt::format(".pg_mpp_copy.{:08x}{:08x}", device(), device());
  const bool has_default_acl = getxattr((directory / ".").c_str(), kDefaultAclName, nullptr, 0) > 0;
  const int descriptor = open(name.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC,
                              replaces_file ? kPrivateMode : kRequestedMode);
  if (descriptor < 0) return -1;
  path = name;
  // A file system without modes refuses this, and PostgreSQL would have no effect there either.
  if (!replaces_file && !has_default_acl) fchmod(descriptor, kMaskedMode);
  return descriptor;
}

bool try_copy_file_access(const std::filesystem::path& source_path, int descriptor) {
  // The mode comes last, so that it never applies to another group.
  struct stat status;
  return stat(source_path.c_str(), &status) == 0 &&
         fchown(descriptor, status.st_uid, status.st_gid) == 0 &&
         try_copy_attributes(source_path.c_str(), descriptor) &&
         fchmod(descriptor, status.st_mode & ACCESSPERMS) == 0;
}

}  // namespace mpp
