#include "execution/load/external_stream.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <span>
#include <system_error>

#include "common/error.h"
#include "common/small_file.h"
#include "execution/load/export_stamp.h"
#include "execution/load/file_access.h"

namespace mpp {
namespace {

constexpr int kStopCheckIntervalMs = 20;
constexpr std::string_view kWithdrawnPrefix = ".pg_mpp_previous.";
constexpr int kPipeBytes = 1 << 20;
constexpr size_t kCopyBytes = size_t{64} << 20;
// The engine may exit without running a destructor, which must not look like the end of the
// program's input. A watchdog in the program's process group therefore keeps the engine's end of
// the data pipe open, and kills the group unless it reads a line from the engine. It is not
// a child of the program, which may wait for all of those.
constexpr int kWatchdogInput = 3;
constexpr int kWatchdogDataPipe = 4;
constexpr char kWatchdogScript[] =
    R"(({ read -r line <&3 || kill -s KILL 0; } </dev/null >/dev/null &); exec /bin/sh -c "$1" sh 3<&- 4<&-)";
constexpr std::string_view kExternalRoutineException = "38000";
constexpr char kExportIdHint[] = "Put {export_id} in the name of the program's output.";

void flush_parent_directory(const std::filesystem::path& path) {
  // As in PostgreSQL, a directory that cannot be opened is not flushed.
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  if (access(directory.c_str(), R_OK) == 0) flush_path(directory);
}

// The export is complete even if this fails. An empty directory may be another node's new one.
void remove_withdrawn_file(const std::filesystem::path& path) {
  if (unlink(path.c_str()) == 0) rmdir(path.parent_path().c_str());
}

// Removes the versions of `final_path` that failed exports have left.
void remove_earlier_withdrawn_files(const std::filesystem::path& final_path) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(absolute(final_path).parent_path(), error), end;
       entry != end; entry.increment(error)) {
    struct stat status;
    if (entry->path().filename().native().starts_with(kWithdrawnPrefix) &&
        lstat(entry->path().c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
        status.st_uid == geteuid()) {
      remove_withdrawn_file(entry->path() / final_path.filename());
    }
  }
}

// Returns one of `paths` that exists, or a file that adds an extension to one, as gzip does.
std::optional<std::string> find_existing_output(std::span<const std::string> paths) {
  for (const std::string& path : paths) {
    std::error_code error;
    if (std::filesystem::exists(path, error)) return path;
    const std::filesystem::path name = path;
    const std::string prefix = name.filename().native() + '.';
    for (std::filesystem::directory_iterator entry(name.parent_path(), error), end; entry != end;
         entry.increment(error)) {
      if (entry->path().filename().native().starts_with(prefix)) return entry->path();
    }
  }
  return std::nullopt;
}

}  // namespace

Error make_input_count_error(std::string_view input_name, uint32_t node_count) {
  return Error(sqlstate::kObjectNotInPrerequisiteState,
               fmt::format("COPY with ON_NODES from {} needs the option INPUT_COUNT", input_name),
               "The cluster may have had more data nodes, whose inputs would be omitted.",
               fmt::format("If there are exactly {0} inputs, add INPUT_COUNT {0}. Otherwise load "
                           "each input without ON_NODES.",
                           node_count));
}

ExternalStream::ExternalStream(const CopySource& source, const std::atomic<bool>& is_stopped)
    : source_(source), is_stopped_(is_stopped) {
  if (source.store_access) object_.emplace(source, [this] { check_is_running(); });
}

ExternalStream::~ExternalStream() {
  // The program dies before its pipe is closed, so that it never sees the end of a partial output.
  if (pid_ != 0) {
    kill(-pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }
  if (watchdog_descriptor_ >= 0) close(watchdog_descriptor_);
  if (descriptor_ >= 0) close(descriptor_);
  if (!temporary_path_.empty()) unlink(temporary_path_.c_str());
  if (!is_committed_) restore_previous_file();
}

uint64_t ExternalStream::open_input() {
  if (object_) {
    object_reader_ = object_->open_input();
    return 0;
  }
  if (source_.is_program) {
    start_program(STDOUT_FILENO);
    return 0;
  }
  check_no_surplus_file();
  descriptor_ = open(source_.text.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (descriptor_ < 0) throw_stream_error("open", errno);
  const ExportStamp stamp = read_export_stamp(descriptor_).value_or(ExportStamp{});
  if (source_.requires_stamp && stamp.file_count == 0)
    throw make_input_count_error(fmt::format("file \"{}\"", source_.text), source_.source_count);
  if (stamp.file_count > source_.source_count) {
    throw Error(
        sqlstate::kObjectNotInPrerequisiteState,
        fmt::format("file \"{}\" on data node \"{}\" is one of {} exported files, but "
                    "the statement reads only {}",
                    source_.text, source_.node_name, stamp.file_count, source_.source_count),
        "", "If every node can open the files, use PARTS. Otherwise load each without ON_NODES.");
  }
  return stamp.export_id;
}

std::unique_ptr<FileReader> ExternalStream::release_reader() {
  if (object_) return std::move(object_reader_);
  return adopt_local_file(std::exchange(descriptor_, -1), source_.text);
}

size_t ExternalStream::read_bytes(char* buffer, size_t capacity) {
  if (object_) return object_reader_->read_bytes(buffer, capacity);
  while (true) {
    wait_for_event(POLLIN);
    const ssize_t byte_count = read(descriptor_, buffer, capacity);
    if (byte_count >= 0) return byte_count;
    if (errno != EAGAIN) throw_stream_error("read", errno);
  }
}

void ExternalStream::finish_input() {
  if (pid_ == 0) return;
  // Output after the end marker makes the program exit with SIGPIPE, which is no failure.
  char byte = 0;
  wait_for_program(read_bytes(&byte, 1) > 0 ? 128 + SIGPIPE : 0);
}

void ExternalStream::check_output_names() {
  if (object_) return object_->check_output_names();
  check_no_surplus_file();
  if (const std::optional<std::string> path = find_existing_output(source_.output_paths)) {
    throw Error(sqlstate::kObjectNotInPrerequisiteState,
                fmt::format("output \"{}\" of the program already exists on data node \"{}\"",
                            *path, source_.node_name),
                "If one program failed, the outputs would mix the rows of two exports.",
                kExportIdHint);
  }
}

// A path of another file system, such as HDFS, passes check_output_names() even if it exists there.
void ExternalStream::check_program_has_written_output() const {
  if (source_.output_paths.empty() || find_existing_output(source_.output_paths)) return;
  throw Error(sqlstate::kObjectNotInPrerequisiteState,
              fmt::format("the program has not created file \"{}\" on data node \"{}\"",
                          source_.output_paths.back(), source_.node_name),
              "Without {export_id}, a program must write a new local file.", kExportIdHint);
}

// Opening an existing file checks its permissions, and does not change it.
void ExternalStream::open_existing_output() {
  while (true) {
    descriptor_ = open(source_.text.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC);
    const int error_number = errno;
    if (descriptor_ >= 0 || error_number == ENOENT) return;
    // A blocking open() of a FIFO without a reader could not be cancelled.
    if (std::error_code error;
        error_number != ENXIO || !std::filesystem::is_fifo(source_.text, error))
      throw_stream_error("open", error_number);
    poll(nullptr, 0, kStopCheckIntervalMs);
    // If a cancelled export opened the FIFO, the next export's reader would get an end of file.
    check_is_running();
  }
}

void ExternalStream::open_output() {
  if (source_.is_program) return start_program(STDIN_FILENO);
  if (object_) return object_->open_output();
  open_existing_output();
  const bool replaces_file = descriptor_ >= 0;
  if (replaces_file) {
    struct stat status;
    if (fstat(descriptor_, &status) != 0) throw_stream_error("open", errno);
    if (!S_ISREG(status.st_mode)) return;
    close(std::exchange(descriptor_, -1));
  }
  // The rename must replace the target of a symbolic link, even a missing one, and not the link.
  std::error_code error;
  std::filesystem::path path = source_.text;
  while (is_symlink(path, error)) {
    check_is_running();
    path = path.parent_path() / read_symlink(path, error);
    if (error) throw_stream_error("open", error.value());
  }
  descriptor_ = create_temporary_output(path.parent_path(), replaces_file, temporary_path_);
  if (descriptor_ < 0) throw_stream_error("open", errno);
  final_path_ = path;
}

void ExternalStream::write_bytes(std::string_view bytes) {
  if (object_) return object_->get_writer().write_bytes(bytes);
  while (!bytes.empty()) {
    wait_for_event(POLLOUT);
    const ssize_t byte_count = write(descriptor_, bytes.data(), bytes.size());
    if (byte_count >= 0) {
      bytes.remove_prefix(byte_count);
    } else if (const int error_number = errno; error_number != EAGAIN) {
      // The program's exit code says more than EPIPE.
      if (pid_ != 0 && error_number == EPIPE) wait_for_program();
      throw_stream_error("write to", error_number);
    }
  }
}

void ExternalStream::flush_output() {
  if (object_) return object_->get_writer().flush_parts();
  if (temporary_path_.empty()) return;
  if (fsync(descriptor_) != 0) throw_stream_error("write to", errno);
  // A network file system sets the modification time only when it flushes.
  write_export_stamp(descriptor_, {source_.statement_id, source_.source_count});
  if (fsync(descriptor_) != 0) throw_stream_error("write to", errno);
}

void ExternalStream::withdraw_previous_file() {
  if (temporary_path_.empty()) return;
  // The predictable failures of publish_output() must occur while all nodes can still go back.
  if (access(temporary_path_.c_str(), F_OK) != 0) throw_stream_error("replace", errno);
  struct stat status;
  if (lstat(final_path_.c_str(), &status) != 0) {
    if (errno != ENOENT) throw_stream_error("replace", errno);
    return;
  }
  if (S_ISDIR(status.st_mode)) throw_stream_error("replace", EISDIR);
  must_overwrite_ = S_ISREG(status.st_mode) && !try_copy_file_access(final_path_, descriptor_);
  if (must_overwrite_) {
    if (access(final_path_.c_str(), W_OK) != 0) throw_stream_error("replace", errno);
  } else if (fsync(descriptor_) != 0) {
    throw_stream_error("write to", errno);
  }
  std::string directory = final_path_.parent_path() / fmt::format("{}XXXXXX", kWithdrawnPrefix);
  if (mkdtemp(directory.data()) == nullptr) throw_stream_error("replace", errno);
  std::filesystem::path path = directory / final_path_.filename();
  if (rename(final_path_.c_str(), path.c_str()) != 0) {
    const int error_number = errno;
    rmdir(directory.c_str());
    throw_stream_error("replace", error_number);
  }
  previous_path_ = std::move(path);
  flush_parent_directory(previous_path_);
  flush_parent_directory(final_path_);
}

// Only the previous inode has the access rights, so it gets the new bytes, as in PostgreSQL. It
// first leaves its directory, where a partial file would pass for the previous export.
void ExternalStream::overwrite_previous_file() {
  const std::string complete_path = std::exchange(temporary_path_, temporary_path_ + ".partial");
  const int source = descriptor_;
  const absl::Cleanup close_source = [&] { close(source); };
  descriptor_ = open(previous_path_.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC);
  if (descriptor_ < 0 || rename(previous_path_.c_str(), temporary_path_.c_str()) != 0)
    throw_stream_error("replace", errno);
  rmdir(std::exchange(previous_path_, {}).parent_path().c_str());
  if (ftruncate(descriptor_, 0) != 0) throw_stream_error("write to", errno);
  off_t offset = 0;
  while (const ssize_t byte_count = sendfile(descriptor_, source, &offset, kCopyBytes)) {
    if (byte_count < 0) throw_stream_error("write to", errno);
  }
  flush_output();
  unlink(complete_path.c_str());
}

void ExternalStream::publish_output() {
  if (object_) return object_->get_writer().publish_object();
  if (pid_ != 0) {
    wait_for_program();
    check_program_has_written_output();
  }
  if (temporary_path_.empty()) return;
  if (must_overwrite_) overwrite_previous_file();
  if (rename(temporary_path_.c_str(), final_path_.c_str()) != 0)
    throw_stream_error("replace", errno);
  temporary_path_.clear();
  flush_parent_directory(final_path_);
}

void ExternalStream::close_output() {
  if (!is_committed_) {
    if (const int error_number = restore_previous_file())
      throw_stream_error("restore", error_number);
  } else if (!final_path_.empty()) {
    if (!previous_path_.empty()) remove_withdrawn_file(previous_path_);
    remove_earlier_withdrawn_files(final_path_);
  }
}

int ExternalStream::restore_previous_file() {
  if (previous_path_.empty()) return 0;
  // A later export may have published its file since this one failed.
  if (access(final_path_.c_str(), F_OK) == 0) return EEXIST;
  if (rename(previous_path_.c_str(), final_path_.c_str()) != 0) return errno;
  rmdir(previous_path_.parent_path().c_str());
  previous_path_.clear();
  return 0;
}

// An import would omit that file, and an export would leave it beside its own.
void ExternalStream::check_no_surplus_file() const {
  if (std::error_code error; !std::filesystem::is_regular_file(source_.surplus_path, error)) return;
  throw Error(
      sqlstate::kObjectNotInPrerequisiteState,
      fmt::format("file \"{}\" exists on data node \"{}\", but there are only {} data nodes",
                  source_.surplus_path, source_.node_name, source_.source_count),
      "COPY with ON_NODES uses one file for each node.",
      "Move the files from that index on, or use another name.");
}

void ExternalStream::check_is_running() const {
  if (is_stopped_) throw Error(sqlstate::kQueryCanceled, "the COPY was cancelled");
}

void ExternalStream::wait_for_event(short event) const {
  pollfd events{.fd = descriptor_, .events = event};
  do {
    check_is_running();
  } while (poll(&events, 1, kStopCheckIntervalMs) <= 0);
}

void ExternalStream::throw_stream_error(std::string_view action, int error_number) const {
  throw_error(get_file_sqlstate(error_number), "could not {} {} \"{}\" on data node \"{}\": {}",
              action, source_.is_program ? "program" : "file", source_.text, source_.node_name,
              std::generic_category().message(error_number));
}

void ExternalStream::start_program(int program_descriptor) {
  // The program must not keep the engine's sockets open.
  std::vector<int> open_descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (int number = 0; absl::SimpleAtoi(entry.path().filename().native(), &number)) {
      open_descriptors.push_back(number);
    }
  }
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) throw_stream_error("start", errno);
  const bool is_output = program_descriptor == STDIN_FILENO;
  const int program_end = ends[is_output ? 0 : 1];
  descriptor_ = ends[is_output ? 1 : 0];
  fcntl(descriptor_, F_SETFL, O_NONBLOCK);
  fcntl(descriptor_, F_SETPIPE_SZ, kPipeBytes);
  if (pipe2(ends, O_CLOEXEC) != 0) {
    const int error_number = errno;
    close(program_end);
    throw_stream_error("start", error_number);
  }
  const int watchdog_end = ends[0];
  watchdog_descriptor_ = ends[1];
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, program_end, program_descriptor);
  posix_spawn_file_actions_adddup2(&actions, descriptor_, kWatchdogDataPipe);
  posix_spawn_file_actions_adddup2(&actions, watchdog_end, kWatchdogInput);
  for (const int number : open_descriptors) {
    if (number > kWatchdogDataPipe) posix_spawn_file_actions_addclose(&actions, number);
  }
  // This thread blocks all signals, and the server ignores some.
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  const char* arguments[] = {"sh", "-c", kWatchdogScript, "sh", source_.text.c_str(), nullptr};
  pid_t pid = 0;
  const int error_number =
      posix_spawn(&pid, "/bin/sh", &actions, &attributes, const_cast<char**>(arguments), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  close(program_end);
  close(watchdog_end);
  if (error_number != 0) throw_stream_error("start", error_number);
  pid_ = pid;
}

void ExternalStream::wait_for_program(int accepted_exit_code) {
  // This fails only if the watchdog has exited.
  std::ignore = write(watchdog_descriptor_, "\n", 1);
  close(std::exchange(descriptor_, -1));
  int status = 0;
  while (waitpid(pid_, &status, WNOHANG) == 0) {
    check_is_running();
    poll(nullptr, 0, 2);
  }
  pid_ = 0;
  const int exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  if (exit_code == 0 || exit_code == accepted_exit_code) return;
  throw Error(
      kExternalRoutineException,
      fmt::format("program \"{}\" failed on data node \"{}\"", source_.text, source_.node_name),
      fmt::format("The exit code was {}; its messages are in the node's log.", exit_code));
}

}  // namespace mpp
