#pragma once

#include <atomic>
#include <thread>

#include "common/mutex.h"
#include "transaction/failover/coordinator_failover.h"

struct pg_conn;

namespace mpp {

// The application_name of the link.
inline constexpr char kLinkName[] = "mpp_link";

// A thread that reads the partner's status ten times a second, and once per confirmation round.
class PartnerLink {
 public:
  PartnerLink();
  ~PartnerLink();

  // `connection_string` is libpq's. An answer confirms a round only if it comes from a standby
  // with `standby_name`.
  // It reports a commit position only if it comes from the coordinator of the standby `own_name`.
  void set_partner(std::string connection_string, std::string standby_name, std::string own_name);
  // Returns an observation in which only the fields about the partner are set.
  CoordinatorFailoverObservation take_observation();

 private:
  void keep_connected();
  // Returns when the connection string changes, and throws if the connection fails.
  void poll_partner(const std::string& connection_string);
  PartnerStatus fetch_status(pg_conn* connection);
  void wait_for_socket(pg_conn* connection, short events) const;

  std::atomic<bool> is_stopping_ = false;
  Mutex mutex_;
  std::string connection_string_ ABSL_GUARDED_BY(mutex_);
  std::string standby_name_ ABSL_GUARDED_BY(mutex_);
  std::string own_name_ ABSL_GUARDED_BY(mutex_);
  CoordinatorFailoverObservation observation_ ABSL_GUARDED_BY(mutex_);
  // The last failure in the log, which is not repeated. Only the thread uses it.
  std::string logged_failure_;
  std::thread thread_;
};

}  // namespace mpp
