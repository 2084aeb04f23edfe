// The commands that combine others: `start --foreground` and `restart`.

#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>

#include "mppctl/commands.h"
#include "mppctl/shards.h"

namespace mppctl {
namespace {

using namespace std::chrono_literals;

std::atomic<int> stop_signal;
std::atomic<bool> needs_reload;

void record_signal(int number) {
  if (number == SIGHUP) {
    needs_reload = true;
  } else {
    stop_signal = number;
  }
}

// Returns false after it has printed an error.
bool try_command(void (*run_command)(const Options&), const Options& options) {
  bool is_success = true;
  try {
    run_command(options);
  } catch (const std::exception& error) {
    fmt::print(stderr, "mppctl: error: {}\n", error.what());
    is_success = false;
  }
  std::fflush(stdout);
  return is_success;
}

// Returns false once an operator has stopped all servers.
bool restart_killed_servers(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  const ClusterConfig config = read_stored_config(directory);
  bool has_server = false;
  for (const Server& server : select_servers(config, directory, options.node_names)) {
    if (server.get_status().pid) {
      has_server = true;
    } else if (server.has_crashed()) {
      has_server = true;
      fmt::print(stderr, "Node \"{}\" has died; starting it.\n", server.get_node().name);
      const Options start_options{.directory = directory,
                                  .node_names = {server.get_node().name},
                                  .timeout_seconds = options.timeout_seconds};
      if (!try_command(start_cluster, start_options)) std::this_thread::sleep_for(5s);
    }
  }
  return has_server;
}

bool has_started_server(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  if (!fs::exists(directory / kConfigFileName)) return false;
  const ClusterConfig config = read_stored_config(directory);
  return std::ranges::any_of(
      select_servers(config, directory, options.node_names),
      [](const Server& server) { return server.get_status().pid.has_value(); });
}

}  // namespace

void run_in_foreground(const Options& options) {
  // Unlike a blocked signal, a handler is not inherited by the servers.
  struct sigaction action{};
  action.sa_handler = record_signal;
  action.sa_flags = SA_RESTART;
  for (const int number : {SIGTERM, SIGINT, SIGQUIT, SIGHUP}) sigaction(number, &action, nullptr);
  const bool was_started = has_started_server(options);
  // If only other machines are late, the servers go on waiting for them.
  if (!try_command(start_cluster, options) && (was_started || !has_started_server(options)))
    throw_error("the start has failed");
  for (; stop_signal == 0; std::this_thread::sleep_for(200ms)) {
    // As the first process of a container, this one also inherits orphans.
    while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
    if (needs_reload.exchange(false)) try_command(reload_settings, options);
    if (!restart_killed_servers(options)) return;
  }
  Options stop_options = options;
  stop_options.is_immediate = stop_signal == SIGQUIT;
  stop_options.is_forced = false;
  if (try_command(stop_cluster, stop_options)) return;
  // A signal cannot be refused.
  stop_options.is_forced = true;
  if (try_command(stop_cluster, stop_options)) return;
  stop_options.is_immediate = true;
  stop_cluster(stop_options);
}

void restart_data_nodes(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  const ClusterConfig config = update_node_list(read_stored_config(options), options);
  if (config.mirror_count == 0)
    throw_error(
        "without mirrors, a restart fails transactions; use \"mppctl stop\" and \"mppctl start\"");
  size_t restart_count = 0;
  for (const Server& server : select_servers(config, directory, options.node_names)) {
    if (server.get_node().is_coordinator()) continue;
    // Each shard must have its other replica. The stop hands the node's work over, or refuses.
    wait_for_balance(config, options.get_timeout());
    fmt::print(stderr, "Restarting node \"{}\"\n", server.get_node().name);
    const Options node_options{.directory = directory,
                               .config_path = options.config_path,
                               .host = config.local_host,
                               .node_names = {server.get_node().name},
                               .timeout_seconds = options.timeout_seconds};
    // The start must not find the configuration invalid once the node is down.
    resolve_config(node_options, read_stored_config(directory));
    stop_cluster(node_options);
    start_cluster(node_options);
    ++restart_count;
  }
  if (restart_count == 0) throw_error("no data node is selected on this machine");
  wait_for_balance(config, options.get_timeout());
  fmt::print("Restarted {} data nodes.\n", restart_count);
}

}  // namespace mppctl
