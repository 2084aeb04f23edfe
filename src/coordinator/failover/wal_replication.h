#pragma once

// The succession worker's access to PostgreSQL's streaming replication. Functions throw
// PostgresError.

#include <cstdint>
#include <deque>
#include <string>

namespace mpp {

// Returns a parameter of primary_conninfo, which names the partner. Throws Error if it is absent.
std::string get_partner_parameter(std::string_view name);
// Returns the application_name with which this server streams WAL while it is a replica.
inline std::string get_own_replica_name() { return get_partner_parameter("application_name"); }
// Runs ALTER SYSTEM SET, and makes all processes reload the configuration.
void alter_system_setting(const char* name, const std::string& value);

// Observes the WAL that a coordinator's replica has flushed.
class ReplicationMonitor {
 public:
  // Called once per tick. `standby_position` is what the standby's stream has flushed, or 0.
  void take_sample(uint64_t standby_position);
  // See CoordinatorFailoverObservation.
  [[nodiscard]] bool is_replication_stalled() const { return is_stalled_; }
  [[nodiscard]] bool is_replica_current() const;
  // See CoordinatorFailoverEnvironment.
  bool has_standby_all_commits();

 private:
  // The end of the locally flushed WAL in the last samples, oldest first.
  std::deque<uint64_t> flushed_positions_;
  uint64_t confirmed_position_ = 0;
  uint64_t standby_position_ = 0;
  bool is_stalled_ = false;
  bool is_standby_required_ = false;
  // A position after every commit that did not wait for the standby, or 0.
  uint64_t attachment_position_ = 0;
};

}  // namespace mpp
