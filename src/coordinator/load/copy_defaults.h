#pragma once

#include <optional>
#include <vector>

#include "coordinator/load/copy_input.h"
#include "coordinator/load/sequence_values.h"
#include "postgres/datum_conversion.h"

namespace mpp {

// Returns whether the default of an omitted column must be evaluated for each row.
bool is_volatile_default(CopyFromState state, int column_index);
// Returns whether that default may be evaluated before the earlier rows are in the table.
bool can_evaluate_default_early(CopyFromState state, int column_index);

// Evaluates the volatile defaults of a COPY for rows that the data nodes have parsed, as PostgreSQL
// does for its own: row by row, and in column order. Methods throw Error or PostgresError.
class CopyDefaults {
 public:
  explicit CopyDefaults(CopyFromState state);

  void append_rows(uint32_t row_count);
  // Returns the rows since the last call, with the columns in table order.
  Batch take_rows() { return rows_->finish(); }

 private:
  struct Column {
    ExprState* expression;
    DatumConverter converter;
  };

  std::vector<Column> columns_;
  // Set if the only column takes the values of a sequence unchanged.
  std::optional<SequenceDefault> sequence_;
  ExprContext* context_;
  std::optional<BatchBuilder> rows_;
};

}  // namespace mpp
