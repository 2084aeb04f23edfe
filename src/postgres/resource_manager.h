#pragma once

#include "postgres/server.h"

extern "C" {
#include "access/xlog_internal.h"
}

namespace mpp {

// Part of the on-disk format.
inline constexpr RmgrId kResourceManagerId = 213;

// Registers the extension's WAL resource manager; the callbacks for records may be null if the
// server writes none. Called from _PG_init.
//
// It also makes recovery wait while the disk is full. A server that cannot extend its WAL panics
// and recovers, and the postmaster would exit if that recovery ran out of space too.
void register_resource_manager(RmgrData callbacks);

}  // namespace mpp
