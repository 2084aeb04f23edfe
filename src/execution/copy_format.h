#pragma once

// What the data nodes know of a COPY statement, and what they report to its session.

#include <optional>
#include <string>
#include <vector>

#include "execution/expression.h"
#include "formats/file_types.h"

namespace mpp {

enum class LineEnd : uint8_t { kUnknown, kNewline, kCarriageReturn, kCarriageReturnNewline };

struct CopyFormat {
  // A line is then one tuple, which must have `field_count` fields.
  bool is_binary = false;
  uint16_t field_count = 0;
  bool is_csv = false;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text = "\\N";
  // Otherwise only ASCII has the same meaning in the input and in the database.
  bool is_utf8 = true;
  // Whether the input may start with a UTF-8 byte order mark.
  bool has_byte_order_mark = true;
  // Whether a timestamp without an offset is in UTC.
  bool is_time_zone_utc = false;
  // For another format, the fields above describe the lines that PostgreSQL receives.
  FileFormat file_format = FileFormat::kPostgres;
  // For a format that matches columns by name, one for each field.
  std::vector<TargetColumn> target_columns;
};

// What a field's bytes are. Only the binary format has other forms than text.
enum class FieldForm : uint8_t { kText, kVersionedText, kBinary };

// One field of every line.
struct CopyField {
  Type type;
  FieldForm form = FieldForm::kText;
  // Whether the native parser of type.id applies.
  bool is_native = true;
  // The options FORCE_NOT_NULL and FORCE_NULL.
  bool is_never_null = false;
  bool is_quoted_null = false;
  // Whether the input function knows words such as "now", which an evaluator cannot resolve.
  bool can_read_clock = false;
  // A kPostgresCall of the type's input function on text, for the values that are not parsed
  // natively.
  std::optional<Expression> input_call;
  // Of an enum: each label and the bytes of its value, sorted by label.
  std::vector<std::pair<std::string, std::string>> enum_values;
};

// The input or the output of one data node.
struct CopySource {
  std::string node_name;
  // A path or a shell command.
  std::string text;
  bool is_program = false;
  // The same for all sources of a statement. An export stamps its files with the first two.
  uint64_t statement_id = 0;
  uint32_t source_count = 0;
  // The path that a further node would have, or empty.
  std::string surplus_path;
  // For an import: only the file's stamp can show that no further input exists.
  bool requires_stamp = false;
  // For an export to a program: none of these may exist before it runs, and one must afterwards.
  std::vector<std::string> output_paths;
  // An import uses only the compression.
  FileEncoding encoding;
  // These need cluster version 8. The first is set if `text` is a URL.
  std::optional<StoreAccess> store_access;
  // The version that an import must find.
  std::optional<InputFile> listed_file;
};

// Session to data node: an input that any node can open, and that only this node will read.
struct InputPart {
  uint32_t index = 0;
  CopySource source;
};

// Whole lines of one input. Only the last chunk may end in an incomplete line, which is an error.
struct CopyChunk {
  std::string bytes;
  uint64_t sequence = 0;
  LineEnd line_end = LineEnd::kUnknown;
  // That of the file's stamp, or 0. An empty file with a stamp has one chunk, without bytes.
  uint64_t export_id = 0;
  // The bytes are a packed row group of Parquet instead of lines.
  bool is_row_group = false;
};

// Consecutive lines that PostgreSQL must parse.
struct DeferredLines {
  // Counted from 0 within the chunk, as PostgreSQL counts lines.
  uint64_t line_index = 0;
  std::string bytes;
  // The input ends within this line.
  bool is_incomplete = false;
  // Of the lines before these in the chunk, those that the node has converted.
  uint32_t preceding_row_count = 0;
};

// Data node to session, for every chunk.
struct ChunkReport {
  // The node that read the input, or kCoordinatorIndex.
  NodeIndex source_index = kCoordinatorIndex;
  NodeIndex parser_index = 0;
  uint64_t sequence = 0;
  LineEnd line_end = LineEnd::kUnknown;
  uint64_t byte_count = 0;
  uint64_t line_count = 0;
  // The converted lines, and those of them that the WHERE clause rejects.
  uint32_t row_count = 0;
  uint32_t excluded_row_count = 0;
  // The first line of an input, which may be a header, is always an entry of its own.
  std::vector<DeferredLines> deferred_lines;
  uint64_t export_id = 0;
  // A row group has one report for each batch, and a last one without lines.
  bool is_continued = false;
  // The InputPart that the node has read; `source_index` is then unused.
  std::optional<uint32_t> part_index;
  // The report has no lines and the part's last sequence. It requests another part.
  bool ends_part = false;
};

// Session to data node, for every chunk with converted lines, if the scan has default_columns.
struct ChunkDefaults {
  uint64_t sequence = 0;
  // encode_batch() of ChunkReport::row_count rows.
  std::string rows;
};

// The `value` of a call of the kernel copy_line, whose arguments are the fields of a row as text.
struct CopyLineFormat {
  CopyFormat format;
  // The option FORCE_QUOTE, for each field.
  std::vector<uint8_t> is_always_quoted;
};

// The payload of the session's stream of chunks to a node.
std::string encode_chunk(CopyChunk chunk);
CopyChunk decode_chunk(std::string payload);

// The session's streams to a CopyScanOperator have these ids; the reports use the plan node's own.
constexpr uint32_t get_chunk_stream_id(uint32_t plan_node_id) { return plan_node_id | 1U << 31; }
constexpr uint32_t get_defaults_stream_id(uint32_t plan_node_id) { return plan_node_id | 3U << 30; }
// The session's stream to an ExportOperator; see load/export_protocol.h.
constexpr uint32_t get_commit_stream_id(uint32_t plan_node_id) { return plan_node_id | 1U << 31; }

}  // namespace mpp
