#include "mppctl/data_directory.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "common/backup_and_standby.h"
#include "common/restore_marker.h"
#include "common/server_location.h"
#include "mppctl/client_access.h"
#include "mppctl/replication.h"
#include "mppctl/server_settings.h"

namespace mppctl {
namespace {

std::string format_include_line() { return fmt::format("include '{}'", kSettingsFileName); }

void run_initdb(const fs::path& directory, const LaunchContext& context,
                const std::string& password) {
  fs::remove_all(directory);
  fs::create_directory(directory);
  set_owner(directory, context.account);
  // The builtin provider makes collation and case mapping independent of each machine's libc.
  Command command = context.make_command(
      "initdb", directory,
      {"--username=postgres", "--auth=scram-sha-256", "--pwfile=/dev/stdin", "--encoding=UTF8",
       "--locale=C.UTF-8", "--locale-provider=builtin", "--no-sync", "--no-instructions"});
  command.input = password + "\n";
  const CommandResult result = run_command(command);
  if (!result.is_success) throw_error("initdb failed:\n{}", result.output);
  const auto append_line = [&](const char* file_name, std::string_view line) {
    const fs::path path = directory / file_name;
    write_file(path, fmt::format("{}{}\n", read_file(path).value(), line), 0600, context.account);
  };
  append_line("postgresql.conf", format_include_line());
  append_line("pg_hba.conf", kClientRules);
  append_line("pg_hba.conf", "host replication postgres samehost scram-sha-256");
}

// A directory changes its owner last, so that the account cannot interfere with root's copy.
void copy_tree(const fs::path& source, const fs::path& target, std::optional<Account> account) {
  fs::create_directory(target, source);
  for (const auto& entry : fs::directory_iterator(source)) {
    const fs::path path = target / entry.path().filename();
    if (entry.is_symlink()) throw_error("\"{}\" is a symbolic link", entry.path().string());
    if (entry.is_directory()) {
      copy_tree(entry.path(), path, account);
    } else {
      fs::copy_file(entry.path(), path);
      set_owner(path, account);
    }
  }
  set_owner(target, account);
}

fs::path get_staging_directory(const fs::path& data_directory) {
  return data_directory.string() + kStagingExtension;
}

}  // namespace

void write_resize_evidence(const Server& server, const LaunchContext& context) {
  const fs::path& directory = server.get_data_directory();
  if (const auto map_version = read_file(directory.parent_path() / mpp::kResizeMapVersionFileName))
    write_file(directory / mpp::kResizeMapVersionFileName, *map_version, 0600, context.account);
  if (context.config_path.empty()) return;
  // The command's own configuration may also have the entries that a shrink has deleted.
  const ClusterConfig config = read_config(context.config_path);
  std::string lines;
  for (const NodeConfig& node : config.get_data_nodes()) {
    if (!node.is_drained)
      lines += fmt::format("{} {} {}\n", node.data_index, node.host, node.engine_port);
  }
  write_file(directory / mpp::kRequiredNodesFileName, lines, 0600, context.account);
}

fs::path get_restore_directory(const Server& server) {
  return fs::weakly_canonical(server.get_data_directory()).string() + kRestoreExtension;
}

void set_owner(const fs::path& path, std::optional<Account> account) {
  if (!account) return;
  check_system_call(lchown(path.c_str(), account->user_id, account->group_id),
                    "change the owner of", path);
}

Settings compute_server_settings(const ClusterConfig& config, const Server& server,
                                 const LaunchContext& context) {
  Settings settings = compute_settings(config, server.get_node(), context.runtime);
  if (settings.contains("primary_conninfo")) {
    const std::string suffix =
        read_first_line(server.get_data_directory() / mpp::kReplicaNameSuffixFileName);
    for (const char* name : {"primary_conninfo", "primary_slot_name"}) settings[name] += suffix;
  }
  return settings;
}

void configure_server(const ClusterConfig& config, const Server& server,
                      const LaunchContext& context) {
  const fs::path& directory = server.get_data_directory();
  // A plain server would accept commits that no data node knows.
  if (const fs::path path = directory / "postgresql.conf";
      !absl::StrContains(read_file(path).value_or(""), format_include_line())) {
    throw_error("file \"{}\" lacks its last line, {}", path.string(), format_include_line());
  }
  Settings settings = compute_server_settings(config, server, context);
  settings[mpp::kServerLocationSetting] = mpp::describe_server_location(directory);
  write_file(directory / kSettingsFileName, format_settings(settings), 0600, context.account);
  write_file(directory / "mpp_secret", config.secret + "\n", 0600, context.account);
  fs::remove(directory / mpp::kResizeMapVersionFileName);
  fs::remove(directory / mpp::kRequiredNodesFileName);
  if (server.get_node().is_coordinator()) write_resize_evidence(server, context);
  upgrade_client_rules(directory, context.account);
  if (needs_tls(config, server.get_node())) {
    write_replication_credentials(directory, config.secret, context.account,
                                  list_host_names(config, server.get_node()));
  }
}

void append_setting(const Server& server, const std::string& name, const std::string& value) {
  const fs::path path = server.get_data_directory() / kSettingsFileName;
  struct stat status;
  check_system_call(stat(server.get_data_directory().c_str(), &status), "find", path);
  write_file(path, read_file(path).value() + format_settings({{name, value}}), 0600,
             geteuid() == 0 ? std::optional(Account{status.st_uid, status.st_gid}) : std::nullopt);
}

void create_data_directories(const std::vector<Server>& servers, const LaunchContext& context,
                             const std::string& password, bool is_durable) {
  std::vector<fs::path> directories;
  for (const Server& server : servers) {
    if (server.has_data_directory()) continue;
    // A symbolic link may put a node on another file system.
    directories.push_back(fs::weakly_canonical(server.get_data_directory()));
  }
  if (directories.empty()) return;
  const absl::Cleanup remove_staging_directories = [&] {
    std::error_code error;
    for (const fs::path& path : directories) fs::remove_all(get_staging_directory(path), error);
  };
  const fs::path source = get_staging_directory(directories[0]);
  run_initdb(source, context, password);
  run_in_parallel(directories.size() - 1, [&](size_t index) {
    const fs::path target = get_staging_directory(directories[index + 1]);
    fs::remove_all(target);
    copy_tree(source, target, context.account);
  });
  run_in_parallel(is_durable ? directories.size() : 0, [&](size_t index) {
    const fs::path path = get_staging_directory(directories[index]);
    check_system_call(syncfs(FileDescriptor(path, O_RDONLY).get()), "sync", path);
  });
  for (const fs::path& path : directories) {
    fs::rename(get_staging_directory(path), path);
    sync_path(path.parent_path());
  }
}

}  // namespace mppctl
