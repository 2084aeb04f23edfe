#pragma once

// Keeps the functions of an index from finding a shadowing object by name while they work on hidden
// rows. That is an object in the search path with the name of another owner's object, unless its
// own owner may read the table or owns a function that the index has already called.
//
// The guard sees a function's names only when they are first looked up, so it needs a new process.

#include <optional>

#include "postgres/postgres_objects.h"

extern "C" {
#include "nodes/parsenodes.h"
}

namespace mpp {

struct ShadowingObject {
  // As in PostgreSQL's messages.
  std::string description;
  Oid schema_oid = InvalidOid;
  // All objects of that schema belong to roles of the session that may not read the table.
  bool is_in_own_schema = false;
};

// Calls `evaluate` in a subtransaction, without a temporary schema, and with catalogs that no other
// transaction can change. Stops it before it uses a shadowing object, and returns that object.
// Throws Error or PostgresError. Precondition: the process has run no function of a user.
std::optional<ShadowingObject> run_with_name_guard(Relation table,
                                                   absl::FunctionRef<void()> evaluate);

// Stages of PostgreSQL's hooks, which do nothing outside run_with_name_guard(). C-style code.
bool is_guarded_function(Oid function_oid);
void guard_function_source(Oid function_oid);
void guard_analyzed_query(Query* query, const char* source);

}  // namespace mpp
