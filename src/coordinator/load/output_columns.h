#pragma once

// The columns that COPY TO gives to a FileEncoder for Parquet or JSON lines. Methods throw Error or
// PostgresError.

#include <vector>

#include "common/vector_builder.h"
#include "coordinator/load/copy_to_state.h"
#include "coordinator/query/binder/expression_builder.h"
#include "execution/plan.h"
#include "postgres/datum_conversion.h"

namespace mpp {

// Returns the result of the output function of the value's type.
Expression make_output_call(Expression value, const CallBuilder& calls);

// What the statement says about its output, apart from the encoding.
struct ExportRequest {
  ParseState* parse_state;
  const CopyStmt& statement;
  // Its offset in the query string.
  int statement_location = 0;
  // Set for a URL.
  std::optional<StoreAccess> store_access;
  bool has_text_arrays = false;
};

class OutputColumns {
 public:
  // Sets encoding.columns to those of state.query.
  OutputColumns(const CopyToStateData& state, const ExportRequest& request, FileEncoding& encoding);

  // Returns the values in terms of the output columns of the query's plan.
  [[nodiscard]] std::vector<Expression> make_expressions(const QueryPlan& plan) const;
  // Appends the same values for a row of PostgreSQL's executor.
  void append_row(TupleTableSlot* slot, BatchBuilder& rows);

 private:
  enum class Conversion : uint8_t { kNone, kOutputFunction, kToJson };
  struct Column {
    Type type;
    Conversion conversion;
    DatumConverter converter;
    // Of kOutputFunction.
    FmgrInfo function;
    // Of kToJson; its argument is the parameter $1.
    ExprState* to_json;
  };

  // C-style code.
  [[nodiscard]] char* convert_to_json(const Column& column, Datum datum) const;

  std::vector<Column> columns_;
  ExprContext* context_;
};

// Returns nullopt for the formats of PostgreSQL.
inline std::optional<OutputColumns> describe_output_columns(const CopyToStateData& state,
                                                            const ExportRequest& request,
                                                            FileEncoding& encoding) {
  if (encoding.format == FileFormat::kPostgres) return std::nullopt;
  return OutputColumns(state, request, encoding);
}

}  // namespace mpp
