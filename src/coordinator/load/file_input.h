#pragma once

#include "coordinator/load/file_options.h"
#include "coordinator/load/input_files.h"
#include "execution/load/copy_lines.h"
#include "execution/load/parquet_chunker.h"

extern "C" {
#include "commands/copy.h"
}

namespace mpp {

// Concatenates files into one input of COPY, without compression or a
// binary header. A Parquet file becomes lines of the text format. Methods throw Error or
// PostgresError.
class FileInput final : public InputStream {
 public:
  FileInput(CopyFromState state, InputFiles files, CopyFormat format, FileOptions options);

  size_t read_bytes(char* buffer, size_t capacity) override;
  // For Parquet, an alternative to read_bytes(); see ParquetChunker.
  std::optional<CopyChunk> read_parquet_chunk(bool may_pack);
  [[nodiscard]] uint64_t get_file_byte_count() const { return files_.get_byte_count(); }
  // Returns the file with the input's line `line_number`, and makes that number relative to the
  // file. Returns null before the first line.
  const char* locate_line(uint64_t& line_number) const;

 private:
  // Returns false after the last file.
  bool open_next_file();
  // Refills `lines_`. Returns false at the end of the current file.
  bool read_chunk();
  void append_tuples(std::string bytes);
  void append_lines(const CopyChunk& chunk);
  [[noreturn]] void throw_line_error(std::string_view problem) const;
  bool is_repeated_header(std::string_view line);
  [[nodiscard]] const std::string& get_path() const {
    return files_.get_files()[line_offsets_.size() - 1].path;
  }

  CopyFromState state_;
  const FileOptions options_;
  const CopyFormat format_;
  InputFiles files_;
  // For each file, the lines of its header, if the input omits it.
  std::vector<uint64_t> omitted_line_counts_;
  // For each opened file, the number of lines that precede it in the input.
  std::vector<uint64_t> line_offsets_;
  uint64_t line_count_ = 0;
  std::optional<std::string> header_;
  // Null between files.
  std::unique_ptr<InputStream> reader_;
  std::optional<CopyChunker> chunker_;
  std::optional<ParquetChunker> parquet_chunker_;
  std::string lines_;
  size_t offset_ = 0;
};

}  // namespace mpp
