#include "mppctl/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <system_error>
#include <thread>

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

FileAccessScope::FileAccessScope(std::optional<Account> account) {
  if (!account) return;
  setfsgid(account->group_id);
  setfsuid(account->user_id);
}

FileAccessScope::~FileAccessScope() {
  setfsuid(geteuid());
  setfsgid(getegid());
}

namespace {

// The owner of a directory could otherwise make root read any file for it. Returns a negative
// descriptor if the file cannot be opened.
FileDescriptor open_for_reading(const fs::path& path) {
  constexpr int kFlags = O_RDONLY | O_CLOEXEC;
  struct stat directory;
  if (geteuid() != 0 || stat(fs::absolute(path).parent_path().c_str(), &directory) != 0 ||
      directory.st_uid == 0) {
    return FileDescriptor(open(path.c_str(), kFlags));
  }
  const int descriptor = open(path.c_str(), kFlags | O_NONBLOCK | O_NOFOLLOW);
  const bool is_link = descriptor < 0 && errno == ELOOP;
  FileDescriptor file(is_link ? open(path.c_str(), kFlags | O_NONBLOCK) : descriptor);
  if (struct stat status; file.get() >= 0 && fstat(file.get(), &status) == 0 &&
                          (is_link || status.st_nlink > 1) && status.st_uid != directory.st_uid) {
    throw_error("\"{}\" is a link to a file of another user than the owner of its directory",
                path.string());
  }
  return file;
}

}  // namespace

std::optional<std::string> read_file(const fs::path& path, size_t offset) {
  const FileDescriptor file = open_for_reading(path);
  if (file.get() < 0) return std::nullopt;
  if (offset > 0) lseek(file.get(), static_cast<off_t>(offset), SEEK_SET);
  std::string content;
  char buffer[16384];
  for (ssize_t count = 0; (count = read(file.get(), buffer, sizeof buffer)) > 0;)
    content.append(buffer, count);
  return content;
}

std::string read_first_line(const fs::path& path) {
  const std::string content = read_file(path).value_or("");
  return content.substr(0, content.find('\n'));
}

void write_file(const fs::path& path, std::string_view content, mode_t mode,
                std::optional<Account> owner) {
  if (struct stat status; stat(path.c_str(), &status) == 0 &&
                          (status.st_mode & ACCESSPERMS & ~mode) == 0 &&
                          read_file(path) == content) {
    return;
  }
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

bool try_lock_file(const FileDescriptor& file, std::chrono::seconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) check_system_call(-1, "lock a file");
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

FileDescriptor lock_directory(const fs::path& directory, std::chrono::seconds timeout) {
  FileDescriptor file(directory / "lock", O_RDWR | O_CREAT);
  if (!try_lock_file(file, timeout)) {
    throw_error("another mppctl command has kept \"{}\" locked for {} s", directory.string(),
                timeout.count());
  }
  return file;
}

void sync_path(const fs::path& path) {
  check_system_call(fsync(FileDescriptor(path, O_RDONLY).get()), "sync", path);
}

}  // namespace mppctl
