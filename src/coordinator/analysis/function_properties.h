#pragma once

// What a function or an expression can do. An unknown function or node type has every property that
// its declared volatility allows, so an omission costs speed and not a wrong result. Functions
// throw PostgresError, except where they are C-style code.

#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/analysis/setting_set.h"

namespace mpp {

enum class Volatility : uint8_t { kImmutable, kStable, kVolatile };

// Whether other code can observe when, and how often, an expression is evaluated.
enum class Effect : uint8_t {
  // Calls no volatile function, other than those that return a random value or the time.
  kNone,
  // Advances a sequence, which only code with an effect of its own can observe.
  kSequence,
  // May read or change anything, including any setting and the rows that its statement has written.
  kAny,
};

// The default values are those of a constant.
struct FunctionProperties {
  // As for PostgreSQL's planner, which ignores the constraints of domains.
  Volatility volatility = Volatility::kImmutable;
  // Includes the constraints of domains.
  Effect effect = Effect::kNone;
  // A volatile function whose calls cannot be reordered, which is any but a random generator.
  Oid ordered_function_oid = InvalidOid;
  bool is_user_defined = false;
  bool may_run_query = false;
  // A volatile function may return data of the database, as nextval() and lo_get() do.
  bool reads_volatile_data = false;
  // Each function is compiled into the server, and reads only the settings that the data nodes get.
  // can_evaluate_on_nodes() adds the checks of types and collations.
  bool is_shippable = true;
  // The settings on which the stable functions depend, also those in the constraints of domains,
  // and those that some functions read although they are declared immutable.
  SettingSet read_settings;
  // The settings that set_config() or SET is seen to assign. Effect::kAny can change others too.
  SettingSet assigned_settings;

  [[nodiscard]] bool is_volatile() const { return volatility == Volatility::kVolatile; }
  [[nodiscard]] bool is_mutable() const { return volatility != Volatility::kImmutable; }
  void add_properties(const FunctionProperties& other);
};

// Called when the executor prepares a call of `function_oid`. Does not throw.
void note_random_seed(Oid function_oid);

// Does not read the body of a user-defined function; see setting_changes.h.
FunctionProperties analyze_function(Oid function_oid);
// Does not examine the children of `node`.
FunctionProperties analyze_node(Node* node);
// `tree` is null, an expression, a Query or a list of them. Excludes the plan of a SubPlan.
FunctionProperties analyze_expression(void* tree);

// C-style code.
bool is_volatile_expression(void* tree);
// Returns whether `node` itself calls a user-defined function that is not immutable. Even a stable
// one can return another value each time, if it runs a query with LIMIT.
bool calls_mutable_user_function(Node* node);
// Returns the name of the `ordered_function_oid` of `tree`, or null.
const char* find_side_effect(void* tree);

}  // namespace mpp
