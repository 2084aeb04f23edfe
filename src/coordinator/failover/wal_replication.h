#pragma once

// The succession worker's access to PostgreSQL's streaming replication. Functions throw
// PostgresError.

#include <string>

namespace mpp {

// Returns a parameter of primary_conninfo, which names the partner. Throws Error if it is absent.
std::string get_partner_parameter(std::string_view name);
// Returns the application_name with which this server streams WAL while it is a replica.
inline std::string get_own_replica_name() { return get_partner_parameter("application_name"); }
// Runs ALTER SYSTEM SET, and makes all processes reload the configuration.
void alter_system_setting(const char* name, const std::string& value);

}  // namespace mpp
