#include "coordinator/query/analysis/side_effects.h"

#include <algorithm>

#include "coordinator/query/analysis/postgres_tree.h"

extern "C" {
#include "catalog/pg_proc.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

constexpr Oid kValueGeneratorOids[] = {
    F_RANDOM_,         F_RANDOM_INT4_INT4, F_RANDOM_INT8_INT8, F_RANDOM_NUMERIC_NUMERIC,
    F_RANDOM_NORMAL,   F_GEN_RANDOM_UUID,  F_UUIDV4,           F_UUIDV7_,
    F_UUIDV7_INTERVAL, F_CLOCK_TIMESTAMP};

// C-style code, as is the function below.
bool add_function_effect(Oid function_oid, void* context) {
  if (func_volatile(function_oid) == PROVOLATILE_VOLATILE &&
      std::ranges::count(kValueGeneratorOids, function_oid) == 0) {
    Effect& effect = *as<Effect>(context);
    effect = std::max(effect, function_oid == F_NEXTVAL ? Effect::kSequence : Effect::kAny);
  }
  return false;
}

List* list_domain_checks(Oid domain_oid) {
  // The memory context's reset callback reads the reference.
  auto* reference = palloc_object(DomainConstraintRef);
  InitDomainConstraintRef(domain_oid, reference, CurrentMemoryContext, false);
  List* checks = NIL;
  foreach_node(DomainConstraintState, constraint, reference->constraints) {
    if (constraint->check_expr != nullptr) checks = lappend(checks, constraint->check_expr);
  }
  return checks;
}

}  // namespace

Effect find_strongest_effect(void* tree) {
  Effect effect = Effect::kNone;
  visit_descendants(tree, [&](Node* node, Index) {
    if (IsA(node, NextValueExpr)) effect = std::max(effect, Effect::kSequence);
    if (IsA(node, CoerceToDomain)) {
      effect = std::max(effect, find_strongest_effect(call_postgres([&] {
                          check_stack_depth();
                          return list_domain_checks(as<CoerceToDomain>(node)->resulttype);
                        })));
    }
    call_postgres([&] { check_functions_in_node(node, add_function_effect, &effect); });
  });
  return effect;
}

}  // namespace mpp
