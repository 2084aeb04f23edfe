#include "execution/load/node_input.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <system_error>

#include "common/error.h"
#include "common/thread.h"

namespace mpp {
namespace {

constexpr size_t kMaxQueuedChunkCount = 8;
constexpr int kStopCheckIntervalMs = 20;
constexpr int kPipeBytes = 1 << 20;
constexpr std::string_view kExternalRoutineException = "38000";

// The SQLSTATEs are those of PostgreSQL's errcode_for_file_access().
std::string_view get_file_sqlstate(int error_number) {
  switch (error_number) {
    case ENOENT:
      return "58P01";
    case EACCES:
    case EPERM:
      return "42501";
    case EISDIR:
    case ENOTDIR:
      return "42809";
    default:
      return sqlstate::kIoError;
  }
}

// The descriptor of a file or of a program's output. Its waits throw once `is_stopped` is set.
class InputStream {
 public:
  InputStream(const CopySource& source, const std::atomic<bool>& is_stopped)
      : source_(source), is_stopped_(is_stopped) {}
  InputStream(const InputStream&) = delete;
  ~InputStream() {
    if (descriptor_ >= 0) close(descriptor_);
    if (pid_ == 0) return;
    kill(-pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  void open_source() {
    if (source_.is_program) return start_program();
    descriptor_ = open(source_.text.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
    if (descriptor_ < 0) throw_input_error("open", errno);
  }

  size_t read_bytes(char* buffer, size_t capacity) {
    while (true) {
      check_is_running();
      pollfd events{.fd = descriptor_, .events = POLLIN};
      if (poll(&events, 1, kStopCheckIntervalMs) <= 0) continue;
      const ssize_t byte_count = read(descriptor_, buffer, capacity);
      if (byte_count >= 0) return byte_count;
      if (errno != EAGAIN) throw_input_error("read", errno);
    }
  }

  // Waits for the program, and throws if it failed.
  void finish_source() {
    if (pid_ == 0) return;
    // Output after the end marker makes the program exit with SIGPIPE, which is no failure.
    char byte = 0;
    const bool has_unread_output = read_bytes(&byte, 1) > 0;
    close(std::exchange(descriptor_, -1));
    int status = 0;
    while (waitpid(pid_, &status, WNOHANG) == 0) {
      check_is_running();
      poll(nullptr, 0, 2);
    }
    pid_ = 0;
    const int exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
    if (exit_code == 0 || (has_unread_output && exit_code == 128 + SIGPIPE)) return;
    throw Error(
        kExternalRoutineException,
        fmt::format("program \"{}\" failed on data node \"{}\"", source_.text, source_.node_name),
        fmt::format("The exit code was {}; its messages are in the node's log.", exit_code));
  }

 private:
  void check_is_running() const {
    if (is_stopped_) throw Error(sqlstate::kQueryCanceled, "the COPY was cancelled");
  }

  [[noreturn]] void throw_input_error(std::string_view action, int error_number) const {
    throw_error(get_file_sqlstate(error_number), "could not {} {} \"{}\" on data node \"{}\": {}",
                action, source_.is_program ? "program" : "file", source_.text, source_.node_name,
                std::generic_category().message(error_number));
  }

  void start_program() {
    // The program must not keep the engine's sockets open.
    std::vector<int> open_descriptors;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      if (int number = 0; absl::SimpleAtoi(entry.path().filename().native(), &number)) {
        open_descriptors.push_back(number);
      }
    }
    int ends[2];
    if (pipe2(ends, O_CLOEXEC) != 0) throw_input_error("start", errno);
    descriptor_ = ends[0];
    fcntl(descriptor_, F_SETPIPE_SZ, kPipeBytes);
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO);
    for (const int number : open_descriptors) {
      if (number > STDERR_FILENO) posix_spawn_file_actions_addclose(&actions, number);
    }
    // This thread blocks all signals, and the server ignores some.
    posix_spawnattr_t attributes;
    posix_spawnattr_init(&attributes);
    sigset_t signals;
    sigemptyset(&signals);
    posix_spawnattr_setsigmask(&attributes, &signals);
    sigfillset(&signals);
    posix_spawnattr_setsigdefault(&attributes, &signals);
    posix_spawnattr_setflags(
        &attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
    const char* arguments[] = {"sh", "-c", source_.text.c_str(), nullptr};
    pid_t pid = 0;
    const int error_number =
        posix_spawn(&pid, "/bin/sh", &actions, &attributes, const_cast<char**>(arguments), environ);
    posix_spawnattr_destroy(&attributes);
    posix_spawn_file_actions_destroy(&actions);
    close(ends[1]);
    if (error_number != 0) throw_input_error("start", error_number);
    pid_ = pid;
  }

  const CopySource& source_;
  const std::atomic<bool>& is_stopped_;
  int descriptor_ = -1;
  pid_t pid_ = 0;
};

}  // namespace

NodeInput::NodeInput(const CopyScanOperator& scan, const CopySource& source, WakeCallback wake)
    : scan_(scan), source_(source), wake_(std::move(wake)) {
  thread_ = start_thread("mpp-copy-input", [this] {
    std::exception_ptr error;
    try {
      read_input();
    } catch (...) {
      error = std::current_exception();
    }
    {
      const MutexLock lock(mutex_);
      error_ = std::move(error);
      is_finished_ = true;
    }
    wake_();
  });
}

NodeInput::~NodeInput() {
  {
    const MutexLock lock(mutex_);
    is_stopped_ = true;
  }
  has_room_.notify_one();
  thread_.join();
}

void NodeInput::read_input() {
  InputStream stream(source_, is_stopped_);
  stream.open_source();
  CopyChunker chunker(scan_.format, scan_.chunk_bytes);
  while (std::optional<CopyChunk> chunk =
             chunker.read_chunk(std::bind_front(&InputStream::read_bytes, &stream))) {
    MutexLock lock(mutex_);
    has_room_.wait(lock, [this]() MPP_REQUIRES(mutex_) {
      return is_stopped_ || chunks_.size() < kMaxQueuedChunkCount;
    });
    chunks_.push_back(std::move(*chunk));
    const bool was_empty = chunks_.size() == 1;
    lock.unlock();
    if (was_empty) wake_();
  }
  stream.finish_source();
}

ReceiveResult NodeInput::receive_chunk(CopyChunk& chunk) {
  const MutexLock lock(mutex_);
  if (error_) std::rethrow_exception(error_);
  if (chunks_.empty()) return is_finished_ ? ReceiveResult::kFinished : ReceiveResult::kBlocked;
  chunk = std::move(chunks_.front());
  chunks_.pop_front();
  if (chunks_.size() <= kMaxQueuedChunkCount / 2) has_room_.notify_one();
  return ReceiveResult::kPayload;
}

}  // namespace mpp
