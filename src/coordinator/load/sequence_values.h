#pragma once

// Many nextval() calls at once. Functions throw PostgresError.

#include <optional>

#include "common/vector.h"
#include "postgres/server.h"

extern "C" {
#include "nodes/primnodes.h"
}

namespace mpp {

// The default of a serial or identity column.
struct SequenceDefault {
  Oid sequence_oid;
  // An identity column's sequence needs no privilege.
  bool checks_privilege;
  TypeId type_id;
};

// Returns nullopt unless `expression` takes the next value of a sequence, all of whose values fit
// into `type_id`.
std::optional<SequenceDefault> match_sequence_default(Expr* expression, TypeId type_id);

// Has the results and effects of `row_count` nextval() calls, at a cost that does not depend on
// their number unless the sequence has a cache.
Vector generate_values(const SequenceDefault& sequence, uint32_t row_count);

}  // namespace mpp
