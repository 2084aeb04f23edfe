#include "mppctl/process.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <grp.h>
#include <pwd.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <thread>

namespace mppctl {
namespace {

// SYS_close_range on every architecture; not in old C libraries.
constexpr long kCloseRangeSystemCall = 436;
constexpr unsigned kCloseRangeOnExec = 4;

bool switch_account(std::optional<Account> account) {
  return !account || (setgroups(0, nullptr) == 0 && setgid(account->group_id) == 0 &&
                      setuid(account->user_id) == 0);
}

bool wait_for_success(pid_t pid) {
  int status = 0;
  check_system_call(waitpid(pid, &status, 0), "wait for a child process");
  return WIFEXITED(status) && WEXITSTATUS(status) == 0;
}

std::vector<int> list_numeric_entries(const fs::path& directory) {
  std::vector<int> numbers;
  for (const auto& entry : fs::directory_iterator(directory)) {
    if (int number = 0; absl::SimpleAtoi(entry.path().filename().native(), &number)) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

std::optional<char> get_process_state(pid_t pid, std::string_view program) {
  const std::string name = fmt::format(" ({}) ", program);
  const std::string status = read_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  const size_t offset = status.find(name);
  if (offset == status.npos) return std::nullopt;
  const char state = status[offset + name.size()];
  return state == 'Z' || state == 'X' ? std::nullopt : std::optional(state);
}

// After kill -9, a process looks alive until the kernel next schedules it.
bool has_pending_kill(pid_t pid) {
  constexpr std::string_view kLabel = "\nShdPnd:\t";
  const std::string status = read_file(fmt::format("/proc/{}/status", pid)).value_or("");
  const size_t offset = status.find(kLabel);
  if (offset == status.npos) return false;
  const uint64_t signals = std::strtoull(status.c_str() + offset + kLabel.size(), nullptr, 16);
  return (signals >> (SIGKILL - 1) & 1) != 0;
}

bool has_working_directory(pid_t pid, const fs::path& directory, std::error_code& error) {
  const std::string link = fmt::format("/proc/{}/cwd", pid);
  struct stat expected;
  struct stat actual;
  const auto read_status = [&](const char* path, struct stat& status) {
    error.assign(stat(path, &status) == 0 ? 0 : errno, std::generic_category());
  };
  read_status(directory.c_str(), expected);
  if (error) return false;
  read_status(link.c_str(), actual);
  if (error == std::errc::permission_denied && geteuid() == 0) {
    // In a container, root lacks CAP_SYS_PTRACE, so this thread reads the link as the server's
    // user.
    const FileAccessScope scope(Account{expected.st_uid, expected.st_gid});
    read_status(link.c_str(), actual);
  }
  return !error && actual.st_dev == expected.st_dev && actual.st_ino == expected.st_ino;
}

}  // namespace

pid_t spawn_process(const Command& command, const FileDescriptor& output) {
  // Other threads may hold the allocator's lock at the fork, so the child must not allocate.
  std::vector<char*> arguments;
  for (const std::string& argument : command.arguments) {
    arguments.push_back(const_cast<char*>(argument.c_str()));
  }
  arguments.push_back(nullptr);
  const FileDescriptor input = make_memory_file(command.input);
  const std::vector<int> descriptors = list_numeric_entries("/proc/self/fd");
  const std::string failure = fmt::format("could not run \"{}\" in \"{}\"\n", arguments[0],
                                          command.working_directory.string());

  const pid_t caller_pid = getpid();
  const pid_t pid = check_system_call(fork(), "start", arguments[0]);
  if (pid > 0) return pid;
  dup2(input.get(), STDIN_FILENO);
  dup2(output.get(), STDOUT_FILENO);
  dup2(output.get(), STDERR_FILENO);
  const int last_descriptor = STDERR_FILENO + (command.lock != nullptr ? 1 : 0);
  if (command.lock != nullptr) fcntl(dup2(command.lock->get(), last_descriptor), F_SETFD, 0);
  // The files stay open until the exec, so that a killed caller's lock is held until
  // find_processes() can find this process. The list lacks the files that other threads have opened
  // since, and a server would keep their file system busy. It serves only kernels before 5.11.
  if (syscall(kCloseRangeSystemCall, last_descriptor + 1, ~0U, kCloseRangeOnExec) != 0) {
    for (const int descriptor : descriptors) {
      if (descriptor > last_descriptor) fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    }
  }
  if (setsid() >= 0 && chdir(command.working_directory.c_str()) == 0 &&
      switch_account(command.account) &&
      (!command.is_killed_with_caller ||
       (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == caller_pid))) {
    execv(arguments[0], arguments.data());
  }
  _exit(write(STDERR_FILENO, failure.data(), failure.size()) < 0 ? 126 : 127);
}

CommandResult run_command(const Command& command) {
  const FileDescriptor output = make_memory_file("");
  const bool is_success = wait_for_success(spawn_process(command, output));
  return {is_success, read_file(fmt::format("/proc/self/fd/{}", output.get())).value_or("")};
}

std::string quote_for_shell(const std::string& argument) {
  const bool is_plain = std::ranges::all_of(argument, [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("/._-").find(character) != std::string_view::npos;
  });
  if (is_plain && !argument.empty()) return argument;
  return fmt::format("'{}'", absl::StrReplaceAll(argument, {{"'", R"('\'')"}}));
}

std::optional<Account> choose_server_account(const std::string& user_name) {
  if (geteuid() != 0) {
    if (!user_name.empty()) throw_error("--user {} requires root", user_name);
    return std::nullopt;
  }
  const auto candidates = user_name.empty()
                              ? std::vector<std::string>{"pg_mpp", "postgres", "nobody"}
                              : std::vector{user_name};
  for (const std::string& name : candidates) {
    const passwd* entry = getpwnam(name.c_str());
    if (entry != nullptr && entry->pw_uid != 0) return Account{entry->pw_uid, entry->pw_gid};
  }
  throw_error("there is no unprivileged user \"{}\"; name one with --user", candidates.back());
}

bool can_read_paths(std::optional<Account> account, const std::vector<fs::path>& paths) {
  const pid_t pid = check_system_call(fork(), "start a child process");
  if (pid > 0) return wait_for_success(pid);
  if (!switch_account(account)) _exit(1);
  for (const fs::path& path : paths) {
    if (access(path.c_str(), R_OK) != 0) _exit(1);
  }
  _exit(0);
}

std::optional<char> get_server_process_state(pid_t pid, const fs::path& data_directory) {
  if (has_pending_kill(pid)) return std::nullopt;
  const std::optional<char> state = get_process_state(pid, kServerProgramName);
  std::error_code error;
  // In a container, even root may be unable to inspect a process of another user or group.
  const bool is_match =
      has_working_directory(pid, data_directory, error) || error == std::errc::permission_denied;
  return is_match ? state : std::nullopt;
}

std::vector<pid_t> find_processes(std::string_view program, const fs::path& working_directory) {
  std::vector<pid_t> pids = list_numeric_entries("/proc");
  std::erase_if(pids, [&](pid_t pid) {
    std::error_code error;
    // The name comes first, because the directory of another program may be on a hung mount.
    return !get_process_state(pid, program) ||
           !has_working_directory(pid, working_directory, error);
  });
  return pids;
}

void kill_processes(std::string_view program, const fs::path& working_directory,
                    Clock::time_point deadline) {
  const auto have_all_exited = [&] {
    const std::vector<pid_t> pids = find_processes(program, working_directory);
    for (const pid_t pid : pids) kill(pid, SIGKILL);
    return pids.empty();
  };
  if (!wait_until(have_all_exited, deadline)) {
    throw_error("{} processes in \"{}\" did not exit after SIGKILL", program,
                working_directory.string());
  }
}

bool wait_until(const std::function<bool()>& condition, Clock::time_point deadline) {
  using namespace std::chrono_literals;
  for (auto interval = 5ms; !condition(); interval = std::min(interval + 5ms, 100ms)) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_for(interval);
  }
  return true;
}

void run_in_parallel(size_t count, const std::function<void(size_t)>& function) {
  std::vector<std::future<void>> results;
  for (size_t index = 0; index < count; ++index) {
    results.push_back(std::async(std::launch::async, function, index));
  }
  for (std::future<void>& result : results) result.get();
}

}  // namespace mppctl
