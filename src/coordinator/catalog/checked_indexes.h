#pragma once

// A checked index has a constraint that the coordinator enforces, because the data nodes cannot: it
// is a partial or expression unique index, or belongs to an exclusion constraint or to a key
// WITHOUT OVERLAPS. Functions throw PostgresError.

#include <optional>
#include <vector>

#include "postgres/server.h"

extern "C" {
#include "access/htup.h"
#include "utils/rel.h"
}

namespace mpp {

// `entry` is a row of pg_index. Does not throw.
bool is_checked_index(HeapTuple entry);

// Two rows conflict if they are equal in all `equalities`, and their periods, if any, overlap.
struct ConflictRule {
  struct Equality {
    // Counted from 0 among the index's columns.
    int position = 0;
    Oid equality_operator = InvalidOid;
    Oid less_operator = InvalidOid;
  };

  std::vector<Equality> equalities;
  std::optional<int> period_position;
  bool is_period_multirange = false;
};

// Returns nullopt if the checked index has any other operator.
std::optional<ConflictRule> describe_conflict_rule(Relation index);

}  // namespace mpp
