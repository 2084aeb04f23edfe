#pragma once

// The message that lets a process decode a row group without access to its file.

#include <arrow/io/interfaces.h>
#include <parquet/metadata.h>

#include <optional>
#include <string>
#include <vector>

namespace mpp {

struct UnpackedRowGroup {
  std::string path;
  // The rows of the file before this row group.
  int64_t row_offset = 0;
  std::shared_ptr<parquet::FileMetaData> metadata;
  // Has only the packed ranges, at their original offsets.
  std::shared_ptr<arrow::io::RandomAccessFile> input;
};

// `metadata` describes one row group. Returns nullopt if `ranges` have more than `max_bytes`.
std::optional<std::string> pack_file_ranges(const std::string& path, int64_t row_offset,
                                            const parquet::FileMetaData& metadata,
                                            arrow::io::RandomAccessFile& input,
                                            const std::vector<arrow::io::ReadRange>& ranges,
                                            size_t max_bytes);
UnpackedRowGroup unpack_row_group(std::string bytes);

}  // namespace mpp
