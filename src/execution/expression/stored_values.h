#pragma once

// Readers of PostgreSQL's on-disk formats on a little-endian machine. A kOpaque value lacks its
// 4-byte varlena header and may be unaligned. PostgreSQL has validated its content.

#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/vector_builder.h"

namespace mpp {

template <typename T>
T load_unaligned(const char* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

// Returns the content of the uncompressed varlena at `bytes`, whose header has 1 or 4 bytes.
inline std::string_view get_varlena_content(const char* bytes) {
  const auto first_byte = static_cast<uint8_t>(*bytes);
  if ((first_byte & 1) != 0) return {bytes + 1, bytes + (first_byte >> 1)};
  return {bytes + 4, bytes + (load_unaligned<uint32_t>(bytes) >> 2)};
}

// Appends PostgreSQL's output format of the numeric with this varlena content.
void append_stored_numeric(std::string_view content, std::string& output);

// Iterates over the elements of an array whose element type is built in and not kOpaque.
class StoredArray {
 public:
  StoredArray(std::string_view content, TypeId element_type_id);

  [[nodiscard]] int32_t get_dimension_count() const { return dimension_count_; }
  // Precondition for both: `index` < get_dimension_count().
  [[nodiscard]] int32_t get_length(int index) const;
  [[nodiscard]] int32_t get_lower_bound(int index) const;
  [[nodiscard]] int64_t get_element_count() const { return element_count_; }

  // Returns the next element's bytes, without a varlena header, or nullopt for NULL.
  // Precondition: an element is left.
  std::optional<std::string_view> read_element();

 private:
  const char* content_;
  int32_t dimension_count_;
  int64_t element_count_ = 0;
  const uint8_t* null_bitmap_ = nullptr;
  // 0 for a varlena.
  size_t element_size_;
  int64_t next_index_ = 0;
  size_t next_offset_;
};

// `element` is a result of StoredArray::read_element() for the builder's type, `type_id`.
void append_stored_element(std::optional<std::string_view> element, TypeId type_id,
                           VectorBuilder& builder);

// Returns the content of a one-dimensional text[]. An element with null data is NULL.
std::string build_text_array(std::span<const std::string_view> elements);

// A jsonb value or a part of one.
struct JsonbValue {
  // The first six are PostgreSQL's entry types.
  enum class Kind : uint8_t { kString, kNumeric, kFalse, kTrue, kNull, kContainer };

  // Unwraps a scalar.
  static JsonbValue parse_document(std::string_view content);

  [[nodiscard]] bool is_object() const;
  [[nodiscard]] bool is_array() const { return kind == Kind::kContainer && !is_object(); }
  // Returns the number of elements or pairs. Precondition for these two: the kind is kContainer.
  [[nodiscard]] uint32_t get_size() const;
  // An object's keys precede its values.
  [[nodiscard]] JsonbValue get_child(uint32_t index) const;
  // Both return nullopt for a value of another kind. A negative index counts from the end.
  [[nodiscard]] std::optional<JsonbValue> find_field(std::string_view key) const;
  [[nodiscard]] std::optional<JsonbValue> find_element(int64_t index) const;

  // Appends the content of a jsonb datum.
  void append_document(std::string& output) const;
  // Appends the text of jsonb_out().
  void append_json(std::string& output) const;

  Kind kind = Kind::kNull;
  // A numeric includes its varlena header.
  std::string_view bytes;
};

// Appends `value` as a jsonb, or for kText as the ->> operator returns it.
void append_jsonb_value(std::optional<JsonbValue> value, TypeId type_id, VectorBuilder& builder);

}  // namespace mpp
