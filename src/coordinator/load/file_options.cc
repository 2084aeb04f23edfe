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

// C-style code, as is the next function.
Compression parse_compression(DefElem* option) {
  const char* name = defGetString(option);
  if (pg_strcasecmp(name, "none") == 0) return Compression::kNone;
  if (pg_strcasecmp(name, "gzip") == 0) return Compression::kGzip;
  if (pg_strcasecmp(name, "zstd") == 0) return Compression::kZstd;
  ereport(ERROR, errcode(ERRCODE_INVALID_PARAMETER_VALUE),
          errmsg("COMPRESSION must be gzip, zstd or none, not \"%s\"", name));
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

std::optional<FileOptions> extract_file_options(CopyStmt& statement, bool is_on_nodes) {
  FileOptions options;
  List* other_options = NIL;
  foreach_node(DefElem, option, statement.options) {
    const std::string_view name = option->defname;
    if (name == "format" && pg_strcasecmp(defGetString(option), "parquet") == 0) {
      options.is_parquet = true;
    } else if (name == "compression") {
      if (options.compression) errorConflictingDefElem(option, nullptr);
      options.compression = parse_compression(option);
    } else {
      other_options = lappend(other_options, option);
    }
  }
  const bool reads_file =
      statement.is_from && statement.filename != nullptr && !statement.is_program && !is_on_nodes;
  if (!options.is_parquet && !options.compression) {
    if (reads_file && (is_glob(statement.filename) ||
                       options.get_compression(statement.filename) != Compression::kNone)) {
      return options;
    }
    return std::nullopt;
  }
  if (!reads_file) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("%s requires COPY FROM a file on the coordinator",
                   options.is_parquet ? "FORMAT parquet" : "COMPRESSION"));
  }
  if (options.is_parquet && options.compression) {
    ereport(ERROR, errcode(ERRCODE_SYNTAX_ERROR),
            errmsg("cannot specify option \"compression\" with FORMAT parquet"));
  }
  statement.options = options.is_parquet ? make_parquet_options(other_options) : other_options;
  return options;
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
    if (access(path.c_str(), R_OK) != 0) {
      const int error_number = errno;
      throw_error(get_file_sqlstate(error_number), "could not open file \"{}\" for reading: {}",
                  path, std::generic_category().message(error_number));
    }
    if (!std::filesystem::is_regular_file(path))
      throw_error(get_file_sqlstate(EISDIR), "\"{}\" is not a regular file", path);
  }
  return paths;
}

}  // namespace mpp
