#include "mppctl/backup_completion.h"

#include <sys/stat.h>
#include <unistd.h>
#include <nlohmann/json.hpp>

#include "common/backup_and_standby.h"
#include "mppctl/process.h"

namespace mppctl {
namespace {

constexpr char kLostFileQuery[] = R"(
    SELECT min(key) FROM json_each_text($1::text::json)
    WHERE (pg_stat_file(key, true)).size IS DISTINCT FROM value::bigint)";

// By absolute path.
using FileSizes = std::map<std::string, uint64_t>;

class IncompletePart : public std::runtime_error {
 public:
  explicit IncompletePart(const std::string& path)
      : std::runtime_error(fmt::format(
            "the backup is incomplete: file \"{}\" has been lost or changed since it was written; "
            "take a new backup",
            path)) {}
};

// The part's entries are durable only after this step, so a restart of the machine may have lost
// some.
void finish_part_on_node(Connection node, const fs::path& directory, const FileSizes& sizes,
                         const std::string& manifest_text) {
  lock_part_directory(node, directory);
  if (const auto path = node.fetch_bytes(kLostFileQuery, {nlohmann::json(sizes).dump()}))
    throw IncompletePart(*path);
  node.fetch_bytes("SELECT mpp.finish_backup_part($1, $2)", {directory, manifest_text});
}

// A resize may have removed the part's node since an earlier command wrote the part.
void finish_part_of_removed_node(const fs::path& directory, const FileSizes& sizes,
                                 const std::string& manifest_text) {
  // If the part is on another machine's disk, this machine has only an empty directory.
  if (!fs::exists(directory / mpp::kRestoredRecordsFileName)) {
    throw_error("the node of part \"{}\" has been removed from the cluster",
                directory.filename().string());
  }
  for (const auto& [path, byte_count] : sizes) {
    if (std::error_code ignored; fs::file_size(path, ignored) != byte_count)
      throw IncompletePart(path);
  }
  write_file(directory / mpp::kManifestFileName, manifest_text, 0600,
             find_owner_account(directory));
}

}  // namespace

std::optional<Account> find_owner_account(const fs::path& path) {
  struct stat status;
  check_system_call(stat(path.c_str(), &status), "find", path);
  return geteuid() == 0 ? std::optional(Account{status.st_uid, status.st_gid}) : std::nullopt;
}

void lock_part_directory(Connection& node, const fs::path& part_directory) {
  const std::vector<std::string> key = {std::to_string(mpp::kFileRetentionLockKey), part_directory};
  node.fetch_bytes(
      "SELECT count(pg_terminate_backend(pid)) FROM pg_locks WHERE locktype = 'advisory' "
      "AND (classid, objid, objsubid) = ($1::oid, hashtext($2)::oid, 2)",
      key);
  node.fetch_bytes("SELECT pg_advisory_lock($1::integer, hashtext($2))", key);
}

void verify_local_files(const fs::path& output_directory, const Manifest& manifest,
                        bool are_parts_on_nodes) {
  for (const auto& [name, summary] : manifest.files) {
    const fs::path part = *fs::path(name).begin();
    if (are_parts_on_nodes && part != kBackupCoordinatorName && part != kBackupPasswordName)
      continue;
    const fs::path path = output_directory / name;
    if (!fs::exists(path) || mpp::summarize_file(path) != summary) throw IncompletePart(path);
  }
}

void finish_backup(const ClusterConfig& config, const fs::path& output_directory,
                   const Manifest& manifest, bool are_parts_on_nodes) {
  const std::string text = read_file(output_directory / mpp::kManifestFileName).value();
  const std::span<const NodeConfig> nodes = config.get_data_nodes();
  const fs::path marker_path = output_directory / kUnfinishedMarkerName;
  try {
    run_in_parallel(manifest.data_node_count, [&](size_t index) {
      const std::string name = get_backup_node_name(index);
      if (!are_parts_on_nodes || !manifest.has_part(name)) return;
      FileSizes sizes;
      for (const auto& [path, summary] : manifest.files) {
        if (path.starts_with(name + "/")) sizes[output_directory / path] = summary.byte_count;
      }
      if (index >= nodes.size())
        return finish_part_of_removed_node(output_directory / name, sizes, text);
      finish_part_on_node(connect_to_node(config, nodes[index]), output_directory / name, sizes,
                          text);
    });
  } catch (const IncompletePart&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw_error(
        "the backup is complete, but a part lacks its copy of {}: {}\nRepeat the command, or copy "
        "that file into each part and remove \"{}\".",
        mpp::kManifestFileName, error.what(), marker_path.string());
  }
  fs::remove(marker_path);
  sync_path(output_directory);
  fmt::print("The backup in \"{}\" is complete. It has the commits up to {}.\n",
             output_directory.string(), manifest.consistent_at);
}

}  // namespace mppctl
