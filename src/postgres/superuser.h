#pragma once

#include <string>

namespace mpp {

// Returns the stored password verifier of the bootstrap superuser, or an empty string if that role
// cannot log in with a password: it has none, the password has expired, or the role has NOLOGIN.
// Precondition: a transaction is open. Throws PostgresError.
std::string read_superuser_password();

}  // namespace mpp
