#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <random>

#include "common/backup_and_standby.h"
#include "common/redundant_file.h"
#include "common/restore_marker.h"
#include "common/url.h"
#include "mppctl/backup_files.h"
#include "mppctl/backup_shards.h"
#include "mppctl/backup_wal.h"
#include "mppctl/commands.h"
#include "mppctl/coordinator_files.h"
#include "mppctl/data_directory.h"
#include "mppctl/node_readiness.h"
#include "mppctl/repository_backup.h"
#include "mppctl/repository_download.h"
#include "mppctl/shards.h"
#include "mppctl/standby.h"
#include "storage/segment.h"

namespace mppctl {
namespace {

constexpr char kInPlaceTablespaceSetting[] = "allow_in_place_tablespaces";

// Returns `path` relative to the backup's subdirectory `node_name`, or nullopt if it is elsewhere.
std::optional<fs::path> get_path_in_node(const std::string& path, const std::string& node_name) {
  if (!path.starts_with(node_name + "/")) return std::nullopt;
  return fs::path(path.substr(node_name.size() + 1)).relative_path();
}

class BackupReader {
 public:
  explicit BackupReader(const Options& options) {
    if (mpp::is_object_url(options.backup_directory.native())) {
      manifest_ = download_.emplace(options).get_manifest();
    } else {
      if (!options.target_time.empty()) throw_error("--target-time needs a URL in --from");
      directory_ = fs::absolute(options.backup_directory);
      manifest_ = read_manifest(directory_);
    }
    check_no_part_is_omitted(manifest_);
  }

  // A part that a data node has written itself comes without the password.
  [[nodiscard]] bool has_password() const {
    return download_ || fs::exists(directory_ / kBackupPasswordName);
  }
  [[nodiscard]] const Manifest& get_manifest() const { return manifest_; }

  // Checks the sizes of the node's files, which finds most damage before anything is copied.
  uint64_t measure_node(const std::string& node_name) const {
    uint64_t byte_count = 0;
    for (const auto& [path, summary] : manifest_.files) {
      if (!get_path_in_node(path, node_name)) continue;
      check_size(path);
      byte_count += summary.byte_count;
    }
    return byte_count;
  }

  void verify_node(const std::string& node_name, Progress& progress) const {
    if (!download_) {
      for (const std::string& path : list_files(node_name)) copy_file(path, {}, progress);
      return check_node(node_name, directory_ / node_name, SnapshotListCheck::kRequired);
    }
    // The checks read all files but the segments.
    std::string directory = fs::temp_directory_path() / "mppctl.XXXXXX";
    check_system_call(mkdtemp(directory.data()) != nullptr ? 0 : -1, "create", directory);
    const absl::Cleanup remove_directory = [&] {
      std::error_code ignored;
      fs::remove_all(directory, ignored);
    };
    create_directories(node_name, directory);
    const std::vector<std::string> paths = list_files(node_name);
    run_transfers(paths.size(), [&](size_t index) {
      const fs::path path = get_path_in_node(paths[index], node_name).value();
      copy_file(paths[index], *path.begin() == mpp::kSegmentDirectory ? "" : directory / path,
                progress);
    });
    check_node(node_name, directory, SnapshotListCheck::kRequired);
  }

  void copy_node(const std::string& node_name, const fs::path& target,
                 std::optional<Account> account, Progress& progress) const {
    const std::vector<fs::path> directories = create_directories(node_name, target);
    const std::vector<std::string> paths = list_files(node_name);
    const auto restore_file = [&](size_t index) {
      const fs::path path = target / get_path_in_node(paths[index], node_name).value();
      copy_file(paths[index], path, progress);
      sync_path(path);
      set_owner(path, account);
    };
    if (download_) {
      run_transfers(paths.size(), restore_file);
    } else {
      for (size_t index = 0; index < paths.size(); ++index) restore_file(index);
    }
    // The restored server refuses a damaged snapshot list too, and the operator can then drop it.
    // A refusal here would leave no way to the backup's current rows.
    check_node(node_name, target, SnapshotListCheck::kSkipped);
    // Children first, so that the account cannot interfere with root's copy.
    for (auto path = directories.rbegin(); path != directories.rend(); ++path) {
      sync_path(*path);
      set_owner(*path, account);
    }
  }

  std::string read_password(Progress& progress) const {
    if (download_) {
      const std::string content = download_->read_file(kBackupPasswordName);
      return content.substr(0, content.find('\n'));
    }
    check_size(kBackupPasswordName);
    copy_file(kBackupPasswordName, {}, progress);
    return read_first_line(directory_ / kBackupPasswordName);
  }

 private:
  [[nodiscard]] std::vector<std::string> list_files(const std::string& node_name) const {
    std::vector<std::string> paths;
    for (const auto& [path, summary] : manifest_.files) {
      if (get_path_in_node(path, node_name)) paths.push_back(path);
    }
    return paths;
  }

  // Returns them, each before its children.
  std::vector<fs::path> create_directories(const std::string& node_name,
                                           const fs::path& target) const {
    std::vector<fs::path> directories = {target};
    for (const std::string& path : manifest_.directories) {
      if (const auto relative_path = get_path_in_node(path, node_name))
        directories.push_back(target / *relative_path);
    }
    for (const fs::path& path : directories) {
      fs::create_directory(path);
      fs::permissions(path, fs::perms::owner_all);
    }
    return directories;
  }

  void check_node(const std::string& node_name, const fs::path& node_directory,
                  SnapshotListCheck snapshot_check) const {
    if (node_name == kBackupCoordinatorName) {
      check_copied_coordinator_files(node_directory, snapshot_check);
      return check_backup_wal(node_directory);
    }
    for (const auto& [path, byte_count] : mpp::list_part_segments(node_directory)) {
      if (!download_) {
        mpp::verify_segment_file(node_directory / path, {}, byte_count);
        continue;
      }
      // The node has verified the very bytes whose checksum the manifest has.
      const auto file = manifest_.files.find(fs::path(node_name) / path);
      if (file == manifest_.files.end() || file->second.byte_count != byte_count)
        throw_error("the backup is incomplete: part \"{}\" lacks \"{}\"", node_name, path);
    }
    check_part_replicas(manifest_, node_name, node_directory);
  }

  void check_size(const std::string& path) const {
    if (download_) return;
    std::error_code error;
    const uint64_t byte_count = fs::file_size(directory_ / path, error);
    if (error) {
      throw_error("the backup is incomplete: file \"{}\": {}", (directory_ / path).string(),
                  error.message());
    }
    if (const uint64_t expected = manifest_.files.at(path).byte_count; byte_count != expected) {
      throw_error("the backup is corrupt: file \"{}\" has {} bytes, not {}",
                  (directory_ / path).string(), byte_count, expected);
    }
  }

  void copy_file(const std::string& path, const fs::path& target, Progress& progress) const {
    if (download_) return download_->download_file(path, target, progress);
    if (!target.empty()) {
      fs::copy_file(directory_ / path, target);
      fs::permissions(target, fs::perms::owner_read | fs::perms::owner_write);
    }
    const mpp::FileSummary summary =
        mpp::summarize_file(target.empty() ? directory_ / path : target);
    progress.copied_bytes += summary.byte_count;
    if (summary != manifest_.files.at(path)) {
      throw_error("the backup is corrupt: the checksum of file \"{}\" does not match",
                  (directory_ / path).string());
    }
  }

  // Empty for a URL.
  fs::path directory_;
  std::optional<RepositoryDownload> download_;
  Manifest manifest_;
};

// Empty directories, or links to them, may place the nodes on other file systems.
void check_target_is_empty(const fs::path& directory) {
  for (const auto& entry : fs::directory_iterator(directory)) {
    if (entry.path().filename() == "lock" || entry.path().filename() == "runtime") continue;
    if (entry.is_directory() && fs::is_empty(entry.path())) continue;
    const fs::path extension = entry.path().extension();
    if (extension == kRestoreExtension || extension == kStagingExtension) continue;
    if (entry.path().filename() == kRestoreMarkerName) continue;
    throw_error("cannot restore into \"{}\", which is not empty: it has \"{}\"", directory.string(),
                entry.path().filename().string());
  }
}

// Empties the data directories that an interrupted restore has created. No server has run in them,
// because the cluster has no description yet.
void discard_installed_servers(const ClusterConfig& config, const fs::path& directory) {
  fs::remove(directory / "password");
  for (const Server& server : select_servers(config, directory, {})) {
    if (!server.has_data_directory()) continue;
    for (const auto& entry : fs::directory_iterator(server.get_data_directory()))
      fs::remove_all(entry.path());
  }
}

std::string get_node_name_in_backup(const NodeConfig& node) {
  return node.is_coordinator() ? kBackupCoordinatorName : get_backup_node_name(node.data_index);
}

// The start copies the standby from the restored coordinator. A data node without a part starts
// empty.
bool is_in_backup(const Manifest& manifest, const Server& server) {
  return server.get_node().role != Role::kStandby &&
         manifest.has_part(get_node_name_in_backup(server.get_node()));
}

// The start would create a missing data directory empty.
void check_installed_servers(const Manifest& manifest, const fs::path& directory) {
  const ClusterConfig config = read_stored_config(directory);
  for (const Server& server : select_servers(config, directory, {})) {
    if (!is_in_backup(manifest, server) || server.has_data_directory()) continue;
    throw_error(
        "cannot continue the interrupted restore, because the data directory of node \"{}\" is "
        "missing or empty; stop the cluster, empty \"{}\" and repeat the restore",
        server.get_node().name, directory.string());
  }
}

// Moves the verified files into place. A data node gets a new host directory around them.
void install_servers(const ClusterConfig& config, const std::vector<Server>& servers,
                     const LaunchContext& context) {
  std::vector<Server> data_servers = servers;
  std::erase_if(data_servers,
                [](const Server& server) { return server.get_node().is_coordinator(); });
  create_data_directories(data_servers, context, config.password, true);
  for (const Server& server : servers) {
    const fs::path source = get_restore_directory(server);
    const fs::path target = fs::weakly_canonical(server.get_data_directory());
    if (server.get_node().is_coordinator()) {
      // The backup of release 0.3.0 removes only one copy of this file.
      mpp::remove_redundant_file(source / mpp::kCoordinatorStateFileName);
      write_file(source / mpp::kRestoredLayoutMarkerName, "", 0600, context.account);
      std::random_device device;
      write_file(source / kRestoreIdFileName, fmt::format("{:08x}{:08x}\n", device(), device()),
                 0600, context.account);
      fs::rename(source, target);
      sync_path(target.parent_path());
      continue;
    }
    for (const char* name : {mpp::kSegmentDirectory, mpp::kRestoredRecordsFileName}) {
      fs::rename(source / name, target / name);
      sync_path(target);
    }
  }
}

// The copy would consume the replication slots of the original, which may still be running. Only
// single-user mode starts no subscription worker.
void disable_subscriptions(const ClusterConfig& config, const Server& server,
                           const LaunchContext& context) {
  // This file of pg_subscription is absent if the table has been rewritten.
  if (read_file(server.get_data_directory() / "global/6100") == "" &&
      !has_wal_record(server.get_data_directory(), "--relation=1664/0/6100")) {
    return;
  }
  // The start compares the backup's settings with the configuration.
  const fs::path settings_path = server.get_data_directory() / kSettingsFileName;
  const std::string backup_settings = read_file(settings_path).value_or("");
  configure_server(config, server, context);
  Command command = context.make_command(
      "postgres", server.get_data_directory(),
      {"--mpp.role=none", "--exit_on_error=on", "--search_path=pg_catalog", "--role=none",
       "--default_transaction_read_only=off", "--default_transaction_isolation=read committed",
       "--statement_timeout=0", "--transaction_timeout=0", "postgres"});
  command.arguments.insert(command.arguments.begin() + 1, "--single");
  command.input = "UPDATE pg_subscription SET subenabled = false\n";
  command.is_killed_with_caller = true;
  const CommandResult result = run_command(command);
  if (!result.is_success) throw_error("could not disable the subscriptions:\n{}", result.output);
  write_file(settings_path, backup_settings, 0600, context.account);
  fmt::print("All subscriptions are disabled; ALTER SUBSCRIPTION enables them.\n");
}

// Returns the node count of the backup.
size_t restore_files(Options options, const fs::path& directory) {
  const BackupReader backup(options);
  const Manifest& manifest = backup.get_manifest();
  fs::create_directories(directory);
  const FileDescriptor lock = lock_directory(directory, options.get_timeout());
  const std::optional<std::string> unfinished_backup = read_file(directory / kRestoreMarkerName);
  const bool has_cluster = fs::exists(directory / kConfigFileName);
  if (has_cluster && unfinished_backup == manifest.consistent_at) {
    check_installed_servers(manifest, directory);
    fmt::print("Continuing the interrupted restore of the commits up to {}.\n",
               manifest.consistent_at);
    return manifest.data_node_count;
  }

  options.data_node_count = static_cast<int>(manifest.data_node_count);
  // The start validates the values of --set before it stores them, but recovery needs them too.
  ClusterConfig recovery_config = resolve_config(options, std::nullopt);
  options.settings.clear();
  ClusterConfig config = resolve_config(options, std::nullopt);
  if (unfinished_backup && !has_cluster) discard_installed_servers(config, directory);
  check_target_is_empty(directory);
  if (config.get_data_node_count() < manifest.data_node_count) {
    throw_error(
        "the backup has {} data nodes, but the configuration has {}; add the others "
        "on any hosts with \"drained = true\", and their rows are moved to the rest",
        manifest.data_node_count, config.get_data_node_count());
  }
  if (options.config_path.empty()) {
    for (const auto& [name, value] : manifest.settings) add_setting(config.settings, name, value);
  }
  // PostgreSQL's recovery of a backup panics at such a directory without the setting.
  if (std::ranges::any_of(manifest.directories, [](const std::string& path) {
        return path.starts_with(fmt::format("{}/pg_tblspc/", kBackupCoordinatorName));
      })) {
    config.settings[kInPlaceTablespaceSetting] = "on";
    config.option_setting_names.insert(kInPlaceTablespaceSetting);
  }
  std::vector<Server> servers = select_servers(config, directory, {});
  for (const Server& server : servers) server.check_ports();
  std::erase_if(servers, [&](const Server& server) { return !is_in_backup(manifest, server); });
  const LaunchContext context = make_launch_context(config, directory, options, lock);
  const absl::Cleanup remove_staging_directories = [&] {
    std::error_code ignored;
    for (const Server& server : servers) fs::remove_all(get_restore_directory(server), ignored);
  };
  {
    Progress progress("Restored");
    const bool needs_password = config.password.empty() || backup.has_password();
    const std::string password = needs_password ? backup.read_password(progress) : config.password;
    if (!config.password.empty() && config.password != password) {
      throw_error(
          "the configuration's password differs from that of the backup, which is in \"{}\"",
          (options.backup_directory / kBackupPasswordName).string());
    }
    config.password = password;
    for (const Server& server : servers) {
      progress.expected_bytes += backup.measure_node(get_node_name_in_backup(server.get_node()));
    }
    run_in_parallel(servers.size(), [&](size_t index) {
      const fs::path target = get_restore_directory(servers[index]);
      fs::remove_all(target);
      backup.copy_node(get_node_name_in_backup(servers[index].get_node()), target, context.account,
                       progress);
    });
  }
  if (!config.has_several_hosts()) try_check_layout_file(manifest, options.backup_directory);
  write_file(directory / kRestoreMarkerName, manifest.consistent_at);
  install_servers(config, servers, context);
  recovery_config.settings.insert(config.settings.begin(), config.settings.end());
  for (const Server& server : servers) {
    if (server.get_node().is_coordinator()) disable_subscriptions(recovery_config, server, context);
  }
  write_file(directory / "password", config.password + "\n");
  write_file(directory / kConfigFileName, serialize_config(config));
  fmt::print("Restored the commits up to {}.\n", manifest.consistent_at);
  return manifest.data_node_count;
}

}  // namespace

void restore_cluster(const Options& user_options) {
  Options options = user_options;
  options.is_restoring = true;
  const fs::path directory = get_cluster_directory(options);
  const size_t backup_node_count = restore_files(options, directory);
  Options start_options = options;
  start_options.data_node_count.reset();
  bool has_caught_up = true;
  try {
    start_cluster(start_options);
  } catch (const CatchUpTimeout&) {
    has_caught_up = false;
  }
  const ClusterConfig config = read_stored_config(directory);
  if (find_local_coordinator(config, directory)) {
    // Also with the same node count, other nodes may be drained than in the backup.
    if (options.config_path.empty() && !options.data_node_count)
      options.data_node_count = static_cast<int>(backup_node_count);
    resize_cluster(options);
  } else if (!has_caught_up) {
    wait_for_balance(config, options.get_timeout());
  }
  if (!config.archive.url.empty() &&
      fs::path(config.archive.url) / "" == options.backup_directory / "") {
    fmt::print(stderr,
               "This cluster is not archived: its archive's URL is that of its source. Choose "
               "another, and run \"mppctl start\".\n");
  }
  fs::remove(directory / kRestoreMarkerName);
  sync_path(directory);
}

void verify_backup(const Options& options) {
  const BackupReader backup(options);
  std::vector<std::string> node_names = {kBackupCoordinatorName};
  for (size_t index = 0; index < backup.get_manifest().data_node_count; ++index) {
    node_names.push_back(get_backup_node_name(index));
    if (!backup.get_manifest().has_part(node_names.back())) node_names.pop_back();
  }
  for (const std::string& name : options.node_names) {
    if (!backup.get_manifest().has_part(name)) throw_error("the backup has no part \"{}\"", name);
  }
  if (!options.node_names.empty()) node_names = options.node_names;
  {
    Progress progress("Verified");
    if (options.node_names.empty()) backup.read_password(progress);
    for (const std::string& name : node_names) progress.expected_bytes += backup.measure_node(name);
    run_in_parallel(node_names.size(),
                    [&](size_t index) { backup.verify_node(node_names[index], progress); });
  }
  if (options.node_names.empty() &&
      !try_check_layout_file(backup.get_manifest(), options.backup_directory)) {
    throw_error(
        "the files are intact, but release 0.2.0 wrote them while shards were changing, so only "
        "\"mppctl restore\" can show whether the backup has all shards");
  }
  fmt::print("The {} is intact. It has the commits up to {}.\n",
             options.node_names.empty() ? "backup" : "selection",
             backup.get_manifest().consistent_at);
}

}  // namespace mppctl
