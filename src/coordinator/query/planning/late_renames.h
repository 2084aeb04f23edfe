#pragma once

// The parser resolves the fields of a table's row type from the type cache, without a lock. An open
// transaction refreshes that cache only when it takes some new lock, which may be after the field
// has been resolved. C-style code.

#include "postgres/server.h"

extern "C" {
#include "access/attnum.h"
}

namespace mpp {

// Called from _PG_init.
void initialize_late_renames();

// Called when the parser looks up a name in `schema_oid`. Refreshes the caches if the name may be
// mpp.get_changes, whose fields are resolved later.
void refresh_caches_for_lookup(Oid schema_oid);

// Returns the other transaction that has last updated the column's row of pg_attribute, if any.
TransactionId find_column_updater(Oid table_oid, AttrNumber number);

// Locks a table whose column the statement that has just been parsed selects as a field. Returns
// whether the session may have learned of another transaction's rename of the column only after it
// resolved the field. `follows_qualified_call` says that refresh_caches_for_lookup() came first.
bool lock_and_find_late_rename(Oid table_oid, AttrNumber number, bool follows_qualified_call);

// Called when no parse analysis is running.
void forget_late_renames();
// Called when a transaction ends.
void reset_late_renames();

}  // namespace mpp
