#include "mppctl/connection.h"

#include <poll.h>

namespace mppctl {
namespace {

constexpr int kPingIntervalMilliseconds = 2000;
constexpr int kPingTimeoutSeconds = 20;

}  // namespace

const char* get_local_address(const NodeConfig& node) {
  return node.listen_address == "0.0.0.0" ? "127.0.0.1" : node.listen_address.c_str();
}

Connection::Connection(const NodeConfig& node, const std::string& password, const char* database,
                       ConnectOptions options)
    : node_name_(node.name), connection_(nullptr, PQfinish) {
  const std::string port = std::to_string(node.port);
  const std::string timeout = std::to_string(options.timeout_seconds);
  const std::pair<const char*, const char*> parameters[] = {
      {"host", options.is_remote ? node.host.c_str() : get_local_address(node)},
      {"sslmode", options.is_remote ? "require" : "disable"},
      {"channel_binding", options.is_remote ? "require" : "disable"},
      // Another process on the node's port must not get the password in clear text.
      {"require_auth", "!password"},
      {"keepalives_idle", "10"},
      {"keepalives_interval", "5"},
      {"keepalives_count", "4"},
      {"tcp_user_timeout", "30000"},
      {"port", port.c_str()},
      {"dbname", database},
      {"user", "postgres"},
      {"password", password.c_str()},
      {"gssencmode", "disable"},
      {"connect_timeout", timeout.c_str()},
      {"application_name", "mppctl"},
      // These override the settings of the database, which its owner controls. Users' event
      // triggers would fail under this search path.
      {"options",
       "-c search_path=pg_catalog,pg_temp -c role=none -c client_encoding=SQL_ASCII "
       "-c event_triggers=off "
       "-c standard_conforming_strings=on -c quote_all_identifiers=off -c array_nulls=on "
       "-c default_table_access_method=heap -c client_min_messages=error -c statement_timeout=0 "
       "-c default_transaction_read_only=off -c default_transaction_isolation=read\\ committed "
       "-c transaction_timeout=0 -c idle_session_timeout=0 -c lock_timeout=0 "
       "-c idle_in_transaction_session_timeout=0 "
       // A session whose client has vanished must release its locks, such as that of a backup.
       "-c tcp_keepalives_idle=10 -c tcp_keepalives_interval=5 -c tcp_keepalives_count=4"},
      {nullptr, nullptr}};
  std::vector<const char*> keywords;
  std::vector<const char*> values;
  for (const auto& [keyword, value] : parameters) {
    keywords.push_back(keyword);
    values.push_back(value);
  }
  if (options.recovery_deadline) {
    wait_until([&] { return PQpingParams(keywords.data(), values.data(), 0) == PQPING_OK; },
               *options.recovery_deadline);
  }
  connection_.reset(PQconnectdbParams(keywords.data(), values.data(), 0));
  if (PQstatus(connection_.get()) == CONNECTION_OK) {
    ping_parameters_ =
        fmt::format("hostaddr={} port={} user=postgres gssencmode=disable connect_timeout={}",
                    PQhostaddr(connection_.get()), node.port, kPingTimeoutSeconds);
    return;
  }
  const std::string message = fmt::format("could not connect to node \"{}\": {}", node_name_,
                                          PQerrorMessage(connection_.get()));
  // libpq has no SQLSTATE for a failed connection.
  if (message.find("password authentication failed") != message.npos) throw PasswordError(message);
  if (message.find("timeout expired") != message.npos) throw ConnectTimeout(message);
  if (message.find("Connection refused") != message.npos) throw ConnectionRefused(message);
  throw std::runtime_error(message);
}

// The kernel of a paused server still answers the keepalives.
void Connection::receive_input(const char* statement) const {
  pollfd socket{.fd = PQsocket(connection_.get()), .events = POLLIN};
  while (socket.fd >= 0 && poll(&socket, 1, kPingIntervalMilliseconds) == 0) {
    if (PQping(ping_parameters_.c_str()) == PQPING_NO_RESPONSE && poll(&socket, 1, 0) == 0)
      throw_error("node \"{}\" stopped answering during \"{}\"", node_name_, statement);
  }
  if (PQconsumeInput(connection_.get()) == 0) {
    throw_error("\"{}\" failed on node \"{}\": {}", statement, node_name_,
                PQerrorMessage(connection_.get()));
  }
}

Connection::Result Connection::await_result(int send_status, const char* statement) const {
  Result owner(nullptr, PQclear);
  while (send_status != 0 && PQresultStatus(owner.get()) != PGRES_COPY_OUT) {
    while (PQisBusy(connection_.get()) != 0) receive_input(statement);
    PGresult* result = PQgetResult(connection_.get());
    if (result == nullptr) break;
    owner.reset(result);
  }
  const ExecStatusType status = PQresultStatus(owner.get());
  if (status != PGRES_TUPLES_OK && status != PGRES_COMMAND_OK && status != PGRES_COPY_OUT) {
    throw_error("\"{}\" failed on node \"{}\": {}", statement, node_name_,
                PQerrorMessage(connection_.get()));
  }
  return owner;
}

std::string Connection::fetch_value(const std::string& statement) {
  return execute_statement(statement.c_str()).at(0).at(0);
}

std::optional<std::string> Connection::fetch_bytes(const char* statement,
                                                   const std::vector<std::string>& parameters) {
  std::vector<const char*> values;
  for (const std::string& parameter : parameters) values.push_back(parameter.c_str());
  const Result result =
      await_result(PQsendQueryParams(connection_.get(), statement, static_cast<int>(values.size()),
                                     nullptr, values.data(), nullptr, nullptr, 1),
                   statement);
  if (PQgetisnull(result.get(), 0, 0) != 0) return std::nullopt;
  return std::string(PQgetvalue(result.get(), 0, 0), PQgetlength(result.get(), 0, 0));
}

void Connection::copy_out(const char* statement,
                          const std::function<void(std::string_view)>& consume) {
  await_result(PQsendQuery(connection_.get(), statement), statement);
  char* data = nullptr;
  for (int size = 0; (size = PQgetCopyData(connection_.get(), &data, 1)) >= 0;) {
    if (size == 0) {
      receive_input(statement);
      continue;
    }
    const std::unique_ptr<char, decltype(&PQfreemem)> owner(data, PQfreemem);
    consume({data, static_cast<size_t>(size)});
  }
  await_result(1, statement);
}

std::vector<std::vector<std::string>> Connection::execute_statement(const char* statement) {
  const Result result = await_result(PQsendQuery(connection_.get(), statement), statement);
  std::vector<std::vector<std::string>> rows(PQntuples(result.get()));
  for (int row_index = 0; row_index < std::ssize(rows); ++row_index) {
    for (int column_index = 0; column_index < PQnfields(result.get()); ++column_index) {
      rows[row_index].emplace_back(PQgetvalue(result.get(), row_index, column_index));
    }
  }
  return rows;
}

Connection connect_to_node(const ClusterConfig& config, const NodeConfig& node, int timeout_seconds,
                           const char* database) {
  return {node,
          config.password,
          database,
          {.is_remote = node.host != config.local_host, .timeout_seconds = timeout_seconds}};
}

}  // namespace mppctl
