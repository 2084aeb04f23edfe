#include "mppctl/archiver.h"

#include <absl/time/clock.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <future>

#include "common/serialization.h"
#include "execution/load/store_access.h"
#include "mppctl/repository_backup.h"
#include "mppctl/repository_expiry.h"
#include "mppctl/standby.h"

namespace mppctl {
namespace {

using namespace std::chrono_literals;

// In the cluster's directory. No node's name begins with a period. The archiver is identified by
// having it as its working directory.
constexpr char kDirectoryName[] = ".archive";
constexpr char kAccessFileName[] = "access";
// Has the error of the last attempt, if that has failed.
constexpr char kErrorFileName[] = "error";
constexpr char kProgramName[] = "mppctl";
constexpr auto kPollInterval = 200ms;
// A server may be restarted without `start`, which would start a new archiver.
constexpr auto kExitDelay = 10s;
constexpr auto kRetryDelay = 5s;
constexpr auto kExpiryInterval = 1h;
constexpr int kMaxLagSeconds = 60;

std::vector<Server> select_coordinators(const ClusterConfig& config, const fs::path& directory) {
  std::vector<Server> servers = select_servers(config, directory, {});
  std::erase_if(servers, [](const Server& server) { return !server.get_node().is_coordinator(); });
  return servers;
}

bool has_started_coordinator(const ClusterConfig& config, const fs::path& directory) {
  return std::ranges::any_of(select_coordinators(config, directory), [](const Server& server) {
    return server.get_status().pid.has_value();
  });
}

mpp::StoreAccess read_stored_access(const fs::path& directory) {
  const std::optional<std::string> bytes = read_file(directory / kDirectoryName / kAccessFileName);
  if (bytes) return mpp::deserialize<mpp::StoreAccess>(*bytes);
  throw_error(
      "the archive has no keys; run \"mppctl start\" with AWS_ACCESS_KEY_ID and "
      "AWS_SECRET_ACCESS_KEY in its environment");
}

void print_log_line(std::string_view text) {
  fmt::print("{} {}\n", absl::FormatTime("%Y-%m-%d %H:%M:%S UTC", absl::Now(), absl::UTCTimeZone()),
             text);
  std::fflush(stdout);
}

class Archiver {
 public:
  explicit Archiver(const Options& options)
      : options_(options), directory_(get_cluster_directory(options)) {}

  // Returns when this machine has neither a coordinator nor a standby to work for.
  void run() {
    for (auto exit_time = Clock::now() + kExitDelay;; std::this_thread::sleep_for(kPollInterval)) {
      if (!fs::exists(directory_ / kConfigFileName)) return;
      const ClusterConfig stored = read_config(directory_ / kConfigFileName);
      if (has_started_coordinator(stored, directory_)) exit_time = Clock::now() + kExitDelay;
      if (stored.archive.url.empty() || Clock::now() > exit_time) return;
      if (!find_local_coordinator(stored, directory_)) {
        fs::remove(directory_ / kDirectoryName / kErrorFileName);
      } else if (Clock::now() >= next_point_time_) {
        try_add_point(stored.archive);
      }
    }
  }

 private:
  void try_add_point(const ArchiveConfig& archive) {
    const fs::path error_path = directory_ / kDirectoryName / kErrorFileName;
    const std::chrono::seconds interval(archive.interval_seconds);
    next_point_time_ = Clock::now() + interval;
    try {
      add_point(archive);
      fs::remove(error_path);
    } catch (const std::exception& error) {
      print_log_line(fmt::format("Could not add a restore point: {}", error.what()));
      write_file(error_path, error.what());
      next_point_time_ = Clock::now() + std::min<Clock::duration>(interval, kRetryDelay);
    }
  }

  void add_point(const ArchiveConfig& archive) {
    const ClusterConfig config = read_backup_config(options_);
    const std::optional<Server> coordinator = find_local_coordinator(config, directory_);
    if (!coordinator) return;
    const auto repository =
        std::make_shared<Repository>(archive.url, read_stored_access(directory_));
    last_point_ = upload_backup(config, options_, *coordinator, *repository,
                                directory_ / kDirectoryName, std::exchange(last_point_, {}));
    print_log_line(
        fmt::format("Archived the commits up to {}", last_point_->manifest.consistent_at));
    if (Clock::now() < next_expiry_time_ ||
        (expiry_.valid() && expiry_.wait_for(0s) != std::future_status::ready)) {
      return;
    }
    // The next point then checks that the objects of its base still exist.
    last_point_.reset();
    next_expiry_time_ = Clock::now() + kExpiryInterval;
    expiry_ = std::async(std::launch::async, [repository, day_count = archive.keep_day_count] {
      try {
        expire_points(*repository, absl::Now() - day_count * absl::Hours(24));
      } catch (const std::exception& error) {
        print_log_line(fmt::format("Could not expire the restore points: {}", error.what()));
      }
    });
  }

  const Options& options_;
  const fs::path directory_;
  Clock::time_point next_point_time_;
  Clock::time_point next_expiry_time_;
  std::optional<RestorePoint> last_point_;
  std::future<void> expiry_;
};

}  // namespace

void run_archiver(const Options& options) {
  // This process replaces a child that is killed or fails.
  for (;; std::this_thread::sleep_for(1s)) {
    const pid_t pid = check_system_call(fork(), "start the archiver");
    if (pid == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      return Archiver(options).run();
    }
    int status = 0;
    check_system_call(waitpid(pid, &status, 0), "wait for the archiver");
    if (WIFEXITED(status) && WEXITSTATUS(status) == 0) return;
  }
}

void stop_archiver(const fs::path& directory) {
  if (fs::exists(directory / kDirectoryName))
    kill_processes(kProgramName, directory / kDirectoryName, Clock::now() + kExitTimeout);
}

void restart_archiver(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  if (!fs::exists(directory / kConfigFileName)) return;
  const ClusterConfig config = read_config(directory / kConfigFileName);
  const fs::path work_directory = directory / kDirectoryName;
  if (config.archive.url.empty() && !fs::exists(work_directory)) return;
  const FileDescriptor lock = lock_directory(directory, options.get_timeout());
  stop_archiver(directory);
  if (config.archive.url.empty()) return void(fs::remove_all(work_directory));
  fs::create_directories(work_directory);
  fs::permissions(work_directory, fs::perms::owner_all);
  if (const std::optional<mpp::StoreAccess> access = mpp::read_store_environment())
    write_file(work_directory / kAccessFileName, mpp::serialize(*access));
  if (!has_started_coordinator(config, directory)) return;
  if (!fs::exists(work_directory / kAccessFileName))
    fmt::print(stderr, "Nothing is archived: AWS_ACCESS_KEY_ID or its secret is not set.\n");
  Command command{.arguments = {fs::canonical("/proc/self/exe"), "archive", "--dir", directory},
                  .working_directory = work_directory};
  if (!options.config_path.empty())
    command.arguments.insert(command.arguments.end(),
                             {"--config", fs::absolute(options.config_path)});
  const pid_t pid = spawn_process(
      command, FileDescriptor(directory / "logs/archiver.log", O_WRONLY | O_CREAT | O_APPEND));
  // The next holder of the lock must be able to find the process.
  wait_until(
      [&] { return std::ranges::count(find_processes(kProgramName, work_directory), pid) > 0; },
      Clock::now() + kExitTimeout);
}

std::optional<ArchiveStatus> get_archive_status(const ClusterConfig& config,
                                                const fs::path& directory) {
  const fs::path work_directory = directory / kDirectoryName;
  if (config.archive.url.empty() || (select_coordinators(config, directory).empty() &&
                                     !fs::exists(work_directory / kAccessFileName)))
    return std::nullopt;
  ArchiveStatus status;
  try {
    mpp::StoreAccess access = read_stored_access(directory);
    access.max_attempt_count = std::min<uint32_t>(access.max_attempt_count, 2);
    const std::vector<std::string> names =
        Repository(config.archive.url, access).list_names(kPointDirectory);
    if (names.empty()) {
      status.problem = "the archive has no restore point";
    } else {
      status.lag_seconds = absl::ToDoubleSeconds(absl::Now() - get_point_time(names.back()));
      if (*status.lag_seconds > std::max(kMaxLagSeconds, 2 * config.archive.interval_seconds))
        status.problem = fmt::format("the archive lags by {:.0f} s", *status.lag_seconds);
      // A restore would take that point for the newest.
      if (*status.lag_seconds < -kMaxLagSeconds) {
        status.problem = fmt::format(
            "the restore point \"{}{}\" is in the future; correct the clock, and delete it",
            kPointDirectory, names.back());
      }
    }
  } catch (const std::exception& error) {
    status.problem = fmt::format("the archive cannot be read: {}", error.what());
  }
  if (const std::optional<std::string> error = read_file(work_directory / kErrorFileName)) {
    status.problem += fmt::format("{}the last attempt to archive has failed: {}",
                                  status.problem.empty() ? "" : "; ", *error);
  }
  if (has_started_coordinator(config, directory) &&
      find_processes(kProgramName, work_directory).empty())
    status.problem += fmt::format("{}the archiver is not running; \"mppctl start\" starts it",
                                  status.problem.empty() ? "" : "; ");
  return status;
}

}  // namespace mppctl
