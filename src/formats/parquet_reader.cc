#include "formats/parquet_reader.h"

#include <absl/strings/match.h>
#include <arrow/io/file.h>
#include <arrow/record_batch.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/schema.h>
#include <parquet/file_reader.h>

#include <algorithm>

#include "formats/arrow_status.h"
#include "formats/limited_memory_pool.h"
#include "formats/packed_row_group.h"
#include "formats/value_formatter.h"

namespace mpp {
namespace {

constexpr int64_t kMaxBatchRowCount = 4096;
constexpr int64_t kBatchBytes = 1 << 20;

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

struct RowRange {
  int64_t offset;
  int64_t count;
};

struct Column {
  TargetColumn target;
  std::string field_name;
  bool has_int96 = false;
};

ColumnView describe_type(const arrow::DataType& type, bool has_int96) {
  using Kind = ColumnView::Kind;
  const int byte_count = type.byte_width();
  if (arrow::is_signed_integer(type.id())) return {Kind::kInteger, byte_count};
  switch (type.id()) {
    case arrow::Type::BOOL:
      return {Kind::kBool};
    case arrow::Type::FLOAT:
    case arrow::Type::DOUBLE:
      return {Kind::kFloat, byte_count};
    case arrow::Type::DECIMAL32:
    case arrow::Type::DECIMAL64:
    case arrow::Type::DECIMAL128:
      return {Kind::kDecimal, byte_count, static_cast<const arrow::DecimalType&>(type).scale()};
    case arrow::Type::DATE32:
      return {Kind::kDate, byte_count};
    case arrow::Type::TIMESTAMP: {
      const auto& timestamp = static_cast<const arrow::TimestampType&>(type);
      return {Kind::kTimestamp, byte_count, 3 * timestamp.unit(),
              has_int96 || !timestamp.timezone().empty()};
    }
    case arrow::Type::STRING:
      return {Kind::kString};
    default:
      return {};
  }
}

class ArrowRowGroupReader final : public RowGroupReader {
 public:
  // `rows` has the number of rows that precede the row group in its file, and that of its own.
  ArrowRowGroupReader(const std::string& path, const std::vector<Column>& columns,
                      std::unique_ptr<arrow::RecordBatchReader> batches, RowRange rows)
      : path_(path),
        columns_(columns),
        batches_(std::move(batches)),
        row_offset_(rows.offset),
        end_offset_(rows.offset + rows.count) {}

  uint32_t read_batch() override {
    if (!values_.empty()) row_offset_ += values_[0]->length();
    values_.clear();
    const auto batch = get_result_value(batches_->Next(), path_);
    const int64_t row_count = batch ? batch->num_rows() : 0;
    if (row_count == 0 ? row_offset_ != end_offset_ : row_offset_ + row_count > end_offset_) {
      throw_error(sqlstate::kBadCopyFileFormat,
                  "a row group of file \"{}\" does not end at row {}, as the footer says", path_,
                  end_offset_);
    }
    if (row_count == 0) return 0;
    check_status(batch->Validate(), path_);
    for (const Column& column : columns_) {
      values_.push_back(batch->GetColumnByName(column.field_name));
      // The codes of a damaged file can lie outside the dictionary.
      if (values_.back()->type_id() == arrow::Type::DICTIONARY)
        check_status(values_.back()->ValidateFull(), path_);
    }
    return row_count;
  }

  [[nodiscard]] ColumnView get_view(size_t column_index) const override {
    const arrow::ArrayData& data = *values_[column_index]->data();
    ColumnView view = describe_type(*data.type, columns_[column_index].has_int96);
    if (view.kind == ColumnView::Kind::kOther || data.offset != 0) return {};
    if (data.GetNullCount() > 0) view.validity = data.GetValues<uint8_t>(0);
    view.values = data.GetValues<uint8_t>(1);
    if (view.kind == ColumnView::Kind::kString) view.string_bytes = data.GetValues<char>(2);
    return view;
  }

  bool append_value(size_t column_index, uint32_t row_index, std::string& output) const override {
    const Column& column = columns_[column_index];
    try {
      return append_value_text(*values_[column_index], row_index, column.target, column.has_int96,
                               output);
    } catch (const Error& error) {
      throw_error(error.get_info().sqlstate, "file \"{}\", row {}, column \"{}\": {}", path_,
                  row_offset_ + row_index + 1, column.field_name, error.what());
    }
  }

  void append_line(uint32_t row_index, std::string& output) const override {
    for (size_t index = 0; index < columns_.size(); ++index) {
      const size_t offset = output.size();
      if (append_value(index, row_index, output)) {
        escape_field(output, offset);
      } else {
        output += "\\N";
      }
      output += index + 1 == columns_.size() ? '\n' : '\t';
    }
  }

 private:
  const std::string& path_;
  const std::vector<Column>& columns_;
  const std::unique_ptr<arrow::RecordBatchReader> batches_;
  // The rows of the file before the current batch, and before the next row group.
  int64_t row_offset_;
  const int64_t end_offset_;
  arrow::ArrayVector values_;
};

class ArrowParquetFile final : public ParquetFile {
 public:
  ArrowParquetFile(int descriptor, std::string path, const std::vector<TargetColumn>& columns,
                   MemoryLimit limit)
      : pool_(std::move(limit)), path_(std::move(path)) {
    input_ = get_result_value(arrow::io::ReadableFile::Open(descriptor, &pool_), path_);
    parquet::ReaderProperties properties(&pool_);
    properties.enable_buffered_stream();
    open_file(properties, nullptr, columns, 0);
    if (row_offsets_.back() == metadata_->num_rows()) return;
    throw_error(sqlstate::kBadCopyFileFormat, "file \"{}\" has {} rows, but its footer says {}",
                path_, row_offsets_.back(), metadata_->num_rows());
  }

  ArrowParquetFile(UnpackedRowGroup row_group, const std::vector<TargetColumn>& columns,
                   MemoryLimit limit)
      : pool_(std::move(limit)), path_(row_group.path), input_(row_group.input) {
    open_file(parquet::ReaderProperties(&pool_), row_group.metadata, columns, row_group.row_offset);
  }

  [[nodiscard]] int get_row_group_count() const override { return metadata_->num_row_groups(); }
  [[nodiscard]] uint64_t get_row_count(int index) const override {
    return row_offsets_[index + 1] - row_offsets_[index];
  }

  std::optional<std::string> pack_row_group(int index, size_t max_bytes) override {
    return call_parquet(path_, [&] {
      const auto ranges = get_result_value(
          file_->parquet_reader()->GetReadRanges({index}, leaf_indexes_, 0, INT64_MAX), path_);
      return pack_file_ranges(path_, row_offsets_[index], *metadata_->Subset({index}), *input_,
                              ranges, max_bytes);
    });
  }

  std::unique_ptr<RowGroupReader> read_row_group(int index) override {
    const RowRange rows{row_offsets_[index], row_offsets_[index + 1] - row_offsets_[index]};
    const int64_t row_bytes =
        metadata_->RowGroup(index)->total_byte_size() / std::max<int64_t>(rows.count, 1);
    file_->set_batch_size(
        std::clamp<int64_t>(kBatchBytes / std::max<int64_t>(row_bytes, 1), 1, kMaxBatchRowCount));
    return std::make_unique<ArrowRowGroupReader>(
        path_, columns_,
        get_result_value(file_->GetRecordBatchReader({index}, leaf_indexes_), path_), rows);
  }

 private:
  void open_file(parquet::ReaderProperties file_properties,
                 std::shared_ptr<parquet::FileMetaData> metadata,
                 const std::vector<TargetColumn>& columns, int64_t row_offset) {
    file_properties.set_page_checksum_verification(true);
    parquet::ArrowReaderProperties properties(/*use_threads=*/false);
    properties.set_pre_buffer(false);
    // Nanoseconds overflow outside the years 1677 to 2262.
    properties.set_coerce_int96_timestamp_unit(arrow::TimeUnit::MICRO);
    parquet::arrow::FileReaderBuilder builder;
    check_status(builder.Open(input_, file_properties, std::move(metadata)), path_);
    file_ = get_result_value(builder.memory_pool(&pool_)->properties(properties)->Build(), path_);
    metadata_ = file_->parquet_reader()->metadata();
    // Arrow crashes when it serializes such a footer without a key.
    if (metadata_->is_encryption_algorithm_set())
      check_status(arrow::Status::Invalid("encrypted files are not supported"), path_);
    for (const TargetColumn& target : columns) {
      const parquet::arrow::SchemaField& field = find_field(target.name);
      add_leaves(field, columns_.emplace_back(Column{target, field.field->name()}), leaf_indexes_);
    }
    // Two target columns whose names differ in case can match one field.
    std::ranges::sort(leaf_indexes_);
    leaf_indexes_.erase(std::ranges::unique(leaf_indexes_).begin(), leaf_indexes_.end());
    row_offsets_ = {row_offset};
    for (int index = 0; index < metadata_->num_row_groups(); ++index) {
      const int64_t row_count = metadata_->RowGroup(index)->num_rows();
      if (row_count < 0 || __builtin_add_overflow(row_offset, row_count, &row_offset))
        check_status(arrow::Status::Invalid("a row group has ", row_count, " rows"), path_);
      row_offsets_.push_back(row_offset);
    }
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

  LimitedMemoryPool pool_;
  const std::string path_;
  std::shared_ptr<arrow::io::RandomAccessFile> input_;
  std::unique_ptr<parquet::arrow::FileReader> file_;
  std::shared_ptr<parquet::FileMetaData> metadata_;
  std::vector<Column> columns_;
  std::vector<int> leaf_indexes_;
  // The rows before each row group, and before the end.
  std::vector<int64_t> row_offsets_;
};

}  // namespace

std::unique_ptr<ParquetFile> open_parquet_file(int descriptor, const std::string& path,
                                               const std::vector<TargetColumn>& columns,
                                               MemoryLimit limit) {
  return std::make_unique<ArrowParquetFile>(descriptor, path, columns, std::move(limit));
}

std::unique_ptr<ParquetFile> open_packed_row_group(std::string bytes,
                                                   const std::vector<TargetColumn>& columns,
                                                   MemoryLimit limit) {
  return std::make_unique<ArrowParquetFile>(unpack_row_group(std::move(bytes)), columns,
                                            std::move(limit));
}

}  // namespace mpp
