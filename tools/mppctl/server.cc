#include "mppctl/server.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "mppctl/replication.h"

namespace mppctl {
namespace {

constexpr char kLockFileName[] = "postmaster.pid";
constexpr size_t kLockFileStateLine = 7;

// PostgreSQL renames the label when it begins to recover a copy. If that recovery is interrupted,
// only a standby can finish it without the label.
void restore_backup_label(const fs::path& data_directory, const LaunchContext& context) {
  const fs::path label_path = data_directory / "backup_label";
  const fs::path renamed_path = data_directory / "backup_label.old";
  if (!fs::exists(renamed_path) || fs::exists(label_path) ||
      fs::exists(data_directory / kStandbySignalName))
    return;
  Command command = context.make_command("pg_controldata", data_directory, {});
  command.arguments.insert(command.arguments.begin(),
                           {"/bin/sh", "-c", "LC_ALL=C exec \"$@\"", "sh"});
  const std::string output = run_command(command).output;
  for (const std::string_view line : absl::StrSplit(output, '\n')) {
    if (!line.starts_with("End-of-backup record required:") || !line.ends_with(" yes")) continue;
    fs::rename(renamed_path, label_path);
    sync_path(data_directory);
  }
}

}  // namespace

Command LaunchContext::make_command(const char* program, const fs::path& data_directory,
                                    const std::vector<std::string>& arguments) const {
  // A working directory stays usable when its ancestors are not, and this link is its name.
  const bool is_reachable = !account || can_read_paths(account, {data_directory});
  Command command{.arguments = {runtime.server_prefix / "bin" / program, "-D",
                                is_reachable ? data_directory : "/proc/self/cwd"},
                  .working_directory = data_directory,
                  .account = account,
                  .lock = lock};
  command.arguments.insert(command.arguments.end(), arguments.begin(), arguments.end());
  return command;
}

Server::Server(const NodeConfig& node, const fs::path& cluster_directory)
    : node_(&node),
      data_directory_(cluster_directory / node.name),
      log_path_(cluster_directory / "logs" / (node.name + ".log")) {}

bool Server::has_data_directory() const {
  return fs::exists(data_directory_) && !fs::is_empty(data_directory_);
}

ServerStatus Server::get_status() const {
  const std::vector<std::string> lines =
      absl::StrSplit(read_file(data_directory_ / kLockFileName).value_or(""), '\n');
  pid_t pid = 0;
  if (!absl::SimpleAtoi(lines[0], &pid) || pid <= 0) return {};
  const std::optional<char> process_state = get_server_process_state(pid, data_directory_);
  if (!process_state) return {};
  if (process_state == 'T') return {pid, "paused"};
  const std::string state = lines.size() > kLockFileStateLine ? lines[kLockFileStateLine] : "";
  if (state.starts_with("ready") || state.starts_with("standby")) return {pid, "running"};
  return {pid, state.starts_with("stopping") ? "stopping" : "starting"};
}

bool Server::has_crashed() const {
  return !get_status().pid && fs::exists(data_directory_ / kLockFileName);
}

void Server::clean_up_after_crash(Clock::time_point deadline) const {
  kill_processes(kServerProgramName, data_directory_, deadline);
  // The server would refuse to start if the pid is an unreaped process or has been reused. Its
  // shared memory segment still prevents a second server in this directory.
  fs::remove(data_directory_ / kLockFileName);
}

void Server::check_ports() const {
  for (const int port : {node_->port, node_->engine_port}) {
    if (port == 0) continue;
    sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
    inet_pton(AF_INET, node_->listen_address.c_str(), &address.sin_addr);
    int error_number = 0;
    const auto can_bind = [&] {
      const FileDescriptor probe(
          check_system_call(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "create a socket"));
      const int is_enabled = 1;
      setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
      const int result = bind(probe.get(), reinterpret_cast<sockaddr*>(&address), sizeof address);
      error_number = errno;
      return result == 0;
    };
    // The threads of a killed process keep its sockets open for a moment.
    if (!wait_until(can_bind, Clock::now() + std::chrono::seconds(has_data_directory() ? 3 : 0))) {
      throw_error("node \"{}\" cannot listen on {} port {}: {}", node_->name, node_->listen_address,
                  port, std::strerror(error_number));
    }
  }
}

void Server::start(const LaunchContext& context) const {
  fs::create_directories(log_path_.parent_path());
  const FileDescriptor log(log_path_, O_WRONLY | O_CREAT | O_APPEND);
  size_t log_offset = fs::file_size(log_path_);
  const auto read_new_log = [&] { return read_file(log_path_, log_offset).value_or(""); };
  pid_t child_pid = 0;
  const auto is_running = [&] {
    if (child_pid != 0 && waitpid(child_pid, nullptr, WNOHANG) == child_pid) {
      if (read_new_log().find("pre-existing shared memory block") == std::string::npos) {
        throw_error("node \"{}\" did not start:\n{}", node_->name, read_new_log());
      }
      child_pid = 0;
    }
    const ServerStatus status = get_status();
    if (status.state == "paused") {
      throw_error("node \"{}\" is paused; send SIGCONT to its processes or stop it", node_->name);
    }
    if (child_pid == 0 && !status.pid) {
      clean_up_after_crash(context.deadline);
      restore_backup_label(data_directory_, context);
      log_offset = fs::file_size(log_path_);
      Command command = context.make_command(kServerProgramName, data_directory_, {});
      command.lock = nullptr;
      child_pid = spawn_process(command, log);
    }
    return status.state == "running";
  };
  if (!wait_until(is_running, context.deadline)) {
    throw_error("node \"{}\" did not accept connections within --timeout:\n{}", node_->name,
                read_new_log());
  }
}

void Server::stop(bool is_immediate, Clock::time_point deadline) const {
  const auto has_exited = [&] { return !get_status().pid; };
  for (const int signal_number : {is_immediate ? SIGQUIT : SIGINT, SIGQUIT, SIGKILL}) {
    const std::optional<pid_t> pid = get_status().pid;
    if (!pid) break;
    if (kill(*pid, signal_number) != 0 && errno != ESRCH) {
      check_system_call(-1, "signal the server of", data_directory_);
    }
    if (get_status().state == "paused") {
      for (const pid_t paused_pid : find_processes(kServerProgramName, data_directory_)) {
        kill(paused_pid, SIGCONT);
      }
    }
    wait_until(has_exited, deadline);
    deadline = Clock::now() + kExitTimeout;
  }
  clean_up_after_crash(Clock::now() + kExitTimeout);
}

}  // namespace mppctl
