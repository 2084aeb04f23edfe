#pragma once

// Mapping between column ids and positions in batches.

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "common/vector.h"
#include "execution/expression.h"

namespace mpp {

struct ProjectOperator;
struct QueryPlan;

// Returns the child's column that the project's output column `column_id` is a copy of, if any.
std::optional<ColumnId> find_projected_column(const ProjectOperator& project, ColumnId column_id);

inline bool contains_column(std::span<const ColumnId> columns, ColumnId column_id) {
  return std::ranges::find(columns, column_id) != columns.end();
}

// Throws Error if `columns` does not contain `column_id`.
size_t find_column_index(std::span<const ColumnId> columns, ColumnId column_id);
std::vector<size_t> find_column_indexes(std::span<const ColumnId> columns,
                                        std::span<const ColumnId> column_ids);

std::vector<TypeId> get_type_ids(const QueryPlan& plan, std::span<const ColumnId> columns);

// These append to `columns` the ids that it does not contain yet.
void add_columns(std::vector<ColumnId>& columns, std::span<const ColumnId> column_ids);
void add_referenced_columns(std::vector<ColumnId>& columns, const Expression& expression);

// Returns the elements of `columns` that are in `available_columns`, without duplicates.
std::vector<ColumnId> intersect_columns(std::span<const ColumnId> columns,
                                        std::span<const ColumnId> available_columns);

// Reorders, repeats and drops the columns of batches.
class ColumnSelector {
 public:
  ColumnSelector(std::span<const ColumnId> input_columns, std::span<const ColumnId> output_columns);

  // Moves the vectors out of `input`.
  [[nodiscard]] Batch take_columns(Batch& input) const;
  [[nodiscard]] Batch copy_columns(const Batch& input) const;
  // Columns that share their dictionary codes still share them in the result.
  [[nodiscard]] Batch gather_rows(const Batch& input, std::span<const uint32_t> row_indexes) const;

 private:
  std::vector<size_t> input_indexes_;
  bool has_duplicates_ = false;
  bool is_identity_ = false;
};

}  // namespace mpp
