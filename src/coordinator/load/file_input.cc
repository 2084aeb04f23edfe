#include "coordinator/load/file_input.h"

#include "coordinator/query/session_memory.h"
#include "execution/expression_evaluator.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "commands/copyfrom_internal.h"
#include "mb/pg_wchar.h"
}

namespace mpp {
namespace {

constexpr size_t kReadBytes = 256 << 10;

}  // namespace

FileInput::FileInput(CopyFromState state, InputFiles files, CopyFormat format, FileOptions options)
    : state_(state),
      options_(options),
      format_(std::move(format)),
      files_(std::move(files)),
      omitted_line_counts_(files_.get_files().size()) {
  // A byte of a multibyte character can look like a backslash or a quote in these encodings.
  if (!format_.is_binary && PG_ENCODING_IS_CLIENT_ONLY(state->file_encoding)) {
    throw Error(
        sqlstate::kFeatureNotSupported,
        fmt::format("COPY from a URL, a glob or a compressed file does not support the encoding {}",
                    pg_encoding_to_char(state->file_encoding)),
        "", "Convert the files to UTF8, or load each one uncompressed.");
  }
  // The consumer removes one mark, which must not be a character of the first value.
  if (format_.has_byte_order_mark) lines_ = kByteOrderMark;
}

size_t FileInput::read_bytes(char* buffer, size_t capacity) {
  while (offset_ == lines_.size()) {
    check_for_interrupts();
    lines_.clear();
    offset_ = 0;
    if (options_.format == FileFormat::kParquet) {
      std::optional<CopyChunk> chunk = read_parquet_chunk(false);
      if (!chunk) return 0;
      lines_ = std::move(chunk->bytes);
    } else if (!reader_ && !open_next_file()) {
      return 0;
    } else if (!read_chunk()) {
      reader_.reset();
    }
  }
  const size_t byte_count = lines_.copy(buffer, capacity, offset_);
  offset_ += byte_count;
  return byte_count;
}

bool FileInput::open_next_file() {
  if (line_offsets_.size() == files_.get_files().size()) return false;
  std::unique_ptr<FileReader> file = files_.open_file(line_offsets_.size());
  line_offsets_.push_back(line_count_);
  const size_t max_bytes = get_max_value_bytes(get_memory_limit_bytes());
  if (options_.format == FileFormat::kParquet) {
    parquet_chunker_.emplace(std::move(file), get_path(), format_.target_columns,
                             get_session_memory_budget(), max_bytes);
    return true;
  }
  reader_ = std::move(file);
  const Compression compression = options_.get_compression(get_path());
  if (compression != Compression::kNone)
    reader_ = load_arrow_module().decompress_stream(std::move(reader_), compression, get_path());
  chunker_.emplace(format_, kReadBytes, max_bytes, "", compression != Compression::kNone);
  return true;
}

std::optional<CopyChunk> FileInput::read_parquet_chunk(bool may_pack) {
  while (parquet_chunker_ || open_next_file()) {
    check_for_interrupts();
    if (std::optional<CopyChunk> chunk = parquet_chunker_->read_chunk(may_pack, kReadBytes)) {
      line_count_ = line_offsets_.back() + parquet_chunker_->get_row_count();
      return chunk;
    }
    parquet_chunker_.reset();
  }
  return std::nullopt;
}

bool FileInput::read_chunk() {
  std::optional<CopyChunk> chunk = chunker_->read_chunk([this](char* buffer, size_t capacity) {
    check_for_interrupts();
    return reader_->read_bytes(buffer, std::min(capacity, kReadBytes));
  });
  if (!chunk) return false;
  if (format_.is_binary) {
    append_tuples(std::move(chunk->bytes));
  } else {
    append_lines(*chunk);
  }
  return true;
}

void FileInput::append_tuples(std::string bytes) {
  lines_ = std::move(bytes);
  for (size_t offset = 0; offset < lines_.size(); ++line_count_) {
    if (visit_tuple(lines_, format_.field_count, offset, [](size_t, size_t, int32_t) {}) !=
        TupleStatus::kComplete) {
      throw_error(sqlstate::kBadCopyFileFormat,
                  "row {} of file \"{}\" is not a complete tuple of {} fields",
                  line_count_ - line_offsets_.back() + 1, get_path(), format_.field_count);
    }
  }
}

// Ends all lines with a newline, because the line ends of the files may differ.
void FileInput::append_lines(const CopyChunk& chunk) {
  bool is_header = chunk.sequence == 0 && state_->opts.header_line != COPY_HEADER_FALSE;
  for (std::string_view bytes = chunk.bytes; !bytes.empty();) {
    const size_t offset = lines_.size();
    LineExtent line = measure_line(bytes, format_, chunk.line_end);
    lines_ += bytes.substr(0, line.byte_count);
    bytes.remove_prefix(line.byte_count);
    if (!line.is_complete)
      throw_line_error(format_.is_csv ? "an unterminated quoted field"
                                      : "an unterminated escape sequence");
    if (chunk.line_end != LineEnd::kNewline) {
      const bool has_pair = std::string_view(lines_).substr(offset).ends_with("\r\n");
      if (has_pair) lines_.pop_back();
      lines_.back() = '\n';
      line = measure_line(std::string_view(lines_).substr(offset), format_, LineEnd::kNewline);
      if (has_pair != (chunk.line_end == LineEnd::kCarriageReturnNewline) || !line.is_complete ||
          offset + line.byte_count != lines_.size()) {
        throw_line_error("a line feed, although the first line ends otherwise");
      }
    }
    // PostgreSQL counts the quoted line breaks of its first line by another rule.
    if (line_count_ == 0)
      line = measure_line(std::string_view(lines_).substr(offset), format_, LineEnd::kUnknown);
    if (std::exchange(is_header, false) && is_repeated_header(lines_)) {
      omitted_line_counts_[line_offsets_.size() - 1] = line.line_count;
      lines_.clear();
    } else {
      line_count_ += line.line_count;
    }
  }
}

void FileInput::throw_line_error(std::string_view problem) const {
  const uint64_t omitted_line_count = omitted_line_counts_[line_offsets_.size() - 1];
  throw_error(sqlstate::kBadCopyFileFormat, "line {} of file \"{}\" has {}",
              line_count_ - line_offsets_.back() + omitted_line_count + 1, get_path(), problem);
}

bool FileInput::is_repeated_header(std::string_view line) {
  if (!header_) {
    header_ = line;
    return false;
  }
  if (line == *header_) return true;
  throw Error(
      sqlstate::kBadCopyFileFormat,
      fmt::format("the header of file \"{}\" differs from that of the preceding files", get_path()),
      "", "Load files with other columns in a separate statement.");
}

const char* FileInput::locate_line(uint64_t& line_number) const {
  const auto next_offset = std::ranges::lower_bound(line_offsets_, line_number);
  if (next_offset == line_offsets_.begin()) return nullptr;
  const size_t index = next_offset - line_offsets_.begin() - 1;
  line_number += omitted_line_counts_[index] - line_offsets_[index];
  return files_.get_files()[index].path.c_str();
}

}  // namespace mpp
