#pragma once

// The options and file names of COPY FROM that PostgreSQL does not know.

#include "formats/arrow_module.h"
#include "postgres/server.h"

extern "C" {
#include "nodes/parsenodes.h"
}

namespace mpp {

struct FileOptions {
  bool is_parquet = false;
  // Without it, the suffix of each file decides.
  std::optional<Compression> compression;

  [[nodiscard]] Compression get_compression(std::string_view path) const;
};

// Returns nullopt if the statement needs no FileInput. Otherwise it sets the statement's options to
// those with which PostgreSQL parses the bytes of a FileInput. Reports errors with ereport.
std::optional<FileOptions> extract_file_options(CopyStmt& statement, bool is_on_nodes);

// Returns the file named `pattern`, or else the matches of that glob in byte order. Throws Error if
// there is no match, or if one is not a regular file.
std::vector<std::string> list_input_files(const std::string& pattern);

}  // namespace mpp
