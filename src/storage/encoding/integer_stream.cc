#include "storage/encoding/integer_stream.h"

#include <algorithm>
#include <ranges>

#include "common/simd.h"

namespace mpp {
namespace {

PackedArray read_packed_array(CompactReader& reader, uint32_t code_count, uint64_t max_code) {
  const uint32_t bit_width = get_bit_width(max_code);
  const std::string_view bytes = reader.read_bytes(get_packed_byte_count(code_count, bit_width));
  return {reinterpret_cast<const uint8_t*>(bytes.data()), bit_width};
}

MPP_VECTORIZED void map_narrow_codes(CodeMapping mapping, std::span<uint32_t> codes) {
  const auto base = static_cast<uint32_t>(mapping.base);
  const auto multiplier = static_cast<uint32_t>(mapping.multiplier);
  const auto max_code = static_cast<uint32_t>(mapping.max_code);
  for (uint32_t& code : codes) code = base + (code < max_code ? code : max_code) * multiplier;
}

template <typename T>
MPP_VECTORIZED void fill_values(T* values, size_t count, int64_t value) {
  for (size_t index = 0; index < count; ++index) values[index] = static_cast<T>(value);
}

MPP_VECTORIZED void map_row_indexes(CodeMapping mapping, std::span<const uint16_t> rows,
                                    int64_t* __restrict values) {
  for (const uint16_t row : rows) *values++ = mapping.get_value(row);
}

}  // namespace

struct IntegerStream::ExpandedCodes {
  alignas(64) uint32_t codes[kRowGroupRowCount + kPackedPaddingBytes / sizeof(uint32_t)];
};

IntegerStream::IntegerStream(CompactReader& reader, uint32_t value_count, IntegerRange bounds)
    : bounds_(bounds),
      mapping_{static_cast<uint64_t>(bounds.min), 1, get_span(bounds)},
      source_name_(reader.get_source_name()) {
  if (bounds.min == bounds.max) return;
  mapping_.multiplier = reader.read_varint();
  reader.require(mapping_.multiplier > 0, "the divisor of an integer stream is 0");
  if (mapping_.multiplier > 1) mapping_.max_code /= mapping_.multiplier;
  encoding_ = static_cast<Encoding>(reader.read_byte());
  reader.require(encoding_ < Encoding::kConstant, "an integer stream has an unknown encoding");
  if (encoding_ == Encoding::kPacked) {
    codes_ = read_packed_array(reader, value_count, mapping_.max_code);
    return;
  }
  if (encoding_ == Encoding::kRunLength) {
    run_count_ = reader.read_count(value_count);
    run_codes_ = read_block_field(reader, run_count_);
    run_ends_ = read_block_field(reader, run_count_);
    reader.require(run_count_ > 0 && run_ends_.get_value(run_count_ - 1) == value_count,
                   "the runs do not cover their row group");
  }
  if (encoding_ == Encoding::kPiecewiseLinear) {
    const uint32_t block_count = get_word_count(value_count);
    intercepts_ = read_block_field(reader, block_count);
    slopes_ = read_block_field(reader, block_count);
    residual_offsets_ = read_block_field(reader, block_count + 1);
    residual_word_count_ = residual_offsets_.get_value(block_count);
    reader.require(residual_word_count_ <= kRowGroupRowCount, "the residuals are too long");
  }
  codes_.data =
      reinterpret_cast<const uint8_t*>(reader.read_bytes(residual_word_count_ * 8).data());
}

IntegerStream::BlockField IntegerStream::read_block_field(CompactReader& reader,
                                                          uint32_t value_count) {
  const IntegerRange bounds = reader.read_range();
  return {static_cast<uint64_t>(bounds.min),
          read_packed_array(reader, value_count, get_span(bounds))};
}

inline LinearBlock IntegerStream::get_block(uint32_t block_index) const {
  if (encoding_ == Encoding::kSequence) return {block_index * uint64_t{64}, 64, codes_};
  // 64 residuals of w bits take w words, so consecutive offsets also give the bit width.
  const uint64_t begin_word = residual_offsets_.get_value(block_index);
  const uint64_t end_word = residual_offsets_.get_value(block_index + 1);
  if (begin_word > end_word || end_word - begin_word > 56 || end_word > residual_word_count_) {
    throw_corruption(source_name_, "the offset of a block is out of range");
  }
  return {intercepts_.get_value(block_index),
          slopes_.get_value(block_index),
          {codes_.data + begin_word * 8, static_cast<uint32_t>(end_word - begin_word)}};
}

inline IntegerRange IntegerStream::get_block_bounds(const LinearBlock& block) const {
  const auto first = static_cast<int64_t>(block.intercept);
  // The product can exceed 64 bits for a short last block, which has no row at the index 63.
  const Int128 rise = Int128{static_cast<int64_t>(block.slope)} * 63 >> 6;
  const auto last = static_cast<int64_t>(block.intercept + static_cast<uint64_t>(rise));
  const uint64_t max_code = std::max(first, last) + block.residuals.get_code_mask();
  const uint64_t min_code = std::max<int64_t>(0, std::min(first, last));
  return {mapping_.get_value(std::min(min_code, max_code)), mapping_.get_value(max_code)};
}

bool IntegerStream::should_expand_blocks(const RowSelection& selection) const {
  // Expanding a block costs about as much as decoding this many of its rows one by one.
  constexpr uint32_t kMinRowsPerBlock = 3;
  return encoding_ == Encoding::kPiecewiseLinear && mapping_.max_code <= UINT32_MAX &&
         !selection.is_sparse(kMinRowsPerBlock);
}

PackedArray IntegerStream::expand_selected_blocks(const RowSelection& selection,
                                                  ExpandedCodes& buffer) const {
  constexpr uint32_t kBlocksPerStep = 16;
  LinearBlock blocks[kBlocksPerStep];
  const uint64_t* words = selection.get_words();
  const uint32_t end_word = selection.get_end_word();
  for (uint32_t word = selection.get_begin_word(); word < end_word;) {
    const uint32_t max_block_count = std::min(kBlocksPerStep, end_word - word);
    uint32_t block_count = 0;
    for (; block_count < max_block_count && words[word + block_count] != 0; ++block_count) {
      blocks[block_count] = get_block(word + block_count);
      if (blocks[block_count].residuals.bit_width > kMaxNarrowBitWidth)
        throw_corruption(source_name_, "the residuals of a block are wider than its codes");
    }
    if (block_count > 0) expand_blocks({blocks, block_count}, buffer.codes + word * 64);
    word += std::max(block_count, 1U);
  }
  return {reinterpret_cast<const uint8_t*>(buffer.codes), 32, kNoNextGroup};
}

PackedArray IntegerStream::get_packed_codes(const RowSelection& selection) const {
  if (!selection.is_clustered()) return codes_;
  if (!selection.is_sparse(4)) {
    const size_t word_byte_count = size_t{8} * codes_.bit_width;
    for (uint32_t word = selection.get_begin_word(); word < selection.get_end_word(); ++word) {
      if (selection.get_words()[word] == 0) continue;
      for (size_t offset = 0; offset < word_byte_count; offset += kCacheLineBytes) {
        __builtin_prefetch(codes_.data + word * word_byte_count + offset);
      }
    }
  }
  return {codes_.data, codes_.bit_width, kNoNextGroup};
}

template <typename Visitor>
void IntegerStream::visit_runs(const RowSelection& selection, Visitor visit) const {
  const uint32_t selection_end = selection.get_end_word() * 64;
  uint32_t begin_row = selection.get_begin_word() * 64;
  for (uint32_t run = 0; run < run_count_ && begin_row < selection_end; ++run) {
    const uint32_t end_row = std::min<uint64_t>(run_ends_.get_value(run), selection_end);
    if (end_row <= begin_row) continue;
    visit(mapping_.get_value(run_codes_.get_value(run)), begin_row, end_row);
    begin_row = end_row;
  }
}

int64_t IntegerStream::get_value(uint32_t index) const {
  if (encoding_ == Encoding::kRunLength) {
    const auto earlier_runs = std::views::iota(0U, run_count_ - 1);
    const auto next_run = std::ranges::partition_point(
        earlier_runs, [&](uint32_t run) { return run_ends_.get_value(run) <= index; });
    return mapping_.get_value(run_codes_.get_value(next_run - earlier_runs.begin()));
  }
  if (encoding_ == Encoding::kConstant) return bounds_.min;
  if (encoding_ == Encoding::kPacked) return mapping_.get_value(codes_.get_code(index));
  const LinearBlock block = get_block(index / 64);
  return mapping_.get_value(block.get_line_value(index % 64) +
                            block.residuals.get_code(index % 64));
}

uint32_t IntegerStream::find_lower_bound(int64_t value, uint32_t value_count) const {
  if (value <= bounds_.min) return 0;
  if (value > bounds_.max) return value_count;
  // The result is in [begin, end]. Interpolation steps come first; bisection bounds the worst case.
  const double density = value_count / static_cast<double>(get_span(bounds_));
  double estimate = static_cast<double>(get_span({bounds_.min, value})) * density;
  uint32_t begin = 0;
  uint32_t end = value_count;
  for (int step = 0; begin < end; ++step) {
    const uint32_t index = step < 12
                               ? static_cast<uint32_t>(std::clamp<double>(estimate, begin, end - 1))
                               : (begin + end) / 2;
    const int64_t found = get_value(index);
    found < value ? begin = index + 1 : end = index;
    estimate = index + (static_cast<double>(value) - static_cast<double>(found)) * density;
  }
  return begin;
}

template <typename T>
void IntegerStream::decode_runs(const RowSelection& selection, T* values) const {
  if (encoding_ == Encoding::kConstant)
    return fill_values(values, selection.get_row_count(), bounds_.min);
  visit_runs(selection, [&](int64_t value, uint32_t begin_row, uint32_t end_row) {
    const uint32_t row_count = selection.count_rows(begin_row, end_row);
    fill_values(values, row_count, value);
    values += row_count;
  });
}

void IntegerStream::decode(const RowSelection& selection, int64_t* values) const {
  if (encoding_ == Encoding::kPacked) {
    return unpack_values(get_packed_codes(selection), mapping_, selection, values);
  }
  if (has_runs()) return decode_runs(selection, values);
  if (encoding_ == Encoding::kSequence) {
    return map_row_indexes(mapping_, selection.get_row_indexes(), values);
  }
  if (should_expand_blocks(selection)) {
    ExpandedCodes buffer;
    return unpack_values(expand_selected_blocks(selection, buffer), mapping_, selection, values);
  }
  for (uint32_t word = selection.get_begin_word(); word < selection.get_end_word(); ++word) {
    const uint64_t mask = selection.get_words()[word];
    if (mask != 0) values += unpack_block(get_block(word), mapping_, mask, values);
  }
}

void IntegerStream::prefetch_rows(const RowSelection& selection) const {
  if (encoding_ != Encoding::kPacked) return;
  for (const uint32_t row : selection.get_row_indexes()) {
    __builtin_prefetch(codes_.data + row * codes_.bit_width / 8, 0, 2);
  }
}

void IntegerStream::decode_narrow(const RowSelection& selection, uint32_t* values) const {
  if (encoding_ == Encoding::kPacked) {
    unpack_codes(get_packed_codes(selection), selection, values);
    return map_narrow_codes(mapping_, {values, selection.get_row_count()});
  }
  if (has_runs()) return decode_runs(selection, values);
  if (should_expand_blocks(selection)) {
    ExpandedCodes buffer;
    unpack_codes(expand_selected_blocks(selection, buffer), selection, values);
    return map_narrow_codes(mapping_, {values, selection.get_row_count()});
  }
  int64_t wide_values[kRowGroupRowCount + kOutputPaddingCount];
  decode(selection, wide_values);
  std::copy_n(wide_values, selection.get_row_count(), values);
}

// Translates the predicate to codes, so that the values are not decoded.
bool IntegerStream::try_filter_packed(const IntegerPredicate& predicate,
                                      RowSelection& selection) const {
  const uint64_t divisor = mapping_.multiplier;
  const bool is_bitmap = predicate.get_kind() == IntegerPredicate::Kind::kBitmap && divisor == 1;
  if (!is_bitmap && predicate.get_kind() != IntegerPredicate::Kind::kRange) return false;
  const bool is_packed = encoding_ == Encoding::kPacked && codes_.bit_width <= kMaxNarrowBitWidth;
  if (!is_packed && !should_expand_blocks(selection)) return false;
  ExpandedCodes buffer;
  const PackedArray codes =
      is_packed ? get_packed_codes(selection) : expand_selected_blocks(selection, buffer);
  const IntegerRange accepted = predicate.get_bounds();
  const int64_t min_value = std::max(accepted.min, bounds_.min);
  const uint64_t min_distance = get_span({bounds_.min, min_value});
  const uint64_t min_code = min_distance / divisor + (min_distance % divisor != 0);
  const uint64_t max_code = get_span({bounds_.min, std::min(accepted.max, bounds_.max)}) / divisor;
  if (min_code > max_code) {
    selection.clear();
  } else if (is_bitmap) {
    filter_code_bitmap(codes, min_code, max_code, predicate.get_bitmap(),
                       get_span({accepted.min, min_value}), selection);
  } else {
    filter_code_range(codes, min_code, max_code, selection);
  }
  return true;
}

void IntegerStream::filter_blocks(const IntegerPredicate& predicate,
                                  RowSelection& selection) const {
  // A dense set decides few blocks, and testing their bounds then only adds to the decoding.
  int remaining_miss_count =
      predicate.get_kind() == IntegerPredicate::Kind::kRange ? kRowGroupWordCount : 8;
  const uint32_t begin_word = selection.get_begin_word();
  const uint32_t end_word = selection.get_end_word();
  uint64_t accepted_words[kRowGroupWordCount] = {};
  bool has_accepted_words = false;
  bool has_decided_words = false;
  uint64_t* words = selection.get_mutable_words();
  for (uint32_t word = begin_word; word < end_word; ++word) {
    if (words[word] == 0) continue;
    const Match match = predicate.match_range(get_block_bounds(get_block(word)));
    if (match == Match::kSome) {
      if (--remaining_miss_count == 0) break;
      continue;
    }
    if (match == Match::kAll) accepted_words[word] = words[word];
    has_accepted_words |= match == Match::kAll;
    has_decided_words = true;
    words[word] = 0;
    ++remaining_miss_count;
  }
  if (has_decided_words) selection.finish_range_update();
  if (!selection.is_empty()) filter_rows(predicate, selection);
  if (has_accepted_words) selection.add_words(accepted_words, begin_word, end_word);
}

void IntegerStream::filter_runs(const IntegerPredicate& predicate, RowSelection& selection) const {
  visit_runs(selection, [&](int64_t value, uint32_t begin_row, uint32_t end_row) {
    uint8_t is_member = 0;
    predicate.test_values({&value, 1}, &is_member);
    if (is_member == 0) selection.remove_rows(begin_row, end_row);
  });
  selection.finish_range_update();
}

void IntegerStream::filter_rows(const IntegerPredicate& predicate, RowSelection& selection) const {
  if (try_filter_packed(predicate, selection)) return;
  int64_t values[kRowGroupRowCount + kOutputPaddingCount];
  uint8_t flags[kRowGroupRowCount + 64];
  decode(selection, values);
  predicate.test_values({values, selection.get_row_count()}, flags);
  selection.retain_flags(flags);
}

void IntegerStream::filter(const IntegerPredicate& predicate, RowSelection& selection) const {
  if (const std::optional<IntegerPredicate> simpler = predicate.simplify_within(bounds_)) {
    return filter(*simpler, selection);
  }
  const Match match = predicate.match_range(bounds_);
  if (match == Match::kNone) return selection.clear();
  if (match == Match::kAll) return;
  if (encoding_ == Encoding::kRunLength) return filter_runs(predicate, selection);
  const bool has_blocks =
      encoding_ == Encoding::kSequence || encoding_ == Encoding::kPiecewiseLinear;
  has_blocks ? filter_blocks(predicate, selection) : filter_rows(predicate, selection);
}

}  // namespace mpp
