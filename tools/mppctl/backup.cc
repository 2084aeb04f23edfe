// Takes an online backup. README.md explains why it is consistent.

#include <algorithm>
#include <mutex>

#include "common/backup_and_standby.h"
#include "mppctl/backup_files.h"
#include "mppctl/commands.h"
#include "mppctl/connection.h"
#include "mppctl/replication.h"
#include "mppctl/segment_verification.h"
#include "mppctl/standby.h"

namespace mppctl {
namespace {

constexpr uint64_t kChunkBytes = uint64_t{4} << 20;
constexpr int kMaxPauseAttemptCount = 3;
// Commits resume by themselves if the backup or a node stalls.
constexpr char kPauseStatement[] =
    "BEGIN; SET LOCAL lock_timeout = '1s'; SET LOCAL idle_in_transaction_session_timeout = '1s'; "
    "SELECT mpp.pause_commits()";

// Returns the servers that act as the data nodes, by index. Throws unless all are up.
std::vector<const NodeConfig*> fetch_primaries(const ClusterConfig& config,
                                               Connection& coordinator) {
  std::vector<const NodeConfig*> primaries;
  for (const auto& row : coordinator.execute_statement(
           "SELECT name, state, last_error FROM mpp.nodes ORDER BY node_index")) {
    const auto node = std::ranges::find(config.nodes, row[0], &NodeConfig::name);
    if (node == config.nodes.end()) throw_error("the cluster has no node \"{}\"", row[0]);
    if (row[1] != "up") {
      throw_error("a backup needs all data nodes, but \"{}\" is {}: {}", row[0], row[1], row[2]);
    }
    primaries.push_back(&*node);
  }
  return primaries;
}

// Copies at most `byte_count` bytes of a file in the server's data directory, and returns how many.
uint64_t download_file(Connection& connection, const std::string& path, uint64_t byte_count,
                       FileSink& sink) {
  uint64_t offset = 0;
  while (offset < byte_count) {
    const std::optional<std::string> bytes = connection.fetch_bytes(
        "SELECT pg_read_binary_file($1, $2, $3, true)",
        {path, std::to_string(offset), std::to_string(std::min(kChunkBytes, byte_count - offset))});
    if (!bytes || bytes->empty()) break;
    sink.append(*bytes);
    offset += bytes->size();
  }
  return offset;
}

class Backup {
 public:
  Backup(const ClusterConfig& config, fs::path cluster_directory, const NodeConfig& coordinator,
         fs::path output_directory)
      : config_(config),
        cluster_directory_(std::move(cluster_directory)),
        coordinator_node_(coordinator),
        output_directory_(std::move(output_directory)),
        coordinator_(connect_to_node(config_, coordinator)),
        manifest_{.data_node_count = config.get_data_node_count(), .settings = config.settings} {
    fetch_primaries(config_, coordinator_);
    const auto tablespaces = coordinator_.execute_statement(
        "SELECT spcname FROM pg_tablespace WHERE pg_tablespace_location(oid) LIKE '/%'");
    if (!tablespaces.empty())
      throw_error("a backup cannot include tablespace \"{}\"", tablespaces[0][0]);
  }

  void run() {
    fs::create_directories(output_directory_);
    fs::permissions(output_directory_, fs::perms::owner_all);
    coordinator_.execute_statement(
        "SELECT pg_create_physical_replication_slot('mpp_backup_' || pg_backend_pid(), true, "
        "true)");
    copy_coordinator_files();
    const std::string end_position = take_consistent_point();
    {
      Progress progress("Copied");
      copy_coordinator_wal(end_position, progress);
      run_in_parallel(nodes_.size(), [&](size_t index) { copy_data_node(index, progress); });
      nodes_.clear();
      write_file(output_directory_ / kBackupPasswordName, config_.password + "\n");
      summarize_other_files(progress);
    }
    write_manifest(output_directory_, manifest_);
    fmt::print("The backup in \"{}\" is complete. It has the commits up to {}.\n",
               output_directory_.string(), manifest_.consistent_at);
  }

 private:
  void copy_coordinator_files() {
    fmt::print(stderr, "Copying node \"{}\"\n", coordinator_node_.name);
    const fs::path target = output_directory_ / kBackupCoordinatorName;
    const CommandResult result = run_command(
        {.arguments = {find_runtime().server_prefix / "bin/pg_basebackup", "--pgdata", target,
                       "--checkpoint=fast", "--wal-method=none", "--no-manifest", "--no-password",
                       fmt::format("--dbname=host={} port={} user=postgres passfile=pgpass "
                                   "sslmode=disable gssencmode=disable",
                                   get_local_address(coordinator_node_), coordinator_node_.port)},
         .working_directory = cluster_directory_});
    if (!result.is_success) {
      throw_error("could not copy node \"{}\":\n{}", coordinator_node_.name, result.output);
    }
    // A restored cluster has its own secret, and no standby until one is attached.
    fs::remove(target / "mpp_secret");
    remove_replication_credentials(target);
    clear_standby_requirement(target);
  }

  // Leaves a snapshot open on each data node, and returns the matching end of the coordinator's
  // WAL.
  std::string try_take_consistent_point() {
    const std::vector<const NodeConfig*> primaries = fetch_primaries(config_, coordinator_);
    nodes_.clear();
    nodes_.resize(primaries.size());
    run_in_parallel(nodes_.size(), [&](size_t index) {
      nodes_[index] = connect_to_node(config_, *primaries[index]);
      nodes_[index]->fetch_value(
          fmt::format("SELECT pg_advisory_lock_shared({})", mpp::kFileRetentionLockKey));
      nodes_[index]->execute_statement(
          "BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK mpp_internal.records IN ACCESS SHARE MODE");
    });
    Connection pause = connect_to_node(config_, coordinator_node_);
    const auto start_time = Clock::now();
    pause.execute_statement(kPauseStatement);
    run_in_parallel(nodes_.size(), [&](size_t index) {
      if (nodes_[index]->fetch_value("SELECT pg_is_in_recovery()") == "t") {
        throw_error("node \"{}\" is no longer a primary", primaries[index]->name);
      }
    });
    if (fetch_primaries(config_, pause) != primaries) throw_error("a data node has failed over");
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
    return point[0];
  }

  std::string take_consistent_point() {
    for (int attempt = 1;; ++attempt) {
      try {
        return try_take_consistent_point();
      } catch (const std::runtime_error& error) {
        if (attempt == kMaxPauseAttemptCount) {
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
      const std::string path = fmt::format("{}/pg_wal/{}", kBackupCoordinatorName, name);
      progress.expected_bytes += file_bytes;
      FileSink sink(output_directory_ / path, progress);
      if (download_file(coordinator_, "pg_wal/" + name, used_bytes, sink) != used_bytes) {
        throw_error("WAL file \"{}\" of the coordinator was removed during the backup", name);
      }
      sink.append(std::string(file_bytes - used_bytes, '\0'));
      add_file(path, sink.finish());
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

  void copy_data_node(size_t index, Progress& progress) {
    Connection& connection = *nodes_[index];
    const fs::path directory = get_backup_node_name(index);
    fs::create_directories(output_directory_ / directory / mpp::kSegmentDirectory);
    const fs::path records_path = directory / mpp::kRestoredRecordsFileName;
    FileSink records(output_directory_ / records_path, progress);
    connection.copy_out("COPY mpp_internal.records TO STDOUT (FORMAT binary)",
                        [&](std::string_view bytes) {
                          progress.expected_bytes += bytes.size();
                          records.append(bytes);
                        });
    add_file(records_path, records.finish());
    // An open snapshot would keep the record table from being vacuumed.
    connection.execute_statement("COMMIT");

    try {
      const SegmentFileSizes files =
          list_segment_files(read_file(output_directory_ / records_path).value());
      for (const auto& [file_name, byte_count] : files) progress.expected_bytes += byte_count;
      for (const auto& [file_name, byte_count] : files) {
        const fs::path path = fs::path(mpp::kSegmentDirectory) / file_name;
        FileSink sink(output_directory_ / directory / path, progress);
        if (download_file(connection, path, byte_count, sink) != byte_count) {
          throw_error("segment file \"{}\" is missing or truncated", file_name);
        }
        add_file(directory / path, sink.finish());
      }
      nodes_[index].reset();
      verify_segment_files(output_directory_ / directory, files);
    } catch (const std::exception& error) {
      throw_error("could not back up node \"{}\": {}", config_.nodes.at(index + 1).name,
                  error.what());
    }
  }

  void summarize_other_files(Progress& progress) {
    for (const auto& entry : fs::recursive_directory_iterator(output_directory_)) {
      const std::string path = entry.path().lexically_relative(output_directory_);
      if (entry.is_symlink()) throw_error("tablespaces are not supported: \"{}\"", path);
      if (entry.is_directory()) {
        manifest_.directories.push_back(path);
      } else if (!manifest_.files.contains(path)) {
        progress.expected_bytes += entry.file_size();
        FileSink sink({}, progress);
        sink.append_file(entry.path());
        add_file(path, sink.finish());
      }
    }
  }

  void add_file(const std::string& path, FileSummary summary) {
    const std::lock_guard lock(mutex_);
    manifest_.files[path] = std::move(summary);
  }

  const ClusterConfig& config_;
  const fs::path cluster_directory_;
  const NodeConfig& coordinator_node_;
  const fs::path output_directory_;
  // Holds the replication slot.
  Connection coordinator_;
  // By node index. Each keeps its node from removing files.
  std::vector<std::optional<Connection>> nodes_;
  std::mutex mutex_;
  Manifest manifest_;
};

}  // namespace

void back_up_cluster(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  const ClusterConfig config = read_stored_config(directory);
  const std::optional<Server> coordinator = find_local_coordinator(config, directory);
  if (!coordinator) {
    throw_error("a backup runs beside the coordinator, but none is running on host \"{}\"",
                config.local_host);
  }
  const fs::path output_directory = fs::weakly_canonical(fs::absolute(options.backup_directory));
  if (fs::exists(output_directory) &&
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
  Backup(config, directory, coordinator->get_node(), output_directory).run();
}

}  // namespace mppctl
