#pragma once

// FORMAT jsonl: each line is one JSON object, whose keys are column names.

#include <optional>
#include <span>

#include "common/vector.h"
#include "execution/load/copy_tokenizer.h"

namespace mpp {

// Appends to `texts`, for each column, the text for its input function and a zero byte. Sets one of
// `fields` for each column. Returns the error message if `line` is invalid.
std::optional<std::string> split_json_line(std::string_view line,
                                           std::span<const TargetColumn> columns,
                                           std::string& texts, FieldSpan* fields);

// As tokenize_chunk(). `format` describes the lines as CSV of one field.
TokenizedChunk tokenize_json_lines(CopyChunk chunk, const CopyFormat& format);

// The columns of `rows` have the texts of PostgreSQL's output functions.
void append_json_lines(const Batch& rows, std::span<const OutputColumn> columns,
                       std::string& output);

}  // namespace mpp
