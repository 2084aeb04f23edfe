#pragma once

// Expresses PostgreSQL's aggregate functions by the engine's primitive ones.

#include <optional>
#include <vector>

#include "coordinator/query/binder/expression_builder.h"

namespace mpp {

// Adds primitives to an aggregation or to a window, with the FILTER and DISTINCT of one call.
class PrimitiveBuilder {
 public:
  virtual ~PrimitiveBuilder() = default;
  // Returns the primitive's result. `argument` is absent only for kCountRows.
  virtual Expression add_primitive(AggregateFunction function, std::optional<Expression> argument,
                                   Type result_type) = 0;
  // Returns whether an earlier call has passed the same `operand`.
  virtual bool is_repeated_operand(const Expression& /*operand*/) { return false; }
  // Makes the next primitive compare strings by a linguistic collation, or returns false.
  virtual bool set_collation(Oid /*collation_oid*/) { return false; }
};

struct PostgresAggregateCall {
  Oid function_oid = InvalidOid;
  Oid collation_oid = InvalidOid;
  Type result_type;
  std::vector<Expression> arguments;
  bool is_distinct = false;
  // The declared type of each argument; set only for a list aggregate.
  List* argument_types = NIL;
};

// Returns the value of `call`, or throws UnsupportedQuery.
Expression expand_aggregate(const PostgresAggregateCall& call, const CallBuilder& calls,
                            PrimitiveBuilder& primitives);

// Returns the name of a built-in function, else an empty string.
std::string_view get_builtin_name(Oid function_oid);

[[noreturn]] void refuse_aggregate(Oid function_oid);

}  // namespace mpp
