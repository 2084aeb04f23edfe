#include "coordinator/load/file_input.h"

#include <dlfcn.h>

#include <filesystem>
#include <fstream>

#include "coordinator/load/copy_plan.h"
#include "execution/expression_evaluator.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "catalog/pg_type.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

constexpr size_t kReadBytes = 256 << 10;

const ArrowModule& load_arrow_module() {
  Dl_info extension{};
  dladdr(&kReadBytes, &extension);
  const auto path = std::filesystem::path(extension.dli_fname).replace_filename("pg_mpp_arrow.so");
  void* library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  void* function = library != nullptr ? dlsym(library, "mpp_get_arrow_module") : nullptr;
  if (function == nullptr)
    throw_error(sqlstate::kIoError, "could not load library \"{}\": {}", path.native(), dlerror());
  return *reinterpret_cast<decltype(&mpp_get_arrow_module)>(function)();
}

class PlainFileReader final : public InputStream {
 public:
  explicit PlainFileReader(std::string path) : path_(std::move(path)), stream_(path_) {}

  size_t read_bytes(char* buffer, size_t capacity) override {
    if (!stream_.read(buffer, static_cast<std::streamsize>(capacity)) && !stream_.eof())
      throw_error(sqlstate::kIoError, "could not read file \"{}\": {}", path_,
                  std::generic_category().message(errno));
    return stream_.gcount();
  }

 private:
  std::string path_;
  std::ifstream stream_;
};

TargetColumn describe_target(Form_pg_attribute attribute) {
  TargetColumn column{NameStr(attribute->attname)};
  int32 modifier = attribute->atttypmod;
  const Oid type_oid = call_postgres([&] {
    const Oid base_oid = getBaseTypeAndTypmod(attribute->atttypid, &modifier);
    column.is_array = type_is_array(base_oid);
    return column.is_array ? getBaseTypeAndTypmod(get_element_type(base_oid), &modifier) : base_oid;
  });
  if (type_oid == BYTEAOID) column.type = TargetType::kBytea;
  if (type_oid == FLOAT8OID) column.type = TargetType::kDouble;
  if (type_oid == INTERVALOID) column.type = TargetType::kInterval;
  if (type_oid == UUIDOID) column.type = TargetType::kUuid;
  if (type_oid == INT2OID || type_oid == INT4OID || type_oid == INT8OID) column.scale = 0;
  // The scale is a signed number of 11 bits.
  if (type_oid == NUMERICOID && modifier >= VARHDRSZ)
    column.scale = (((modifier - VARHDRSZ) & 0x7FF) ^ 0x400) - 0x400;
  return column;
}

}  // namespace

FileInput::FileInput(CopyFromState state, const std::string& pattern, FileOptions options)
    : state_(state), options_(options), format_(describe_copy_format(state)) {
  for (std::string& path : list_input_files(pattern)) files_.push_back({std::move(path)});
  // The consumer removes one mark, which must not be a character of the first value.
  if (format_.has_byte_order_mark) lines_ = kByteOrderMark;
}

size_t FileInput::read_bytes(char* buffer, size_t capacity) {
  while (offset_ == lines_.size()) {
    check_for_interrupts();
    lines_.clear();
    offset_ = 0;
    if (!reader_ && line_offsets_.size() == files_.size()) return 0;
    if (!reader_) open_next_file();
    if (!(options_.is_parquet ? read_parquet_rows() : read_chunk())) reader_.reset();
  }
  const size_t byte_count = lines_.copy(buffer, capacity, offset_);
  offset_ += byte_count;
  return byte_count;
}

void FileInput::open_next_file() {
  line_offsets_.push_back(line_count_);
  if (options_.is_parquet) {
    std::vector<TargetColumn> columns;
    foreach_int(number, state_->attnumlist) {
      columns.push_back(describe_target(TupleDescAttr(RelationGetDescr(state_->rel), number - 1)));
    }
    if (columns.empty())
      throw Error(sqlstate::kFeatureNotSupported, "FORMAT parquet requires at least one column");
    reader_ = load_arrow_module().open_parquet_file(get_path(), columns);
    return;
  }
  const Compression compression = options_.get_compression(get_path());
  reader_ = compression == Compression::kNone
                ? std::make_unique<PlainFileReader>(get_path())
                : load_arrow_module().open_compressed_file(get_path(), compression);
  chunker_.emplace(format_, kReadBytes, get_max_value_bytes(get_memory_limit_bytes()));
}

bool FileInput::read_parquet_rows() {
  lines_.resize(RAW_BUF_SIZE);
  lines_.resize(reader_->read_bytes(lines_.data(), lines_.size()));
  line_count_ += std::ranges::count(lines_, '\n');
  return !lines_.empty();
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
    if (line.is_complete && chunk.line_end != LineEnd::kNewline) {
      if (lines_.ends_with("\r\n")) lines_.pop_back();
      lines_.back() = '\n';
      line = measure_line(std::string_view(lines_).substr(offset), format_, LineEnd::kNewline);
    }
    if (!line.is_complete) {
      throw_error(sqlstate::kBadCopyFileFormat, "line {} of file \"{}\" has an unterminated {}",
                  line_count_ - line_offsets_.back() +
                      files_[line_offsets_.size() - 1].omitted_line_count + 1,
                  get_path(), format_.is_csv ? "quoted field" : "escape sequence");
    }
    if (std::exchange(is_header, false) && is_repeated_header(lines_)) {
      files_[line_offsets_.size() - 1].omitted_line_count = line.line_count;
      lines_.clear();
    } else {
      line_count_ += line.line_count;
    }
  }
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

void FileInput::describe_line(uint64_t line_number) const {
  const auto next_offset = std::ranges::lower_bound(line_offsets_, line_number);
  if (next_offset == line_offsets_.begin()) return;
  const size_t index = next_offset - line_offsets_.begin() - 1;
  errcontext("file \"%s\", %s " UINT64_FORMAT, files_[index].path.c_str(),
             options_.is_parquet ? "row" : "line",
             line_number - line_offsets_[index] + files_[index].omitted_line_count);
}

}  // namespace mpp
