#pragma once

#include <libpq-fe.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "mppctl/cluster_config.h"
#include "mppctl/process.h"

namespace mppctl {

struct ConnectOptions {
  // A node on another machine must prove over TLS that it knows the password.
  bool is_remote = false;
  int timeout_seconds = 30;
  // Until then, waits for a server that refuses sessions because it is recovering from a crash.
  std::optional<Clock::time_point> recovery_deadline;
};

// The server answers, but does not accept the password.
class PasswordError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The server has neither accepted nor refused the session within the timeout.
class ConnectTimeout : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The machine answers, but no server listens on the node's port.
class ConnectionRefused : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Returns the address at which this machine reaches one of its own nodes.
const char* get_local_address(const NodeConfig& node);

// A superuser session on a node. All methods throw on failure. A statement may take any time, but
// fails if the server stops answering other connections too.
class Connection {
 public:
  Connection(const NodeConfig& node, const std::string& password, const char* database,
             ConnectOptions options = {});

  // Returns the rows as text; NULL is an empty string.
  std::vector<std::vector<std::string>> execute_statement(const char* statement);
  // Returns the first field of the first row as text.
  std::string fetch_value(const std::string& statement);
  // Returns the first field of the first row in binary format, or nullopt for NULL.
  std::optional<std::string> fetch_bytes(const char* statement,
                                         const std::vector<std::string>& parameters);
  // Passes the output of a COPY TO STDOUT to `consume`.
  void copy_out(const char* statement, const std::function<void(std::string_view)>& consume);

 private:
  using Result = std::unique_ptr<PGresult, decltype(&PQclear)>;

  void receive_input(const char* statement) const;
  // Returns the last result of `statement`, and throws if it is an error. `send_status` is the
  // result of sending it.
  Result await_result(int send_status, const char* statement) const;

  std::string node_name_;
  std::string ping_parameters_;
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
};

// Opens a session on a node on any host.
Connection connect_to_node(const ClusterConfig& config, const NodeConfig& node,
                           int timeout_seconds = ConnectOptions().timeout_seconds,
                           const char* database = "postgres");

}  // namespace mppctl
