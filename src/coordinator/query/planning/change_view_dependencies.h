#pragma once

// PostgreSQL 18.7 refuses to rewrite a table, or to change a column's type, while a view depends on
// the table's row type. The NULL::table_name of mpp.get_changes has no value that could become
// invalid, so such a view depends on the table instead. C-style code.

#include "postgres/server.h"

namespace mpp {

// Replaces those dependencies of a rule, which the current command may have just stored.
void replace_row_type_dependencies(Oid rule_oid);

}  // namespace mpp
