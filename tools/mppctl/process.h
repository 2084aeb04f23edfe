#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "mppctl/files.h"

namespace mppctl {

using Clock = std::chrono::steady_clock;

inline constexpr char kServerProgramName[] = "postgres";
inline constexpr std::chrono::seconds kExitTimeout{10};

struct Command {
  // The first is the path of the program.
  std::vector<std::string> arguments;
  // Entered before the account is changed, so the account need not be able to reach it.
  fs::path working_directory = "/";
  std::optional<Account> account;
  std::string input;
  // A locked file that the process and its children keep open, so that the lock outlives a killed
  // caller.
  const FileDescriptor* lock = nullptr;
  // Sends SIGKILL to the process when the calling thread ends.
  bool is_killed_with_caller = false;
};

struct CommandResult {
  bool is_success = false;
  // Standard output and standard error.
  std::string output;
};

// Starts the command in a new session, without the caller's file descriptors.
pid_t spawn_process(const Command& command, const FileDescriptor& output);
CommandResult run_command(const Command& command);
// Returns `argument` as one word of a POSIX shell command, with quotes only if it needs them.
std::string quote_for_shell(const std::string& argument);

// Returns the account for servers: nullopt unless the caller is root, otherwise `user_name` or, if
// that is empty, the first that exists of pg_mpp, postgres and nobody.
std::optional<Account> choose_server_account(const std::string& user_name);
// Returns whether the account (or the caller) can read all the paths.
bool can_read_paths(std::optional<Account> account, const std::vector<fs::path>& paths);

// Returns the state letter of /proc/PID/stat if `pid` is a live postgres process of the directory.
std::optional<char> get_server_process_state(pid_t pid, const fs::path& data_directory);
std::vector<pid_t> find_processes(std::string_view program, const fs::path& working_directory);
// Sends SIGKILL to the result of find_processes() until that is empty. Throws at the deadline.
void kill_processes(std::string_view program, const fs::path& working_directory,
                    Clock::time_point deadline);

// Returns false if `condition` is still false at the deadline.
bool wait_until(const std::function<bool()>& condition, Clock::time_point deadline);
// Calls `function` for each index on its own thread, then rethrows the first exception.
void run_in_parallel(size_t count, const std::function<void(size_t)>& function);

}  // namespace mppctl
