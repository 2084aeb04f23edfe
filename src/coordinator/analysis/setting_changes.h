#pragma once

// Refines the `read_settings` and `assigned_settings` of FunctionProperties with the bodies of SQL
// and PL/pgSQL functions.

#include "coordinator/analysis/function_properties.h"

namespace mpp {

// Does not examine the children of `node`. A stable function reads all settings if it is in another
// language, or has dynamic SQL, a computed setting name, a volatile call with an effect, a foreign
// table or one with row security, also through a view. Throws PostgresError.
SettingSet find_node_reads(Node* node);

// Returns a String for each setting that `statement` or one of its volatile functions is seen to
// assign. An empty name stands for any setting. SettingGuard detects all other changes at run time.
// Throws PostgresError.
List* list_changed_settings(Query* statement);

// Returns whether `tree` may read one of `changed_settings`. C-style code.
bool reads_any_setting(void* tree, const List* changed_settings);

}  // namespace mpp
