#include "mppctl/repository_backup.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

namespace mppctl {
namespace {

// The configuration of a promoted standby's machine lacks the nodes that were added after its
// start. The backup checks that the expected node answers at the default port.
void append_added_nodes(Connection& coordinator, ClusterConfig& config) {
  for (const auto& row : coordinator.execute_statement(
           "SELECT node_index, name, host, port FROM mpp.nodes ORDER BY node_index")) {
    const size_t index = std::stoul(row[0]);
    if (index != config.get_data_node_count()) continue;
    const int engine_port = std::stoi(row[3]);
    config.nodes.insert(config.nodes.begin() + 1 + static_cast<ptrdiff_t>(index),
                        {.name = row[1],
                         .host = row[2],
                         .listen_address = row[2],
                         .port = engine_port - 1,
                         .engine_port = engine_port,
                         .role = Role::kData,
                         .data_index = index});
  }
}

}  // namespace

ClusterConfig read_backup_config(const Options& options) {
  const fs::path former_path = get_cluster_directory(options) / kFormerConfigFileName;
  const ClusterConfig stored = read_stored_config(options);
  ClusterConfig config = update_node_list(stored, options);
  append_removed_nodes(stored, config);
  if (fs::exists(former_path)) append_removed_nodes(read_config(former_path), config);
  return config;
}

RestorePoint upload_backup(ClusterConfig config, const Options& options, const Server& coordinator,
                           const Repository& repository, const fs::path& work_directory,
                           std::optional<RestorePoint> last_point) {
  fs::create_directories(work_directory);
  fs::permissions(work_directory, fs::perms::owner_all);
  const FileDescriptor lock(work_directory / "lock", O_RDWR | O_CREAT);
  if (!try_lock_file(lock, std::chrono::seconds(2)))
    throw_error("another backup is being written to \"{}\"", repository.get_url());
  std::string cluster_id;
  {
    Connection connection = connect_to_node(config, coordinator.get_node());
    cluster_id = connection.fetch_value("SELECT system_identifier FROM pg_control_system()") + '/' +
                 read_first_line(coordinator.get_data_directory() / kRestoreIdFileName);
    append_added_nodes(connection, config);
  }
  RepositoryUpload upload(repository, std::move(cluster_id), work_directory / "upload_id",
                          std::move(last_point));
  const fs::path staging_directory = work_directory / "staging";
  const absl::Cleanup remove_staged_files = [&] {
    std::error_code ignored;
    fs::remove_all(staging_directory, ignored);
  };
  fs::remove_all(staging_directory);
  fs::create_directory(staging_directory);
  RestorePoint point = upload.finish_point(
      stage_backup(config, options, coordinator.get_node(), staging_directory, lock, upload),
      staging_directory);
  fmt::print(stderr, "Uploaded {} kB\n", upload.get_uploaded_byte_count() / 1000);
  return point;
}

void back_up_to_url(const ClusterConfig& config, const Options& options,
                    const Server& coordinator) {
  if (!options.base_backup_directory.empty())
    throw_error("a backup to a URL takes no --base; it reuses the last backup at the same URL");
  const Repository repository(options.backup_directory, require_store_environment());
  const fs::path work_directory = get_cluster_directory(options) / ".uploads" /
                                  mpp::summarize_bytes(repository.get_url()).sha256.substr(0, 16);
  const RestorePoint point =
      upload_backup(config, options, coordinator, repository, work_directory, std::nullopt);
  fmt::print("The backup in \"{}\" is complete. It has the commits up to {}.\n",
             repository.get_url(), point.manifest.consistent_at);
}

}  // namespace mppctl
