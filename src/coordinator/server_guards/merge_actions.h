#pragma once

struct Query;

namespace mpp {

// If the row of a WHEN NOT MATCHED BY SOURCE action is deleted concurrently, PostgreSQL up to 18.6
// goes on with the NOT MATCHED BY TARGET actions. Adds the condition that a source row exists to
// those actions, in `statement` and its WITH queries. C-style code.
void guard_merge_actions(::Query* statement);

}  // namespace mpp
