#pragma once

#include "common/vector.h"
#include "execution/expression_evaluator.h"
#include "execution/plan.h"
#include "formats/arrow_module.h"

namespace mpp {

struct ParsedChunk {
  // One column per field.
  Batch rows;
  // If the report has excluded rows: the index of each of `rows` among the converted lines.
  std::vector<uint32_t> included_rows;
  ChunkReport report;
};

// Converts the lines whose result is certain. It raises no error for the data: every other line is
// deferred to PostgreSQL, which loads it, skips it or raises its own error.
ParsedChunk parse_chunk(CopyChunk chunk, const CopyScanOperator& scan,
                        const EvaluationContext& context);

// The same for the next batch of the row group in chunk `sequence`, whose deferred rows become
// lines of the text format. Throws Error for a damaged file, and for a value without such a text.
ParsedChunk parse_parquet_batch(RowGroupReader& reader, uint64_t sequence,
                                const CopyScanOperator& scan, const EvaluationContext& context);

// Returns whether the scan takes packed row groups. Defaults are computed in input order, for which
// a row group's first batch would have to wait until all earlier row groups are decoded.
inline bool accepts_row_groups(const CopyScanOperator& scan) {
  return !scan.fields.empty() && scan.default_columns.empty();
}

}  // namespace mpp
