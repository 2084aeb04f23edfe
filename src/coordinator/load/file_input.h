#pragma once

#include "coordinator/load/file_options.h"
#include "execution/load/copy_lines.h"

extern "C" {
#include "commands/copy.h"
}

namespace mpp {

// Concatenates the files that match a pattern into one input of COPY, without compression or a
// binary header. A Parquet file becomes lines of the text format. Methods throw Error or
// PostgresError.
class FileInput final : public InputStream {
 public:
  FileInput(CopyFromState state, const std::string& pattern, FileOptions options);

  size_t read_bytes(char* buffer, size_t capacity) override;
  // Calls errcontext() with the file and the position of the input's line `line_number`.
  void describe_line(uint64_t line_number) const;

 private:
  void open_next_file();
  // These two refill `lines_`, and return false at the end of the current file.
  bool read_parquet_rows();
  bool read_chunk();
  void append_tuples(std::string bytes);
  void append_lines(const CopyChunk& chunk);
  bool is_repeated_header(std::string_view line);
  [[nodiscard]] const std::string& get_path() const {
    return files_[line_offsets_.size() - 1].path;
  }

  struct File {
    std::string path;
    // The lines of its header, if the input omits it.
    uint64_t omitted_line_count = 0;
  };

  CopyFromState state_;
  const FileOptions options_;
  const CopyFormat format_;
  std::vector<File> files_;
  // For each opened file, the number of lines that precede it in the input.
  std::vector<uint64_t> line_offsets_;
  uint64_t line_count_ = 0;
  std::optional<std::string> header_;
  // Null between files.
  std::unique_ptr<InputStream> reader_;
  std::optional<CopyChunker> chunker_;
  std::string lines_;
  size_t offset_ = 0;
};

}  // namespace mpp
