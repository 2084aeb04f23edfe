#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/vector_builder.h"
#include "execution/aggregate/group_index.h"
#include "execution/aggregate/key_encoder.h"

namespace mpp {

// Returns whether `column` is a dictionary of wide values. Such keys repeat, and interning them
// once per dictionary entry leaves a narrow integer per row.
bool has_wide_dictionary(const Vector& column);

// Converts one grouping column to integer key parts, which are equal exactly if the values are
// equal in SQL, and back.
//
// A string is its interned id, and so is a wide value if the first batch has a dictionary. Any
// other fixed-width value is a NULL flag and its 64-bit words.
// A numeric is split into a tag and the two words of its digits: at the scale of the first batch
// if they fit one word there, else without trailing zeros.
class KeyColumn {
 public:
  KeyColumn(TypeId type_id, size_t first_part_index);

  [[nodiscard]] size_t get_part_count() const;
  // Appends get_part_count() parts. They are valid until the next call, while `column` is.
  void encode_keys(const Vector& column, std::vector<KeyPart>& parts);
  // Called with the first row of each group that the batch added.
  void add_groups(const Vector& column, std::span<const uint32_t> first_rows);
  // Returns whether add_groups() keeps anything.
  [[nodiscard]] bool has_representatives() const { return representative_builder_.has_value(); }
  // No batch may be encoded after the first call.
  Vector read_keys(const GroupIndex& index, uint32_t first_group, uint32_t group_count);
  [[nodiscard]] uint32_t get_interned_count() const {
    return encoder_ ? encoder_->get_id_count() : 0;
  }
  [[nodiscard]] size_t get_byte_count() const;

 private:
  void encode_constant(const Vector& column, std::vector<KeyPart>& parts);
  void encode_words(const Vector& column, std::vector<KeyPart>& parts);
  void encode_numerics(const Vector& column, std::vector<KeyPart>& parts);
  template <typename T>
  const T* retain_array(std::shared_ptr<T[]> array);
  const int64_t* retain_values(Vector vector);

  TypeId type_id_;
  size_t first_part_index_;
  bool is_interned_;
  // Keeps the arrays of the current parts alive.
  std::vector<std::shared_ptr<const void>> buffers_;
  // The word of every NULL row: some value of the column, so that the field stays narrow.
  std::optional<int64_t> null_filler_;
  // The scale of the first batch.
  std::optional<int> numeric_scale_;

  // For interned keys, and for numerics that exceed 128 bits.
  std::unique_ptr<KeyEncoder> encoder_;

  // Each group's first value, for types whose equal values can differ, such as 1.0 and 1.00.
  std::optional<VectorBuilder> representative_builder_;
  std::optional<Vector> representatives_;
};

}  // namespace mpp
