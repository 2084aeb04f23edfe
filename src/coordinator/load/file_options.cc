#include "coordinator/load/file_options.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <glob.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "execution/load/external_stream.h"

extern "C" {
#include "commands/defrem.h"
#include "nodes/makefuncs.h"
}

namespace mpp {
namespace {

bool is_glob(const char* name) {
  return strpbrk(name, "*?[") != nullptr && access(name, F_OK) != 0;
}

// C-style code, as are the next functions.
Compression parse_compression(DefElem* option) {
  const char* name = defGetString(option);
  if (pg_strcasecmp(name, "none") == 0) return Compression::kNone;
  if (pg_strcasecmp(name, "gzip") == 0) return Compression::kGzip;
  if (pg_strcasecmp(name, "zstd") == 0) return Compression::kZstd;
  ereport(ERROR, errcode(ERRCODE_INVALID_PARAMETER_VALUE),
          errmsg("COMPRESSION must be gzip, zstd or none, not \"%s\"", name));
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

List* make_parquet_options(List* options) {
  foreach_node(DefElem, option, options) {
    const std::string_view name = option->defname;
    if (name != "freeze" && name != "on_error" && name != "reject_limit" &&
        name != "log_verbosity") {
      ereport(ERROR, errcode(ERRCODE_SYNTAX_ERROR),
              errmsg("cannot specify option \"%s\" with FORMAT parquet", option->defname));
    }
  }
  auto* encoding = reinterpret_cast<Node*>(makeString(pstrdup("UTF8")));
  return lappend(options, makeDefElem(pstrdup("encoding"), encoding, -1));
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
  foreach_node(DefElem, option, statement.options) {
    const std::string_view name = option->defname;
    if (name == "format" && pg_strcasecmp(defGetString(option), "parquet") == 0) {
      if (options.format != FileFormat::kPostgres) errorConflictingDefElem(option, nullptr);
      options.format = FileFormat::kParquet;
    } else if (name == "compression") {
      if (options.compression) errorConflictingDefElem(option, nullptr);
      options.compression = parse_compression(option);
    } else {
      other_options = lappend(other_options, option);
    }
  }
  const bool is_file = statement.filename != nullptr && !statement.is_program;
  if (is_file) refuse_url(statement.filename);
  const bool is_parquet = options.format == FileFormat::kParquet;
  if ((is_parquet || options.compression) && !(is_file && statement.is_from)) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("%s requires COPY FROM a file on the server",
                   is_parquet ? "FORMAT parquet" : "COMPRESSION"));
  }
  if (is_parquet && options.compression) {
    ereport(ERROR, errcode(ERRCODE_SYNTAX_ERROR),
            errmsg("cannot specify option \"compression\" with FORMAT parquet"));
  }
  if (!is_file || !statement.is_from) options.compression = Compression::kNone;
  options.needs_file_input = is_file && statement.is_from && !is_on_nodes &&
                             (is_parquet || is_glob(statement.filename) ||
                              options.get_compression(statement.filename) != Compression::kNone);
  statement.options = is_parquet ? make_parquet_options(other_options) : other_options;
  return options;
}

void throw_open_error(const std::string& path, int error_number) {
  throw_error(get_file_sqlstate(error_number), "could not open file \"{}\" for reading: {}", path,
              std::generic_category().message(error_number));
}

std::vector<std::string> list_input_files(const std::string& pattern) {
  std::vector<std::string> paths = {pattern};
  if (is_glob(pattern.c_str())) {
    glob_t matches{};
    const absl::Cleanup free_matches = [&] { globfree(&matches); };
    // Skipping an unreadable directory would omit its rows.
    const auto is_fatal = [](const char* /*path*/, int error_number) -> int {
      return error_number != ENOENT && error_number != ENOTDIR ? 1 : 0;
    };
    const int result = glob(pattern.c_str(), GLOB_NOSORT, is_fatal, &matches);
    if (result == GLOB_NOMATCH)
      throw_error(get_file_sqlstate(ENOENT), "no file matches \"{}\"", pattern);
    if (result != 0)
      throw_error(sqlstate::kIoError, "could not read all directories of \"{}\"", pattern);
    paths.assign(matches.gl_pathv, matches.gl_pathv + matches.gl_pathc);
    std::ranges::sort(paths);
  }
  for (const std::string& path : paths) {
    if (access(path.c_str(), R_OK) != 0) throw_open_error(path, errno);
    if (!std::filesystem::is_regular_file(path))
      throw_error(get_file_sqlstate(EISDIR), "\"{}\" is not a regular file", path);
  }
  return paths;
}

}  // namespace mpp
