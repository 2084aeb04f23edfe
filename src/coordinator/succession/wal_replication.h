#pragma once

// The succession worker's access to PostgreSQL's streaming replication. Functions throw
// PostgresError.

#include <cstdint>
#include <deque>
#include <string>

namespace mpp {

// Returns the application_name with which this server streams WAL while it is a replica.
std::string get_own_replica_name();
// Returns the name in synchronous_standby_names, or "".
std::string get_required_standby_name();
// Durably makes commits wait for the replica with `name`, or for none if that is empty. Other
// processes apply the change a little later; see is_standby_required().
void set_required_standby_name(const std::string& name);
// Runs ALTER SYSTEM SET, and makes all processes reload the configuration.
void alter_system_setting(const char* name, const std::string& value);

// Observes the WAL that a coordinator's replica has flushed.
class ReplicationMonitor {
 public:
  // Called once per tick.
  void take_sample();
  // See SuccessionObservation.
  [[nodiscard]] bool is_replication_stalled() const { return is_stalled_; }
  [[nodiscard]] bool is_replica_current() const;
  // See SuccessionEnvironment.
  bool has_standby_all_commits();

 private:
  // The end of the locally flushed WAL in the last samples, oldest first.
  std::deque<uint64_t> flushed_positions_;
  uint64_t confirmed_position_ = 0;
  bool is_stalled_ = false;
  bool is_standby_required_ = false;
  // A position after every commit that did not wait for the standby, or 0.
  uint64_t attachment_position_ = 0;
};

}  // namespace mpp
