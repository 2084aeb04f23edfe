#pragma once

// The engine has no row type. These functions turn the fields that a query selects from a composite
// column into columns, so that the data nodes can prune, filter and join them. C-style code.

#include <optional>

#include "coordinator/analysis/postgres_tree.h"

namespace mpp {

// A column of a range table entry or of a CTE.
struct CompositeColumn {
  // The query that has the entry or defines the CTE.
  Query* owner = nullptr;
  // 0 for a CTE.
  int entry_index = 0;
  const char* cte_name = nullptr;
  AttrNumber number = InvalidAttrNumber;
};

// Makes column.owner read the fields of `column` from new columns, which follow the existing
// `column_count` ones. Returns one FieldSelect for each new column, which the caller must define.
// Changes nothing and returns nullopt if the whole value is used. Otherwise replaces all nodes
// below column.owner, except Query nodes, by copies.
std::optional<List*> extract_fields(const CompositeColumn& column, int column_count);

// These two apply extract_fields() to the columns that a subquery or CTE passes through and whose
// types are in `row_type_oids`. That subquery then selects the fields itself.
void extract_subquery_fields(Query* owner, int entry_index, const List* row_type_oids);
void extract_cte_fields(Query* owner, int cte_position, const List* row_type_oids);

}  // namespace mpp
