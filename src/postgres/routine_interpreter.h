#pragma once

#include <span>

#include "postgres/routine.h"
#include "postgres/server.h"

namespace mpp {

struct RoutineState;

// These two are C-style code.

// Prepares the last of `routines`. The state belongs to the current memory context, and does not
// refer to `routines`.
RoutineState* prepare_routines(std::span<const Routine> routines);
// The result is in the current memory context.
NullableDatum call_routine(RoutineState& state, std::span<const NullableDatum> arguments);

}  // namespace mpp
