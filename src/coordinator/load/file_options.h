#pragma once

// The options and file names of COPY that PostgreSQL does not know.

#include <optional>
#include <string_view>

#include "formats/file_types.h"
#include "postgres/server.h"

extern "C" {
#include "nodes/parsenodes.h"
}

namespace mpp {

struct FileOptions {
  FileFormat format = FileFormat::kPostgres;
  // Without it, the suffix of each file decides. COPY TO always has it.
  std::optional<Compression> compression;
  const char* reject_table = nullptr;
  const char* server_name = nullptr;
  bool is_url = false;
  bool allows_missing_columns = false;
  // The option ARRAYS text.
  bool has_text_arrays = false;
  // Whether the session reads an input that PostgreSQL cannot.
  bool needs_file_input = false;

  // Whether PostgreSQL knows all options.
  [[nodiscard]] bool is_plain() const {
    return format == FileFormat::kPostgres &&
           compression.value_or(Compression::kNone) == Compression::kNone && !needs_file_input &&
           reject_table == nullptr && !is_url;
  }
  [[nodiscard]] Compression get_compression(std::string_view path) const;
};

// Sets the statement's options to those with which PostgreSQL parses the decoded lines. Reports
// errors with ereport.
FileOptions extract_file_options(CopyStmt& statement, bool is_on_nodes);

}  // namespace mpp
