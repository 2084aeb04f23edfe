#pragma once

// Finds the code of an index whose behavior a session can change. A function that is not compiled
// looks up names in the session's search_path and temporary schema, and PL/pgSQL keeps the types
// that its first call has found. An unknown node counts as such code. Functions throw
// PostgresError.

#include "coordinator/catalog/checked_indexes.h"

namespace mpp {

// C-style code. Returns indexprs or indpred as stored. In the relation cache, their SQL functions
// are inlined under whichever search_path first used them.
Node* read_index_definition(Relation index, AttrNumber attribute);

// Returns whether the index's expressions or predicate can look up a name.
bool has_name_lookup(Relation index);

// Returns whether the comparison of two keys can call an interpreted function.
bool has_interpreted_comparison(Relation index, const ConflictRule& rule);

}  // namespace mpp
