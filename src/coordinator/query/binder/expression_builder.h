#pragma once

// Constructors of engine expressions that have PostgreSQL's semantics.

#include <optional>
#include <string>
#include <vector>

#include "coordinator/analysis/postgres_tree.h"
#include "execution/expression_evaluator.h"
#include "planner/expression_constructors.h"

namespace mpp {

// Returns the bytes of the string or opaque `value` as a value of the string type `type`.
Expression make_relabel(Expression value, Type type);
// Returns the bytes of an opaque value as text, and any other value as it is.
Expression get_equality_key(Expression value);

// Returns two equalities that both hold exactly if `left` IS NOT DISTINCT FROM `right`. Neither is
// ever NULL, and both can be keys of a hash join. Opaque values are compared by their bytes.
std::vector<Expression> make_null_safe_equalities(Expression left, Expression right);

// Returns a kPostgresCall of `expression`, in which the external parameter $N is arguments[N - 1].
Expression make_postgres_call(Node* expression, std::vector<Expression> arguments);

// Both return nullopt unless the engine generates the values of the function. Those of the clock
// have no order among the rows.
std::optional<Expression> make_random_generator(Oid function_oid);
std::optional<Expression> make_clock_generator(Oid function_oid);

// Returns the parameter that stands for argument `index` of a PostgreSQL call.
Node* make_argument_parameter(size_t index, Oid type_oid, Oid collation_oid);

// Builds calls of built-in functions, which are native if they have a kernel.
class CallBuilder {
 public:
  explicit CallBuilder(SessionSettings settings) : settings_(std::move(settings)) {}

  [[nodiscard]] const SessionSettings& get_settings() const { return settings_; }
  // Precondition: the function is not polymorphic and needs no collation.
  [[nodiscard]] Expression make_call(Oid function_oid, std::vector<Expression> arguments) const;
  // Precondition for both: `value` is an integer, or of the target type or a narrower float.
  [[nodiscard]] Expression cast_to_numeric(Expression value) const;
  [[nodiscard]] Expression cast_to_float64(Expression value) const;
  // Returns whether the kFunction `call` has a kernel. Adds the time zone rules that it needs.
  [[nodiscard]] bool bind_kernel(Expression& call) const;
  // Returns the call of the function's partial kernel, still with `arguments`, if it has one.
  [[nodiscard]] std::optional<Expression> find_partial_kernel(
      std::string_view symbol, Type type, std::vector<Expression> arguments) const;

 private:
  SessionSettings settings_;
};

}  // namespace mpp
