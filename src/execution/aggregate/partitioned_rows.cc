#include "execution/aggregate/partitioned_rows.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "common/integer_range.h"
#include "execution/aggregate/group_index.h"
#include "execution/containers/batch_buffer.h"
#include "execution/expression/vector_operations.h"

namespace mpp {
namespace {

// With its padding and its reference count, a block then just fits a size class of the pool.
constexpr uint32_t kBlockRowCount = kBatchRowCount - 32;
// The blocks of a large buffer are parts of slabs, which just fit a huge page. Thousands of
// separate blocks would exhaust the pool's arena, after which all threads wait for its locks and
// malloc()'s.
constexpr size_t kSlabWordCount = ((2 << 20) - 1024) / sizeof(uint64_t);
constexpr size_t kMinSlabbedByteCount = 4 << 20;
// The hardware prefetcher does not follow one stream of stores per partition.
constexpr size_t kPrefetchedWordCount = 16;
// A vector and the smallest blocks of its arrays.
constexpr size_t kVectorOverheadBytes = 1024;

// What the rows of one block have in common in one column.
struct ColumnFormat {
  TypeId type_id;
  PhysicalType physical_type;
  uint8_t scale;
  bool has_nulls;
  bool has_display_scales;

  [[nodiscard]] size_t get_field_count() const {
    return (physical_type == PhysicalType::kInt128 ? 2 : 1) + (has_nulls ? 1 : 0) +
           (has_display_scales ? 1 : 0);
  }
  bool operator==(const ColumnFormat&) const = default;
};

// One integer of each row: a 64-bit word of a value, a NULL flag or a display scale.
struct Field {
  IntegerRange range;
  uint32_t word_index = 0;
  uint32_t shift = 0;

  [[nodiscard]] uint32_t get_bit_count() const { return std::bit_width(get_span(range)); }
  [[nodiscard]] bool covers_range(IntegerRange other) const {
    return range.min <= other.min && other.max <= range.max;
  }
};

// Flat or constant kInt64 vectors, one per field.
using FieldValues = absl::InlinedVector<Vector, 8>;

Vector widen_bytes(const uint8_t* bytes, uint8_t absent_value, uint32_t row_count) {
  if (bytes == nullptr) {
    return make_constant_vector(TypeId::kInt64, int64_t{absent_value}, row_count);
  }
  return generate_vector<int64_t>(TypeId::kInt64, row_count,
                                  [=](size_t row) { return bytes[row]; });
}

void append_field_values(const Vector& column, const ColumnFormat& format, FieldValues& fields) {
  const size_t first_index = fields.size();
  const bool is_constant = column.layout == Layout::kConstant;
  const Vector input = flatten_vector(is_constant ? slice_rows(column, 0, 1) : column);
  if (format.physical_type == PhysicalType::kInt128) {
    for (const size_t word_index : {0, 1}) {
      fields.push_back(generate_vector<int64_t>(
          TypeId::kInt64, input.row_count, [=, values = input.get_values<Int128>()](size_t row) {
            return static_cast<int64_t>(values[row] >> (64 * word_index));
          }));
    }
  } else {
    fields.push_back({.layout = input.layout,
                      .row_count = input.row_count,
                      .values = input.values,
                      .range = input.range});
  }
  if (format.has_nulls) fields.push_back(widen_bytes(input.nulls.get(), 0, input.row_count));
  if (format.has_display_scales) {
    fields.push_back(widen_bytes(input.display_scales.get(), input.scale, input.row_count));
  }
  for (size_t index = first_index; is_constant && index < fields.size(); ++index) {
    fields[index].layout = Layout::kConstant;
  }
}

// At least doubles `range` on each side that `values` exceed, which bounds the number of layouts.
IntegerRange widen_range(IntegerRange range, IntegerRange values) {
  const Int128 span = Int128{std::max(range.max, values.max)} - std::min(range.min, values.min);
  if (values.min < range.min) {
    range.min = static_cast<int64_t>(std::max<Int128>(values.min - span / 2, INT64_MIN));
  }
  if (values.max > range.max) {
    range.max = static_cast<int64_t>(std::min<Int128>(values.max + span / 2, INT64_MAX));
  }
  return range;
}

Vector unpack_field(const Field& field, const uint64_t* block_words, uint32_t row_count) {
  const uint32_t bit_count = field.get_bit_count();
  const uint64_t mask = bit_count == 0 ? 0 : ~uint64_t{0} >> (64 - bit_count);
  Vector values = generate_vector<int64_t>(
      TypeId::kInt64, row_count,
      [=, words = block_words + size_t{field.word_index} * kBlockRowCount, shift = field.shift,
       base = static_cast<uint64_t>(field.range.min)](size_t row) {
        return static_cast<int64_t>(base + (words[row] >> shift & mask));
      });
  values.range = field.range;
  return values;
}

}  // namespace

struct PartitionedRows::Layout {
  absl::InlinedVector<ColumnFormat, 8> formats;
  absl::InlinedVector<Field, 8> fields;
  uint32_t word_count = 1;

  [[nodiscard]] size_t get_block_byte_count() const {
    return size_t{word_count} * kBlockRowCount * sizeof(uint64_t);
  }

  // Assigns each field to the first word that has enough unused bits.
  void assign_words() {
    std::vector<uint32_t> used_bit_counts{0};
    for (Field& field : fields) {
      const uint32_t bit_count = field.get_bit_count();
      const auto word = std::ranges::find_if(
          used_bit_counts, [&](uint32_t used_count) { return used_count + bit_count <= 64; });
      field.word_index = word - used_bit_counts.begin();
      if (word == used_bit_counts.end()) used_bit_counts.push_back(0);
      field.shift = bit_count == 0 ? 0 : used_bit_counts[field.word_index];
      used_bit_counts[field.word_index] += bit_count;
    }
    word_count = used_bit_counts.size();
  }

  void pack_word(const FieldValues& values, uint32_t word_index, std::span<uint64_t> output) const {
    uint64_t kept_bits = 0;
    for (size_t index = 0; index < fields.size(); ++index) {
      const Field& field = fields[index];
      if (field.word_index != word_index || field.get_bit_count() == 0) continue;
      visit_values<int64_t>(values[index], [&](auto input) {
        for_each_row(output.size(), [=, base = static_cast<uint64_t>(field.range.min),
                                     shift = field.shift](size_t row) {
          output[row] = (output[row] & kept_bits) | (input[row] - base) << shift;
        });
      });
      kept_bits = ~uint64_t{0};
    }
  }

  [[nodiscard]] Batch unpack_rows(const uint64_t* words, uint32_t row_count) const {
    Batch batch{.row_count = row_count};
    const Field* field = fields.data();
    uint32_t value_count = 0;
    const auto unpack_next = [&] { return unpack_field(*field++, words, value_count); };
    const auto unpack_next_bytes = [&] {
      const Vector values = unpack_next();
      return make_mask(value_count,
                       [input = values.get_values<int64_t>()](size_t row) { return input[row]; });
    };
    for (const ColumnFormat& format : formats) {
      const bool is_constant =
          std::all_of(field, field + format.get_field_count(),
                      [](const Field& part) { return part.get_bit_count() == 0; });
      value_count = is_constant ? 1 : row_count;
      Vector column = unpack_next();
      if (format.physical_type == PhysicalType::kInt128) {
        column = combine_words(format.type_id, column, unpack_next());
      }
      if (format.physical_type != PhysicalType::kInt64) column.range.reset();
      if (is_constant) column.layout = mpp::Layout::kConstant;
      column.row_count = row_count;
      column.type_id = format.type_id;
      column.physical_type = format.physical_type;
      column.scale = format.scale;
      if (format.has_nulls) column.nulls = unpack_next_bytes();
      if (format.has_display_scales) column.display_scales = unpack_next_bytes();
      batch.columns.push_back(std::move(column));
    }
    return batch;
  }
};

std::shared_ptr<uint64_t[]> PartitionedRows::allocate_words(size_t count) {
  if (count > slab_word_count_) {
    if (count > kSlabWordCount / 8 || get_byte_count() < kMinSlabbedByteCount)
      return allocate_array<uint64_t>(count);
    slab_ = allocate_array<uint64_t>(slab_word_count_ = kSlabWordCount);
  }
  std::shared_ptr<uint64_t[]> words = slab_;
  slab_ = {words, words.get() + count};
  slab_word_count_ -= count;
  return words;
}

void PartitionedRows::open_block(uint32_t partition_index) {
  const Block& block = partitions_[partition_index].blocks_.emplace_back(
      layout_, allocate_words(size_t{layout_->word_count} * kBlockRowCount), kBlockRowCount);
  cursors_[partition_index] = block.words.get();
  ends_[partition_index] = block.words.get() + kBlockRowCount;
  partitions_[partition_index].byte_count_ += layout_->get_block_byte_count();
}

void PartitionedRows::close_block(uint32_t partition_index) {
  if (cursors_[partition_index] == nullptr) return;
  partitions_[partition_index].blocks_.back().row_count -=
      ends_[partition_index] - cursors_[partition_index];
  cursors_[partition_index] = ends_[partition_index] = nullptr;
}

void PartitionedRows::reset_layout() {
  for (uint32_t index = 0; index < kPartitionCount; ++index) close_block(index);
  layout_ = nullptr;
}

template <typename Visitor>
[[gnu::noinline]] void PartitionedRows::scatter_first_words(std::span<const uint64_t> words,
                                                            const uint8_t* partition_indexes,
                                                            Visitor visit_target) {
#pragma GCC unroll 4
  for (size_t row = 0; row < words.size(); ++row) {
    const size_t partition_index = partition_indexes[row];
    if (cursors_[partition_index] == ends_[partition_index]) [[unlikely]] {
      open_block(partition_index);
    }
    uint64_t* target = cursors_[partition_index]++;
    __builtin_prefetch(target + kPrefetchedWordCount, 1);
    *target = words[row];
    visit_target(row, target);
  }
}

void PartitionedRows::add_unpacked_rows(const Batch& batch, const uint8_t* partition_indexes) {
  const RowPartitions rows = partition_rows(
      {partition_indexes, partition_indexes + batch.row_count}, kPartitionCount, std::identity());
  for (uint32_t index = 0; index < kPartitionCount; ++index) {
    if (rows.get_rows(index).empty()) continue;
    close_block(index);
    // The copy retains no other strings.
    const Batch selected = select_rows(batch, rows.get_rows(index));
    const auto copy = std::make_shared<const Batch>(BatchDetacher().detach_batch(selected));
    partitions_[index].byte_count_ +=
        copy->get_byte_count() + copy->columns.size() * kVectorOverheadBytes;
    partitions_[index].blocks_.push_back({.row_count = copy->row_count, .unpacked_rows = copy});
  }
}

void PartitionedRows::add_batch(const Batch& batch, const uint8_t* partition_indexes) {
  if (std::ranges::count(batch.columns, PhysicalType::kString, &Vector::physical_type) > 0) {
    return add_unpacked_rows(batch, partition_indexes);
  }
  Layout layout;
  FieldValues values;
  for (const Vector& column : batch.columns) {
    const Vector& source = column.dictionary ? *column.dictionary : column;
    const ColumnFormat old_format =
        layout_ ? layout_->formats[layout.formats.size()] : ColumnFormat{};
    layout.formats.push_back({column.type_id, column.physical_type, column.scale,
                              old_format.has_nulls || source.nulls,
                              old_format.has_display_scales || source.display_scales});
    append_field_values(column, layout.formats.back(), values);
  }
  const bool has_same_formats = layout_ && layout_->formats == layout.formats;
  bool is_covered = has_same_formats;
  for (size_t index = 0; index < values.size(); ++index) {
    Field& field = layout.fields.emplace_back(has_same_formats ? layout_->fields[index] : Field{});
    const std::optional<IntegerRange>& declared = values[index].range;
    if (has_same_formats && field.covers_range(declared.value_or(kFullRange))) continue;
    const IntegerRange bounds = compute_bounds(values[index]);
    is_covered &= field.covers_range(bounds);
    field.range = has_same_formats ? widen_range(field.range, bounds) : bounds;
  }
  if (!is_covered) {
    reset_layout();
    layout.assign_words();
    layout_ = std::make_shared<const Layout>(std::move(layout));
  }

  const uint32_t row_count = batch.row_count;
  const auto word_array = allocate_array<uint64_t>(row_count);
  const uint64_t* words = word_array.get();
  layout_->pack_word(values, 0, {word_array.get(), row_count});
  if (layout_->word_count == 1) {
    return scatter_first_words({words, row_count}, partition_indexes, [](size_t, uint64_t*) {});
  }
  const auto target_array = allocate_array<uint64_t*>(row_count);
  uint64_t** targets = target_array.get();
  scatter_first_words({words, row_count}, partition_indexes,
                      [=](size_t row, uint64_t* target) { targets[row] = target; });
  for (uint32_t word_index = 1; word_index < layout_->word_count; ++word_index) {
    layout_->pack_word(values, word_index, {word_array.get(), row_count});
    const size_t offset = size_t{word_index} * kBlockRowCount;
    for (uint32_t row = 0; row < row_count; ++row) {
      __builtin_prefetch(targets[row] + offset + kPrefetchedWordCount, 1);
      targets[row][offset] = words[row];
    }
  }
}

void PartitionedRows::take_rows(PartitionedRows& other) {
  for (uint32_t index = 0; index < kPartitionCount; ++index) {
    close_block(index);
    Blocks added = other.take_partition(index);
    std::ranges::move(added.blocks_, std::back_inserter(partitions_[index].blocks_));
    partitions_[index].byte_count_ += added.byte_count_;
  }
}

PartitionedRows::Blocks PartitionedRows::take_partition(uint32_t partition_index) {
  close_block(partition_index);
  return std::exchange(partitions_[partition_index], {});
}

bool PartitionedRows::Blocks::take_batch(Batch& batch) {
  if (taken_count_ == blocks_.size()) return false;
  const Block block = std::exchange(blocks_[taken_count_++], {});
  if (block.unpacked_rows) {
    batch = *block.unpacked_rows;
    return true;
  }
  // Prefetching is faster than the loads of the unpacking, which start a new stream in each page.
  for (size_t word = 0; word < block.layout->word_count; ++word) {
    for (size_t row = 0; row < block.row_count; row += kCacheLineBytes / sizeof(uint64_t)) {
      __builtin_prefetch(&block.words[word * kBlockRowCount + row]);
    }
  }
  batch = block.layout->unpack_rows(block.words.get(), block.row_count);
  return true;
}

size_t PartitionedRows::Blocks::get_row_count() const {
  size_t row_count = 0;
  for (const Block& block : blocks_) row_count += block.row_count;
  return row_count;
}

size_t PartitionedRows::get_row_count(uint32_t partition_index) const {
  return partitions_[partition_index].get_row_count() -
         (ends_[partition_index] - cursors_[partition_index]);
}

size_t PartitionedRows::get_byte_count() const {
  size_t byte_count = 0;
  for (const Blocks& partition : partitions_) byte_count += partition.byte_count_;
  return byte_count;
}

}  // namespace mpp
