#pragma once

#include <string>

namespace mpp {

// Stores `verifier` as the password of the bootstrap superuser, in a transaction of its own, unless
// that is already its password. An empty `verifier` removes the password. Throws Error.
void store_superuser_password(const std::string& verifier);

}  // namespace mpp
