#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "storage/key_directory.h"
#include "storage/table/row_versions.h"
#include "storage/table/segment_builder.h"

namespace mpp {

// A hash table of the values of one unique key in a request's rows, for finding equal keys in
// segments. Immutable.
class UniqueKeySet {
 public:
  struct Match {
    uint32_t position;
    // The first indexed row with that key.
    uint32_t row_index;
  };

  // key_columns[i] holds the values of key.columns[i]. Throws if the schema lacks a column.
  UniqueKeySet(const TableSchema& schema, const UniqueKey& key, std::vector<Vector> key_columns);

  [[nodiscard]] const std::vector<ColumnSchema>& get_columns() const { return column_schemas_; }
  [[nodiscard]] LookupKeys make_lookup_keys() const { return {key_columns_.front(), keys_.hashes}; }
  [[nodiscard]] size_t get_row_count() const { return keys_.hashes.size(); }
  [[nodiscard]] uint32_t get_key_id() const { return key_id_; }
  [[nodiscard]] std::vector<Value> get_key_values(uint32_t row_index) const;
  // Each row whose key equals that of an earlier row, with the first such row.
  [[nodiscard]] const std::vector<std::pair<uint32_t, uint32_t>>& get_duplicates() const {
    return duplicates_;
  }
  // Returns the rows of `stored` that have an indexed key, in ascending order of position, apart
  // from `skipped_positions`, which may be null. Unless `key_rows` is empty, it has the only keys
  // that `stored` may hold.
  [[nodiscard]] std::vector<Match> find_matches(const StoredSegment& stored,
                                                const PositionSet* skipped_positions,
                                                std::span<const uint32_t> key_rows = {}) const;

  // As above, among the ascending `positions`.
  [[nodiscard]] std::vector<Match> match_positions(const StoredSegment& stored,
                                                   std::span<const uint32_t> positions) const;
  [[nodiscard]] uint32_t get_key_count() const { return key_count_; }

 private:
  // Flat columns whose values are bitwise equal exactly if they are equal in SQL.
  struct NormalizedKeys {
    explicit NormalizedKeys(std::span<const Vector> key_columns);
    [[nodiscard]] bool has_null(uint32_t row) const;

    std::vector<Vector> columns;
    std::vector<uint64_t> hashes;
  };

  // Returns the slot that holds the key, or else the empty one where it belongs.
  [[nodiscard]] size_t find_slot(const NormalizedKeys& keys, uint32_t row) const;
  [[nodiscard]] std::vector<uint32_t> find_candidates(const StoredSegment& stored,
                                                      std::span<const uint32_t> key_rows) const;

  uint32_t key_id_;
  bool are_nulls_distinct_;
  // Of distinct keys that can conflict.
  uint32_t key_count_ = 0;
  std::vector<ColumnSchema> column_schemas_;
  std::vector<Vector> key_columns_;
  NormalizedKeys keys_;
  // Open addressing. A slot has a row index in these bits, and bits of its hash in the others.
  uint32_t row_mask_ = 0;
  std::vector<uint32_t> slots_;
  std::vector<std::pair<uint32_t, uint32_t>> duplicates_;
};

}  // namespace mpp
