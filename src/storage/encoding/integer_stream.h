#pragma once

// The encoding of up to kRowGroupRowCount integers, on which all other encodings are built.

#include <span>
#include <string>

#include "storage/encoding/compact_bytes.h"
#include "storage/encoding/integer_predicate.h"
#include "storage/encoding/packed_kernels.h"

namespace mpp {

// Appends `values` without their bounds, which it returns. Precondition: `values` is not empty.
IntegerRange encode_integers(std::span<const int64_t> values, std::string& output);
// The same without the piecewise linear encoding.
IntegerRange encode_packed_integers(std::span<const int64_t> values, std::string& output);
// Appends the bounds and then the values.
void encode_integers_with_bounds(std::span<const int64_t> values, std::string& output);

// A view of encoded integers. Every decoded value lies within the bounds, also for corrupt input.
// Precondition for all methods: the selected rows are below `value_count`.
class IntegerStream {
 public:
  IntegerStream(CompactReader& reader, uint32_t value_count, IntegerRange bounds);
  // Reads the output of encode_integers_with_bounds().
  IntegerStream(CompactReader& reader, uint32_t value_count)
      : IntegerStream(reader, value_count, reader.read_range()) {}

  // See PackedArray::next_group_offset.
  void set_next_group_offset(ptrdiff_t offset) { codes_.next_group_offset = offset; }

  [[nodiscard]] IntegerRange get_bounds() const { return bounds_; }
  [[nodiscard]] int64_t get_value(uint32_t index) const;
  // Returns the index of the first value that is at least `value`, or `value_count`. Takes a few
  // reads if the values are uniform. Precondition: the values are ascending.
  [[nodiscard]] uint32_t find_lower_bound(int64_t value, uint32_t value_count) const;
  // The outputs need kOutputPaddingCount elements of padding.
  void decode(const RowSelection& selection, int64_t* values) const;
  // Precondition: the bounds fit in 32 unsigned bits.
  void decode_narrow(const RowSelection& selection, uint32_t* values) const;
  // Requests the cache lines that decode() will read, if the values are packed.
  void prefetch_rows(const RowSelection& selection) const;
  void filter(const IntegerPredicate& predicate, RowSelection& selection) const;

  // Values are part of the segment format, except kConstant, which the bounds imply.
  enum class Encoding : uint8_t { kPacked, kSequence, kPiecewiseLinear, kRunLength, kConstant };

 private:
  struct ExpandedCodes;
  struct BlockField {
    uint64_t base = 0;
    PackedArray offsets;

    [[nodiscard]] uint64_t get_value(uint32_t index) const {
      return base + offsets.get_code(index);
    }
  };

  static BlockField read_block_field(CompactReader& reader, uint32_t value_count);
  [[nodiscard]] LinearBlock get_block(uint32_t block_index) const;
  [[nodiscard]] IntegerRange get_block_bounds(const LinearBlock& block) const;
  // Whether the stream is piecewise linear, and the packed kernels are faster for `selection`.
  [[nodiscard]] bool should_expand_blocks(const RowSelection& selection) const;
  // Returns an array in `buffer` that has the codes of the words of `selection`.
  PackedArray expand_selected_blocks(const RowSelection& selection, ExpandedCodes& buffer) const;
  // For kPacked. No earlier row group has prefetched the rows of a clustered selection, so this
  // does.
  [[nodiscard]] PackedArray get_packed_codes(const RowSelection& selection) const;
  [[nodiscard]] bool try_filter_packed(const IntegerPredicate& predicate,
                                       RowSelection& selection) const;
  // Calls visit(value, first row, end row) for the runs, clipped to the words of `selection`.
  template <typename Visitor>
  void visit_runs(const RowSelection& selection, Visitor visit) const;
  [[nodiscard]] bool has_runs() const {
    return encoding_ == Encoding::kRunLength || encoding_ == Encoding::kConstant;
  }
  template <typename T>
  void decode_runs(const RowSelection& selection, T* values) const;
  // Decodes only the blocks whose bounds do not decide the predicate.
  void filter_blocks(const IntegerPredicate& predicate, RowSelection& selection) const;
  void filter_runs(const IntegerPredicate& predicate, RowSelection& selection) const;
  void filter_rows(const IntegerPredicate& predicate, RowSelection& selection) const;

  Encoding encoding_ = Encoding::kConstant;
  IntegerRange bounds_;
  CodeMapping mapping_;
  // kPacked: the codes. Otherwise `data` is the start of the residuals.
  PackedArray codes_;
  BlockField intercepts_, slopes_, residual_offsets_;
  uint64_t residual_word_count_ = 0;
  BlockField run_codes_, run_ends_;
  uint32_t run_count_ = 0;
  std::string_view source_name_;
};

}  // namespace mpp
