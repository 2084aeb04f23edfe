#pragma once

// The definition of a view in the form that is compared with queries. It belongs to no plan, so a
// session can keep it.

#include "planner/derived/matching/date_grains.h"
#include "planner/derived/matching/query_block.h"

namespace mpp {

// No plan has ids as high as those of a pattern's source columns and stored columns. The source
// columns that the view's equalities make identical have one id.
inline constexpr ColumnId kFirstSourceColumn = 1U << 30;
inline constexpr ColumnId kFirstStoredColumn = 1U << 31;

constexpr bool is_stored_column(ColumnId column_id) { return column_id >= kFirstStoredColumn; }
constexpr bool is_source_column(ColumnId column_id) {
  return column_id >= kFirstSourceColumn && !is_stored_column(column_id);
}

struct PatternSource {
  RelationId relation_id = 0;
  std::map<ColumnNumber, ColumnId> columns;
  std::optional<ViewLeftJoin> left_join;
};

// A column of the storage table. A count of NaNs has neither `key` nor `aggregate`.
struct PatternColumn {
  // Has the id kFirstStoredColumn + its index.
  Expression reference;
  std::optional<Expression> key;
  std::optional<BlockAggregate> aggregate;
  // For a sum, which omits NaNs: the columns that count its values that are not NULL, and its NaNs.
  size_t count_index = 0;
  std::optional<size_t> nan_count_index;
  // See StoredColumn.
  std::optional<size_t> scale_class_index;
};

struct ViewPattern {
  std::vector<PatternSource> sources;
  // The ids that stand for several source columns.
  ColumnSet joined_columns;
  // The other conjuncts.
  std::vector<Expression> filters;
  std::vector<PatternColumn> columns;
  std::vector<DateGrain> grains;
  size_t row_count_index = 0;
};

ViewPattern make_view_pattern(const ViewDefinition& view);

}  // namespace mpp
