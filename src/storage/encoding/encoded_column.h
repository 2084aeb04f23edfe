#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "common/mutex.h"
#include "common/vector.h"
#include "storage/encoding/column_collector.h"
#include "storage/encoding/compact_bytes.h"
#include "storage/encoding/integer_stream.h"
#include "storage/encoding/row_selection.h"
#include "storage/io/segment_cache.h"
#include "storage/io/segment_source.h"

namespace mpp {

// One column of a segment, with one chunk per row group. Thread-safe. The constructor verifies the
// directory; a chunk is verified when it is loaded, and then stays in memory as long as the column.
//
// The stored keys of a column are its dictionary codes if it has a dictionary, else its integers if
// it is kInt64, else the order keys of its values.
class EncodedColumn : public CachedObject {
 public:
  // The memory of a nested column is charged to its `parent`.
  EncodedColumn(std::shared_ptr<const SegmentSource> source, ByteRange range, TypeId type_id,
                uint32_t row_count, bool has_checksums, const CachedObject* parent = nullptr);

  // Copies the directory, but none of the loaded chunks.
  EncodedColumn(const EncodedColumn& other, const CachedObject* parent);

  // Keeps the directory, with which a scan can prune the column and ask a loader for its chunks.
  [[nodiscard]] std::shared_ptr<const CachedObject> make_reduced_copy() const override;

  [[nodiscard]] TypeId get_type_id() const { return type_id_; }
  [[nodiscard]] PhysicalType get_physical_type() const { return physical_type_; }
  [[nodiscard]] uint8_t get_scale() const { return scale_; }
  [[nodiscard]] uint32_t get_row_count() const { return row_count_; }
  [[nodiscard]] uint32_t get_group_row_count(uint32_t group_index) const {
    return std::min(kRowGroupRowCount, row_count_ - group_index * kRowGroupRowCount);
  }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
  // Returns the bounds of the stored keys.
  [[nodiscard]] IntegerRange get_bounds() const { return summary_.bounds; }
  [[nodiscard]] bool has_dictionary() const { return dictionary_column_ != nullptr; }
  // Precondition for these two: has_dictionary().
  [[nodiscard]] uint32_t get_entry_count() const { return dictionary_column_->row_count_; }
  // Ends with a NULL entry if the column has NULLs.
  [[nodiscard]] const std::shared_ptr<const Vector>& get_dictionary() const;
  // Returns null if the column has no key index; see KeyIndexLayout.
  [[nodiscard]] const EncodedColumn* get_index() const { return index_column_.get(); }

  // Compare the bounds of the stored keys, in the column or in a row group, with `predicate`.
  [[nodiscard]] Match match_column(const IntegerPredicate& predicate, bool accepts_null) const;
  [[nodiscard]] Match match_group(uint32_t group_index, const IntegerPredicate& predicate,
                                  bool accepts_null) const;
  // Precondition: the stored keys are codes or integers.
  void filter_group(uint32_t group_index, const IntegerPredicate& predicate, bool accepts_null,
                    RowSelection& selection) const;
  // Removes the NULL rows, and other rows that equal none of `keys` if that needs no decoding.
  // Precondition: the column is kString and has no dictionary.
  void remove_unequal_rows(uint32_t group_index, std::span<const std::string_view> keys,
                           RowSelection& selection) const;
  // Precondition: `selection` is not empty.
  void read_group(uint32_t group_index, const RowSelection& selection,
                  ColumnCollector& collector) const;

  // Returns the stored keys of a row group. Precondition: they are codes or integers.
  [[nodiscard]] IntegerStream open_integers(uint32_t group_index) const;
  [[nodiscard]] IntegerRange get_group_bounds(uint32_t group_index) const {
    return chunks_[group_index].summary.bounds;
  }
  [[nodiscard]] uint32_t get_group_null_count(uint32_t group_index) const {
    return chunks_[group_index].summary.null_count;
  }

  // Precondition: `positions` is ascending.
  [[nodiscard]] Vector read_rows(std::span<const uint32_t> positions) const;
  [[nodiscard]] Vector read_all_rows() const;

  // Reading a chunk that is not in memory loads it, with one request.
  [[nodiscard]] bool are_all_groups_in_memory() const { return missing_group_count_ == 0; }
  [[nodiscard]] bool is_group_in_memory(uint32_t group_index) const {
    return are_all_groups_in_memory() || chunks_[group_index].is_loaded;
  }
  // Makes the kernel start reading the chunk, unless it is in memory.
  void prefetch_group(uint32_t group_index) const;
  // Loads the missing chunks of row groups [begin_group, end_group) with few requests.
  void load_groups(uint32_t begin_group, uint32_t end_group) const;
  // Includes the chunks of the dictionary and the key index.
  void load_all_chunks() const;

 private:
  struct Summary {
    IntegerRange bounds;
    uint32_t value_count = 0;
    uint32_t null_count = 0;

    [[nodiscard]] Match match(const IntegerPredicate& predicate, bool accepts_null) const;
  };
  struct Chunk {
    Summary summary;
    ByteRange range;
    uint32_t checksum = 0;
    // Once this is set, `data` has the verified bytes and does not change.
    mutable std::atomic<bool> is_loaded = false;
    mutable std::shared_ptr<const char> data;
  };
  class ChunkReader;

  [[nodiscard]] size_t count_reduced_bytes() const;
  // Returns the verified directory, and removes it from `data`.
  [[nodiscard]] SharedBytes read_directory(ByteRange& data) const;
  void read_chunk_entries(CompactReader& directory, ByteRange data, bool has_bounds);
  // Loads consecutive missing chunks from `begin_group` on with one request.
  void load_extent(uint32_t begin_group, uint32_t end_group) const;
  // Returns a flat vector that owns its strings, with a NULL appended if the column has NULLs.
  [[nodiscard]] Vector copy_entries(const Vector& entries) const;
  // Returns the entries at `codes` without decoding the others, and modifies `codes`.
  [[nodiscard]] Vector read_entries(std::span<uint32_t> codes) const;
  [[nodiscard]] ByteRange get_group_range(uint32_t begin_group, uint32_t end_group) const;
  // Returns the bytes of the chunk, or null if it does not exist or is not loaded.
  const char* prefetch_chunk_header(uint32_t group_index) const;
  void read_codes(ChunkReader& chunk, const RowSelection& selection,
                  ColumnCollector& collector) const;
  template <typename T>
  void read_values(ChunkReader& chunk, const RowSelection& selection,
                   ColumnCollector& collector) const;

  std::shared_ptr<const SegmentSource> source_;
  const CachedObject& charged_object_;
  uint64_t byte_count_;
  TypeId type_id_;
  PhysicalType physical_type_ = PhysicalType::kInt64;
  uint8_t scale_ = 0;
  bool has_display_scales_ = false;
  bool has_checksums_;
  uint32_t row_count_;
  Summary summary_;
  std::unique_ptr<Chunk[]> chunks_;
  mutable std::atomic<uint32_t> missing_group_count_ = 0;
  // The memory of this column without its loaded extents and nested columns.
  size_t own_byte_count_;
  // Held while chunks are loaded, so that concurrent readers load each once.
  mutable Mutex load_mutex_;
  std::unique_ptr<EncodedColumn> dictionary_column_;
  std::unique_ptr<EncodedColumn> index_column_;
  // Once this is set, under `load_mutex_`, `dictionary_` does not change.
  mutable std::atomic<bool> is_dictionary_decoded_ = false;
  mutable std::shared_ptr<const Vector> dictionary_;
  // The rows that read_entries() has served.
  mutable std::atomic<uint32_t> direct_row_count_ = 0;
};

}  // namespace mpp
