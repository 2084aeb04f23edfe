#include "mppctl/runtime.h"

#include <absl/strings/str_split.h>

#include <functional>
#include <map>

#include "mppctl/process.h"

namespace mppctl {
namespace {

// Holds the prefix that is compiled into the programs of a copy.
constexpr char kPrefixFile[] = "share/mpp_runtime_prefix";
constexpr char kTimeZoneDirectory[] = "share/zoneinfo";
constexpr char kServerProgram[] = "bin/postgres";
constexpr char kModule[] = "lib/pg_mpp.so";
constexpr char kArrowModule[] = "lib/pg_mpp_arrow.so";
constexpr char kCacheDirectory[] = "/var/cache/pg_mpp";
constexpr auto kExecutableMode = static_cast<fs::perms>(0755);
constexpr auto kDataMode = static_cast<fs::perms>(0644);
constexpr const char* kSharedFiles[] = {"extension",
                                        "information_schema.sql",
                                        "pg_hba.conf.sample",
                                        "pg_ident.conf.sample",
                                        "postgres.bki",
                                        "postgresql.conf.sample",
                                        "snowball_create.sql",
                                        "sql_features.txt",
                                        "system_constraints.sql",
                                        "system_functions.sql",
                                        "system_views.sql",
                                        "timezonesets",
                                        "tsearch_data",
                                        "zoneinfo"};

// Source paths by their path relative to the prefix.
using FileList = std::map<fs::path, fs::path>;

void add_tree(const fs::path& prefix, const fs::path& relative_path, FileList& files) {
  const fs::path source = prefix / relative_path;
  if (fs::is_regular_file(source)) files[relative_path] = source;
  if (!fs::is_directory(source)) return;
  for (const auto& entry : fs::directory_iterator(source)) {
    add_tree(prefix, relative_path / entry.path().filename(), files);
  }
}

// Adds the shared libraries that `files` load from the server's prefix. The system supplies glibc.
void add_libraries(const fs::path& server_prefix, FileList& files) {
  Command command{.arguments = {"/usr/bin/env", "ldd"}};
  for (const auto& [relative_path, source] : files) command.arguments.push_back(source);
  const CommandResult result = run_command(command);
  if (!result.is_success) throw_error("could not list the shared libraries:\n{}", result.output);
  for (const std::string_view line : absl::StrSplit(result.output, '\n')) {
    if (!line.starts_with('\t')) continue;
    add_tree(server_prefix, "lib" / fs::path(line.substr(1, line.find(' ') - 1)).filename(), files);
  }
}

FileList list_runtime_files(const Runtime& runtime) {
  FileList files;
  for (const std::string_view program : absl::StrSplit(MPP_SERVER_PROGRAMS, ' ')) {
    add_tree(runtime.server_prefix, fs::path("bin") / program, files);
  }
  for (const auto& entry : fs::directory_iterator(runtime.server_prefix / "lib")) {
    const std::string name = entry.path().filename();
    const bool is_module = name == "libpqwalreceiver.so" ||
                           (name.ends_with(".so") && !name.starts_with("lib") &&
                            !name.starts_with("llvmjit") && name.find("LLVM") == name.npos);
    if (is_module && !entry.is_symlink()) files[fs::path("lib") / name] = entry.path();
  }
  add_tree(runtime.extension_prefix, "bin/mppctl", files);
  add_tree(runtime.extension_prefix, kModule, files);
  add_tree(runtime.extension_prefix, kArrowModule, files);
  add_libraries(runtime.server_prefix, files);
  for (const char* name : kSharedFiles) {
    add_tree(runtime.server_prefix, fs::path("share") / name, files);
  }
  add_tree(runtime.extension_prefix, "share/extension", files);
  return files;
}

// Returns the prefix that conda wrote into the server, or "" for a server from elsewhere.
std::string find_compiled_prefix(const Runtime& runtime) {
  if (!fs::exists(runtime.server_prefix / kTimeZoneDirectory)) return "";
  const std::string executable = read_file(runtime.server_prefix / kServerProgram).value();
  const std::string suffix = fmt::format("/{}{}", kTimeZoneDirectory, '\0');
  for (size_t end = executable.find(suffix); end != executable.npos;
       end = executable.find(suffix, end + 1)) {
    const size_t begin = executable.rfind('\0', end) + 1;
    if (executable[begin] == '/') return executable.substr(begin, end - begin);
  }
  return "";
}

// conda's programs hold the absolute paths of their modules, shared files and time zones. Each such
// string is followed by spare zero bytes so that its prefix can be replaced.
std::string replace_prefix(std::string executable, const std::string& old_prefix,
                           const std::string& new_prefix) {
  const std::string pattern = fmt::format("{}{}/", '\0', old_prefix);
  for (size_t offset = executable.find(pattern); offset != executable.npos;
       offset = executable.find(pattern, offset + 1)) {
    const size_t begin = offset + 1;
    const size_t end = executable.find('\0', begin);
    const size_t capacity = executable.find_first_not_of('\0', end) - begin;
    std::string path = new_prefix + (executable.c_str() + begin + old_prefix.size());
    if (path.size() >= capacity) {
      throw_error("the path \"{}\" is longer than the {} bytes that the server has room for", path,
                  capacity - 1);
    }
    path.resize(capacity);
    executable.replace(begin, capacity, path);
  }
  return executable;
}

void create_public_directories(const fs::path& directory) {
  if (fs::exists(directory)) return;
  create_public_directories(directory.parent_path());
  fs::create_directory(directory);
  fs::permissions(directory, kExecutableMode);
}

}  // namespace

Runtime find_runtime() {
  const fs::path prefix = fs::canonical("/proc/self/exe").parent_path().parent_path();
  if (!fs::exists(prefix / kServerProgram)) {
    throw_error("the server \"{}\" does not exist", (prefix / kServerProgram).string());
  }
  return {fs::canonical(prefix / kServerProgram).parent_path().parent_path(), prefix};
}

void copy_runtime(const Runtime& source, const fs::path& prefix) {
  create_public_directories(prefix / "share");
  // These are slow, and all clusters of one installation share the lock.
  const std::string compiled_prefix = find_compiled_prefix(source);
  const FileList files = list_runtime_files(source);
  const FileDescriptor lock = lock_directory(prefix);
  const bool has_same_prefix = read_file(prefix / kPrefixFile) == prefix.native();
  for (const auto& [relative_path, source_path] : files) {
    const fs::path target = prefix / relative_path;
    create_public_directories(target.parent_path());
    const auto modification_time = fs::last_write_time(source_path);
    if (has_same_prefix && fs::exists(target) && fs::last_write_time(target) == modification_time &&
        fs::file_size(target) == fs::file_size(source_path)) {
      continue;
    }
    const fs::path temporary_path = target.string() + ".tmp";
    const bool is_server_program = *relative_path.begin() == "bin" && target.filename() != "mppctl";
    if (is_server_program && !compiled_prefix.empty()) {
      write_file(temporary_path,
                 replace_prefix(read_file(source_path).value(), compiled_prefix, prefix));
    } else {
      fs::copy_file(source_path, temporary_path, fs::copy_options::overwrite_existing);
    }
    fs::permissions(temporary_path,
                    *relative_path.begin() == "share" ? kDataMode : kExecutableMode);
    fs::last_write_time(temporary_path, modification_time);
    fs::rename(temporary_path, target);
  }
  if (!has_same_prefix) write_file(prefix / kPrefixFile, prefix.native(), 0644);
}

Runtime prepare_runtime(std::optional<Account> account, const fs::path& cluster_directory) {
  const Runtime runtime = find_runtime();
  const std::string source_prefix = runtime.extension_prefix;
  const bool has_moved =
      read_file(runtime.extension_prefix / kPrefixFile).value_or(source_prefix) != source_prefix;
  std::vector<fs::path> paths = {runtime.server_prefix / kServerProgram};
  if (runtime.extension_prefix != runtime.server_prefix) {
    paths.push_back(runtime.extension_prefix / kModule);
    paths.push_back(runtime.extension_prefix / "share/extension/pg_mpp.control");
  }
  if (!has_moved && (!account || can_read_paths(account, paths))) return runtime;
  const fs::path prefix = account
                              ? fs::path(kCacheDirectory) /
                                    fmt::format("{:016x}", std::hash<std::string>{}(source_prefix))
                              : cluster_directory / "runtime";
  copy_runtime(runtime, prefix);
  return {prefix, prefix};
}

}  // namespace mppctl
