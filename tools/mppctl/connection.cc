#include "mppctl/connection.h"

namespace mppctl {

Connection::Connection(const NodeConfig& node, const std::string& password, const char* database)
    : node_name_(node.name), connection_(nullptr, PQfinish) {
  const std::string port = std::to_string(node.port);
  const std::pair<const char*, const char*> parameters[] = {
      {"hostaddr", node.listen_address == "0.0.0.0" ? "127.0.0.1" : node.listen_address.c_str()},
      {"port", port.c_str()},
      {"dbname", database},
      {"user", "postgres"},
      {"password", password.c_str()},
      {"gssencmode", "disable"},
      {"connect_timeout", "30"},
      {"application_name", "mppctl"},
      {"options",
       "-c default_table_access_method=heap -c client_min_messages=error -c statement_timeout=0 "
       "-c default_transaction_read_only=off"},
      {nullptr, nullptr}};
  std::vector<const char*> keywords;
  std::vector<const char*> values;
  for (const auto& [keyword, value] : parameters) {
    keywords.push_back(keyword);
    values.push_back(value);
  }
  connection_.reset(PQconnectdbParams(keywords.data(), values.data(), 0));
  if (PQstatus(connection_.get()) != CONNECTION_OK) {
    throw_error("could not connect to node \"{}\": {}", node_name_,
                PQerrorMessage(connection_.get()));
  }
}

std::vector<std::vector<std::string>> Connection::execute_statement(const char* statement) {
  const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQexec(connection_.get(), statement),
                                                             PQclear);
  const ExecStatusType status = PQresultStatus(result.get());
  if (status != PGRES_TUPLES_OK && status != PGRES_COMMAND_OK) {
    throw_error("\"{}\" failed on node \"{}\": {}", statement, node_name_,
                PQerrorMessage(connection_.get()));
  }
  std::vector<std::vector<std::string>> rows(PQntuples(result.get()));
  for (int row_index = 0; row_index < std::ssize(rows); ++row_index) {
    for (int column_index = 0; column_index < PQnfields(result.get()); ++column_index) {
      rows[row_index].emplace_back(PQgetvalue(result.get(), row_index, column_index));
    }
  }
  return rows;
}

}  // namespace mppctl
