#pragma once

// Shared memory through which sessions of a data node ask the engine for its state.

#include "engine/node/engine.h"

namespace mpp {

// Called from _PG_init.
void request_engine_status_memory();

// Called by the engine's main thread whenever its latch was set.
void answer_status_requests(const Engine& engine);

}  // namespace mpp
