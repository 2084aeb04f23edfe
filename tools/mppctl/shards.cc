#include "mppctl/shards.h"

#include <algorithm>
#include <limits>
#include <set>
#include <thread>

namespace mppctl {
namespace {

constexpr int kMaxConnectTimeoutSeconds = 12;
constexpr std::chrono::milliseconds kPollInterval{100};
constexpr std::chrono::seconds kProgressInterval{2};

// A running job counts as progress, because a copy may take long, unless it has failed before or
// cannot end: every change of the shard map waits for an attached standby.
constexpr char kBalanceQuery[] = R"(
    SELECT unbalanced_shard_count, (SELECT count(*) FROM mpp.shards WHERE state = 'obsolete'),
           running_job_count,
           coalesce(job_error, (SELECT min(format('node "%s" is %s: %s', name, state, last_error))
                                FROM mpp.nodes WHERE state <> 'up')),
           running_job_count > 0 AND job_error IS NULL
    FROM mpp.balance, coalesce(
        (SELECT 'the standby is not connected; start it, or run "mppctl detach-standby"'
         FROM mpp.standby WHERE state IN ('attached', 'attaching')
           AND NOT EXISTS (SELECT FROM pg_stat_replication WHERE sync_priority > 0)),
        last_error) job_error)";

}  // namespace

std::vector<size_t> list_data_indexes(const std::vector<Server>& servers) {
  std::vector<size_t> indexes;
  for (const Server& server : servers) {
    if (!server.get_node().is_coordinator() && server.get_status().state == "running") {
      indexes.push_back(server.get_node().data_index);
    }
  }
  return indexes;
}

std::optional<Rows> CoordinatorClient::try_execute(const std::string& statement) {
  has_answered_ = false;
  is_coordinator_stopped_ = true;
  bool has_timed_out = false;
  std::exception_ptr password_error;
  for (const NodeConfig& node : config_.nodes) {
    if (!node.is_coordinator()) continue;
    try {
      if (!connection_) {
        Connection connection = connect_to_node(config_, node, connect_timeout_seconds_);
        if (connection.fetch_value("SELECT pg_is_in_recovery()") == "t") continue;
        connection_ = std::move(connection);
        node_ = &node;
      }
      has_answered_ = true;
      is_coordinator_stopped_ = false;
      return connection_->execute_statement(statement.c_str());
    } catch (const PasswordError&) {
      // A detached standby may have a former password.
      password_error = std::current_exception();
    } catch (const std::runtime_error& error) {
      is_coordinator_stopped_ &= dynamic_cast<const ConnectionRefused*>(&error) != nullptr;
      has_timed_out |= dynamic_cast<const ConnectTimeout*>(&error) != nullptr;
      if (connection_ || !has_answered_) last_error_ = error.what();
      connection_.reset();
    }
  }
  if (password_error && !has_answered_) std::rethrow_exception(password_error);
  if (has_timed_out && !has_answered_)
    connect_timeout_seconds_ = std::min(2 * connect_timeout_seconds_, kMaxConnectTimeoutSeconds);
  return std::nullopt;
}

Rows CoordinatorClient::execute_statement(const std::string& statement,
                                          Clock::time_point deadline) {
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    if (std::optional<Rows> rows = try_execute(statement)) return std::move(*rows);
    if (Clock::now() >= deadline) throw_error("{}", last_error_);
  }
}

void wait_for_balance(const ClusterConfig& config, std::chrono::seconds timeout) {
  CoordinatorClient coordinator(config);
  auto deadline = Clock::now() + timeout;
  coordinator.execute_statement("SELECT mpp.retry_shard_jobs()", deadline);
  std::pair<std::string, std::string> previous_counts;
  std::set<std::pair<std::string, std::string>> known_counts;
  for (Clock::time_point next_print_time;; std::this_thread::sleep_for(kPollInterval)) {
    // The view is empty while a restarted coordinator loads the shard map.
    std::vector<std::string> row = {previous_counts.first, previous_counts.second, "0",
                                    "the coordinator is starting", "f"};
    for (auto& result : coordinator.execute_statement(kBalanceQuery, deadline))
      row = std::move(result);
    if (row[0] == "0" && row[1] == "0") return;
    const auto now = Clock::now();
    const std::pair counts(row[0], row[1]);
    previous_counts = counts;
    // The counts also change back and forth while the plan drops and readmits a failing node.
    if (known_counts.insert(counts).second || row[4] == "t") deadline = now + timeout;
    if (now >= deadline) {
      throw_error(
          "the shards made no progress within --timeout ({} s): {}\nThe coordinator keeps trying.",
          timeout.count(), row[3]);
    }
    if (now < next_print_time) continue;
    next_print_time = now + kProgressInterval;
    fmt::print(stderr,
               "Shards to split or move: {}, of which in progress: {}; replicas to drop: {}\n",
               row[0], row[2], row[1]);
  }
}

}  // namespace mppctl
