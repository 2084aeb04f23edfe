// The command `reload`, which changes the settings of this machine's running servers.

#include <absl/strings/str_split.h>
#include <nlohmann/json.hpp>

#include <csignal>

#include "mppctl/backup_completion.h"
#include "mppctl/commands.h"
#include "mppctl/data_directory.h"
#include "mppctl/server_settings.h"
#include "mppctl/timeouts.h"

namespace mppctl {
namespace {

// The view evaluates the files without applying them. A data node does not define the coordinator's
// settings, and takes any value for them.
constexpr char kProblemQuery[] = R"(
    SELECT min(format('setting "%s" %s', changed, CASE
               WHEN context = 'postmaster' THEN 'needs a restart; stop the servers, and start them with it'
               WHEN error IS NOT NULL OR settings.name IS NULL THEN 'is unknown, or its value is invalid'
               ELSE 'is overridden by ALTER SYSTEM' END))
    FROM json_array_elements_text($1::text::json) AS changed
    LEFT JOIN pg_settings AS settings ON lower(settings.name) = changed
    LEFT JOIN pg_file_settings AS files ON lower(files.name) = changed
    WHERE context = 'postmaster' OR error IS NOT NULL OR files.sourcefile LIKE '%/postgresql.auto.conf'
       OR (settings.name IS NULL AND files.name IS NOT NULL AND changed LIKE 'mpp.%'
           AND current_setting('mpp.role') = 'coordinator'))";

std::string describe_layout(ClusterConfig config) {
  config.settings.clear();
  config.option_setting_names.clear();
  for (NodeConfig& node : config.nodes) node.settings.clear();
  return serialize_config(config);
}

// Edits only the changed lines of a server's file, which also has some that its start has added.
class SettingsEdit {
 public:
  SettingsEdit(const Server& server, const Settings& old_settings, const Settings& new_settings)
      : server_(server),
        path_(server.get_data_directory() / kSettingsFileName),
        old_text_(read_file(path_).value()) {
    for (const auto& [name, value] : old_settings) {
      if (!new_settings.contains(name)) changed_names_.insert(name);
    }
    for (const auto& [name, value] : new_settings) {
      if (old_settings.contains(name) && old_settings.at(name) == value) continue;
      changed_names_.insert(name);
      new_values_[name] = value;
    }
  }

  void write_and_check(const ClusterConfig& config) const {
    if (changed_names_.empty()) return;
    std::string text;
    for (const std::string_view line : absl::StrSplit(old_text_, '\n', absl::SkipEmpty())) {
      if (!changed_names_.contains(std::string(line.substr(0, line.find(" = ")))))
        text.append(line) += '\n';
    }
    Connection connection = connect_to_node(config, server_.get_node());
    write_text(text + format_setting_lines(new_values_));
    if (const auto problem =
            connection.fetch_bytes(kProblemQuery, {nlohmann::json(changed_names_).dump()}))
      throw_error("node \"{}\": {}", server_.get_node().name, *problem);
  }

  void undo() const { write_text(old_text_); }

 private:
  void write_text(const std::string& text) const {
    write_file(path_, text, 0600, find_owner_account(server_.get_data_directory()));
  }

  const Server& server_;
  fs::path path_;
  std::string old_text_;
  std::set<std::string> changed_names_;
  Settings new_values_;
};

}  // namespace

void reload_settings(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  read_stored_config(directory);
  const FileDescriptor lock = lock_directory(directory, options.get_timeout());
  const ClusterConfig stored = read_stored_config(options);
  ClusterConfig config = resolve_config(options, stored);
  config.password = stored.password;
  // Only `start` applies the other keys, and they may have changed on another machine.
  config.archive = stored.archive;
  if (describe_layout(config) != describe_layout(stored))
    throw_error("the configuration differs in more than its settings; run \"mppctl start\" first");
  validate_timeout_order(config, &stored);
  std::vector<Server> servers = select_servers(config, directory, {});
  std::erase_if(servers, [](const Server& server) { return !server.get_status().pid; });
  if (servers.empty()) throw_error("no server is running; \"mppctl start\" applies the settings");
  const Runtime runtime = find_runtime();
  std::vector<SettingsEdit> edits;
  for (const Server& server : servers) {
    const NodeConfig& node = server.get_node();
    const NodeConfig& stored_node = *std::ranges::find(stored.nodes, node.name, &NodeConfig::name);
    edits.emplace_back(server, compute_settings(stored, stored_node, runtime),
                       compute_settings(config, node, runtime));
  }
  try {
    for (const SettingsEdit& edit : edits) edit.write_and_check(config);
  } catch (const std::exception&) {
    for (const SettingsEdit& edit : edits) edit.undo();
    throw;
  }
  write_file(directory / kConfigFileName, serialize_config(config));
  for (const Server& server : servers) {
    if (const std::optional<pid_t> pid = server.get_status().pid)
      check_system_call(kill(*pid, SIGHUP), "signal the server of", server.get_data_directory());
  }
  fmt::print("Reloaded the settings of {} servers.\n", servers.size());
}

}  // namespace mppctl
