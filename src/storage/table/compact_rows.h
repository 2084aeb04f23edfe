#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/string_arena.h"
#include "common/vector.h"

namespace mpp {

// Accumulates rows in about a third of the memory of flat vectors, and returns them one column at a
// time. Integers and string lengths take 1, 2, 4 or 8 bytes, whichever their batch needs.
class CompactRows {
 public:
  explicit CompactRows(std::span<const TypeId> type_ids);

  // The compact form of those columns of a batch that do not depend on earlier batches.
  struct PreparedColumns;

  // Does most of the work of append_batch(), on any thread.
  static std::shared_ptr<const PreparedColumns> prepare_columns(const Batch& batch);
  // Keeps no reference to the batch. `prepared` is null, or has been made from its leading columns.
  void append_batch(const Batch& batch, const PreparedColumns* prepared = nullptr);

  [[nodiscard]] uint32_t get_row_count() const { return row_count_; }
  // Of the rows as flat vectors.
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] std::span<const TypeId> get_type_ids() const { return type_ids_; }
  // The result may keep this object's memory alive. It is flat, except that strings which arrived
  // as dictionaries are a dictionary vector.
  [[nodiscard]] Vector read_column(size_t column_index) const;

 private:
  struct NarrowIntegers {
    int64_t base = 0;
    // In bytes; 0 if all values equal `base`.
    uint32_t width = 0;
    const void* offsets = nullptr;
  };
  // One column of one batch. Its pointers are into arenas_.
  struct Piece {
    uint32_t row_count = 0;
    PhysicalType physical_type = PhysicalType::kInt64;
    uint8_t scale = 0;
    const uint8_t* nulls = nullptr;
    const uint8_t* display_scales = nullptr;
    // The values of kInt64, or the lengths of kString.
    NarrowIntegers integers;
    // The values of the other types.
    const char* bytes = nullptr;
    // If not 0, the fields above describe a dictionary, and the rows are these codes.
    uint32_t code_count = 0;
    NarrowIntegers codes;
    // The dictionary is that of the previous piece.
    bool repeats_dictionary = false;
  };
  // The dictionary that a column's latest batches have in common.
  struct DictionaryUse {
    std::weak_ptr<const Vector> dictionary;
    size_t row_count = 0;
    // Of these rows as flat vectors.
    size_t byte_count = 0;
    bool is_stored = false;
  };
  struct Arenas {
    StringArena own;
    // If set, it replaces `own`, whose many small blocks would fill the pool that queries use.
    std::optional<std::vector<std::unique_ptr<char[]>>> heap_arrays;
    // Those of the appended PreparedColumns.
    std::vector<std::shared_ptr<const Arenas>> adopted;
  };

  char* allocate(size_t byte_count);
  template <typename T>
  const T* copy_array(const T* values, size_t count);
  template <typename T>
  NarrowIntegers narrow_integers(std::span<const T> values, IntegerRange range);
  Piece store_flat_vector(const Vector& flat);
  Piece store_vector(const Vector& vector, size_t column_index);
  static void load_strings(const Piece& piece, std::string_view* strings);
  // Returns the piece's rows, or the entries if it has codes.
  [[nodiscard]] Vector load_values(const Piece& piece, TypeId type_id) const;
  [[nodiscard]] Vector read_strings(std::span<const Piece> pieces, TypeId type_id) const;

  std::vector<TypeId> type_ids_;
  std::vector<std::vector<Piece>> pieces_;
  std::vector<DictionaryUse> dictionary_uses_;
  std::shared_ptr<Arenas> arenas_ = std::make_shared<Arenas>();
  uint32_t row_count_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace mpp
