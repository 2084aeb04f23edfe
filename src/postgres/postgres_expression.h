#pragma once

#include <memory>

#include "execution/expression_evaluator.h"
#include "postgres/routine.h"

namespace mpp {

// The `text` of a kPostgresCall is nodeToString() of a PostgreSQL expression in which the external
// parameter $N stands for argument N.

// Returns an evaluator that runs kPostgresCall expressions in this process, on the calling thread,
// which must be the main thread and inside a transaction. It reads only the `text` of
// a call, ignores the context, and caches compiled expressions until it is destroyed.
std::unique_ptr<PostgresEvaluator> make_local_postgres_evaluator();

// Evaluates the expression `text` for a prefix of the rows of `arguments`. Stops early if the
// results are large or `should_stop` is set, but returns at least one row.
Vector evaluate_postgres_prefix(const std::string& text, const Batch& arguments,
                                const std::atomic<bool>& should_stop);
// The same for the last of `routines`. Its state stays in the current memory context.
Vector evaluate_routine_prefix(std::span<const Routine> routines, const Batch& arguments,
                               const std::atomic<bool>& should_stop);

}  // namespace mpp
