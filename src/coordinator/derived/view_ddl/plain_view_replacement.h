#pragma once

// The stored rows of an incremental view depend on the definitions of the plain views that it
// reads, so those cannot change. This is C-style code.

#include "postgres/hook_calls.h"

namespace mpp {

// Returns whether `statement` is CREATE OR REPLACE VIEW, or the equivalent CREATE OR REPLACE RULE.
bool may_replace_plain_view(Node* statement);

// Runs such a statement, and raises an error if it has changed what an incremental view reads.
void replace_plain_view(UtilityCall call, UtilityStage next_stage);

}  // namespace mpp
