#include "formats/parquet_reader.h"

#include <arrow/array/util.h>
#include <arrow/record_batch.h>
#include <arrow/scalar.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/schema.h>
#include <parquet/file_reader.h>
#include <parquet/statistics.h>

#include <algorithm>
#include <ranges>

#include "formats/arrow_input.h"
#include "formats/arrow_status.h"
#include "formats/column_names.h"
#include "formats/footer_limits.h"
#include "formats/hive_partitions.h"
#include "formats/inferred_types.h"
#include "formats/int96_rounding.h"
#include "formats/limited_memory_pool.h"
#include "formats/packed_row_group.h"
#include "formats/value_formatter.h"

namespace mpp {
namespace {

constexpr int64_t kMaxBatchRowCount = 4096;
constexpr int64_t kBatchBytes = 1 << 20;
constexpr size_t kMaxRemoteBufferBytes = size_t{4} << 20;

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
  SourceType source;
  bool has_int96 = false;
  // Null if the file lacks the column.
  const parquet::arrow::SchemaField* field = nullptr;
  // The value in all rows, if the file lacks the column.
  std::shared_ptr<arrow::Scalar> constant;
};

struct BatchReaders {
  std::unique_ptr<arrow::RecordBatchReader> all_columns;
  // The columns with INT96 again, in nanoseconds; null if there is none.
  std::unique_ptr<arrow::RecordBatchReader> int96_columns;
};

ColumnView describe_type(const arrow::DataType& type, const Column& column) {
  using Kind = ColumnView::Kind;
  if (column.source.meaning == SourceType::Meaning::kUnsupported) return {};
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
              column.has_int96 || !timestamp.timezone().empty()};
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
                      BatchReaders batches, RowRange rows, size_t max_text_bytes)
      : path_(path),
        columns_(columns),
        batches_(std::move(batches)),
        max_text_bytes_(max_text_bytes),
        row_offset_(rows.offset),
        end_offset_(rows.offset + rows.count) {}

  uint32_t read_batch() override {
    if (!values_.empty()) row_offset_ += values_[0]->length();
    values_.clear();
    const auto batch = get_result_value(batches_.all_columns->Next(), path_);
    const int64_t row_count = batch ? batch->num_rows() : 0;
    if (row_count == 0 ? row_offset_ != end_offset_ : row_offset_ + row_count > end_offset_) {
      throw_error(sqlstate::kBadCopyFileFormat,
                  "a row group of file \"{}\" does not end at row {}, as the footer says", path_,
                  end_offset_);
    }
    if (row_count == 0) return 0;
    check_status(batch->Validate(), path_);
    if (batches_.int96_columns) round_timestamps(*batch);
    for (const Column& column : columns_) {
      values_.push_back(column.constant ? get_result_value(arrow::MakeArrayFromScalar(
                                                               *column.constant, row_count,
                                                               arrow::system_memory_pool()),
                                                           path_)
                                        : batch->GetColumnByName(column.field_name));
    }
    return row_count;
  }

  [[nodiscard]] ColumnView get_view(size_t column_index) const override {
    const arrow::ArrayData& data = *values_[column_index]->data();
    ColumnView view = describe_type(*data.type, columns_[column_index]);
    if (view.kind == ColumnView::Kind::kOther || data.offset != 0) return {};
    if (data.GetNullCount() > 0) view.validity = data.GetValues<uint8_t>(0);
    view.values = data.GetValues<uint8_t>(1);
    if (view.kind == ColumnView::Kind::kString) view.string_bytes = data.GetValues<char>(2);
    return view;
  }

  bool append_value(size_t column_index, uint32_t row_index, std::string& output) const override {
    const Column& column = columns_[column_index];
    try {
      return append_value_text(*values_[column_index], row_index, column.source, column.target,
                               max_text_bytes_, output);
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
  void round_timestamps(const arrow::RecordBatch& batch) {
    const auto nanoseconds = get_result_value(batches_.int96_columns->Next(), path_);
    bool is_rounded = nanoseconds && nanoseconds->Validate().ok();
    for (int index = 0; is_rounded && index < nanoseconds->num_columns(); ++index) {
      is_rounded =
          round_int96_timestamps(*batch.GetColumnByName(nanoseconds->column_name(index))->data(),
                                 *nanoseconds->column_data(index));
    }
    if (!is_rounded) check_status(arrow::Status::Invalid("an INT96 column is damaged"), path_);
  }

  const std::string& path_;
  const std::vector<Column>& columns_;
  const BatchReaders batches_;
  const size_t max_text_bytes_;
  // The rows of the file before the current batch, and before the next row group.
  int64_t row_offset_;
  const int64_t end_offset_;
  arrow::ArrayVector values_;
};

class ArrowParquetFile final : public ParquetFile {
 public:
  ArrowParquetFile(std::unique_ptr<FileReader> reader, std::string path,
                   const std::vector<TargetColumn>& columns, MemoryLimit limit)
      : pool_(std::move(limit)), path_(std::move(path)) {
    parquet::ReaderProperties properties(&pool_);
    properties.enable_buffered_stream();
    if (reader->is_remote()) {
      const size_t column_bytes = pool_.get_max_bytes() / 4 / (columns.size() + 1);
      properties.set_buffer_size(
          static_cast<int64_t>(std::min(column_bytes, kMaxRemoteBufferBytes)));
    }
    input_ = std::make_shared<ArrowInput>(std::move(reader), pool_);
    check_footer_limits(*input_, path_, pool_.get_max_bytes());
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

  [[nodiscard]] bool has_target_column() const override { return has_target_column_; }
  [[nodiscard]] int get_row_group_count() const override { return metadata_->num_row_groups(); }
  [[nodiscard]] uint64_t get_row_count(int index) const override {
    return row_offsets_[index + 1] - row_offsets_[index];
  }

  [[nodiscard]] std::vector<InferredColumn> list_stored_columns() const override {
    std::vector<InferredColumn> columns;
    for (const parquet::arrow::SchemaField& field : file_->manifest().schema_fields) {
      const SourceType source = describe_source_type(field, *file_->manifest().descr);
      columns.push_back({field.field->name(), infer_type_name(*field.field->type(), source)});
    }
    return columns;
  }

  [[nodiscard]] std::string get_type_name(size_t column_index) const override {
    const Column& column = columns_[column_index];
    return column.field != nullptr ? infer_type_name(*column.field->field->type(), column.source)
                                   : "";
  }

  [[nodiscard]] std::optional<ValueRange> find_value_range(int row_group_index,
                                                           size_t column_index) const override {
    const Column& column = columns_[column_index];
    if (column.field == nullptr) {
      if (!column.constant->is_valid) return std::nullopt;
      return ValueRange{column.constant->ToString(), column.constant->ToString()};
    }
    // The statistics of a float omit NaN, and INT96 has no order.
    using Kind = ColumnView::Kind;
    const std::shared_ptr<arrow::DataType>& type = column.field->field->type();
    const Kind kind = describe_type(*type, column).kind;
    if (kind == Kind::kOther || kind == Kind::kFloat || column.has_int96 ||
        column.source.meaning == SourceType::Meaning::kJson)
      return std::nullopt;
    const auto statistics = call_parquet(path_, [&] {
      return metadata_->RowGroup(row_group_index)
          ->ColumnChunk(column.field->column_index)
          ->statistics();
    });
    std::shared_ptr<arrow::Scalar> min;
    std::shared_ptr<arrow::Scalar> max;
    if (!statistics || !statistics->HasMinMax() ||
        !parquet::arrow::StatisticsAsScalars(*statistics, &min, &max).ok())
      return std::nullopt;
    ValueRange range;
    for (const auto& [scalar, text] : {std::pair(min, &range.min), std::pair(max, &range.max)}) {
      const auto values = arrow::MakeArrayFromScalar(*scalar, 1);
      try {
        if (!values.ok() || !append_value_text(**values, 0, column.source, column.target,
                                               pool_.get_max_bytes(), *text))
          return std::nullopt;
      } catch (const Error&) {
        // The row with that value raises the error, with its position.
        return std::nullopt;
      }
    }
    return range;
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
    const auto open_batches = [&](parquet::arrow::FileReader& file,
                                  const std::vector<int>& leaves) {
      file.set_batch_size(
          std::clamp<int64_t>(kBatchBytes / std::max<int64_t>(row_bytes, 1), 1, kMaxBatchRowCount));
      return get_result_value(file.GetRecordBatchReader({index}, leaves), path_);
    };
    BatchReaders batches{open_batches(*file_, leaf_indexes_)};
    if (int96_file_) batches.int96_columns = open_batches(*int96_file_, int96_leaf_indexes_);
    return std::make_unique<ArrowRowGroupReader>(path_, columns_, std::move(batches), rows,
                                                 pool_.get_max_bytes());
  }

 private:
  std::unique_ptr<parquet::arrow::FileReader> open_reader(
      const parquet::ReaderProperties& file_properties,
      std::shared_ptr<parquet::FileMetaData> metadata, arrow::TimeUnit::type int96_unit) {
    parquet::ArrowReaderProperties properties(/*use_threads=*/false);
    properties.set_pre_buffer(false);
    properties.set_coerce_int96_timestamp_unit(int96_unit);
    parquet::arrow::FileReaderBuilder builder;
    check_status(builder.Open(input_, file_properties, std::move(metadata)), path_);
    return get_result_value(builder.memory_pool(&pool_)->properties(properties)->Build(), path_);
  }

  void open_file(parquet::ReaderProperties file_properties,
                 std::shared_ptr<parquet::FileMetaData> metadata,
                 const std::vector<TargetColumn>& columns, int64_t row_offset) {
    file_properties.set_page_checksum_verification(true);
    file_ = open_reader(file_properties, std::move(metadata), arrow::TimeUnit::MICRO);
    metadata_ = file_->parquet_reader()->metadata();
    // Arrow crashes when it serializes such a footer without a key.
    if (metadata_->is_encryption_algorithm_set())
      check_status(arrow::Status::Invalid("encrypted files are not supported"), path_);
    for (const TargetColumn& target : columns) has_target_column_ |= try_add_column(target);
    // Two target columns whose names differ in case can match one field.
    for (std::vector<int>* indexes : {&leaf_indexes_, &int96_leaf_indexes_}) {
      std::ranges::sort(*indexes);
      indexes->erase(std::ranges::unique(*indexes).begin(), indexes->end());
    }
    if (!int96_leaf_indexes_.empty())
      int96_file_ = open_reader(file_properties, metadata_, arrow::TimeUnit::NANO);
    row_offsets_ = {row_offset};
    for (int index = 0; index < metadata_->num_row_groups(); ++index) {
      const int64_t row_count = metadata_->RowGroup(index)->num_rows();
      if (row_count < 0 || __builtin_add_overflow(row_offset, row_count, &row_offset))
        check_status(arrow::Status::Invalid("a row group has ", row_count, " rows"), path_);
      row_offsets_.push_back(row_offset);
    }
  }

  // Prefers the exact name to a similar one. Returns null if there is neither.
  [[nodiscard]] const parquet::arrow::SchemaField* find_field(const std::string& name) const {
    const auto& fields = file_->manifest().schema_fields;
    for (const bool is_exact : {true, false}) {
      const auto has_name = [&](const parquet::arrow::SchemaField& field) {
        return is_exact ? field.field->name() == name : is_similar_name(field.field->name(), name);
      };
      const auto match_count = std::ranges::count_if(fields, has_name);
      if (match_count == 1) return &*std::ranges::find_if(fields, has_name);
      if (match_count > 1) {
        throw_error(sqlstate::kBadCopyFileFormat, "file \"{}\" has {} columns named \"{}\"", path_,
                    match_count, name);
      }
    }
    return nullptr;
  }

  // Returns false if it has added NULL for an optional column.
  bool try_add_column(const TargetColumn& target) {
    if (const parquet::arrow::SchemaField* field = find_field(target.name)) {
      add_stored_column(target, *field);
      return true;
    }
    Column& column =
        columns_.emplace_back(target, target.name, SourceType{SourceType::Meaning::kString});
    column.constant = arrow::MakeNullScalar(arrow::utf8());
    for (const PartitionValue& value : partition_values_ | std::views::reverse) {
      if (!is_similar_name(value.name, target.name)) continue;
      if (value.text) column.constant = arrow::MakeScalar(*value.text);
      return true;
    }
    if (target.is_optional) return false;
    throw Error(sqlstate::kBadCopyFileFormat,
                fmt::format("file \"{}\" has no column \"{}\"", path_, target.name), "",
                "List the columns to load after the table's name, or add the option "
                "ALLOW_MISSING_COLUMNS.");
  }

  void add_stored_column(const TargetColumn& target, const parquet::arrow::SchemaField& field) {
    const parquet::SchemaDescriptor& schema = *file_->manifest().descr;
    std::vector<int> leaves;
    add_leaves(field, leaves);
    const bool has_int96 = std::ranges::any_of(leaves, [&](int index) {
      return schema.Column(index)->physical_type() == parquet::Type::INT96;
    });
    columns_.push_back(
        {target, field.field->name(), describe_source_type(field, schema), has_int96, &field});
    std::ranges::copy(leaves, std::back_inserter(leaf_indexes_));
    if (has_int96) std::ranges::copy(leaves, std::back_inserter(int96_leaf_indexes_));
  }

  static void add_leaves(const parquet::arrow::SchemaField& field, std::vector<int>& leaf_indexes) {
    for (const auto& child : field.children) add_leaves(child, leaf_indexes);
    if (field.is_leaf()) leaf_indexes.push_back(field.column_index);
  }

  LimitedMemoryPool pool_;
  const std::string path_;
  const std::vector<PartitionValue> partition_values_ = list_partition_values(path_);
  std::shared_ptr<arrow::io::RandomAccessFile> input_;
  std::unique_ptr<parquet::arrow::FileReader> file_;
  std::shared_ptr<parquet::FileMetaData> metadata_;
  std::vector<Column> columns_;
  bool has_target_column_ = false;
  std::vector<int> leaf_indexes_;
  // For BatchReaders::int96_columns.
  std::unique_ptr<parquet::arrow::FileReader> int96_file_;
  std::vector<int> int96_leaf_indexes_;
  // The rows before each row group, and before the end.
  std::vector<int64_t> row_offsets_;
};

}  // namespace

std::unique_ptr<ParquetFile> open_parquet_file(std::unique_ptr<FileReader> reader,
                                               const std::string& path,
                                               const std::vector<TargetColumn>& columns,
                                               MemoryLimit limit) {
  return std::make_unique<ArrowParquetFile>(std::move(reader), path, columns, std::move(limit));
}

std::unique_ptr<ParquetFile> open_packed_row_group(std::string bytes,
                                                   const std::vector<TargetColumn>& columns,
                                                   MemoryLimit limit) {
  return std::make_unique<ArrowParquetFile>(unpack_row_group(std::move(bytes)), columns,
                                            std::move(limit));
}

}  // namespace mpp
