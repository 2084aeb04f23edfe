// Adds and drains data nodes. The coordinator stores the node list and moves the shards, so the
// command can be interrupted at any step and repeated.

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <algorithm>
#include <thread>

#include "common/restore_marker.h"
#include "common/serialization.h"
#include "common/shard_map.h"
#include "mppctl/commands.h"
#include "mppctl/data_directory.h"
#include "mppctl/server_settings.h"
#include "mppctl/shards.h"
#include "mppctl/standby.h"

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
    // A second data host implies a second copy. A promoted standby would keep no further ones
    // without the setting, so those need a restart of both servers.
    const size_t mirror_count = read_config(options.config_path).mirror_count;
    target.mirror_count = std::max(stored.mirror_count, std::min<size_t>(mirror_count, 1));
    if (mirror_count > target.mirror_count)
      fmt::print(stderr, "\"mirrors = {}\" applies when the cluster is restarted.\n", mirror_count);
  }
  validate_config(target);
  if (const size_t zone_count = count_zones(target);
      zone_count <= target.mirror_count && zone_count < count_zones(stored)) {
    throw_error("the remaining data nodes cannot hold {} copies of each row",
                target.mirror_count + 1);
  }
  return target;
}

// Only one resize runs on a machine.
FileDescriptor lock_resize(const fs::path& directory) {
  read_stored_config(directory);
  FileDescriptor file(directory / "resize.lock", O_RDWR | O_CREAT);
  if (!try_lock_file(file, std::chrono::seconds(1)))
    throw_error("another resize is running in \"{}\"; wait for it, or interrupt it",
                directory.string());
  return file;
}

class Resize {
 public:
  Resize(const Options& options, fs::path directory)
      : options_(options),
        directory_(std::move(directory)),
        lock_(lock_resize(directory_)),
        stored_(read_stored_config(options)),
        target_(resolve_target(options, stored_)),
        coordinator_(stored_) {}

  void run() {
    add_empty_nodes();
    raise_mirror_count();
    applied_mirror_count_ = target_.mirror_count;
    set_data_nodes(format_node_list(target_) + removed_entries_, list_drained_names());
    store_map_version();
    wait_for_balance(stored_, std::chrono::seconds(options_.timeout_seconds));
    set_data_nodes(format_node_list(target_), list_drained_names());
    apply_local_config(target_);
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

  // Returns the name, the entry of mpp.data_nodes and is_drained of each node of the stored layout.
  Rows read_members(Clock::time_point deadline) {
    // Until the coordinator has loaded its layout, mpp.nodes shows the configured nodes.
    constexpr char kQuery[] =
        "SELECT name, format(',%s=%s:%s@%s', name, host, port, zone), is_drained FROM mpp.nodes "
        "WHERE EXISTS (TABLE mpp.balance) ORDER BY node_index";
    Rows members;
    if (!wait_until(
            [&] { return !(members = coordinator_.execute_statement(kQuery, deadline)).empty(); },
            get_deadline())) {
      throw_error("the coordinator did not load its shard map within --timeout ({} s)",
                  options_.timeout_seconds);
    }
    return members;
  }

  static std::string describe_members(const Rows& members) {
    std::string text;
    for (const auto& row : members) text += fmt::format("{}={},", row[0], row[2]);
    return text;
  }

  // Replaces the node list unless a resize on another machine has changed it meanwhile. Names,
  // hosts and zones have been validated, and need no escaping.
  void set_data_nodes(const std::string& list, const std::vector<std::string>& drained_names) {
    Rows members;
    for (const std::string_view entry : absl::StrSplit(list, ',', absl::SkipEmpty())) {
      const std::string name(entry.substr(0, entry.find('=')));
      members.push_back({name, "", std::ranges::count(drained_names, name) > 0 ? "t" : "f"});
    }
    // An attempt that has lost its connection may have set the list already.
    const std::string statement = fmt::format(
        "LOCK mpp.nodes IN SHARE UPDATE EXCLUSIVE MODE; "
        "SELECT mpp.set_data_nodes('{}', '{}') FROM mpp.balance "
        "WHERE (SELECT string_agg(format('%s=%s,', name, is_drained), '' ORDER BY node_index) "
        "       FROM mpp.nodes) IN ('{}', '{}')",
        list, absl::StrJoin(drained_names, ","), expected_members_, describe_members(members));
    const Clock::time_point deadline = get_deadline();
    while (coordinator_.execute_statement(statement, deadline).empty()) check_members(members);
    expected_members_ = describe_members(members);
  }

  // Throws unless the coordinator's nodes are those that this command last saw, or `members`.
  void check_members(const Rows& members = {}) {
    const std::string actual = describe_members(read_members(get_deadline()));
    if (actual != expected_members_ && actual != describe_members(members))
      throw_error("another command has changed the data nodes during this resize");
  }

  // Adds the new nodes as drained ones, and checks them. If that fails, restores the node list.
  void add_empty_nodes() {
    const Rows members = read_members(Clock::now());
    expected_members_ = describe_members(members);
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
      start_added_servers(std::min(members.size(), stored_.get_data_node_count()));
      set_data_nodes(original_list + "," + format_node_list(target_, members.size()),
                     drained_names);
      check_remaining_nodes();
    } catch (const std::exception&) {
      set_data_nodes(original_list, drained_names);
      if (members.size() == stored_.get_data_node_count()) apply_local_config(stored_);
      throw;
    }
  }

  // A coordinator with an earlier map then awaits the nodes that this resize has put into use.
  void store_map_version() {
    const Rows rows = coordinator_.execute_statement(
        "SELECT encode(mpp.read_shard_map(), 'base64')", get_deadline());
    std::string bytes;
    absl::Base64Unescape(rows[0][0], &bytes);
    const mpp::ShardMap map = mpp::deserialize<std::pair<mpp::ShardMap, uint32_t>>(bytes).first;
    write_file(directory_ / mpp::kResizeMapVersionFileName, fmt::format("{}\n", map.version));
  }

  void raise_mirror_count() {
    if (std::stoul(coordinator_.execute_statement("SHOW mpp.mirrors", get_deadline())[0][0]) >=
        target_.mirror_count) {
      return;
    }
    const std::optional<Server> server = find_local_coordinator(stored_, directory_);
    if (!server) throw_error("a resize that adds mirrors must run on the coordinator's machine");
    const std::string count = std::to_string(target_.mirror_count);
    {
      const FileDescriptor lock = lock_directory(directory_);
      append_setting(*server, "mpp.mirrors", count);
    }
    coordinator_.execute_statement("SELECT pg_reload_conf()", get_deadline());
    const auto is_reloaded = [&] {
      return coordinator_.execute_statement("SHOW mpp.mirrors", get_deadline()) == Rows{{count}};
    };
    if (!wait_until(is_reloaded, get_deadline()))
      throw_error("the coordinator did not apply mpp.mirrors = {}", count);
    // Returns after a step of the dispatcher, which has then reloaded its settings too.
    coordinator_.execute_statement("SELECT mpp.retry_shard_jobs()", get_deadline());
  }

  // Returns the servers of this machine from the data node with `first_index` on.
  [[nodiscard]] std::vector<Server> list_last_servers(const ClusterConfig& config,
                                                      size_t first_index) const {
    std::vector<Server> servers;
    for (const NodeConfig& node : config.get_data_nodes()) {
      if (node.host == config.local_host && node.data_index >= first_index)
        servers.emplace_back(node, directory_);
    }
    return servers;
  }

  void start_added_servers(size_t first_index) {
    Options options{.directory = directory_,
                    .timeout_seconds = options_.timeout_seconds,
                    .is_restoring = options_.is_restoring};
    for (const Server& server : list_last_servers(target_, first_index))
      options.node_names.push_back(server.get_node().name);
    if (options.node_names.empty()) return;
    apply_local_config(target_);
    store_password(target_, directory_);
    start_cluster(options);
  }

  // Stores the nodes of `next`, and stops this machine's others. Their directories, which hold no
  // replica, remain.
  void apply_local_config(const ClusterConfig& next) {
    const size_t node_count = next.get_data_node_count();
    if (next.has_standby() &&
        !list_last_servers(read_stored_config(directory_), node_count).empty())
      std::this_thread::sleep_for(kVoterUpdateDelay);
    const FileDescriptor lock = lock_directory(directory_);
    // A restart may have stored other settings since this command began.
    ClusterConfig config = read_stored_config(directory_);
    const std::vector<Server> servers = list_last_servers(config, node_count);
    if (!servers.empty()) check_members();
    run_in_parallel(servers.size(),
                    [&](size_t index) { servers[index].stop(false, get_deadline()); });
    if (options_.data_node_count) {
      set_data_node_count(config, node_count);
    } else {
      config.nodes = next.nodes;
    }
    config.mirror_count = std::max(config.mirror_count, applied_mirror_count_);
    write_file(directory_ / kConfigFileName, serialize_config(config));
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
  const FileDescriptor lock_;
  const ClusterConfig stored_;
  const ClusterConfig target_;
  CoordinatorClient coordinator_;
  size_t applied_mirror_count_ = 0;
  // The result of describe_members() for the coordinator's nodes, as this command has left them.
  std::string expected_members_;
  // The nodes that the coordinator has and `target_` lacks. Each entry begins with a comma.
  std::string removed_entries_;
  std::vector<std::string> removed_names_;
};

}  // namespace

void resize_cluster(const Options& options) {
  Resize(options, get_cluster_directory(options)).run();
}

}  // namespace mppctl
