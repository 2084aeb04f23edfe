#include "coordinator/failover/tablespace_check.h"

#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>

#include "coordinator/failover/wal_replication.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xlogrecovery.h"
#include "nodes/parsenodes.h"
#include "nodes/plannodes.h"
}

namespace mpp {
namespace {

// Only an address of this machine can be bound.
bool is_local_host(const std::string& host) {
  asio::io_context io_context;
  asio::error_code error;
  for (const auto& entry : asio::ip::udp::resolver(io_context).resolve(host, "0", error)) {
    asio::ip::udp::socket socket(io_context);
    if (!socket.open(entry.endpoint().protocol(), error) && !socket.bind(entry.endpoint(), error))
      return true;
  }
  return false;
}

}  // namespace

void refuse_shared_tablespace(const PlannedStmt& plan) {
  if (!IsA(plan.utilityStmt, CreateTableSpaceStmt) || *PrimaryConnInfo == '\0') return;
  const char* location = castNode(CreateTableSpaceStmt, plan.utilityStmt)->location;
  // An in-place tablespace is inside each server's data directory.
  if (*location == '\0') return;
  call_cpp([&] {
    if (!is_local_host(get_partner_parameter("host"))) return;
    throw Error(sqlstate::kFeatureNotSupported,
                fmt::format("cannot create a tablespace at \"{}\", because the standby coordinator "
                            "is on the same machine",
                            location),
                "Both servers would write to the same files.");
  });
}

}  // namespace mpp
