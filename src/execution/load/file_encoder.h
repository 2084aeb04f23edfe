#pragma once

// COPY TO with Parquet, JSON lines or compression. Any number of FileEncoders turn rows into parts,
// and one FileAssembler joins those, in any order, into a file. Methods throw Error.

#include "common/vector.h"
#include "execution/memory_budget.h"
#include "formats/arrow_module.h"

namespace mpp {

class FileEncoder {
 public:
  // Both arguments must outlive the encoder.
  FileEncoder(const FileEncoding& encoding, MemoryBudget& budget);

  // Of the last returned part, without the rows of add_bytes().
  [[nodiscard]] int64_t get_part_row_count() const { return part_row_count_; }
  // The columns have the types of encoding.columns, and kOpaque for a list. Returns a part if one
  // is complete.
  std::optional<std::string> add_batch(const Batch& batch);
  // The same for formatted bytes. Precondition: the format is kPostgres.
  std::optional<std::string> add_bytes(std::string_view bytes);
  // Returns the part with the remaining rows, if there are any.
  std::optional<std::string> finish_part();

 private:
  std::optional<std::string> finish_part_if(bool is_full, size_t byte_count);

  const FileEncoding& encoding_;
  MemoryReservation reservation_;
  int64_t row_count_ = 0;
  int64_t part_row_count_ = 0;
  std::string lines_;
  std::vector<ColumnValues> columns_;
};

class FileAssembler {
 public:
  explicit FileAssembler(const FileEncoding& encoding);

  // Returns the bytes of `part` that continue the file.
  std::string_view add_part(std::string_view part);
  // Returns the remainder of the file.
  std::string finish_file();

 private:
  const Compression compression_;
  std::unique_ptr<ParquetAssembler> parquet_;
  bool has_part_ = false;
};

// Returns the part for a header line, which is empty if `header` is.
std::string encode_header(std::string header, const FileEncoding& encoding);

}  // namespace mpp
