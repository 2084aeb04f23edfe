#pragma once

#include "planner/derived/matching/view_pattern.h"
#include "planner/optimizer_input.h"

namespace mpp {

// Translates the expressions of a query block for one assignment of a view's sources to its inputs.
// The arguments of the constructor must outlive it.
class ViewMapping {
 public:
  // input_indexes[i] is the input that pattern.sources[i] replaces.
  ViewMapping(const QueryPlan& plan, const QueryBlock& block, const ViewPattern& pattern,
              std::span<const size_t> input_indexes);

  [[nodiscard]] const ViewPattern& get_pattern() const { return pattern_; }
  // Returns whether the block's equalities imply those of the view.
  [[nodiscard]] bool has_view_joins() const;
  // Returns those equalities in the query's columns.
  [[nodiscard]] std::vector<Expression> list_view_joins() const;

  // Replaces the columns that the view reads by the pattern's source columns.
  [[nodiscard]] Expression convert_to_pattern(Expression expression) const;
  // The inverse. Precondition: the block reads each source column of `expression`.
  [[nodiscard]] Expression convert_to_query(Expression expression) const;

  // Lets derive_from_keys() read every column of a replaced input, which is then joined to the view
  // again, if the view's keys contain one of its `unique_keys`. Returns that join's conditions.
  std::vector<Expression> allow_rejoin(size_t input_index,
                                       std::span<const std::vector<ColumnNumber>> unique_keys);

  // The following functions take results of convert_to_pattern().

  // Returns `expression` in terms of the stored keys and the remaining inputs, if that is possible.
  [[nodiscard]] std::optional<Expression> derive_from_keys(const Expression& expression) const;
  [[nodiscard]] bool is_never_null(const Expression& expression) const;

 private:
  // The result can be an integer of another width.
  [[nodiscard]] std::optional<Expression> derive_value(const Expression& expression) const;
  [[nodiscard]] std::optional<Expression> derive_column(const Expression& column) const;

  const QueryPlan& plan_;
  const QueryBlock& block_;
  const ViewPattern& pattern_;
  // For each column of the replaced inputs: its source column, or itself if the view lacks it.
  std::map<ColumnId, ColumnId> pattern_columns_;
  // Those of the replaced inputs.
  ColumnDefinitions definitions_;
  ColumnSet rejoinable_columns_;
  bool reads_all_joined_columns_ = true;
};

}  // namespace mpp
