#pragma once

// Object stores as foreign servers of the wrapper mpp_s3, with their keys in user mappings.

#include "formats/file_types.h"

namespace mpp {

enum class StoreUse : uint8_t { kRead, kWrite };

// Returns the endpoint and the keys that the current role may use: those of `server_name`, or else
// of mpp.object_store, or else of the server's environment. `server_name` may be null. Throws Error
// or PostgresError.
StoreAccess resolve_store_access(const char* server_name, StoreUse use);

// Called once, from _PG_init.
void initialize_store_servers();

}  // namespace mpp
