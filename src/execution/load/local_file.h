#pragma once

// Reads the files of this machine. Functions throw Error.

#include <sys/stat.h>

#include <memory>

#include "common/spill_directory.h"
#include "formats/streams.h"

namespace mpp {

// The SQLSTATEs are those of PostgreSQL's errcode_for_file_access().
std::string_view get_file_sqlstate(int error_number);

// Throws unless `path` is a readable regular file.
InputFile inspect_local_file(std::string path);

// The reader throws if the file has been replaced since its listing, or is modified.
std::unique_ptr<FileReader> open_local_file(const InputFile& file);
// Takes ownership of `descriptor`.
std::unique_ptr<FileReader> adopt_local_file(int descriptor, std::string path);

// Copies `input` to a temporary file, since Parquet is read from its end.
std::unique_ptr<FileReader> spool_stream(InputStream& input, const SpillDirectory& directory);

}  // namespace mpp
