#pragma once

// Observes and instructs the coordinator's shard controller. The coordinator makes every decision
// about replicas, so no step here can lose a commit.

#include <optional>
#include <vector>

#include "mppctl/connection.h"
#include "mppctl/server.h"

namespace mppctl {

using Rows = std::vector<std::vector<std::string>>;

// A session on whichever server acts as the coordinator. It reconnects after a failure.
class CoordinatorClient {
 public:
  // `config` must outlive this object.
  explicit CoordinatorClient(const ClusterConfig& config) : config_(config) {}

  // Returns nullopt if no coordinator answers or the statement fails. Throws PasswordError.
  std::optional<Rows> try_execute(const std::string& statement);
  // Repeats the idempotent statement until it succeeds, and throws its last error at the deadline.
  Rows execute_statement(const std::string& statement, Clock::time_point deadline);
  // Returns whether the last attempt has opened a session, even if its statement failed.
  [[nodiscard]] bool has_answered() const { return has_answered_; }
  // Returns whether the last attempt has shown that no server acts as the coordinator: each has
  // refused the connection, or is a standby.
  [[nodiscard]] bool is_coordinator_stopped() const { return is_coordinator_stopped_; }
  // Precondition: has_answered().
  [[nodiscard]] const NodeConfig& get_node() const { return *node_; }
  [[nodiscard]] const std::string& get_last_error() const { return last_error_; }

 private:
  const ClusterConfig& config_;
  std::optional<Connection> connection_;
  const NodeConfig* node_ = nullptr;
  bool has_answered_ = false;
  bool is_coordinator_stopped_ = false;
  int connect_timeout_seconds_ = 3;
  std::string last_error_;
};

// Returns the indexes of the running data nodes among `servers`.
std::vector<size_t> list_data_indexes(const std::vector<Server>& servers);

// Prints progress until every shard has its planned size, replicas and leader, and no obsolete
// replica is left. Throws if there is no progress for `timeout`.
void wait_for_balance(const ClusterConfig& config, std::chrono::seconds timeout);

}  // namespace mppctl
