#pragma once

#include <optional>
#include <string>
#include <vector>

#include "mppctl/server.h"

namespace mppctl {

// The cluster's description, in its directory.
inline constexpr char kConfigFileName[] = "cluster.toml";
// The stored description from before a start with fewer data nodes.
inline constexpr char kFormerConfigFileName[] = "former_cluster.toml";
// Identifies the backup from the first change that a restore makes to a data directory, until the
// restore is complete or `start` is used instead.
inline constexpr char kRestoreMarkerName[] = "restore.unfinished";

struct Options {
  fs::path directory;
  fs::path config_path;
  // May be a URL.
  fs::path backup_directory;
  std::string target_time;
  double keep_day_count = 0;
  std::optional<std::string> archive_url;
  // An earlier backup whose segment files are reused.
  fs::path base_backup_directory;
  // Makes each data node write its part of a backup on its own machine.
  bool is_backup_on_nodes = false;
  std::string host;
  std::vector<std::string> node_names;
  std::optional<int> data_node_count;
  std::optional<int> port;
  // NAME=VALUE.
  std::vector<std::string> settings;
  std::string user_name;
  int timeout_seconds = 120;
  bool has_standby = false;
  // Makes `start` replace the selected server by a copy of the coordinator.
  bool is_attaching_standby = false;
  bool has_mirrors = false;
  // The command is a step of `restore`.
  bool is_restoring = false;
  // Lets a coordinator or a standby go on alone without a majority of the data nodes.
  bool is_forced = false;
  bool accepts_data_loss = false;
  // The nodes that `recover-shard` prefers among copies of unknown age; the newest first.
  std::vector<std::string> source_node_names;
  bool is_immediate = false;
  bool is_foreground = false;
  bool is_json = false;
  bool checks_health = false;

  [[nodiscard]] std::chrono::seconds get_timeout() const {
    return std::chrono::seconds(timeout_seconds);
  }
};

// Returns the absolute directory that --dir or the configuration file names.
fs::path get_cluster_directory(const Options& options);
// Returns the description of an existing cluster, with its secret and password.
ClusterConfig read_stored_config(const fs::path& directory);
// Takes the password from --config if that has one, because it may have been changed since the
// start.
ClusterConfig read_stored_config(const Options& options);
// Writes DIR/password and DIR/pgpass.
void store_password(const ClusterConfig& config, const fs::path& directory);
// Returns whether the file pgpass has a password that is not that of `config`.
bool has_other_password(const ClusterConfig& config, const fs::path& directory);
// Replaces the nodes by those of --config, if it is given. A machine's stored description lacks the
// nodes that were added, and a standby that was moved, since its servers started.
ClusterConfig update_node_list(ClusterConfig stored, const Options& options);
// Adds the last data nodes of `stored` that `config` lacks. A shrink uses them until its end.
void append_removed_nodes(const ClusterConfig& stored, ClusterConfig& config);
// Throws unless the servers that both descriptions have agree in name and order.
void check_same_nodes(const ClusterConfig& stored, const ClusterConfig& config);
// Combines the options with the description of the existing cluster, if there is one.
ClusterConfig resolve_config(const Options& options, const std::optional<ClusterConfig>& stored);
// Returns the servers of this machine; only those of `node_names` unless that is empty.
std::vector<Server> select_servers(const ClusterConfig& config, const fs::path& directory,
                                   const std::vector<std::string>& node_names);

// Chooses the account and the runtime for this machine's servers.
LaunchContext make_launch_context(const ClusterConfig& config, const fs::path& directory,
                                  const Options& options, const FileDescriptor& lock);

void start_cluster(const Options& options);
// Starts the servers, restarts those that die, and stops them at a signal.
void run_in_foreground(const Options& options);
void reload_settings(const Options& options);
void restart_data_nodes(const Options& options);
void stop_cluster(const Options& options);
void rebalance_cluster(const Options& options);
void recover_shards(const Options& options);
void resize_cluster(const Options& options);
void print_status(const Options& options);
// Prints gauges in the text format of Prometheus, also if no coordinator answers.
void print_metrics(const Options& options);
// Throws an error that lists the cluster's problems, if it has any.
void check_health(const ClusterConfig& config, const fs::path& directory);
void promote_standby(const Options& options);
void detach_standby(const Options& options);
void attach_standby(const Options& options);
void back_up_cluster(const Options& options);
void restore_cluster(const Options& options);
void verify_backup(const Options& options);
void list_backups(const Options& options);
void expire_backups(const Options& options);
void run_archiver(const Options& options);

}  // namespace mppctl
