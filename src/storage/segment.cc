#include "storage/segment.h"

#include <algorithm>
#include <numeric>

#include "storage/encoding/column_format.h"
#include "storage/encoding/encoded_column.h"
#include "storage/segment_lookup.h"

namespace mpp {
namespace {

constexpr std::string_view kMagic = "MPPS";
constexpr uint8_t kFormatVersion = 1;
// The header's checksum covers all of a segment of up to this many rows.
constexpr uint32_t kMaxSmallRowCount = 1024;
constexpr uint32_t kMaxColumnCount = 1 << 15;

// The verified header, and the columns that have been opened.
class SegmentContent {
 public:
  struct ColumnEntry {
    ColumnNumber column_number = 0;
    TypeId type_id = TypeId::kInt64;
    std::string_view bytes;
    LazyPointer<EncodedColumn> column;
  };

  explicit SegmentContent(std::shared_ptr<const SegmentBytes> source) : source_(std::move(source)) {
    source_->load_section(source_->get_bytes().substr(0, 1));
    CompactReader file(source_->get_bytes(), source_->get_name());
    file.require(file.read_bytes(kMagic.size()) == kMagic, "it has no segment header");
    if (const uint8_t version = file.read_byte(); version != kFormatVersion) {
      throw_corruption(source_->get_name(), fmt::format("format version {} is not the supported "
                                                        "version {}",
                                                        version, kFormatVersion));
    }
    const uint32_t checksum = file.read_uint32();
    const uint64_t covered_byte_count = file.read_varint();
    CompactReader header = file;
    file.require(covered_byte_count <= file.get_remaining_bytes().size(), "it is truncated");
    source_->load_section(file.get_remaining_bytes().substr(0, covered_byte_count));
    file.require(compute_checksum(file.read_bytes(covered_byte_count)) == checksum,
                 "checksum mismatch in the header");
    read_header(header);
  }

  [[nodiscard]] uint32_t get_row_count() const { return row_count_; }
  [[nodiscard]] std::span<const ColumnEntry> get_entries() const { return entries_; }

  [[nodiscard]] const EncodedColumn* find_column(const ColumnSchema& schema) const {
    const auto entry =
        std::ranges::find(entries_, schema.column_number, &ColumnEntry::column_number);
    if (entry == entries_.end()) return nullptr;
    if (entry->type_id != schema.type.id) {
      throw_corruption(
          source_->get_name(),
          fmt::format("column {} has type {} instead of {}", schema.column_number,
                      fmt::underlying(entry->type_id), fmt::underlying(schema.type.id)));
    }
    return &entry->column.get_or_create([&] {
      return std::make_unique<EncodedColumn>(source_, entry->bytes, entry->type_id, row_count_,
                                             row_count_ > kMaxSmallRowCount);
    });
  }

 private:
  void read_header(CompactReader& header) {
    row_count_ = header.read_count(kMaxSegmentRowCount);
    header.require(row_count_ > 0, "it has no rows");
    entries_ = std::vector<ColumnEntry>(header.read_count(kMaxColumnCount));
    CompactReader table(header.read_bytes(header.read_varint()), source_->get_name());
    const uint64_t data_byte_count = table.read_varint();
    if (data_byte_count != header.get_remaining_bytes().size()) {
      throw_corruption(source_->get_name(),
                       fmt::format("its columns take {} bytes instead of {}; it may be truncated",
                                   header.get_remaining_bytes().size(), data_byte_count));
    }
    for (size_t index = 0; index < entries_.size(); ++index) {
      ColumnEntry& entry = entries_[index];
      entry.column_number = static_cast<ColumnNumber>(table.read_signed_varint());
      entry.type_id = static_cast<TypeId>(table.read_count(static_cast<uint8_t>(TypeId::kOpaque)));
      const int64_t byte_count = table.read_signed_varint();
      // A negative size refers to an earlier column with the same bytes.
      table.require(byte_count >= -static_cast<int64_t>(index), "a column reference is invalid");
      entry.bytes =
          byte_count < 0 ? entries_[index + byte_count].bytes : header.read_bytes(byte_count);
    }
  }

  std::shared_ptr<const SegmentBytes> source_;
  uint32_t row_count_ = 0;
  std::vector<ColumnEntry> entries_;
};

class StoredSegment final : public Segment {
 public:
  explicit StoredSegment(std::filesystem::path path) : path_(std::move(path)) {}
  explicit StoredSegment(std::string bytes)
      : bytes_(std::make_shared<SegmentBytes>(std::move(bytes))) {}

  [[nodiscard]] uint32_t get_row_count() const override { return get_content().get_row_count(); }

  [[nodiscard]] std::vector<ColumnSchema> get_columns() const override {
    std::vector<ColumnSchema> columns;
    for (const SegmentContent::ColumnEntry& entry : get_content().get_entries()) {
      columns.push_back({entry.column_number, {entry.type_id}});
    }
    return columns;
  }

  [[nodiscard]] const EncodedColumn* find_column(const ColumnSchema& column) const override {
    return get_content().find_column(column);
  }

 private:
  [[nodiscard]] const SegmentContent& get_content() const {
    return content_.get_or_create([this] {
      return std::make_unique<SegmentContent>(bytes_ ? bytes_
                                                     : std::make_shared<SegmentBytes>(path_));
    });
  }

  std::filesystem::path path_;
  std::shared_ptr<const SegmentBytes> bytes_;
  LazyPointer<SegmentContent> content_;
};

}  // namespace

std::string encode_segment(std::span<const ColumnNumber> column_numbers, const Batch& rows,
                           std::span<const ColumnNumber> lookup_columns) {
  return encode_segment(
      column_numbers, rows.row_count, [&](size_t index) { return rows.columns[index]; },
      lookup_columns);
}

std::string encode_segment(std::span<const ColumnNumber> column_numbers, uint32_t row_count,
                           absl::FunctionRef<Vector(size_t index)> get_column,
                           std::span<const ColumnNumber> lookup_columns) {
  const bool is_small = row_count <= kMaxSmallRowCount;
  std::string entries;
  std::string data;
  // Growing by doubling would copy and fault in the bytes again. Unused pages are never touched.
  data.reserve(size_t{row_count} * column_numbers.size() * 4);
  std::vector<std::pair<size_t, size_t>> extents;
  for (size_t index = 0; index < column_numbers.size(); ++index) {
    const size_t offset = data.size();
    const bool is_lookup_column = std::ranges::count(lookup_columns, column_numbers[index]) > 0;
    const Vector column = get_column(index);
    encode_column(column, {!is_small, is_lookup_column}, data);
    const std::string_view bytes = std::string_view(data).substr(offset);
    const auto duplicate = std::ranges::find_if(extents, [&](const auto& extent) {
      return std::string_view(data).substr(extent.first, extent.second) == bytes;
    });
    write_signed_varint(column_numbers[index], entries);
    write_varint(static_cast<uint8_t>(column.type_id), entries);
    write_signed_varint(duplicate != extents.end() ? duplicate - extents.end() : std::ssize(bytes),
                        entries);
    if (duplicate != extents.end()) data.resize(offset);
    extents.emplace_back(offset, data.size() - offset);
  }
  std::string table;
  write_varint(data.size(), table);
  table += entries;
  std::string covered;
  write_varint(row_count, covered);
  write_varint(column_numbers.size(), covered);
  write_varint(table.size(), covered);
  covered += table;
  if (is_small) covered += std::exchange(data, {});

  std::string segment(kMagic);
  segment.push_back(kFormatVersion);
  write_uint32(compute_checksum(covered), segment);
  write_varint(covered.size(), segment);
  segment += covered;
  // Moving the bytes within their buffer faults in no new pages.
  return is_small ? std::move(segment) : std::move(data.insert(0, segment));
}

std::shared_ptr<const Segment> Segment::open_file(std::filesystem::path path) {
  return std::make_shared<StoredSegment>(std::move(path));
}

std::shared_ptr<const Segment> Segment::from_bytes(std::string bytes) {
  return std::make_shared<StoredSegment>(std::move(bytes));
}

Vector Segment::read_rows(const ColumnSchema& column, std::span<const uint32_t> positions) const {
  const EncodedColumn* encoded = find_column(column);
  if (encoded == nullptr) {
    return make_constant_vector(column.type.id, column.missing_value, positions.size());
  }
  return encoded->read_rows(positions);
}

Vector Segment::read_column(const ColumnSchema& column) const {
  const EncodedColumn* encoded = find_column(column);
  if (encoded == nullptr) {
    return make_constant_vector(column.type.id, column.missing_value, get_row_count());
  }
  return encoded->read_all_rows();
}

std::vector<uint32_t> Segment::find_rows(const ColumnSchema& column, const Vector& keys) const {
  if (const EncodedColumn* encoded = find_column(column)) return find_positions(*encoded, keys);
  std::vector<uint32_t> positions;
  const Vector missing_value = make_constant_vector(column.type.id, column.missing_value, 1);
  if (!select_equal_rows(missing_value, keys).empty()) positions.resize(get_row_count());
  std::iota(positions.begin(), positions.end(), 0);
  return positions;
}

}  // namespace mpp
