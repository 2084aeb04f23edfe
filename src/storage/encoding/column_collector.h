#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/string_arena.h"
#include "common/vector.h"

namespace mpp {

// Assembles one vector from rows of any number of row groups and segments. Decoders write straight
// into its arrays. The result is a dictionary vector if all rows share one dictionary.
class ColumnCollector {
 public:
  // `capacity` limits the rows between calls of finish().
  ColumnCollector(TypeId type_id, uint32_t capacity) : type_id_(type_id), capacity_(capacity) {}

  // Adds `row_count` rows, and returns the address of their uninitialized values. The four methods
  // after it apply to those rows.
  void* append_rows(PhysicalType physical_type, uint8_t scale, uint32_t row_count);
  uint8_t* get_nulls();
  uint8_t* get_display_scales();
  // Required for kInt64 rows.
  void add_range(IntegerRange range);
  // Keeps `source` alive for the strings that refer to it, and returns memory for other strings.
  StringArena& retain_strings(const std::shared_ptr<const void>& source);

  void append_codes(const std::shared_ptr<const Vector>& dictionary,
                    std::span<const uint32_t> codes);
  void append_vector(const Vector& vector);

  Vector finish();

 private:
  struct StringOwner {
    StringArena arena;
    std::vector<std::shared_ptr<const void>> sources;
  };

  void finish_piece();

  TypeId type_id_;
  uint32_t capacity_;
  // A change of the numeric representation starts a new piece; finish() unifies them.
  std::vector<Vector> finished_pieces_;
  Vector piece_;
  uint32_t first_new_row_ = 0;
  std::shared_ptr<StringOwner> string_owner_;
};

}  // namespace mpp
