// Adds and drains data nodes. The coordinator stores the node list and moves the shards, so the
// command can be interrupted at any step and repeated.

#include <absl/strings/str_join.h>

#include <algorithm>
#include <thread>

#include "mppctl/commands.h"
#include "mppctl/server_settings.h"
#include "mppctl/shards.h"

namespace mppctl {
namespace {

// Lets the coordinator replace the removed nodes as voters in the standby's elections.
constexpr std::chrono::seconds kVoterUpdateDelay{2};

ClusterConfig resolve_target(const Options& options, const ClusterConfig& stored) {
  if (options.config_path.empty() && !options.data_node_count)
    throw_error("--nodes or --config is required");
  ClusterConfig target = stored;
  if (options.data_node_count) {
    set_data_node_count(target, *options.data_node_count);
  } else {
    target = update_node_list(stored, options);
    check_same_nodes(stored, target);
  }
  validate_config(target);
  if (const size_t zone_count = count_zones(target);
      zone_count <= target.mirror_count && zone_count < count_zones(stored)) {
    throw_error("the remaining data nodes cannot hold {} copies of each row",
                target.mirror_count + 1);
  }
  return target;
}

class Resize {
 public:
  Resize(const Options& options, fs::path directory)
      : options_(options),
        directory_(std::move(directory)),
        stored_(read_stored_config(directory_)),
        target_(resolve_target(options, stored_)),
        coordinator_(stored_) {}

  void run() {
    add_empty_nodes();
    set_data_nodes(format_node_list(target_) + removed_entries_, list_drained_names());
    wait_for_balance(stored_, std::chrono::seconds(options_.timeout_seconds));
    set_data_nodes(format_node_list(target_), list_drained_names());
    apply_local_config(stored_, target_);
    fmt::print("The cluster is balanced (data nodes: {}).\n", target_.get_data_node_count());
  }

 private:
  [[nodiscard]] Clock::time_point get_deadline() const {
    return Clock::now() + std::chrono::seconds(options_.timeout_seconds);
  }

  [[nodiscard]] std::vector<std::string> list_drained_names() const {
    std::vector<std::string> names = removed_names_;
    for (const NodeConfig& node : target_.get_data_nodes()) {
      if (node.is_drained) names.push_back(node.name);
    }
    return names;
  }

  // Names, hosts and zones have been validated, and need no escaping.
  void set_data_nodes(const std::string& list, const std::vector<std::string>& drained_names) {
    coordinator_.execute_statement(fmt::format("SELECT mpp.set_data_nodes('{}', '{}')", list,
                                               absl::StrJoin(drained_names, ",")),
                                   get_deadline());
  }

  // Adds the new nodes as drained ones, and checks them. If that fails, restores the node list.
  void add_empty_nodes() {
    const Rows members = coordinator_.execute_statement(
        "SELECT name, format(',%s=%s:%s@%s', name, host, port, zone), is_drained FROM mpp.nodes "
        "ORDER BY node_index",
        Clock::now());
    const std::span<const NodeConfig> nodes = target_.get_data_nodes();
    std::string original_list;
    std::vector<std::string> drained_names;
    for (size_t index = 0; index < members.size(); ++index) {
      const auto& row = members[index];
      original_list += row[1];
      if (row[2] == "t") drained_names.push_back(row[0]);
      if (index >= nodes.size()) {
        removed_entries_ += row[1];
        removed_names_.push_back(row[0]);
      } else if (const NodeConfig& node = nodes[index]; !row[1].starts_with(
                     fmt::format(",{}={}:{}@", node.name, node.host, node.engine_port))) {
        throw_error(
            "the name, host or port of node \"{}\" differs from that in the running cluster; a "
            "resize adds or "
            "removes [[data]] entries only at the end, and \"drained = true\" empties any other "
            "node",
            node.name);
      }
    }
    for (size_t index = members.size(); index < nodes.size(); ++index)
      drained_names.push_back(nodes[index].name);
    try {
      start_added_servers();
      set_data_nodes(original_list + "," + format_node_list(target_, members.size()),
                     drained_names);
      check_remaining_nodes();
    } catch (const std::exception&) {
      set_data_nodes(original_list, drained_names);
      if (members.size() == stored_.get_data_node_count()) apply_local_config(target_, stored_);
      throw;
    }
  }

  // Returns the servers of this machine that `config` has and `other` lacks.
  [[nodiscard]] std::vector<Server> list_extra_servers(const ClusterConfig& config,
                                                       const ClusterConfig& other) const {
    std::vector<Server> servers;
    for (const NodeConfig& node : config.get_data_nodes()) {
      if (node.host == config.local_host && node.data_index >= other.get_data_node_count())
        servers.emplace_back(node, directory_);
    }
    return servers;
  }

  void start_added_servers() {
    Options options{.directory = directory_, .timeout_seconds = options_.timeout_seconds};
    for (const Server& server : list_extra_servers(target_, stored_))
      options.node_names.push_back(server.get_node().name);
    if (options.node_names.empty()) return;
    apply_local_config(stored_, target_);
    start_cluster(options);
  }

  // Stops the servers that only `previous` has. Their directories, which hold no replica, remain.
  void apply_local_config(const ClusterConfig& previous, const ClusterConfig& next) {
    const std::vector<Server> servers = list_extra_servers(previous, next);
    if (!servers.empty() && next.has_standby()) std::this_thread::sleep_for(kVoterUpdateDelay);
    const FileDescriptor lock = lock_directory(directory_);
    run_in_parallel(servers.size(),
                    [&](size_t index) { servers[index].stop(false, get_deadline()); });
    write_file(directory_ / kConfigFileName, serialize_config(next));
  }

  // Each remaining node must be up, and have room for an equal share and for the replicated tables.
  void check_remaining_nodes() {
    const std::string query = fmt::format(R"(
        WITH remaining AS (SELECT * FROM mpp.nodes WHERE name <> ALL (string_to_array('{}', ','))),
        sizes AS (SELECT shard, max(byte_count) AS byte_count FROM mpp.shards
                  WHERE state = 'synchronized' GROUP BY shard),
        needs AS (
            SELECT *, (SELECT sum(byte_count * CASE WHEN shard < 0 THEN 1
                                  ELSE {}.0 / (SELECT count(*) FROM remaining) END) FROM sizes) -
                      (SELECT coalesce(sum(byte_count), 0) FROM mpp.shards WHERE node = name) AS bytes
            FROM remaining)
        SELECT format('node "%s" is %s: %s', name, state, last_error), state = 'refused'
        FROM needs WHERE free_disk_bytes IS NULL
        UNION ALL
        SELECT format('node "%s" needs %s of disk space, but has %s beyond mpp.reserved_disk_space',
                      name, pg_size_pretty(round(bytes)), pg_size_pretty(free_disk_bytes)), true
        FROM needs WHERE bytes > free_disk_bytes
        ORDER BY 2 DESC)",
                                          absl::StrJoin(list_drained_names(), ","),
                                          std::min(target_.mirror_count + 1, count_zones(target_)));
    const Clock::time_point deadline = get_deadline();
    Rows problems;
    wait_until(
        [&] {
          problems = coordinator_.execute_statement(query, deadline);
          return problems.empty() || problems[0][1] == "t";
        },
        deadline);
    if (!problems.empty()) throw_error("{}\nNo data was moved.", problems[0][0]);
  }

  const Options& options_;
  const fs::path directory_;
  const ClusterConfig stored_;
  const ClusterConfig target_;
  CoordinatorClient coordinator_;
  // The nodes that the coordinator has and `target_` lacks. Each entry begins with a comma.
  std::string removed_entries_;
  std::vector<std::string> removed_names_;
};

}  // namespace

void resize_cluster(const Options& options) {
  Resize(options, get_cluster_directory(options)).run();
}

}  // namespace mppctl
