#pragma once

#include "coordinator/load/input_files.h"
#include "postgres/server.h"

extern "C" {
#include "commands/copy.h"
}

namespace mpp {

// Reads all bytes of the program that BeginCopyFrom() has started, or else of the client, into a
// temporary file. Afterwards `state` reads from its callback. Throws Error or PostgresError.
InputFiles spool_copy_input(CopyFromState state);

}  // namespace mpp
