#include "formats/parquet_writer.h"

#include <arrow/io/memory.h>
#include <arrow/memory_pool.h>
#include <parquet/column_writer.h>
#include <parquet/file_reader.h>
#include <parquet/file_writer.h>
#include <parquet/statistics.h>

#include <cstring>

#include "formats/compression.h"

namespace mpp {
namespace {

using parquet::LogicalType;
using PhysicalType = parquet::Type;

constexpr std::string_view kMagic = "PAR1";
constexpr int kFixedByteCount = 16;
constexpr int kMaxInt64Precision = 18;
// A column with more distinct bytes stops using its dictionary.
constexpr int64_t kMaxDictionaryBytes = 128 << 10;

parquet::schema::NodePtr make_value_node(const OutputColumn& column) {
  const auto make_node = [&](std::shared_ptr<const LogicalType> type, PhysicalType::type physical) {
    return parquet::schema::PrimitiveNode::Make(
        column.is_list ? "element" : column.name, parquet::Repetition::OPTIONAL, std::move(type),
        physical, physical == PhysicalType::FIXED_LEN_BYTE_ARRAY ? kFixedByteCount : -1);
  };
  switch (column.type_id) {
    case TypeId::kBool:
      return make_node(LogicalType::None(), PhysicalType::BOOLEAN);
    case TypeId::kInt16:
      return make_node(LogicalType::Int(16, true), PhysicalType::INT32);
    case TypeId::kInt32:
      return make_node(LogicalType::None(), PhysicalType::INT32);
    case TypeId::kInt64:
      return make_node(LogicalType::None(), PhysicalType::INT64);
    case TypeId::kDate:
      return make_node(LogicalType::Date(), PhysicalType::INT32);
    case TypeId::kTime:
      return make_node(LogicalType::Time(false, LogicalType::TimeUnit::MICROS),
                       PhysicalType::INT64);
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
      return make_node(LogicalType::Timestamp(column.type_id == TypeId::kTimestampTz,
                                              LogicalType::TimeUnit::MICROS),
                       PhysicalType::INT64);
    case TypeId::kFloat32:
      return make_node(LogicalType::None(), PhysicalType::FLOAT);
    case TypeId::kFloat64:
      return make_node(LogicalType::None(), PhysicalType::DOUBLE);
    case TypeId::kNumeric:
      return make_node(LogicalType::Decimal(column.precision, column.scale),
                       column.precision <= kMaxInt64Precision ? PhysicalType::INT64
                                                              : PhysicalType::FIXED_LEN_BYTE_ARRAY);
    case TypeId::kUuid:
      return make_node(LogicalType::UUID(), PhysicalType::FIXED_LEN_BYTE_ARRAY);
    case TypeId::kOpaque:
      return make_node(LogicalType::None(), PhysicalType::BYTE_ARRAY);
    default:
      return make_node(column.is_json ? LogicalType::JSON() : LogicalType::String(),
                       PhysicalType::BYTE_ARRAY);
  }
}

parquet::schema::NodePtr make_column_node(const OutputColumn& column) {
  using parquet::schema::GroupNode;
  if (!column.is_list) return make_value_node(column);
  return GroupNode::Make(
      column.name, parquet::Repetition::OPTIONAL,
      {GroupNode::Make("list", parquet::Repetition::REPEATED, {make_value_node(column)})},
      LogicalType::List());
}

std::shared_ptr<parquet::schema::GroupNode> make_schema(const FileEncoding& encoding) {
  parquet::schema::NodeVector fields;
  for (const OutputColumn& column : encoding.columns) fields.push_back(make_column_node(column));
  return std::static_pointer_cast<parquet::schema::GroupNode>(
      parquet::schema::GroupNode::Make("schema", parquet::Repetition::REQUIRED, fields));
}

std::shared_ptr<parquet::WriterProperties> make_properties(const FileEncoding& encoding) {
  // A page index has absolute offsets, which the assembler does not move.
  return parquet::WriterProperties::Builder()
      .memory_pool(arrow::system_memory_pool())
      ->compression(get_codec_type(encoding.compression))
      ->dictionary_pagesize_limit(kMaxDictionaryBytes)
      ->disable_write_page_index()
      ->set_size_statistics_level(parquet::SizeStatisticsLevel::None)
      ->enable_page_checksum()
      ->build();
}

// `get_value` is called with the indexes of the values in ascending order.
template <typename Writer, typename GetValue>
void write_values(parquet::ColumnWriter& writer, const ColumnValues& column, size_t value_count,
                  GetValue get_value) {
  const auto values = std::make_unique_for_overwrite<typename Writer::T[]>(value_count + 1);
  for (size_t index = 0; index < value_count; ++index) values[index] = get_value(index);
  static_cast<Writer&>(writer).WriteBatch(std::ssize(column.definition_levels),
                                          column.definition_levels.data(),
                                          column.repetition_levels.data(), values.get());
}

template <typename Writer, typename Stored>
void write_numbers(parquet::ColumnWriter& writer, const ColumnValues& column) {
  write_values<Writer>(writer, column, column.values.size() / sizeof(Stored), [&](size_t index) {
    Stored value;
    std::memcpy(&value, &column.values[index * sizeof value], sizeof value);
    return static_cast<Writer::T>(value);
  });
}

void write_column(parquet::ColumnWriter& writer, const ColumnValues& column) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(column.values.data());
  switch (writer.type()) {
    case PhysicalType::BOOLEAN:
      return write_numbers<parquet::BoolWriter, int64_t>(writer, column);
    case PhysicalType::INT32:
      return write_numbers<parquet::Int32Writer, int64_t>(writer, column);
    case PhysicalType::INT64:
      return write_numbers<parquet::Int64Writer, int64_t>(writer, column);
    case PhysicalType::FLOAT:
      return write_numbers<parquet::FloatWriter, double>(writer, column);
    case PhysicalType::DOUBLE:
      return write_numbers<parquet::DoubleWriter, double>(writer, column);
    case PhysicalType::FIXED_LEN_BYTE_ARRAY:
      return write_values<parquet::FixedLenByteArrayWriter>(
          writer, column, column.values.size() / kFixedByteCount, [&](size_t index) {
            return parquet::FixedLenByteArray(bytes + index * kFixedByteCount);
          });
    default:
      return write_values<parquet::ByteArrayWriter>(
          writer, column, column.lengths.size(), [&](size_t index) {
            const uint32_t length = column.lengths[index];
            return parquet::ByteArray(length, std::exchange(bytes, bytes + length));
          });
  }
}

// Unlike Arrow's buffer, its result needs no copy to become a string.
class StringOutput final : public arrow::io::OutputStream {
 public:
  explicit StringOutput(size_t capacity) { bytes_.reserve(capacity); }

  arrow::Status Write(const void* data, int64_t byte_count) override {
    bytes_.append(static_cast<const char*>(data), byte_count);
    return arrow::Status::OK();
  }
  [[nodiscard]] arrow::Result<int64_t> Tell() const override { return std::ssize(bytes_); }
  arrow::Status Close() override { return arrow::Status::OK(); }
  [[nodiscard]] bool closed() const override { return false; }
  std::string take_bytes() { return std::move(bytes_); }

 private:
  std::string bytes_;
};

void copy_column_metadata(const parquet::ColumnChunkMetaData& column, int64_t shift,
                          parquet::ColumnChunkMetaDataBuilder& builder) {
  if (const auto statistics = column.encoded_statistics()) builder.SetStatistics(*statistics);
  std::map<parquet::Encoding::type, int32_t> dictionary_pages;
  std::map<parquet::Encoding::type, int32_t> data_pages;
  for (const parquet::PageEncodingStats& pages : column.encoding_stats()) {
    const bool is_dictionary = pages.page_type == parquet::PageType::DICTIONARY_PAGE;
    (is_dictionary ? dictionary_pages : data_pages)[pages.encoding] += pages.count;
  }
  const bool has_dictionary = column.has_dictionary_page();
  builder.Finish(column.num_values(), has_dictionary ? column.dictionary_page_offset() + shift : 0,
                 -1, column.data_page_offset() + shift, column.total_compressed_size(),
                 column.total_uncompressed_size(), has_dictionary,
                 has_dictionary && data_pages.contains(parquet::Encoding::PLAIN), dictionary_pages,
                 data_pages);
}

// An encoded row group is a whole Parquet file, of which this keeps the pages.
class FooterMerger final : public ParquetAssembler {
 public:
  explicit FooterMerger(const FileEncoding& encoding) {
    schema_.Init(make_schema(encoding));
    footer_ = parquet::FileMetaDataBuilder::Make(&schema_, make_properties(encoding));
  }

  std::string_view add_row_group(std::string_view bytes) override {
    const auto metadata = parquet::ReadMetaData(
        std::make_shared<arrow::io::BufferReader>(std::make_shared<arrow::Buffer>(bytes)));
    const auto row_group = metadata->RowGroup(0);
    bytes.remove_suffix(metadata->size() + sizeof(uint32_t) + kMagic.size());
    const int64_t shift = byte_count_ == 0 ? 0 : byte_count_ - std::ssize(kMagic);
    if (byte_count_ > 0) bytes.remove_prefix(kMagic.size());
    byte_count_ += std::ssize(bytes);
    parquet::RowGroupMetaDataBuilder* builder = footer_->AppendRowGroup();
    for (int index = 0; index < row_group->num_columns(); ++index)
      copy_column_metadata(*row_group->ColumnChunk(index), shift, *builder->NextColumnChunk());
    builder->set_num_rows(row_group->num_rows());
    builder->Finish(row_group->total_byte_size());
    return bytes;
  }

  std::string finish_file() override {
    StringOutput output(0);
    parquet::WriteFileMetaData(*footer_->Finish(), &output);
    return std::string(byte_count_ == 0 ? kMagic : "") + output.take_bytes();
  }

 private:
  parquet::SchemaDescriptor schema_;
  std::unique_ptr<parquet::FileMetaDataBuilder> footer_;
  int64_t byte_count_ = 0;
};

}  // namespace

std::string encode_row_group(const FileEncoding& encoding, std::span<const ColumnValues> columns) {
  size_t byte_count = 0;
  for (const ColumnValues& column : columns)
    byte_count += column.values.size() + column.lengths.size() * sizeof(uint32_t);
  const auto output = std::make_shared<StringOutput>(byte_count);
  const auto file =
      parquet::ParquetFileWriter::Open(output, make_schema(encoding), make_properties(encoding));
  parquet::RowGroupWriter* row_group = file->AppendRowGroup();
  for (const ColumnValues& column : columns) write_column(*row_group->NextColumn(), column);
  file->Close();
  return output->take_bytes();
}

std::unique_ptr<ParquetAssembler> make_parquet_assembler(const FileEncoding& encoding) {
  return std::make_unique<FooterMerger>(encoding);
}

}  // namespace mpp
