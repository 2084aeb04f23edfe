#pragma once

// Restores the heap tables of a plain PostgreSQL's dump as distributed tables.
//
// pg_dump selects the access method with SET default_table_access_method, which a restoring session
// therefore overrides. A heap table of a pg_mpp cluster has the label "local", which follows its
// CREATE TABLE in the dump and converts it back while it is still empty.

#include "postgres/hook_calls.h"

namespace mpp {

// Both functions report errors with ereport.
void adapt_restored_statement(UtilityCall call, UtilityStage next_stage);
// Sets or clears the label "local", for a relation whose access method was chosen just now.
void update_local_label(Oid relation_oid);

}  // namespace mpp
