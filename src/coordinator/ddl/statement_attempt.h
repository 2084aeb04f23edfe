#pragma once

// Runs DDL that distributed tables may refuse. Both functions report errors with ereport.

#include "postgres/hook_calls.h"

namespace mpp {

// Runs ALTER TABLE with `action`, which is SQL text. PostgreSQL checks that the user owns the
// table.
void alter_table(Oid table_oid, const char* action);

// Applies `action`, unless it is null, and runs the statement. Returns null or, with nothing
// changed, the message of the error 0A000 or, if an index has too many keys, 53200.
const char* try_statement(UtilityCall call, UtilityStage next_stage, Oid table_oid,
                          const char* action);

}  // namespace mpp
