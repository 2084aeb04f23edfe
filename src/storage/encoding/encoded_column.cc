#include "storage/encoding/encoded_column.h"

#include <algorithm>
#include <optional>

#include "common/decimal.h"
#include "common/vector_builder.h"
#include "storage/encoding/column_format.h"
#include "storage/encoding/integer_stream.h"
#include "storage/encoding/order_key.h"
#include "storage/encoding/value_streams.h"

namespace mpp {
namespace {

static_assert(kSourcePaddingBytes >= kPackedPaddingBytes);

// An estimate for the first request: a full segment has 128 entries of up to 32 bytes.
constexpr uint64_t kDirectoryReadBytes = 4200;
// A smaller column is read together with its directory.
constexpr uint64_t kMaxWholeColumnBytes = 12 << 10;
// Bounds one request and its buffer, unless a single chunk is larger.
constexpr uint64_t kMaxExtentBytes = 512 << 10;
// A dictionary of up to this many entries is always decoded whole.
constexpr uint32_t kMaxEagerEntryCount = 4096;
// The entries of a few rows are read one by one, until that has cost as much as decoding all.
constexpr uint32_t kMaxDirectRowCount = 512;
constexpr uint32_t kEntriesPerDirectRow = 16;

// Moves the `value_count` leading values to the positions of the non-NULL rows.
template <typename T>
void spread_values(T* values, uint32_t value_count, std::span<const uint8_t> nulls, T null_value) {
  if constexpr (std::is_same_v<T, int64_t>) {
    return spread_words(reinterpret_cast<uint64_t*>(values), value_count, nulls, null_value);
  }
  size_t row = nulls.size();
  for (uint32_t remaining_count = value_count; remaining_count > 0;) {
    const uint8_t is_null = nulls[--row];
    const T choices[] = {values[remaining_count - 1], null_value};
    values[row] = choices[is_null];
    remaining_count -= is_null ^ 1;
  }
  std::fill_n(values, row, null_value);
}

}  // namespace

// Loads a chunk and reads the parts that precede its values.
class EncodedColumn::ChunkReader {
 public:
  ChunkReader(const EncodedColumn& column, uint32_t group_index, const RowSelection& selection)
      : ChunkReader(column, load_chunk(column, group_index), group_index, selection) {}

  // Of the selected non-NULL rows.
  [[nodiscard]] const RowSelection& get_values(const RowSelection& selection) const {
    return summary.null_count > 0 ? values : selection;
  }

  IntegerStream open_integers() {
    IntegerStream stream(reader, summary.value_count, summary.bounds);
    stream.set_next_group_offset(next_group_offset_);
    return stream;
  }

  const Summary& summary;
  const std::shared_ptr<const char>& data;
  CompactReader reader;
  std::optional<IntegerStream> display_scales;
  // These two are set only if the chunk has NULLs.
  uint64_t validity[kRowGroupWordCount];
  RowSelection values;

 private:
  static const Chunk& load_chunk(const EncodedColumn& column, uint32_t group_index) {
    const Chunk& chunk = column.chunks_[group_index];
    if (!chunk.is_loaded.load(std::memory_order_acquire)) [[unlikely]] {
      column.load_groups(group_index, group_index + 1);
    }
    return chunk;
  }

  ChunkReader(const EncodedColumn& column, const Chunk& chunk, uint32_t group_index,
              const RowSelection& selection)
      : summary(chunk.summary),
        data(chunk.data),
        reader({chunk.data.get(), chunk.range.byte_count}, column.source_->get_name()) {
    // Chunks that were loaded by separate requests are not adjacent.
    if (const char* next = column.prefetch_chunk_header(group_index + 1);
        next != nullptr && next != data.get() + chunk.range.byte_count) {
      next_group_offset_ =
          reinterpret_cast<intptr_t>(next) - reinterpret_cast<intptr_t>(data.get());
    }
    const uint32_t row_count = summary.value_count + summary.null_count;
    if (summary.null_count > 0) {
      read_validity(row_count);
      values.select_values(selection, validity);
    }
    if (column.has_display_scales_ && summary.value_count > 0) {
      const IntegerRange bounds = display_scales.emplace(reader, row_count).get_bounds();
      reader.require(bounds.min >= 0 && bounds.max <= column.scale_,
                     "a display scale exceeds the scale");
    }
  }

  void read_validity(uint32_t row_count) {
    const uint32_t word_count = get_word_count(row_count);
    if (summary.value_count == 0) {
      std::fill_n(validity, word_count, 0);
      return;
    }
    const std::string_view bytes = reader.read_bytes(get_packed_byte_count(row_count, 1));
    validity[word_count - 1] = 0;
    std::memcpy(validity, bytes.data(), bytes.size());
    reader.require(count_set_bits(validity, word_count) == summary.value_count,
                   "a validity bitmap contradicts the NULL count");
  }

  ptrdiff_t next_group_offset_ = 0;
};

EncodedColumn::EncodedColumn(std::shared_ptr<const SegmentSource> source, ByteRange range,
                             TypeId type_id, uint32_t row_count, bool has_checksums,
                             const CachedObject* parent)
    : source_(std::move(source)),
      charged_object_(parent != nullptr ? *parent : *this),
      byte_count_(range.byte_count),
      type_id_(type_id),
      has_checksums_(has_checksums),
      row_count_(row_count),
      own_byte_count_(sizeof *this + get_row_group_count(row_count) * sizeof(Chunk)) {
  const bool is_read_whole = !source_->is_in_memory() && range.byte_count <= kMaxWholeColumnBytes;
  if (is_read_whole) {
    source_ = source_->read_window(range);
    own_byte_count_ += sizeof(SegmentSource) + range.byte_count + kSourcePaddingBytes;
  }
  charged_object_.charge_bytes(own_byte_count_);
  const SharedBytes directory_bytes = read_directory(range);
  CompactReader directory(directory_bytes.get_view(), source_->get_name());

  const uint8_t flags = directory.read_byte();
  physical_type_ = static_cast<PhysicalType>(flags & kPhysicalTypeMask);
  has_display_scales_ = (flags & kHasDisplayScalesFlag) != 0;
  if (type_id == TypeId::kNumeric) scale_ = directory.read_count(kMaxDecimalDigits);
  directory.require(
      type_id == TypeId::kNumeric
          ? physical_type_ != PhysicalType::kDouble && (flags & kHasDictionaryFlag) == 0
          : physical_type_ == mpp::get_physical_type(type_id) && !has_display_scales_,
      "the flags of a column contradict its type");
  directory.require(parent == nullptr || (flags & (kHasDictionaryFlag | kHasIndexFlag)) == 0,
                    "a nested column has nested columns");
  const auto open_nested_column = [&](TypeId nested_type_id, uint32_t nested_row_count) {
    return std::make_unique<EncodedColumn>(source_,
                                           directory.split_range(range, directory.read_varint()),
                                           nested_type_id, nested_row_count, has_checksums, this);
  };
  if ((flags & kHasDictionaryFlag) != 0) {
    const uint32_t entry_count = directory.read_count(row_count);
    directory.require(entry_count > 0, "a dictionary is empty");
    dictionary_column_ = open_nested_column(type_id, entry_count);
  }
  if ((flags & kHasIndexFlag) != 0) index_column_ = open_nested_column(TypeId::kInt64, row_count);
  read_chunk_entries(directory, range, (flags & kHasBoundsFlag) != 0);
  directory.require(!has_dictionary() || (summary_.bounds.min >= 0 &&
                                          summary_.bounds.max < dictionary_column_->row_count_),
                    "a dictionary code is out of range");
  // Damaged bytes must not stay in the cache, where they would outlast a repair of the file.
  if (is_read_whole) load_all_chunks();
}

EncodedColumn::EncodedColumn(const EncodedColumn& other, const CachedObject* parent)
    : source_(other.source_),
      charged_object_(parent != nullptr ? *parent : *this),
      byte_count_(other.byte_count_),
      type_id_(other.type_id_),
      physical_type_(other.physical_type_),
      scale_(other.scale_),
      has_display_scales_(other.has_display_scales_),
      has_checksums_(other.has_checksums_),
      row_count_(other.row_count_),
      summary_(other.summary_),
      chunks_(std::make_unique<Chunk[]>(get_row_group_count(row_count_))),
      own_byte_count_(other.own_byte_count_) {
  charged_object_.charge_bytes(own_byte_count_);
  for (uint32_t group = 0; group < get_row_group_count(row_count_); ++group) {
    Chunk& chunk = chunks_[group];
    chunk.summary = other.chunks_[group].summary;
    chunk.range = other.chunks_[group].range;
    chunk.checksum = other.chunks_[group].checksum;
    chunk.is_loaded.store(chunk.summary.value_count == 0, std::memory_order_relaxed);
    if (!chunk.is_loaded && !source_->is_in_memory()) ++missing_group_count_;
  }
  if (other.dictionary_column_) {
    dictionary_column_ = std::make_unique<EncodedColumn>(*other.dictionary_column_, this);
  }
  if (other.index_column_) {
    index_column_ = std::make_unique<EncodedColumn>(*other.index_column_, this);
  }
}

size_t EncodedColumn::count_reduced_bytes() const {
  return own_byte_count_ + (dictionary_column_ ? dictionary_column_->own_byte_count_ : 0) +
         (index_column_ ? index_column_->own_byte_count_ : 0);
}

std::shared_ptr<const CachedObject> EncodedColumn::make_reduced_copy() const {
  if (get_charged_bytes() < 2 * count_reduced_bytes()) return nullptr;
  return std::make_shared<EncodedColumn>(*this, nullptr);
}

SharedBytes EncodedColumn::read_directory(ByteRange& data) const {
  const SharedBytes prefix =
      source_->read_range({data.offset, std::min(data.byte_count, kDirectoryReadBytes)});
  CompactReader reader(prefix.get_view(), source_->get_name());
  const uint64_t byte_count = reader.read_varint();
  const uint32_t checksum = has_checksums_ ? reader.read_uint32() : 0;
  const std::string_view remainder = reader.get_remaining_bytes();
  reader.split_range(data, prefix.byte_count - remainder.size());
  const ByteRange range = reader.split_range(data, byte_count);
  SharedBytes directory = byte_count <= remainder.size()
                              ? SharedBytes{{prefix.data, remainder.data()}, byte_count}
                              : source_->read_range(range);
  reader.require(!has_checksums_ || compute_checksum(directory.get_view()) == checksum,
                 "checksum mismatch in the directory of a column");
  return directory;
}

void EncodedColumn::read_chunk_entries(CompactReader& directory, ByteRange data, bool has_bounds) {
  chunks_ = std::make_unique<Chunk[]>(get_row_group_count(row_count_));
  for (uint32_t group_index = 0; group_index < get_row_group_count(row_count_); ++group_index) {
    Chunk& chunk = chunks_[group_index];
    Summary& summary = chunk.summary;
    summary.null_count = directory.read_count(get_group_row_count(group_index));
    summary.value_count = get_group_row_count(group_index) - summary.null_count;
    summary_.null_count += summary.null_count;
    if (summary.value_count == 0) {
      chunk.range = directory.split_range(data, 0);
      chunk.is_loaded = true;
      continue;
    }
    if (!source_->is_in_memory()) ++missing_group_count_;
    summary.bounds = has_bounds ? directory.read_range() : kFullRange;
    chunk.range = directory.split_range(data, directory.read_varint());
    if (has_checksums_) chunk.checksum = directory.read_uint32();
    summary_.bounds =
        summary_.value_count > 0 ? unite_ranges(summary_.bounds, summary.bounds) : summary.bounds;
    summary_.value_count += summary.value_count;
  }
}

Vector EncodedColumn::copy_entries(const Vector& entries) const {
  VectorBuilder builder(type_id_);
  builder.reserve_rows(entries.row_count + 1);
  builder.append_vector(entries);
  if (summary_.null_count > 0) builder.append_null();
  return builder.finish();
}

const std::shared_ptr<const Vector>& EncodedColumn::get_dictionary() const {
  if (is_dictionary_decoded_.load(std::memory_order_acquire)) return dictionary_;
  const MutexLock lock(load_mutex_);
  if (!dictionary_) {
    dictionary_ = std::make_shared<Vector>(copy_entries(dictionary_column_->read_all_rows()));
    charge_bytes(dictionary_->get_byte_count());
    is_dictionary_decoded_.store(true, std::memory_order_release);
  }
  return dictionary_;
}

Vector EncodedColumn::read_entries(std::span<uint32_t> codes) const {
  std::vector<uint32_t> positions(codes.begin(), codes.end());
  std::erase(positions, get_entry_count());
  std::ranges::sort(positions);
  positions.erase(std::ranges::unique(positions).begin(), positions.end());
  for (uint32_t& code : codes) code = std::ranges::lower_bound(positions, code) - positions.begin();
  return select_rows(copy_entries(dictionary_column_->read_rows(positions)), codes);
}

// A scan alternates between many columns, whose entries and headers would each be a cache miss.
inline const char* EncodedColumn::prefetch_chunk_header(uint32_t group_index) const {
  if (group_index * kRowGroupRowCount >= row_count_) return nullptr;
  __builtin_prefetch(chunks_.get() + group_index + 2);
  const Chunk& chunk = chunks_[group_index];
  if (!chunk.is_loaded.load(std::memory_order_acquire)) return nullptr;
  __builtin_prefetch(chunk.data.get());
  return chunk.data.get();
}

Match EncodedColumn::Summary::match(const IntegerPredicate& predicate, bool accepts_null) const {
  const Match null_match = accepts_null ? Match::kAll : Match::kNone;
  if (value_count == 0) return null_match;
  const Match value_match = predicate.match_range(bounds);
  return null_count == 0 || value_match == null_match ? value_match : Match::kSome;
}

Match EncodedColumn::match_column(const IntegerPredicate& predicate, bool accepts_null) const {
  return summary_.match(predicate, accepts_null);
}

Match EncodedColumn::match_group(uint32_t group_index, const IntegerPredicate& predicate,
                                 bool accepts_null) const {
  // A scan tests consecutive row groups, often without reading them.
  __builtin_prefetch(chunks_.get() + group_index + 4);
  return chunks_[group_index].summary.match(predicate, accepts_null);
}

void EncodedColumn::filter_group(uint32_t group_index, const IntegerPredicate& predicate,
                                 bool accepts_null, RowSelection& selection) const {
  ChunkReader chunk(*this, group_index, selection);
  const bool has_nulls = chunk.summary.null_count > 0;
  RowSelection& values = has_nulls ? chunk.values : selection;
  if (!values.is_empty()) {
    chunk.open_integers().filter(predicate, values);
  }
  if (has_nulls) selection.retain_values(values, chunk.validity, accepts_null);
}

void EncodedColumn::remove_unequal_rows(uint32_t group_index,
                                        std::span<const std::string_view> keys,
                                        RowSelection& selection) const {
  ChunkReader chunk(*this, group_index, selection);
  const bool has_nulls = chunk.summary.null_count > 0;
  RowSelection& values = has_nulls ? chunk.values : selection;
  if (!values.is_empty()) {
    remove_unequal_strings(chunk.reader, chunk.summary.value_count, keys, values);
  }
  if (!has_nulls) return;
  values.is_empty() ? selection.clear() : selection.retain_values(values, chunk.validity, false);
}

IntegerStream EncodedColumn::open_integers(uint32_t group_index) const {
  const RowSelection no_rows;
  ChunkReader chunk(*this, group_index, no_rows);
  chunk.reader.require(chunk.summary.null_count == 0, "a key index has NULLs");
  return chunk.open_integers();
}

void EncodedColumn::read_codes(ChunkReader& chunk, const RowSelection& selection,
                               ColumnCollector& collector) const {
  const RowSelection& values = chunk.get_values(selection);
  const uint32_t row_count = selection.get_row_count();
  uint32_t codes[kRowGroupRowCount + kOutputPaddingCount];
  if (!values.is_empty()) {
    chunk.open_integers().decode_narrow(values, codes);
  }
  if (values.get_row_count() < row_count) {
    uint8_t nulls[kRowGroupRowCount + 64];
    selection.get_nulls(chunk.validity, nulls);
    spread_values(codes, values.get_row_count(), {nulls, row_count},
                  dictionary_column_->row_count_);
  }
  if (get_entry_count() > kMaxEagerEntryCount && row_count <= kMaxDirectRowCount &&
      !is_dictionary_decoded_ &&
      (direct_row_count_ += row_count) < get_entry_count() / kEntriesPerDirectRow) {
    return collector.append_vector(read_entries({codes, row_count}));
  }
  collector.append_codes(get_dictionary(), {codes, row_count});
}

template <typename T>
void EncodedColumn::read_values(ChunkReader& chunk, const RowSelection& selection,
                                ColumnCollector& collector) const {
  const RowSelection& values = chunk.get_values(selection);
  const uint32_t row_count = selection.get_row_count();
  const uint32_t value_count = chunk.summary.value_count;
  auto* output = static_cast<T*>(collector.append_rows(physical_type_, scale_, row_count));
  T null_value{};
  if constexpr (std::is_same_v<T, int64_t>) {
    null_value = value_count > 0 ? chunk.summary.bounds.min : summary_.bounds.min;
    collector.add_range(value_count > 0 ? chunk.summary.bounds
                                        : IntegerRange{null_value, null_value});
    if (!values.is_empty()) {
      chunk.open_integers().decode(values, output);
    }
  } else if constexpr (std::is_same_v<T, std::string_view>) {
    null_value = type_id_ == TypeId::kNumeric ? "0" : "";
    StringArena& arena = collector.retain_strings(chunk.data);
    if (!values.is_empty()) decode_values(chunk.reader, value_count, values, output, arena);
  } else if (!values.is_empty()) {
    decode_values(chunk.reader, value_count, values, output);
  }
  if (values.get_row_count() < row_count) {
    // get_nulls() of the selection writes past its rows, which must stay 0 in the collector.
    uint8_t nulls[kRowGroupRowCount + 64];
    selection.get_nulls(chunk.validity, nulls);
    spread_values(output, values.get_row_count(), {nulls, row_count}, null_value);
    std::copy_n(nulls, row_count, collector.get_nulls());
  }
  if (chunk.display_scales) {
    uint32_t scales[kRowGroupRowCount + kOutputPaddingCount];
    chunk.display_scales->decode_narrow(selection, scales);
    std::copy_n(scales, row_count, collector.get_display_scales());
  }
}

void EncodedColumn::read_group(uint32_t group_index, const RowSelection& selection,
                               ColumnCollector& collector) const {
  ChunkReader chunk(*this, group_index, selection);
  if (has_dictionary()) return read_codes(chunk, selection, collector);
  visit_physical_type(physical_type_,
                      [&]<typename T>() { read_values<T>(chunk, selection, collector); });
}

Vector EncodedColumn::read_rows(std::span<const uint32_t> positions) const {
  if (!positions.empty() && positions.back() >= row_count_) {
    throw_corruption(source_->get_name(), fmt::format("position {} exceeds its row count {}",
                                                      positions.back(), row_count_));
  }
  ColumnCollector collector(type_id_, positions.size());
  RowSelection selection;
  while (!positions.empty()) {
    const uint32_t group_index = positions.front() / kRowGroupRowCount;
    // A selection cannot hold a position twice, so a repetition starts the next one.
    size_t count = 1;
    while (count < positions.size() && positions[count] > positions[count - 1] &&
           positions[count] / kRowGroupRowCount == group_index) {
      ++count;
    }
    selection.select_positions(positions.first(count));
    read_group(group_index, selection, collector);
    positions = positions.subspan(count);
  }
  return collector.finish();
}

Vector EncodedColumn::read_all_rows() const {
  load_groups(0, get_row_group_count(row_count_));
  ColumnCollector collector(type_id_, row_count_);
  RowSelection selection;
  for (uint32_t group_index = 0; group_index < get_row_group_count(row_count_); ++group_index) {
    selection.select_all(get_group_row_count(group_index));
    read_group(group_index, selection, collector);
  }
  return collector.finish();
}

ByteRange EncodedColumn::get_group_range(uint32_t begin_group, uint32_t end_group) const {
  const uint64_t offset = chunks_[begin_group].range.offset;
  const ByteRange last_range = chunks_[end_group - 1].range;
  return {offset, last_range.offset + last_range.byte_count - offset};
}

void EncodedColumn::prefetch_group(uint32_t group_index) const {
  if (!is_group_in_memory(group_index)) source_->prefetch_range(chunks_[group_index].range);
}

void EncodedColumn::load_groups(uint32_t begin_group, uint32_t end_group) const {
  for (uint32_t group = begin_group; group < end_group; ++group) {
    if (chunks_[group].is_loaded) continue;
    source_->run_verification([&] { load_extent(group, end_group); });
    trim_segment_cache();
  }
}

void EncodedColumn::load_extent(uint32_t begin_group, uint32_t end_group) const {
  const MutexLock lock(load_mutex_);
  if (chunks_[begin_group].is_loaded) return;
  uint32_t end = begin_group + 1;
  while (end < end_group && !chunks_[end].is_loaded &&
         get_group_range(begin_group, end + 1).byte_count <= kMaxExtentBytes) {
    ++end;
  }
  const ByteRange range = get_group_range(begin_group, end);
  // A single chunk may have been prefetched into the page cache.
  const SharedBytes extent =
      source_->read_range(range, end > begin_group + 1 && does_segment_cache_replace_page_cache());
  for (uint32_t group = begin_group; group < end; ++group) {
    const Chunk& chunk = chunks_[group];
    const char* data = extent.data.get() + (chunk.range.offset - range.offset);
    if (has_checksums_ && compute_checksum({data, chunk.range.byte_count}) != chunk.checksum) {
      throw_corruption(
          source_->get_name(),
          fmt::format("checksum mismatch in row group {} at offset {}", group, chunk.range.offset));
    }
    if (group == begin_group && !source_->is_in_memory()) {
      charged_object_.charge_bytes(range.byte_count + kSourcePaddingBytes);
    }
    chunk.data = {extent.data, data};
    chunk.is_loaded.store(true, std::memory_order_release);
    if (!source_->is_in_memory()) --missing_group_count_;
  }
}

void EncodedColumn::load_all_chunks() const {
  if (dictionary_column_) dictionary_column_->load_all_chunks();
  if (index_column_) index_column_->load_all_chunks();
  load_groups(0, get_row_group_count(row_count_));
}

}  // namespace mpp
