#include "coordinator/load/file_options.h"

#include <absl/strings/match.h>

#include <utility>

#include "coordinator/load/input_files.h"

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
  if (is_parquet && pg_strcasecmp(name, "snappy") == 0) return Compression::kSnappy;
  ereport(ERROR, errcode(ERRCODE_INVALID_PARAMETER_VALUE),
          errmsg("COMPRESSION must be %sgzip, zstd or none, not \"%s\"",
                 is_parquet ? "snappy, " : "", name));
}

void refuse_url(const char* name) {
  const size_t scheme_length =
      strspn(name, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789");
  if (scheme_length == 0 || !std::string_view(name + scheme_length).starts_with("://")) return;
  // The remainder of a URL can contain credentials.
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("COPY does not support %.*s:// URLs", static_cast<int>(scheme_length), name),
          errhint("Mount the object store as a file system, or use its client as a PROGRAM."));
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
  if (absl::EndsWithIgnoreCase(path, ".gz")) return Compression::kGzip;
  return absl::EndsWithIgnoreCase(path, ".zst") ? Compression::kZstd : Compression::kNone;
}

FileOptions extract_file_options(CopyStmt& statement, bool is_on_nodes) {
  FileOptions options;
  List* other_options = NIL;
  DefElem* compression = nullptr;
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
    } else {
      other_options = lappend(other_options, option);
    }
  }
  const bool is_file = statement.filename != nullptr && !statement.is_program;
  if (is_file) refuse_url(statement.filename);
  const bool is_parquet = options.format == FileFormat::kParquet;
  if (compression != nullptr) options.compression = parse_compression(compression, is_parquet);
  if (!is_file && (is_parquet ? statement.is_from : compression != nullptr)) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("%s requires a file on the server",
                   is_parquet ? "COPY FROM with FORMAT parquet" : "COMPRESSION"));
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
  options.needs_file_input = is_file && statement.is_from && !is_on_nodes &&
                             (is_parquet || is_glob(statement.filename) ||
                              options.get_compression(statement.filename) != Compression::kNone);
  statement.options = options.format == FileFormat::kPostgres
                          ? other_options
                          : make_line_options(other_options, options.format, statement.is_from);
  return options;
}

}  // namespace mpp
