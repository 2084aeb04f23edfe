#pragma once

#include <optional>
#include <string>
#include <vector>

#include "mppctl/cluster_config.h"
#include "mppctl/process.h"
#include "mppctl/runtime.h"

namespace mppctl {

// What is needed to run server programs.
struct LaunchContext {
  Runtime runtime;
  std::optional<Account> account;
  Clock::time_point deadline;
  // The lock of the cluster directory.
  const FileDescriptor* lock = nullptr;
  // The file of --config, or empty.
  fs::path config_path;

  // Returns a command that runs the server program on the data directory. It inherits `lock`, so if
  // mppctl is killed, the next command waits for the program.
  [[nodiscard]] Command make_command(const char* program, const fs::path& data_directory,
                                     const std::vector<std::string>& arguments) const;
};

struct ServerStatus {
  std::optional<pid_t> pid;
  // One of stopped, starting, running, paused and stopping.
  std::string state = "stopped";
};

// The PostgreSQL server of one node on this machine.
class Server {
 public:
  // `node` must outlive this object.
  Server(const NodeConfig& node, const fs::path& cluster_directory);

  [[nodiscard]] const NodeConfig& get_node() const { return *node_; }
  [[nodiscard]] const fs::path& get_data_directory() const { return data_directory_; }
  [[nodiscard]] const fs::path& get_log_path() const { return log_path_; }
  [[nodiscard]] bool has_data_directory() const;
  [[nodiscard]] ServerStatus get_status() const;
  // Whether the postmaster has died without removing its lock file.
  [[nodiscard]] bool has_crashed() const;

  // Kills the processes that outlived a killed postmaster, and removes its lock file. Also kills a
  // postmaster that a killed mppctl has started, and that has no lock file yet.
  // Precondition: the state is stopped.
  void clean_up_after_crash(Clock::time_point deadline) const;
  // Throws if another process listens on one of the node's ports.
  void check_ports() const;
  // Starts the server unless it is running, and returns when it accepts connections.
  void start(const LaunchContext& context) const;
  // Returns when all the server's processes have exited. A fast shutdown that is not complete
  // at the deadline becomes an immediate one.
  void stop(bool is_immediate, Clock::time_point deadline) const;

 private:
  const NodeConfig* node_;
  fs::path data_directory_;
  fs::path log_path_;
};

}  // namespace mppctl
