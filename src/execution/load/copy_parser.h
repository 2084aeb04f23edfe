#pragma once

#include "common/vector.h"
#include "execution/expression_evaluator.h"
#include "execution/plan.h"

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

}  // namespace mpp
