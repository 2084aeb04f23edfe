#pragma once

// Proofs that two expressions are equal, or that filters imply another. False means "not proven".

#include "planner/plan_tree.h"

namespace mpp {

// Returns whether both have identical values in every row. It ignores the PostgreSQL types of
// column references, the widths of integer constants and the order of commutative operands.
bool are_equivalent(const Expression& left, const Expression& right);
bool contains_equivalent(std::span<const Expression> expressions, const Expression& expression);

// Returns whether `conclusion` is true for each row for which all `conjuncts` are.
bool is_implied(const Expression& conclusion, std::span<const Expression> conjuncts);

// The columns that equalities make identical.
class ColumnClasses {
 public:
  // Returns false, with no effect, unless `filter` is true exactly if two different columns are
  // identical and not NULL.
  bool add_equality(const Expression& filter);
  // Returns the least column of the class.
  [[nodiscard]] ColumnId get_representative(ColumnId column_id) const;

 private:
  ColumnMap parents_;
};

}  // namespace mpp
