#pragma once

#include "coordinator/query/postgres_tree.h"

namespace mpp {

// When PostgreSQL calls those functions of an expression that may read a setting.
struct SettingReads {
  bool is_in_each_row = false;
  // In an uncorrelated subquery or a materialized CTE, which keeps its first result.
  bool is_in_cached_subquery = false;
};

// `expression` belongs to `query`. Throws PostgresError, as does the next function.
SettingReads find_setting_reads(Node* expression, Query* query);

// Returns whether `node` reads a column of a query that is not inside it.
bool is_correlated(Node* node);

}  // namespace mpp
