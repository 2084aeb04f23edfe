#include "coordinator/load/input_files.h"

#include <absl/cleanup/cleanup.h>
#include <dirent.h>
#include <fcntl.h>
#include <glob.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "coordinator/load/source_nodes.h"
#include "execution/load/external_stream.h"

namespace mpp {
namespace {

// The first error of the running glob(), which treats most errors as a missing match.
struct {
  int number = 0;
  std::string path;
} glob_error;

void record_glob_error(const char* path) {
  if (errno == 0 || errno == ENOENT || errno == ENOTDIR || glob_error.number != 0) return;
  glob_error = {errno, path};
}

template <int (*GetStatus)(const char*, struct stat*)>
int get_glob_status(const char* path, struct stat* status) {
  const int result = GetStatus(path, status);
  if (result != 0) record_glob_error(path);
  return result;
}

void* open_glob_directory(const char* path) {
  DIR* directory = opendir(path);
  if (directory == nullptr) record_glob_error(path);
  return directory;
}

dirent* read_glob_directory(void* directory) {
  errno = 0;
  dirent* entry = readdir(static_cast<DIR*>(directory));
  if (entry == nullptr) record_glob_error("a directory");
  return entry;
}

std::vector<std::string> list_matches(const std::string& pattern) {
  glob_t matches{.gl_closedir = [](void* directory) { closedir(static_cast<DIR*>(directory)); },
                 .gl_readdir = read_glob_directory,
                 .gl_opendir = open_glob_directory,
                 .gl_lstat = get_glob_status<lstat>,
                 .gl_stat = get_glob_status<stat>};
  const absl::Cleanup free_matches = [&] { globfree(&matches); };
  glob_error = {};
  const int result = glob(pattern.c_str(), GLOB_NOSORT | GLOB_ALTDIRFUNC, nullptr, &matches);
  if (glob_error.number != 0) {
    throw_error(sqlstate::kIoError, "could not read all directories of \"{}\": {}: {}", pattern,
                glob_error.path, std::generic_category().message(glob_error.number));
  }
  if (result == GLOB_NOMATCH)
    throw_error(get_file_sqlstate(ENOENT), "no file matches \"{}\"", pattern);
  if (result != 0) throw std::bad_alloc();
  std::vector<std::string> paths(matches.gl_pathv, matches.gl_pathv + matches.gl_pathc);
  std::ranges::sort(paths);
  return paths;
}

[[noreturn]] void throw_open_error(const std::string& path, int error_number) {
  throw_error(get_file_sqlstate(error_number), "could not open file \"{}\" for reading: {}", path,
              std::generic_category().message(error_number));
}

LocalFile inspect_file(std::string path) {
  struct stat status;
  if (access(path.c_str(), R_OK) != 0 || stat(path.c_str(), &status) != 0)
    throw_open_error(path, errno);
  if (!S_ISREG(status.st_mode))
    throw_error(get_file_sqlstate(EISDIR), "\"{}\" is not a regular file", path);
  return {std::move(path), status};
}

auto get_version(const struct stat& status) {
  return std::tuple(status.st_dev, status.st_ino, status.st_size, status.st_mtim.tv_sec,
                    status.st_mtim.tv_nsec);
}

}  // namespace

bool is_glob(const char* name) {
  return strpbrk(name, "*?[") != nullptr && access(name, F_OK) != 0;
}

std::vector<LocalFile> list_input_files(const std::string& pattern) {
  if (!is_glob(pattern.c_str())) return {inspect_file(pattern)};
  std::vector<LocalFile> files;
  run_between_replacements([&] {
    for (std::string& path : list_matches(pattern)) files.push_back(inspect_file(std::move(path)));
  });
  return files;
}

int open_input_file(const LocalFile& file) {
  // Without O_NONBLOCK, a FIFO that has replaced the file would block.
  const int descriptor = open(file.path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) throw_open_error(file.path, errno);
  struct stat status;
  if (fstat(descriptor, &status) == 0 && get_version(status) == get_version(file.status))
    return descriptor;
  close(descriptor);
  throw Error(sqlstate::kObjectNotInPrerequisiteState,
              fmt::format("file \"{}\" has changed since COPY listed its files", file.path), "",
              "Repeat the statement when no other program writes the files.");
}

}  // namespace mpp
