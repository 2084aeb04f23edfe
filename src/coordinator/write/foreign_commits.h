#pragma once

// A foreign-data wrapper commits its remote transaction in a callback, and PostgreSQL calls the
// newest callback first. The data nodes must vote before that, because a vote can fail. C-style
// code.

#include "postgres/server.h"

extern "C" {
#include "access/xact.h"
}

namespace mpp {

// Called for each function that the session looks up.
void note_foreign_data_handler(Oid function_oid);

// Called after a statement that may have written a foreign table. If the session uses a wrapper,
// `callback` gets the transaction's XACT_EVENT_PRE_COMMIT before all callbacks that exist now.
void precede_foreign_commits(XactCallback callback);

}  // namespace mpp
