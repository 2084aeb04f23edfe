#include "mppctl/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <sstream>
#include <system_error>

namespace mppctl {

// Older kernel headers lack the number.
#if !defined(SYS_memfd_create) && defined(__x86_64__)
#define SYS_memfd_create 319
#endif

void write_all(const FileDescriptor& file, std::string_view content, const fs::path& path) {
  while (!content.empty()) {
    content.remove_prefix(
        check_system_call(write(file.get(), content.data(), content.size()), "write", path));
  }
}

int check_system_call(long result, std::string_view action, const fs::path& path) {
  if (result >= 0) return static_cast<int>(result);
  const int error_number = errno;
  throw std::system_error(error_number, std::generic_category(),
                          path.empty() ? fmt::format("could not {}", action)
                                       : fmt::format("could not {} \"{}\"", action, path.string()));
}

FileDescriptor::FileDescriptor(const fs::path& path, int flags, mode_t mode)
    : descriptor_(check_system_call(open(path.c_str(), flags | O_CLOEXEC, mode), "open", path)) {}

FileDescriptor::~FileDescriptor() {
  if (descriptor_ >= 0) close(descriptor_);
}

std::optional<std::string> read_file(const fs::path& path, size_t offset) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return std::nullopt;
  if (offset > 0) file.seekg(static_cast<std::streamoff>(offset));
  std::ostringstream content;
  content << file.rdbuf();
  return std::move(content).str();
}

std::string read_first_line(const fs::path& path) {
  const std::string content = read_file(path).value_or("");
  return content.substr(0, content.find('\n'));
}

void write_file(const fs::path& path, std::string_view content, mode_t mode,
                std::optional<Account> owner) {
  if (read_file(path) == content) return;
  const fs::path temporary_path = path.string() + ".tmp";
  fs::remove(temporary_path);
  const FileDescriptor file(temporary_path, O_WRONLY | O_CREAT | O_EXCL);
  write_all(file, content, temporary_path);
  check_system_call(fchmod(file.get(), mode), "change the mode of", temporary_path);
  if (owner) {
    check_system_call(fchown(file.get(), owner->user_id, owner->group_id), "change the owner of",
                      temporary_path);
  }
  check_system_call(fsync(file.get()), "sync", temporary_path);
  fs::rename(temporary_path, path);
  sync_path(path.parent_path());
}

FileDescriptor make_memory_file(std::string_view content) {
  constexpr unsigned kCloseOnExec = 1;
  FileDescriptor file(
      check_system_call(syscall(SYS_memfd_create, "mppctl", kCloseOnExec), "create a memory file"));
  write_all(file, content, "memory file");
  lseek(file.get(), 0, SEEK_SET);
  return file;
}

FileDescriptor lock_directory(const fs::path& directory) {
  FileDescriptor file(directory / "lock", O_RDWR | O_CREAT);
  check_system_call(flock(file.get(), LOCK_EX), "lock", directory);
  return file;
}

void sync_path(const fs::path& path) {
  check_system_call(fsync(FileDescriptor(path, O_RDONLY).get()), "sync", path);
}

}  // namespace mppctl
