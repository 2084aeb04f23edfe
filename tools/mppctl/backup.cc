// Takes an online backup. README.md explains why it is consistent.

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>

#include "common/backup_and_standby.h"
#include "common/serialization.h"
#include "common/url.h"
#include "mppctl/backup_completion.h"
#include "mppctl/backup_files.h"
#include "mppctl/backup_shards.h"
#include "mppctl/backup_sources.h"
#include "mppctl/backup_wal.h"
#include "mppctl/commands.h"
#include "mppctl/connection.h"
#include "mppctl/coordinator_files.h"
#include "mppctl/data_directory.h"
#include "mppctl/replication.h"
#include "mppctl/repository_backup.h"
#include "mppctl/standby.h"
#include "storage/segment.h"
#include "storage/table/records.h"

namespace mppctl {
namespace {

constexpr uint64_t kChunkBytes = uint64_t{4} << 20;
constexpr int kMaxPauseAttemptCount = 3;
// A session of a node uploads one segment at a time, and takes a while to start.
constexpr size_t kMaxUploadSessionCount = 4;
constexpr size_t kSegmentsPerUploadSession = 16;
// Commits resume by themselves if the backup or a node stalls.
constexpr char kPauseStatement[] =
    "BEGIN; SET LOCAL lock_timeout = '1s'; SET LOCAL idle_in_transaction_session_timeout = '1s'; "
    "SELECT mpp.pause_commits()";

// The configuration may be outdated, or ahead of the cluster. Another node, or a copy of this one,
// has replicas with the same ids, and only a restore would refuse its part.
void check_node_identity(Connection& coordinator, const NodeConfig& node) {
  const std::string entry =
      fmt::format("index {} at {}:{}", node.data_index, node.host, node.engine_port);
  const std::optional<std::string> expected_entry = coordinator.fetch_bytes(
      "SELECT max(format('index %s at %s:%s', node_index, host, port)) FROM mpp.nodes "
      "WHERE name = $1",
      {node.name});
  if (expected_entry == entry) return;
  throw_error(
      "node \"{}\" has {} in the configuration, but {} in the running cluster; pass the current "
      "configuration with --config",
      node.name, entry, expected_entry.value_or("no entry"));
}

// Copies the first `byte_count` bytes of a file in the server's data directory. The zeros that
// follow a WAL switch become a hole.
void download_file(Connection& connection, const std::string& path, uint64_t byte_count,
                   const fs::path& target) {
  const FileDescriptor file(target, O_WRONLY | O_CREAT | O_EXCL);
  for (uint64_t offset = 0; offset < byte_count;) {
    const std::optional<std::string> bytes = connection.fetch_bytes(
        "SELECT pg_read_binary_file($1, $2, $3, true)",
        {path, std::to_string(offset), std::to_string(std::min(kChunkBytes, byte_count - offset))});
    if (!bytes || bytes->empty()) throw_error("file \"{}\" is missing or truncated", path);
    check_system_call(lseek(file.get(), static_cast<off_t>(offset), SEEK_SET), "seek in", target);
    write_all(file, std::string_view(*bytes).substr(0, bytes->find_last_not_of('\0') + 1), target);
    offset += bytes->size();
  }
  fs::resize_file(target, byte_count);
}

// Replaces `path`, which has `summary`, by a hard link to `base_path` if that has the same bytes.
bool try_link_equal_file(const fs::path& path, const mpp::FileSummary& summary,
                         const fs::path& base_path) {
  std::error_code error;
  if (summary.byte_count == 0 || fs::file_size(base_path, error) != summary.byte_count ||
      mpp::summarize_file(base_path) != summary) {
    return false;
  }
  const fs::path link_path = path.string() + ".link";
  fs::create_hard_link(base_path, link_path, error);
  if (error) return false;
  fs::rename(link_path, path);
  return true;
}

// Returns the paths by segment identity. Without a checksum, that does not imply equal bytes.
std::map<std::string, std::string> index_segment_paths(const Manifest& manifest) {
  std::map<std::string, std::string> paths;
  for (const auto& [path, summary] : manifest.files) {
    if (mpp::has_checksum_in_file_name(path)) paths.emplace(get_segment_identity(path), path);
  }
  return paths;
}

void check_byte_count(const std::string& path, const mpp::FileSummary& summary, uint64_t expected) {
  if (summary.byte_count == expected) return;
  throw_error("file \"{}\" has {} bytes instead of {}", path, summary.byte_count, expected);
}

// Writes one data node's part, on this machine or on the node's.
struct PartWriter {
  Connection& open_connection(const ClusterConfig& config) {
    try {
      return connection.emplace(connect_to_node(config, *node));
    } catch (const std::runtime_error& error) {
      throw PartError({node->name}, error.what());
    }
  }

  // Precondition: `connection` has the snapshot of the backup.
  mpp::PartFileSizes begin_part() {
    if (is_on_node) {
      const std::string array = fmt::format("{{{}}}", absl::StrJoin(shard_ids, ","));
      return mpp::deserialize<mpp::PartFileSizes>(
          connection->fetch_bytes("SELECT mpp.begin_backup_part($1, $2)", {directory, array})
              .value());
    }
    return mpp::begin_backup_part(directory, shard_ids, [&](const fs::path& path) {
      const FileDescriptor file(path, O_WRONLY | O_CREAT | O_TRUNC);
      connection->copy_out("COPY mpp_internal.records TO STDOUT (FORMAT binary)",
                           [&](std::string_view bytes) { write_all(file, bytes, path); });
    });
  }

  // Returns the node's complete replicas in the snapshot of the backup.
  std::set<mpp::ShardReplica> list_replicas() {
    std::set<mpp::ShardReplica> replicas;
    for (const mpp::Record& entry :
         read_records(*connection, mpp::ReplicaRecord(), "octet_length(value) < 100")) {
      const auto& record = std::get<mpp::ReplicaRecord>(entry);
      if (record.is_complete) replicas.insert(record.replica);
    }
    return replicas;
  }

  // `base_path` is the file in a base backup, or empty.
  mpp::StoredFile store_file(const std::string& path, uint64_t byte_count,
                             const fs::path& base_path) {
    if (is_on_node) {
      return mpp::deserialize<mpp::StoredFile>(
          connection
              ->fetch_bytes("SELECT mpp.store_backup_file($1, $2, $3)",
                            {directory, base_path, path})
              .value());
    }
    return mpp::store_part_file(directory, base_path, path, [&](const fs::path& target) {
      download_file(*connection, path, byte_count, target);
    });
  }

  const NodeConfig* node = nullptr;
  std::set<mpp::ShardId> shard_ids;
  fs::path directory;
  bool is_on_node = false;
  // Keeps the node from removing files.
  std::optional<Connection> connection;
};

class Backup {
 public:
  // With `upload`, the segments go there, and no manifest is written.
  Backup(const ClusterConfig& config, const Options& options, const NodeConfig& coordinator,
         fs::path output_directory, FailedSources failed_sources, RepositoryUpload* upload)
      : config_(config),
        upload_(upload),
        options_(options),
        cluster_directory_(get_cluster_directory(options)),
        coordinator_node_(coordinator),
        output_directory_(std::move(output_directory)),
        failed_sources_(std::move(failed_sources)),
        base_manifest_(options.base_backup_directory.empty()
                           ? Manifest()
                           : read_manifest(options.base_backup_directory)),
        coordinator_(connect_to_node(config_, coordinator)),
        manifest_{.settings = config.settings, .are_parts_on_nodes = options.is_backup_on_nodes} {
    choose_shard_sources(coordinator_, failed_sources_);
    const auto tablespaces = coordinator_.execute_statement(
        "SELECT spcname FROM pg_tablespace WHERE pg_tablespace_location(oid) LIKE '/%'");
    if (!tablespaces.empty())
      throw_error("a backup cannot include tablespace \"{}\"", tablespaces[0][0]);
  }

  // `lock` is inherited by the programs that write to the backup.
  const Manifest& run(const FileDescriptor& lock) {
    // The slot retains the WAL since the last checkpoint, all of which is copied.
    coordinator_.execute_statement("CHECKPOINT");
    coordinator_.execute_statement(
        "SELECT pg_create_physical_replication_slot('mpp_backup_' || pg_backend_pid(), true, "
        "true)");
    copy_coordinator_files(lock);
    const std::string end_position = take_consistent_point();
    {
      Progress progress("Copied");
      copy_coordinator_wal(end_position, progress);
      check_backup_wal(output_directory_ / kBackupCoordinatorName);
      run_in_parallel(parts_.size(), [&](size_t index) { write_part(parts_[index], progress); });
      write_file(output_directory_ / kBackupPasswordName, config_.password + "\n");
    }
    summarize_coordinator_files();
    if (!options_.base_backup_directory.empty()) link_coordinator_files();
    if (upload_ != nullptr) return manifest_;
    write_manifest(output_directory_, manifest_);
    fmt::print(stderr, "Reused {} MB\n", reused_bytes_ / 1'000'000);
    return manifest_;
  }

 private:
  void copy_coordinator_files(const FileDescriptor& lock) {
    fmt::print(stderr, "Copying node \"{}\"\n", coordinator_node_.name);
    const fs::path target = output_directory_ / kBackupCoordinatorName;
    fs::remove_all(target);
    store_password(config_, cluster_directory_);
    Command command{
        .arguments = {find_runtime().server_prefix / "bin/pg_basebackup", "--pgdata", target,
                      "--checkpoint=fast", "--wal-method=none", "--no-manifest", "--no-password",
                      fmt::format("--dbname=host={} port={} user=postgres passfile=pgpass "
                                  "sslmode=disable gssencmode=disable",
                                  get_local_address(coordinator_node_), coordinator_node_.port)},
        .working_directory = cluster_directory_,
        .lock = &lock,
        .is_killed_with_caller = true};
    if (upload_ != nullptr) command.arguments.emplace_back("--no-sync");
    const CommandResult result = run_command(command);
    if (!result.is_success) {
      throw_error("could not copy node \"{}\":\n{}", coordinator_node_.name, result.output);
    }
    // A restored cluster has its own secret, and no standby until one is attached.
    fs::remove(target / "mpp_secret");
    remove_replication_credentials(target);
    clear_standby_requirement(target);
    check_copied_coordinator_files(target);
  }

  [[nodiscard]] PartWriter make_part_writer(const std::string& node_name,
                                            std::set<mpp::ShardId> shard_ids) const {
    const auto node = std::ranges::find(config_.nodes, node_name, &NodeConfig::name);
    if (node == config_.nodes.end())
      throw_error("the configuration has no node \"{}\"; pass the current one with --config",
                  node_name);
    const std::string name = get_backup_node_name(node->data_index);
    PartWriter part{&*node, std::move(shard_ids), output_directory_ / name,
                    options_.is_backup_on_nodes};
    if (part.is_on_node) {
      // The node may see this directory too, and may run as another user.
      const std::optional<Account> account =
          find_owner_account(cluster_directory_ / coordinator_node_.name);
      // That user could not replace the files of an interrupted attempt without --on-nodes.
      if (struct stat status; account && lstat(part.directory.c_str(), &status) == 0 &&
                              S_ISDIR(status.st_mode) && status.st_uid == 0) {
        for (const auto& entry : fs::directory_iterator(part.directory))
          fs::remove_all(entry.path());
      }
      fs::create_directory(part.directory);
      fs::permissions(part.directory, fs::perms::owner_all);
      set_owner(part.directory, account);
    }
    return part;
  }

  // Adds a replica of each shard of `map` to the manifest. Throws if the parts have none, as when
  // the coordinator has stored the map, but waits for its standby before it publishes it.
  void list_stored_replicas(const mpp::ShardMap& map) {
    std::vector<std::set<mpp::ShardReplica>> held(parts_.size());
    run_in_parallel(parts_.size(),
                    [&](size_t index) { held[index] = parts_[index].list_replicas(); });
    manifest_.replicas.clear();
    for (const mpp::Shard& shard : list_shards(map)) {
      const auto part = std::ranges::find_if(
          parts_, [&](const PartWriter& each) { return each.shard_ids.contains(shard.id); });
      const mpp::ReplicaLocation* location =
          part == parts_.end() ? nullptr : shard.find_replica(part->node->data_index);
      if (location == nullptr) {
        throw_error("the stored shard map is not yet in use; is the standby connected?");
      }
      const mpp::ShardReplica replica{shard.id, location->replica_id};
      if (!held[part - parts_.begin()].contains(replica)) {
        throw_error("node \"{}\" lacks replica {} of shard {}", part->node->name,
                    replica.replica_id, shard.id);
      }
      manifest_.replicas[part->directory.filename()].insert(replica);
    }
  }

  // Leaves a snapshot open on each data node, and returns the matching end of the coordinator's
  // WAL.
  std::string try_take_consistent_point() {
    const ShardSources sources = choose_shard_sources(coordinator_, failed_sources_);
    parts_.clear();
    for (const auto& [name, shard_ids] : sources)
      parts_.push_back(make_part_writer(name, shard_ids));
    for (const PartWriter& part : parts_) check_node_identity(coordinator_, *part.node);
    run_in_parallel(parts_.size(), [&](size_t index) {
      Connection& node = parts_[index].open_connection(config_);
      // The coordinator knows only the engine's port.
      if (const NodeConfig& entry = *parts_[index].node;
          node.fetch_value("SHOW mpp.node_index") != std::to_string(entry.data_index)) {
        throw_error("another node than \"{}\" answers at {}:{}", entry.name, entry.host,
                    entry.port);
      }
      if (parts_[index].is_on_node) lock_part_directory(node, parts_[index].directory);
      node.fetch_value(
          fmt::format("SELECT pg_advisory_lock_shared({})", mpp::kFileRetentionLockKey));
      node.execute_statement(
          "BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK mpp_internal.records IN ACCESS SHARE MODE");
    });
    Connection pause = connect_to_node(config_, coordinator_node_);
    const auto start_time = Clock::now();
    pause.execute_statement(kPauseStatement);
    run_in_parallel(parts_.size(),
                    [&](size_t index) { parts_[index].connection->fetch_value("SELECT 1"); });
    if (choose_shard_sources(pause, failed_sources_) != sources) throw_error("a shard has moved");
    manifest_.data_node_count = std::stoul(pause.fetch_value("SELECT count(*) FROM mpp.nodes"));
    if (pause.fetch_value("SELECT to_regproc('mpp.get_cluster_version') IS NULL") == "t")
      throw_error("the cluster has not been upgraded to {}; use the mppctl of its release",
                  MPP_VERSION);
    mpp::ShardMap stored_map;
    std::tie(stored_map, manifest_.cluster_version) =
        mpp::deserialize<std::pair<mpp::ShardMap, uint32_t>>(
            pause.fetch_bytes("SELECT mpp.read_shard_map()", {}).value());
    const std::vector<std::string> point =
        pause
            .execute_statement(
                "SELECT pg_logical_emit_message(false, 'pg_mpp', 'backup', true), "
                "to_char(clock_timestamp() AT TIME ZONE 'UTC', 'YYYY-MM-DD HH24:MI:SS.US \"UTC\"')")
            .at(0);
    pause.execute_statement("ROLLBACK");
    const std::chrono::duration<double, std::milli> duration = Clock::now() - start_time;
    fmt::print(stderr, "Paused commits for {:.1f} ms\n", duration.count());
    manifest_.consistent_at = point[1];
    list_stored_replicas(stored_map);
    return point[0];
  }

  std::string take_consistent_point() {
    for (int attempt = 1;; ++attempt) {
      try {
        return try_take_consistent_point();
      } catch (const std::runtime_error& error) {
        if (attempt == kMaxPauseAttemptCount) {
          if (dynamic_cast<const PartError*>(&error) != nullptr) throw;
          throw_error("could not take a consistent point in {} attempts: {}", attempt,
                      error.what());
        }
        fmt::print(stderr, "Retrying after: {}\n", error.what());
        std::this_thread::sleep_for(std::chrono::seconds(1));
      }
    }
  }

  // The WAL is replaced by zeros from `end_position` on, so that crash recovery ends there.
  void copy_coordinator_wal(const std::string& end_position, Progress& progress) {
    const uint64_t segment_bytes = std::stoull(coordinator_.fetch_value(
        "SELECT setting FROM pg_settings WHERE name = 'wal_segment_size'"));
    const auto parse_position = [&](const std::string& expression) {
      return std::stoull(
          coordinator_.fetch_value(fmt::format("SELECT {} - '0/0'::pg_lsn", expression)));
    };
    const uint64_t start = parse_position(
        "(SELECT restart_lsn FROM pg_replication_slots WHERE active_pid = pg_backend_pid())");
    const uint64_t end = parse_position(fmt::format("'{}'::pg_lsn", end_position));
    const auto copy_file = [&](const std::string& name, uint64_t used_bytes, uint64_t file_bytes) {
      const fs::path path = output_directory_ / kBackupCoordinatorName / "pg_wal" / name;
      download_file(coordinator_, "pg_wal/" + name, used_bytes, path);
      fs::resize_file(path, file_bytes);
      if (upload_ == nullptr) sync_path(path);
      progress.expected_bytes += used_bytes;
      progress.copied_bytes += used_bytes;
    };
    for (uint64_t offset = start - start % segment_bytes; offset < end; offset += segment_bytes) {
      copy_file(coordinator_.fetch_value(
                    fmt::format("SELECT pg_walfile_name('0/1'::pg_lsn + {})", offset)),
                std::min(segment_bytes, end - offset), segment_bytes);
    }
    for (const auto& row : coordinator_.execute_statement(
             "SELECT name, size FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]+[.]history$'")) {
      copy_file(row[0], std::stoull(row[1]), std::stoull(row[1]));
    }
    coordinator_.execute_statement(
        "SELECT pg_drop_replication_slot('mpp_backup_' || pg_backend_pid())");
  }

  // A file of the base may have the bytes of another intact segment. The names of release 0.2.0
  // contain no checksum, so only the base's manifest shows that.
  mpp::StoredFile link_or_copy_file(PartWriter& part, const std::string& path,
                                    uint64_t byte_count) const {
    auto entry = base_manifest_.files.find(part.directory.filename() / path);
    // The base may have read the shard from another replica.
    if (const auto other = base_segment_paths_.find(get_segment_identity(path));
        entry == base_manifest_.files.end() && other != base_segment_paths_.end())
      entry = base_manifest_.files.find(other->second);
    if (entry != base_manifest_.files.end() && entry->second.byte_count == byte_count) {
      mpp::StoredFile file = part.store_file(
          path, byte_count, fs::absolute(options_.base_backup_directory) / entry->first);
      if (!file.is_reused || file.summary == entry->second) return file;
    }
    return part.store_file(path, byte_count, {});
  }

  // Removes the segments from `files`. The first session's lock keeps them for the others too.
  void upload_segments(PartWriter& part, mpp::PartFileSizes& files, Progress& progress) {
    const auto add_file = [&](const std::string& path, const mpp::FileSummary& summary) {
      progress.copied_bytes += summary.byte_count;
      const std::lock_guard lock(mutex_);
      manifest_.files[path] = summary;
    };
    mpp::PartFileSizes pending;
    std::erase_if(files, [&](const auto& file) {
      if (file.first == mpp::kRestoredRecordsFileName) return false;
      const std::string path = part.directory.filename() / file.first;
      if (const auto summary = upload_->try_reuse_segment(path, file.second)) {
        add_file(path, *summary);
      } else {
        pending.emplace_back(path, file.second);
      }
      return true;
    });
    std::atomic<size_t> next_index = 0;
    const size_t session_count =
        std::min(kMaxUploadSessionCount, 1 + pending.size() / kSegmentsPerUploadSession);
    run_in_parallel(session_count, [&](size_t session_index) {
      const absl::Cleanup stop_others = [&] { next_index = pending.size(); };
      std::optional<Connection> own_connection;
      Connection& node = session_index == 0
                             ? *part.connection
                             : own_connection.emplace(connect_to_node(config_, *part.node));
      for (size_t index = next_index++; index < pending.size(); index = next_index++) {
        const auto& [path, byte_count] = pending[index];
        try {
          const mpp::FileSummary summary = upload_->upload_segment(node, path);
          check_byte_count(path, summary, byte_count);
          add_file(path, summary);
        } catch (const std::runtime_error& error) {
          // A node that cannot reach the store fails for all its shards.
          const bool is_store_error = absl::StrContains(error.what(), mpp::kObjectUrlPrefix);
          throw PartError(
              {part.node->name, is_store_error ? std::nullopt : find_shard_of_file(node, path)},
              error.what());
        }
      }
    });
  }

  void write_part(PartWriter& part, Progress& progress) {
    const fs::path name = part.directory.filename();
    std::string current_path;
    try {
      mpp::PartFileSizes files = part.begin_part();
      // An open snapshot would keep the record table from being vacuumed.
      part.connection->execute_statement("COMMIT");
      for (const auto& [path, byte_count] : files) progress.expected_bytes += byte_count;
      if (upload_ != nullptr) upload_segments(part, files, progress);
      for (const auto& [path, byte_count] : files) {
        current_path = path;
        const mpp::StoredFile file = link_or_copy_file(part, path, byte_count);
        check_byte_count(path, file.summary, byte_count);
        progress.copied_bytes += byte_count;
        const std::lock_guard lock(mutex_);
        manifest_.files[name / path] = file.summary;
        if (file.is_reused) reused_bytes_ += byte_count;
      }
      part.connection->execute_statement("SELECT pg_advisory_unlock_all()");
    } catch (const PartError&) {
      throw;
    } catch (const std::exception& error) {
      throw PartError({part.node->name, find_shard_of_file(*part.connection, current_path)},
                      error.what());
    }
    const std::lock_guard lock(mutex_);
    manifest_.directories.insert(manifest_.directories.end(),
                                 {name, name / mpp::kSegmentDirectory});
  }

  void summarize_coordinator_files() {
    manifest_.files[kBackupPasswordName] =
        mpp::summarize_file(output_directory_ / kBackupPasswordName);
    manifest_.directories.emplace_back(kBackupCoordinatorName);
    for (const auto& entry :
         fs::recursive_directory_iterator(output_directory_ / kBackupCoordinatorName)) {
      const std::string path = entry.path().lexically_relative(output_directory_);
      if (entry.is_symlink()) throw_error("tablespaces are not supported: \"{}\"", path);
      if (entry.is_directory()) {
        manifest_.directories.push_back(path);
      } else {
        manifest_.files[path] = mpp::summarize_file(entry.path());
      }
    }
  }

  void link_coordinator_files() {
    for (const auto& [path, summary] : manifest_.files) {
      if (*fs::path(path).begin() == kBackupCoordinatorName &&
          try_link_equal_file(output_directory_ / path, summary,
                              options_.base_backup_directory / path)) {
        reused_bytes_ += summary.byte_count;
      }
    }
  }

  const ClusterConfig& config_;
  RepositoryUpload* const upload_;
  const Options& options_;
  const fs::path cluster_directory_;
  const NodeConfig& coordinator_node_;
  const fs::path output_directory_;
  const FailedSources failed_sources_;
  // Has no files for a full backup.
  const Manifest base_manifest_;
  const std::map<std::string, std::string> base_segment_paths_ =
      index_segment_paths(base_manifest_);
  // Holds the replication slot.
  Connection coordinator_;
  std::vector<PartWriter> parts_;
  // Guards the remaining members while the parts are written.
  std::mutex mutex_;
  Manifest manifest_;
  uint64_t reused_bytes_ = 0;
};

// Repeats `attempt` while it fails for a replica or a node that it has not yet avoided.
template <typename Attempt>
auto retry_with_other_replicas(const ClusterConfig& config, Attempt attempt) {
  for (FailedSources failed_sources;;) {
    try {
      return attempt(failed_sources);
    } catch (const PartError& error) {
      if (config.mirror_count == 0 || !failed_sources.insert(error.source).second) throw;
      fmt::print(stderr, "Retrying with other replicas after: {}\n", error.what());
    }
  }
}

}  // namespace

Manifest stage_backup(const ClusterConfig& config, const Options& options,
                      const NodeConfig& coordinator, const fs::path& staging_directory,
                      const FileDescriptor& lock, RepositoryUpload& upload) {
  Options staging_options = options;
  staging_options.is_backup_on_nodes = false;
  return retry_with_other_replicas(config, [&](const FailedSources& failed_sources) -> Manifest {
    if (!failed_sources.empty()) upload.check_is_registered();
    return Backup(config, staging_options, coordinator, staging_directory, failed_sources, &upload)
        .run(lock);
  });
}

void back_up_cluster(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  const ClusterConfig config = read_backup_config(options);
  const std::optional<Server> coordinator = find_local_coordinator(config, directory);
  if (!coordinator) {
    throw_error("a backup runs beside the coordinator, but none is running on host \"{}\"",
                config.local_host);
  }
  if (mpp::is_object_url(options.backup_directory.native()))
    return back_up_to_url(config, options, *coordinator);
  const fs::path output_directory = fs::weakly_canonical(fs::absolute(options.backup_directory));
  const fs::path marker_path = output_directory / kUnfinishedMarkerName;
  if (!fs::exists(marker_path) && fs::exists(output_directory) &&
      (!fs::is_directory(output_directory) || !fs::is_empty(output_directory))) {
    throw_error("--to \"{}\" is not an empty directory", output_directory.string());
  }
  for (const Server& server : select_servers(config, directory, {})) {
    const fs::path path = fs::weakly_canonical(server.get_data_directory());
    if (std::ranges::mismatch(path, output_directory).in1 == path.end()) {
      throw_error("--to \"{}\" is inside the data directory of node \"{}\"",
                  output_directory.string(), server.get_node().name);
    }
  }
  const auto lock_marker = [&](const FileDescriptor& marker) {
    if (try_lock_file(marker, std::chrono::seconds(2))) return;
    throw_error("another backup is being written to \"{}\"", output_directory.string());
  };
  if (fs::exists(output_directory / mpp::kManifestFileName)) {
    const FileDescriptor marker(marker_path, O_WRONLY);
    lock_marker(marker);
    const Manifest manifest = read_manifest(output_directory);
    const bool are_parts_on_nodes = manifest.are_parts_on_nodes || options.is_backup_on_nodes;
    verify_local_files(output_directory, manifest, are_parts_on_nodes);
    return finish_backup(config, output_directory, manifest, are_parts_on_nodes);
  }
  std::optional<Backup> backup;
  backup.emplace(config, options, coordinator->get_node(), output_directory, FailedSources(),
                 nullptr);
  fs::create_directories(output_directory);
  // Each entry is private by itself, so the servers' user may be allowed to reach its own.
  constexpr fs::perms kSearchable = fs::perms::group_exec | fs::perms::others_exec;
  fs::permissions(
      output_directory,
      fs::perms::owner_all | (options.is_backup_on_nodes ? kSearchable : fs::perms::none));
  const FileDescriptor marker(marker_path, O_WRONLY | O_CREAT);
  lock_marker(marker);
  retry_with_other_replicas(config, [&](const FailedSources& failed_sources) {
    if (!failed_sources.empty())
      backup.emplace(config, options, coordinator->get_node(), output_directory, failed_sources,
                     nullptr);
    finish_backup(config, output_directory, backup->run(marker), options.is_backup_on_nodes);
  });
}

}  // namespace mppctl
