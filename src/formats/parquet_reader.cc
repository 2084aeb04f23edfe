#include "formats/parquet_reader.h"

#include <absl/strings/match.h>
#include <arrow/io/file.h>
#include <arrow/memory_pool.h>
#include <arrow/record_batch.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/schema.h>
#include <parquet/file_reader.h>

#include <algorithm>
#include <numeric>

#include "formats/arrow_status.h"
#include "formats/value_formatter.h"

namespace mpp {
namespace {

constexpr int64_t kRowsPerBatch = 1024;
constexpr size_t kMinBufferBytes = 64 << 10;

// Escapes the end of `line`, from `offset` on, for COPY's text format.
void escape_field(std::string& line, size_t offset) {
  constexpr std::string_view kSpecialBytes = "\\\t\n\r";
  if (std::ranges::none_of(std::string_view(line).substr(offset),
                           [](uint8_t byte) { return byte == '\\' || byte <= '\r'; })) {
    return;
  }
  const std::string field = line.substr(offset);
  line.resize(offset);
  for (const char byte : field) {
    const size_t index = kSpecialBytes.find(byte);
    if (index != kSpecialBytes.npos) line += '\\';
    line += index == kSpecialBytes.npos ? byte : "\\tnr"[index];
  }
}

class ParquetReader final : public InputStream {
 public:
  ParquetReader(std::string path, const std::vector<TargetColumn>& columns)
      : path_(std::move(path)) {
    open_file();
    std::vector<int> leaf_indexes;
    for (const TargetColumn& target : columns) {
      const parquet::arrow::SchemaField& field = find_field(target.name);
      Column& column = columns_.emplace_back(Column{target, field.field->name()});
      add_leaves(field, column, leaf_indexes);
    }
    std::vector<int> row_group_indexes(file_->num_row_groups());
    std::iota(row_group_indexes.begin(), row_group_indexes.end(), 0);
    batches_ =
        get_result_value(file_->GetRecordBatchReader(row_group_indexes, leaf_indexes), path_);
  }

  size_t read_bytes(char* buffer, size_t capacity) override {
    if (offset_ == lines_.size()) {
      lines_.clear();
      offset_ = 0;
      while (lines_.size() < kMinBufferBytes && has_next_row()) append_line();
    }
    const size_t byte_count = lines_.copy(buffer, capacity, offset_);
    offset_ += byte_count;
    return byte_count;
  }

 private:
  struct Column {
    TargetColumn target;
    std::string field_name;
    bool has_int96 = false;
    // Of the current batch.
    std::shared_ptr<arrow::Array> values;
  };

  void open_file() {
    arrow::MemoryPool* pool = arrow::system_memory_pool();
    parquet::ReaderProperties file_properties(pool);
    file_properties.enable_buffered_stream();
    file_properties.set_page_checksum_verification(true);
    parquet::ArrowReaderProperties properties(/*use_threads=*/false);
    properties.set_pre_buffer(false);
    properties.set_batch_size(kRowsPerBatch);
    // Nanoseconds overflow outside the years 1677 to 2262.
    properties.set_coerce_int96_timestamp_unit(arrow::TimeUnit::MICRO);
    parquet::arrow::FileReaderBuilder builder;
    const auto input = get_result_value(arrow::io::ReadableFile::Open(path_, pool), path_);
    check_status(builder.Open(input, file_properties), path_);
    file_ = get_result_value(builder.memory_pool(pool)->properties(properties)->Build(), path_);
  }

  // Prefers the exact name to one that differs in case.
  [[nodiscard]] const parquet::arrow::SchemaField& find_field(const std::string& name) const {
    const auto& fields = file_->manifest().schema_fields;
    for (const bool ignores_case : {false, true}) {
      const auto has_name = [&](const parquet::arrow::SchemaField& field) {
        return ignores_case ? absl::EqualsIgnoreCase(field.field->name(), name)
                            : field.field->name() == name;
      };
      const auto match_count = std::ranges::count_if(fields, has_name);
      if (match_count == 1) return *std::ranges::find_if(fields, has_name);
      if (match_count > 1) {
        throw_error(sqlstate::kBadCopyFileFormat, "file \"{}\" has {} columns named \"{}\"", path_,
                    match_count, name);
      }
    }
    throw Error(sqlstate::kBadCopyFileFormat,
                fmt::format("file \"{}\" has no column \"{}\"", path_, name), "",
                "List the columns to load after the table's name.");
  }

  void add_leaves(const parquet::arrow::SchemaField& field, Column& column,
                  std::vector<int>& leaf_indexes) const {
    for (const auto& child : field.children) add_leaves(child, column, leaf_indexes);
    if (!field.is_leaf()) return;
    leaf_indexes.push_back(field.column_index);
    column.has_int96 |= file_->manifest().descr->Column(field.column_index)->physical_type() ==
                        parquet::Type::INT96;
  }

  bool has_next_row() {
    while (row_index_ == batch_row_count_) {
      const auto batch = get_result_value(batches_->Next(), path_);
      if (!batch) {
        const int64_t expected_count = file_->parquet_reader()->metadata()->num_rows();
        if (row_number_ == expected_count) return false;
        throw_error(sqlstate::kBadCopyFileFormat, "file \"{}\" has {} rows, but its footer says {}",
                    path_, row_number_, expected_count);
      }
      check_status(batch->Validate(), path_);
      for (Column& column : columns_) column.values = batch->GetColumnByName(column.field_name);
      row_index_ = 0;
      batch_row_count_ = batch->num_rows();
    }
    return true;
  }

  void append_line() {
    ++row_number_;
    for (const Column& column : columns_) {
      const size_t offset = lines_.size();
      try {
        if (append_value_text(*column.values, row_index_, column.target, column.has_int96,
                              lines_)) {
          escape_field(lines_, offset);
        } else {
          lines_ += "\\N";
        }
      } catch (const Error& error) {
        throw_error(error.get_info().sqlstate, "file \"{}\", row {}, column \"{}\": {}", path_,
                    row_number_, column.field_name, error.what());
      }
      lines_ += &column == &columns_.back() ? '\n' : '\t';
    }
    ++row_index_;
  }

  std::string path_;
  std::unique_ptr<parquet::arrow::FileReader> file_;
  std::unique_ptr<arrow::RecordBatchReader> batches_;
  std::vector<Column> columns_;
  int64_t batch_row_count_ = 0;
  int64_t row_index_ = 0;
  // Within the file, from 1.
  int64_t row_number_ = 0;
  std::string lines_;
  size_t offset_ = 0;
};

}  // namespace

std::unique_ptr<InputStream> open_parquet_file(const std::string& path,
                                               const std::vector<TargetColumn>& columns) {
  return std::make_unique<ParquetReader>(path, columns);
}

}  // namespace mpp
