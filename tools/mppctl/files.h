#pragma once

#include <fmt/format.h>
#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>

namespace mppctl {

namespace fs = std::filesystem;

template <typename... Arguments>
[[noreturn]] void throw_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Throws std::system_error for errno if `result` is negative. Returns `result`.
int check_system_call(long result, std::string_view action, const fs::path& path = {});

class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(const fs::path& path, int flags, mode_t mode = 0600);
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  ~FileDescriptor();

  [[nodiscard]] int get() const { return descriptor_; }

 private:
  int descriptor_;
};

struct Account {
  uid_t user_id = 0;
  gid_t group_id = 0;
};

// Makes root's calling thread access files as `account`, if there is one, until the destructor.
class FileAccessScope {
 public:
  explicit FileAccessScope(std::optional<Account> account);
  FileAccessScope(const FileAccessScope&) = delete;
  FileAccessScope& operator=(const FileAccessScope&) = delete;
  ~FileAccessScope();
};

// `path` is for the error message.
void write_all(const FileDescriptor& file, std::string_view content, const fs::path& path);

// Returns the bytes from `offset` on, or nullopt if the file cannot be opened. For root, throws if
// the directory belongs to another user, and the entry links to a file that this user does not own.
std::optional<std::string> read_file(const fs::path& path, size_t offset = 0);

// Returns the line without its end, or "" if the file cannot be opened.
std::string read_first_line(const fs::path& path);

// Replaces the file atomically and durably, unless it already has this content and no permission
// beyond `mode`. Does not follow a symbolic link, because root writes into directories that the
// server's account owns.
void write_file(const fs::path& path, std::string_view content, mode_t mode = 0600,
                std::optional<Account> owner = std::nullopt);

// Returns an unnamed file with the content, positioned at its start.
FileDescriptor make_memory_file(std::string_view content);

// Returns false if another process holds the file's exclusive lock for longer than `timeout`.
bool try_lock_file(const FileDescriptor& file, std::chrono::seconds timeout);

// Returns when this process holds the exclusive lock of the directory. Throws after `timeout`.
FileDescriptor lock_directory(const fs::path& directory,
                              std::chrono::seconds timeout = std::chrono::hours(24));

void sync_path(const fs::path& path);

}  // namespace mppctl
