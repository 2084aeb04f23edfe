#pragma once

#include <libpq-fe.h>

#include <memory>
#include <string>
#include <vector>

#include "mppctl/cluster_config.h"

namespace mppctl {

// A superuser session on a node of this machine. All methods throw on failure.
class Connection {
 public:
  Connection(const NodeConfig& node, const std::string& password, const char* database);

  // Returns the rows as text; NULL is an empty string.
  std::vector<std::vector<std::string>> execute_statement(const char* statement);

 private:
  std::string node_name_;
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
};

}  // namespace mppctl
