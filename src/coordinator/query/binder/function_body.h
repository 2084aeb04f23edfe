#pragma once

// Translates the source of a user's function into statements. Names are resolved here, in the
// session, so the data nodes parse no user code. The expressions still refer to the session's
// catalog; routine_builder.h removes those references.

#include <vector>

#include "coordinator/analysis/postgres_tree.h"
#include "postgres/routine.h"

extern "C" {
#include "nodes/params.h"
#include "parser/parser.h"
}

namespace mpp {

// Thrown for anything that only the session can evaluate.
struct NotPortable : std::exception {};

inline void require_portable(bool condition) {
  if (!condition) throw NotPortable();
}

// These two set `variable_types` beyond the arguments, and `body`. They throw NotPortable, or
// PostgresError if the source is invalid. Precondition: `routine` has the real types of the
// arguments and of the result, and the collation of the call.
void translate_sql_function(HeapTuple procedure, Routine& routine);
void translate_plpgsql_function(Oid function_oid, Routine& routine);

// Returns the analyzed form of the only statement of `source`. Throws NotPortable for a statement
// that names a table, before the analysis would lock that table.
Query* analyze_function_statement(const char* source, RawParseMode mode, ParserSetupHook set_up,
                                  void* argument);

// These two also throw NotPortable: unless `query` is a SELECT of one expression with no other
// clause, and unless the cast exists.
Node* get_only_target(Query* query);
Node* cast_expression(Node* expression, Oid type_oid, int32 modifier, CoercionContext context);

}  // namespace mpp
