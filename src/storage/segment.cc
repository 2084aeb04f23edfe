#include "storage/segment.h"

#include <absl/base/call_once.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "common/parallel_runner.h"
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
// The header without its column entries is smaller than two of them.
constexpr size_t kMaxColumnEntryBytes = 16;

// Enough for the header of a segment with several hundred columns.
constexpr uint64_t kHeaderReadBytes = 4096;
// Enough for the directory of a column and a small dictionary, or for a whole small column.
constexpr uint64_t kDirectoryPrefetchBytes = 16 << 10;
constexpr size_t kMaxPrefetchedRowCount = 16;

constexpr std::string_view kChecksumLabel = ".c";
constexpr size_t kChecksumTagLength = kChecksumLabel.size() + 8;

std::string format_checksum_tag(uint32_t checksum) {
  return fmt::format("{}{:08x}", kChecksumLabel, checksum);
}

// Returns an empty string for a file name of an earlier release, which has no checksum.
std::string_view find_checksum_tag(std::string_view name) {
  const size_t end = name.rfind(kSegmentFileExtension);
  if (end == name.npos || end < kChecksumTagLength) return {};
  const std::string_view tag = name.substr(end - kChecksumTagLength, kChecksumTagLength);
  return tag.starts_with(kChecksumLabel) ? tag : std::string_view();
}

bool does_name_match_checksum(std::string_view name, uint32_t checksum) {
  const std::string_view tag = find_checksum_tag(name);
  return tag.empty() || tag == format_checksum_tag(checksum);
}

std::string add_checksum_tag(std::string_view file_name, std::string_view tag) {
  return fmt::format("{}{}{}", file_name.substr(0, file_name.rfind(kSegmentFileExtension)), tag,
                     kSegmentFileExtension);
}

// The verified header, with a cache slot for each column.
class SegmentHeader : public CachedObject {
 public:
  struct ColumnEntry {
    // Returns whether the column is one of `columns`, and its directory is not cached.
    [[nodiscard]] bool is_missing(std::span<const ColumnSchema> columns) const {
      const auto schema = std::ranges::find(columns, column_number, &ColumnSchema::column_number);
      return schema != columns.end() && !get_slot(schema->type.id).find();
    }

    // An integer column has a slot for each width, because its vectors have the reader's type.
    [[nodiscard]] const CacheSlot<EncodedColumn>& get_slot(TypeId read_type_id) const {
      if (read_type_id == type_id || !is_integer(read_type_id)) return column;
      absl::call_once(integer_slots_flag,
                      [&] { integer_slots = std::make_unique<IntegerSlots>(); });
      return (*integer_slots)[fmt::underlying(read_type_id) - fmt::underlying(TypeId::kInt16)];
    }

    using IntegerSlots = std::array<CacheSlot<EncodedColumn>, 3>;

    ColumnNumber column_number = 0;
    TypeId type_id = TypeId::kInt64;
    ByteRange range;
    CacheSlot<EncodedColumn> column;
    mutable absl::once_flag integer_slots_flag;
    mutable std::unique_ptr<IntegerSlots> integer_slots;
  };

  explicit SegmentHeader(std::shared_ptr<const SegmentSource> source) : source_(std::move(source)) {
    const uint64_t byte_count = source_->measure_size();
    const SharedBytes prefix = source_->read_range({0, std::min(byte_count, kHeaderReadBytes)});
    CompactReader file(prefix.get_view(), source_->get_name());
    file.require(file.read_bytes(kMagic.size()) == kMagic, "it has no segment header");
    if (const uint8_t version = file.read_byte(); version != kFormatVersion) {
      throw_corruption(source_->get_name(), fmt::format("format version {} is not the supported "
                                                        "version {}",
                                                        version, kFormatVersion));
    }
    const uint32_t checksum = file.read_uint32();
    ByteRange covered{.byte_count = file.read_varint()};
    covered.offset = prefix.byte_count - file.get_remaining_bytes().size();
    file.require(covered.byte_count <= byte_count - covered.offset, "it is truncated");
    // The columns of a small segment have no checksums, so they must not be read again.
    if (covered.offset + covered.byte_count == byte_count) hold_whole_segment(byte_count);
    // The checksum must cover the very bytes that a small segment keeps in memory.
    const bool is_in_prefix =
        !source_->is_in_memory() && covered.byte_count <= file.get_remaining_bytes().size();
    const SharedBytes bytes =
        is_in_prefix
            ? SharedBytes{{prefix.data, file.get_remaining_bytes().data()}, covered.byte_count}
            : source_->read_range(covered);
    CompactReader header(bytes.get_view(), source_->get_name());
    header.require(compute_checksum(bytes.get_view()) == checksum,
                   "checksum mismatch in the header");
    header.require(does_name_match_checksum(source_->get_name(), checksum),
                   "it has the content of another segment");
    read_column_table(header, covered.offset + covered.byte_count, byte_count);
    charge_bytes(sizeof *this + entries_.size() * sizeof(ColumnEntry));
  }

  [[nodiscard]] uint32_t get_row_count() const { return row_count_; }
  [[nodiscard]] std::span<const ColumnEntry> get_entries() const { return entries_; }

  [[nodiscard]] std::shared_ptr<const EncodedColumn> read_column(const ColumnEntry& entry,
                                                                 TypeId type_id) const {
    return source_->run_verification([&] {
      return std::make_shared<const EncodedColumn>(source_, entry.range, type_id, row_count_,
                                                   row_count_ > kMaxSmallRowCount);
    });
  }

  [[nodiscard]] std::shared_ptr<const EncodedColumn> open_column(const ColumnSchema& schema,
                                                                 CacheAccess access) const {
    const auto entry =
        std::ranges::find(entries_, schema.column_number, &ColumnEntry::column_number);
    if (entry == entries_.end()) return nullptr;
    // A narrower type reads the dead rows of a subtransaction that had widened the column.
    const TypeId type_id = schema.type.id;
    if (entry->type_id != type_id && !(is_integer(entry->type_id) && is_integer(type_id))) {
      throw_corruption(
          source_->get_name(),
          fmt::format("column {} has type {} instead of {}", schema.column_number,
                      fmt::underlying(entry->type_id), fmt::underlying(schema.type.id)));
    }
    if (access == CacheAccess::kTransient) {
      const auto cached = entry->get_slot(type_id).find();
      return cached && cached->are_all_groups_in_memory() ? cached : read_column(*entry, type_id);
    }
    return entry->get_slot(type_id).get_or_create([&] { return read_column(*entry, type_id); },
                                                  access);
  }

 private:
  void hold_whole_segment(uint64_t byte_count) {
    if (source_->is_in_memory()) return;
    source_ = source_->read_window({0, byte_count});
    charge_bytes(byte_count + kSourcePaddingBytes);
  }

  void read_column_table(CompactReader& header, uint64_t covered_end, uint64_t segment_end) {
    row_count_ = header.read_count(kMaxSegmentRowCount);
    header.require(row_count_ > 0, "it has no rows");
    entries_ = std::vector<ColumnEntry>(header.read_count(kMaxColumnCount));
    CompactReader table(header.read_bytes(header.read_varint()), source_->get_name());
    ByteRange data{.offset = covered_end - header.get_remaining_bytes().size(),
                   .byte_count = table.read_varint()};
    if (data.byte_count != segment_end - data.offset) {
      throw_corruption(source_->get_name(),
                       fmt::format("its columns take {} bytes instead of {}; it may be truncated",
                                   segment_end - data.offset, data.byte_count));
    }
    for (size_t index = 0; index < entries_.size(); ++index) {
      ColumnEntry& entry = entries_[index];
      entry.column_number = static_cast<ColumnNumber>(table.read_signed_varint());
      entry.type_id = static_cast<TypeId>(table.read_count(static_cast<uint8_t>(TypeId::kOpaque)));
      const int64_t byte_count = table.read_signed_varint();
      // A negative size refers to an earlier column with the same bytes.
      table.require(byte_count >= -static_cast<int64_t>(index), "a column reference is invalid");
      entry.range =
          byte_count < 0 ? entries_[index + byte_count].range : table.split_range(data, byte_count);
    }
  }

  std::shared_ptr<const SegmentSource> source_;
  uint32_t row_count_ = 0;
  std::vector<ColumnEntry> entries_;
};

class LazySegment final : public Segment {
 public:
  explicit LazySegment(std::shared_ptr<const SegmentSource> source) : source_(std::move(source)) {}

  [[nodiscard]] uint32_t get_row_count() const override {
    if (row_count_ == 0) row_count_ = get_header()->get_row_count();
    return row_count_;
  }

  [[nodiscard]] std::vector<ColumnSchema> get_columns() const override {
    std::vector<ColumnSchema> columns;
    const std::shared_ptr<const SegmentHeader> header = get_header();
    for (const SegmentHeader::ColumnEntry& entry : header->get_entries()) {
      columns.push_back({entry.column_number, {entry.type_id}});
    }
    return columns;
  }

  [[nodiscard]] std::shared_ptr<const EncodedColumn> open_column(
      const ColumnSchema& column, CacheAccess access) const override {
    std::shared_ptr<const SegmentHeader> header = get_header();
    std::shared_ptr<const EncodedColumn> encoded = header->open_column(column, access);
    if (!encoded || source_->is_in_memory()) return encoded;
    // If the header were evicted, each further reader would load its own copy of the column.
    const EncodedColumn* pointer = encoded.get();
    using Pins = std::array<std::shared_ptr<const CachedObject>, 2>;
    return {std::make_shared<Pins>(Pins{std::move(header), std::move(encoded)}), pointer};
  }

  [[nodiscard]] bool are_directories_cached(std::span<const ColumnSchema> columns) const override {
    if (source_->is_in_memory()) return true;
    const std::shared_ptr<const SegmentHeader> header = header_.find();
    return header && std::ranges::none_of(header->get_entries(), [&](const auto& entry) {
             return entry.is_missing(columns);
           });
  }

 private:
  void prefetch_header() const override {
    if (!header_.find()) source_->prefetch_range({0, kHeaderReadBytes});
  }

  void prefetch_directories(std::span<const ColumnSchema> columns) const override {
    const std::shared_ptr<const SegmentHeader> header = get_header();
    for (const SegmentHeader::ColumnEntry& entry : header->get_entries()) {
      if (!entry.is_missing(columns)) continue;
      const ByteRange range = entry.range;
      source_->prefetch_range({range.offset, std::min(range.byte_count, kDirectoryPrefetchBytes)});
    }
  }

  [[nodiscard]] std::shared_ptr<const SegmentHeader> get_header() const {
    return header_.get_or_create([this] {
      return source_->run_verification(
          [this] { return std::make_shared<const SegmentHeader>(source_); });
    });
  }

  const std::shared_ptr<const SegmentSource> source_;
  CacheSlot<SegmentHeader> header_;
  // 0 until the header is first read.
  mutable std::atomic<uint32_t> row_count_ = 0;
};

void verify_segment(const std::shared_ptr<const SegmentSource>& source) {
  source->run_verification([&] {
    const SegmentHeader header(source);
    for (const SegmentHeader::ColumnEntry& entry : header.get_entries()) {
      header.read_column(entry, entry.type_id)->load_all_chunks();
    }
  });
}

}  // namespace

std::string add_checksum_to_file_name(std::string_view file_name, std::string_view bytes) {
  CompactReader header(bytes.substr(kMagic.size() + sizeof kFormatVersion), file_name);
  return add_checksum_tag(file_name, format_checksum_tag(header.read_uint32()));
}

std::string copy_checksum_to_file_name(std::string_view file_name, std::string_view source_name) {
  return add_checksum_tag(file_name, find_checksum_tag(source_name));
}

bool has_checksum_in_file_name(std::string_view file_name) {
  return !find_checksum_tag(file_name).empty();
}

bool may_have_equal_checksums(std::string_view first_name, std::string_view second_name) {
  const std::string_view first_tag = find_checksum_tag(first_name);
  const std::string_view second_tag = find_checksum_tag(second_name);
  return first_tag.empty() || second_tag.empty() || first_tag == second_tag;
}

void verify_segment_file(const std::filesystem::path& path, DamageHandler report_damage,
                         uint64_t expected_byte_count) {
  verify_segment(std::make_shared<SegmentSource>(
      path, SegmentSource::FileOptions{.bypasses_page_cache = true,
                                       .report_damage = std::move(report_damage),
                                       .expected_byte_count = expected_byte_count}));
}

void verify_segment_bytes(std::string_view bytes, std::string name) {
  verify_segment(std::make_shared<SegmentSource>(bytes, std::move(name)));
}

std::string encode_segment(std::span<const ColumnNumber> column_numbers, const Batch& rows,
                           std::span<const ColumnNumber> lookup_columns) {
  return encode_segment(
      column_numbers, rows.row_count, [&](size_t index) { return rows.columns[index]; },
      lookup_columns, ParallelRunner::get_serial_runner());
}

std::string encode_segment(std::span<const ColumnNumber> column_numbers, uint32_t row_count,
                           absl::FunctionRef<Vector(size_t index)> get_column,
                           std::span<const ColumnNumber> lookup_columns, ParallelRunner& runner,
                           std::optional<ColumnNumber> grouping_column) {
  const bool is_small = row_count <= kMaxSmallRowCount;
  std::vector<std::string> encodings(column_numbers.size());
  std::vector<TypeId> type_ids(column_numbers.size());
  runner.run_loop(column_numbers.size(), [&](size_t index) {
    const bool is_lookup_column = std::ranges::count(lookup_columns, column_numbers[index]) > 0;
    const Vector column = get_column(index);
    type_ids[index] = column.type_id;
    std::string bytes;
    // Growing by doubling would copy and fault in the bytes again. Unused pages are never touched.
    bytes.reserve(size_t{row_count} * 4);
    encode_column(column, {!is_small, is_lookup_column, column_numbers[index] == grouping_column},
                  bytes);
    encodings[index] = std::move(bytes);
  });
  size_t max_byte_count = (encodings.size() + 2) * kMaxColumnEntryBytes;
  for (const std::string& bytes : encodings) max_byte_count += bytes.size();
  std::string entries;
  std::string data;
  data.reserve(max_byte_count);
  std::vector<std::pair<size_t, size_t>> extents;
  for (size_t index = 0; index < column_numbers.size(); ++index) {
    const size_t offset = data.size();
    const std::string bytes = std::move(encodings[index]);
    const auto duplicate = std::ranges::find_if(extents, [&](const auto& extent) {
      return std::string_view(data).substr(extent.first, extent.second) == bytes;
    });
    write_signed_varint(column_numbers[index], entries);
    write_varint(static_cast<uint8_t>(type_ids[index]), entries);
    write_signed_varint(duplicate != extents.end() ? duplicate - extents.end() : std::ssize(bytes),
                        entries);
    if (duplicate == extents.end()) data += bytes;
    extents.emplace_back(offset, data.size() - offset);
  }
  std::string table;
  write_varint(data.size(), table);
  table += entries;
  // Makes the header's checksum identify the segment. Readers skip it.
  if (!is_small) write_uint32(compute_checksum(data), table);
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

std::shared_ptr<const Segment> Segment::open_file(const std::filesystem::path& path,
                                                  DamageHandler report_damage,
                                                  uint64_t expected_byte_count) {
  return std::make_shared<LazySegment>(std::make_shared<SegmentSource>(
      path, SegmentSource::FileOptions{.report_damage = std::move(report_damage),
                                       .expected_byte_count = expected_byte_count}));
}

std::shared_ptr<const Segment> Segment::from_bytes(std::string_view bytes) {
  return std::make_shared<LazySegment>(std::make_shared<SegmentSource>(bytes));
}

bool Segment::are_directories_cached(std::span<const ColumnSchema> /*columns*/) const {
  return true;
}

void Segment::load_directories(std::span<const Segment* const> segments,
                               std::span<const ColumnSchema> columns) {
  try {
    for (const Segment* segment : segments) segment->prefetch_header();
    for (const Segment* segment : segments) segment->prefetch_directories(columns);
    for (const Segment* segment : segments) {
      for (const ColumnSchema& column : columns) {
        std::ignore = segment->open_column(column, CacheAccess::kRepeated);
      }
    }
  } catch (const Error&) {
    return;
  }
}

void Segment::prefetch_rows(std::span<const ColumnSchema> columns,
                            std::span<const uint32_t> positions) const {
  if (positions.size() > kMaxPrefetchedRowCount || !is_segment_cache_full() ||
      get_row_count() <= kMaxSmallRowCount) {
    return;
  }
  prefetch_directories(columns);
  for (const ColumnSchema& column : columns) {
    const auto encoded = open_column(column, CacheAccess::kRepeated);
    for (const uint32_t position : positions) {
      if (encoded && position < encoded->get_row_count())
        encoded->prefetch_group(position / kRowGroupRowCount);
    }
  }
}

Vector Segment::read_rows(const ColumnSchema& column, std::span<const uint32_t> positions) const {
  const auto encoded = find_column(column);
  if (encoded == nullptr) {
    return make_constant_vector(column.type.id, column.missing_value, positions.size());
  }
  return encoded->read_rows(positions);
}

Vector Segment::read_column(const ColumnSchema& column) const {
  const auto encoded = find_column(column);
  if (encoded == nullptr) {
    return make_constant_vector(column.type.id, column.missing_value, get_row_count());
  }
  return encoded->read_all_rows();
}

std::vector<uint32_t> Segment::find_rows(const ColumnSchema& column, const Vector& keys) const {
  if (const auto encoded = find_column(column)) return find_positions(*encoded, keys);
  std::vector<uint32_t> positions;
  const Vector missing_value = make_constant_vector(column.type.id, column.missing_value, 1);
  if (!select_equal_rows(missing_value, keys).empty()) positions.resize(get_row_count());
  std::iota(positions.begin(), positions.end(), 0);
  return positions;
}

}  // namespace mpp
