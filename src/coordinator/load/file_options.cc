#include "coordinator/load/file_options.h"

#include <absl/strings/match.h>

#include <utility>

#include "common/url.h"
#include "coordinator/load/input_files.h"
#include "execution/load/store_access.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "commands/defrem.h"
#include "nodes/makefuncs.h"
}

namespace mpp {
namespace {

// C-style code, as are the next functions.
Compression parse_compression(DefElem* option, bool is_parquet) {
  const char* name = defGetString(option);
  if (pg_strcasecmp(name, "none") == 0) return Compression::kNone;
  if (pg_strcasecmp(name, "gzip") == 0) return Compression::kGzip;
  if (pg_strcasecmp(name, "zstd") == 0) return Compression::kZstd;
  if (!is_parquet && pg_strcasecmp(name, "bzip2") == 0) return Compression::kBzip2;
  if (is_parquet && pg_strcasecmp(name, "snappy") == 0) return Compression::kSnappy;
  ereport(ERROR, errcode(ERRCODE_INVALID_PARAMETER_VALUE),
          errmsg("COMPRESSION must be %sgzip, zstd or none, not \"%s\"",
                 is_parquet ? "snappy, " : "", name));
}

void check_compression(const CopyStmt& statement, const FileOptions& options, const char* name) {
  if (!statement.is_from && options.compression == Compression::kBzip2) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("COPY TO cannot write bzip2"),
            errhint("Use the suffix .gz or .zst, or a PROGRAM."));
  }
  if (options.compression) return;
  for (const char* suffix : {".xz", ".zip", ".lz4", ".snappy", ".7z"}) {
    if (!absl::EndsWithIgnoreCase(name, suffix)) continue;
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("COPY cannot decompress %s files", suffix),
            errhint("Decompress the file with a PROGRAM. If it is plain, add COMPRESSION none."));
  }
}

// Returns whether it is text.
bool parse_array_form(DefElem* option) {
  const char* name = defGetString(option);
  if (pg_strcasecmp(name, "text") == 0) return true;
  if (pg_strcasecmp(name, "list") == 0) return false;
  ereport(ERROR, errcode(ERRCODE_INVALID_PARAMETER_VALUE),
          errmsg("ARRAYS must be list or text, not \"%s\"", name));
}

FileFormat parse_format(DefElem* option) {
  const char* name = defGetString(option);
  if (pg_strcasecmp(name, "parquet") == 0) return FileFormat::kParquet;
  return pg_strcasecmp(name, "jsonl") == 0 ? FileFormat::kJsonLines : FileFormat::kPostgres;
}

List* make_line_options(List* options, FileFormat format, bool is_from) {
  foreach_node(DefElem, option, options) {
    const std::string_view name = option->defname;
    if (name != "freeze" && name != "on_error" && name != "reject_limit" &&
        name != "log_verbosity") {
      ereport(ERROR, errcode(ERRCODE_SYNTAX_ERROR),
              errmsg("cannot specify option \"%s\" with FORMAT %s", option->defname,
                     format == FileFormat::kParquet ? "parquet" : "jsonl"));
    }
  }
  const auto add_option = [&](const char* name, const char* value) {
    auto* argument = reinterpret_cast<Node*>(makeString(pstrdup(value)));
    options = lappend(options, makeDefElem(pstrdup(name), argument, -1));
  };
  add_option("encoding", "UTF8");
  // UTF-8 cannot contain these two bytes, so each line is one field without escapes.
  if (format == FileFormat::kJsonLines && is_from) {
    add_option("format", "csv");
    add_option("quote", "\xFE");
    add_option("delimiter", "\xFF");
  }
  return options;
}

}  // namespace

Compression FileOptions::get_compression(std::string_view path) const {
  if (compression) return *compression;
  constexpr std::pair<const char*, Compression> kSuffixes[] = {{".gz", Compression::kGzip},
                                                               {".gzip", Compression::kGzip},
                                                               {".zst", Compression::kZstd},
                                                               {".zstd", Compression::kZstd},
                                                               {".bz2", Compression::kBzip2}};
  for (const auto& [suffix, codec] : kSuffixes) {
    if (absl::EndsWithIgnoreCase(path, suffix)) return codec;
  }
  return Compression::kNone;
}

FileOptions extract_file_options(CopyStmt& statement, bool is_on_nodes) {
  FileOptions options;
  List* other_options = NIL;
  DefElem* compression = nullptr;
  DefElem* missing_columns = nullptr;
  DefElem* arrays = nullptr;
  foreach_node(DefElem, option, statement.options) {
    const std::string_view name = option->defname;
    if (name == "format" && parse_format(option) != FileFormat::kPostgres) {
      if (options.format != FileFormat::kPostgres) errorConflictingDefElem(option, nullptr);
      options.format = parse_format(option);
    } else if (name == "compression") {
      if (std::exchange(compression, option) != nullptr) errorConflictingDefElem(option, nullptr);
    } else if (name == "reject_table" && statement.is_from) {
      if (options.reject_table != nullptr) errorConflictingDefElem(option, nullptr);
      options.reject_table = defGetString(option);
    } else if (name == "arrays" && !statement.is_from) {
      if (std::exchange(arrays, option) != nullptr) errorConflictingDefElem(option, nullptr);
      options.has_text_arrays = parse_array_form(option);
    } else if (name == "server") {
      if (options.server_name != nullptr) errorConflictingDefElem(option, nullptr);
      options.server_name = defGetString(option);
    } else if (name == "allow_missing_columns" && statement.is_from) {
      if (std::exchange(missing_columns, option) != nullptr)
        errorConflictingDefElem(option, nullptr);
      options.allows_missing_columns = defGetBoolean(option);
    } else {
      other_options = lappend(other_options, option);
    }
  }
  const bool is_file = statement.filename != nullptr && !statement.is_program;
  if (is_file) call_cpp([&] { check_url_syntax(statement.filename); });
  options.is_url = is_file && is_object_url(statement.filename);
  if (options.server_name != nullptr && !options.is_url)
    ereport(ERROR, errcode(ERRCODE_SYNTAX_ERROR),
            errmsg("option \"server\" requires an s3:// URL"));
  const bool is_parquet = options.format == FileFormat::kParquet;
  for (const DefElem* option : {missing_columns, arrays}) {
    if (option == nullptr || is_parquet) continue;
    ereport(ERROR, errcode(ERRCODE_SYNTAX_ERROR),
            errmsg("option \"%s\" requires FORMAT parquet", option->defname));
  }
  if (compression != nullptr) options.compression = parse_compression(compression, is_parquet);
  if (!is_file && !is_parquet && compression != nullptr) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("COMPRESSION requires a file on the server"));
  }
  if (is_parquet && statement.is_from && compression != nullptr) {
    ereport(ERROR, errcode(ERRCODE_SYNTAX_ERROR),
            errmsg("COPY FROM cannot specify option \"compression\" with FORMAT parquet"));
  }
  if (is_parquet) {
    options.compression = options.compression.value_or(Compression::kSnappy);
  } else if (!is_file || !statement.is_from) {
    options.compression = options.get_compression(is_file ? statement.filename : "");
  }
  if (is_file) check_compression(statement, options, statement.filename);
  options.needs_file_input =
      statement.is_from && !is_on_nodes &&
      (is_parquet || options.is_url ||
       (is_file && (is_glob(statement.filename) ||
                    options.get_compression(statement.filename) != Compression::kNone)));
  statement.options = options.format == FileFormat::kPostgres
                          ? other_options
                          : make_line_options(other_options, options.format, statement.is_from);
  return options;
}

}  // namespace mpp
