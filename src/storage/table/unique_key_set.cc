#include "storage/table/unique_key_set.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "common/hash.h"
#include "storage/segment_lookup.h"

namespace mpp {
namespace {

constexpr uint32_t kEmptySlot = UINT32_MAX;
// The hash bits that a slot stores lie between those that select the slot and those that select the
// shard. Both of those are nearly constant among the keys that are compared.
constexpr int kTagShift = 16;
constexpr uint32_t kPrefetchDistance = 16;

bool are_values_equal(const Vector& left, uint32_t left_row, const Vector& right,
                      uint32_t right_row) {
  const bool is_left_null = left.nulls && left.nulls[left_row] != 0;
  const bool is_right_null = right.nulls && right.nulls[right_row] != 0;
  if (is_left_null || is_right_null) return is_left_null == is_right_null;
  return visit_physical_type(left.physical_type, [&]<typename T>() {
    const T& left_value = left.get_values<T>()[left_row];
    const T& right_value = right.get_values<T>()[right_row];
    if constexpr (std::is_same_v<T, double>) {
      return std::bit_cast<uint64_t>(left_value) == std::bit_cast<uint64_t>(right_value);
    } else {
      return left_value == right_value;
    }
  });
}

}  // namespace

UniqueKeySet::NormalizedKeys::NormalizedKeys(std::span<const Vector> key_columns)
    : hashes(key_columns.empty() ? 0 : key_columns.front().row_count) {
  hash_keys(key_columns, hashes);
  for (const Vector& column : key_columns)
    columns.push_back(flatten_vector(normalize_keys(column)));
}

bool UniqueKeySet::NormalizedKeys::has_null(uint32_t row) const {
  return std::ranges::any_of(
      columns, [&](const Vector& column) { return column.nulls && column.nulls[row] != 0; });
}

UniqueKeySet::UniqueKeySet(const TableSchema& schema, const UniqueKey& key,
                           std::vector<Vector> key_columns)
    : key_id_(key.key_id),
      are_nulls_distinct_(key.are_nulls_distinct),
      key_columns_(std::move(key_columns)),
      keys_(key_columns_) {
  for (size_t index = 0; index < key.columns.size(); ++index) {
    const auto column =
        std::ranges::find(schema.columns, key.columns[index], &ColumnSchema::column_number);
    if (column == schema.columns.end() || key_columns_.size() != key.columns.size() ||
        column->type.id != key_columns_[index].type_id) {
      throw_error(sqlstate::kProtocolViolation,
                  "column {} of unique key {} does not match the rows", key.columns[index],
                  key.key_id);
    }
    column_schemas_.push_back(*column);
    Vector& values = key_columns_[index] = flatten_vector(key_columns_[index]);
    if (values.physical_type == PhysicalType::kInt64 && !values.nulls) {
      values.range = compute_range(values);
    }
  }
  const auto row_count = static_cast<uint32_t>(keys_.hashes.size());
  row_mask_ = static_cast<uint32_t>(std::bit_ceil(size_t{row_count} + 1) - 1);
  slots_.assign(std::bit_ceil(size_t{2} * row_count + 1), kEmptySlot);
  for (uint32_t row = 0; row < row_count; ++row) {
    if (row + kPrefetchDistance < row_count) {
      __builtin_prefetch(&slots_[keys_.hashes[row + kPrefetchDistance] & (slots_.size() - 1)]);
    }
    if (are_nulls_distinct_ && keys_.has_null(row)) continue;
    uint32_t& slot = slots_[find_slot(keys_, row)];
    if (slot == kEmptySlot) {
      slot = row | (keys_.hashes[row] >> kTagShift & ~row_mask_);
      ++key_count_;
    } else {
      duplicates_.emplace_back(row, slot & row_mask_);
    }
  }
}

std::vector<Value> UniqueKeySet::get_key_values(uint32_t row_index) const {
  std::vector<Value> values;
  for (const Vector& column : key_columns_) values.push_back(column.get_value(row_index));
  return values;
}

size_t UniqueKeySet::find_slot(const NormalizedKeys& keys, uint32_t row) const {
  const size_t mask = slots_.size() - 1;
  for (size_t slot = keys.hashes[row] & mask;; slot = (slot + 1) & mask) {
    if (slots_[slot] == kEmptySlot) return slot;
    if (((slots_[slot] ^ keys.hashes[row] >> kTagShift) & ~row_mask_) != 0) continue;
    const uint32_t indexed_row = slots_[slot] & row_mask_;
    bool is_equal = keys_.hashes[indexed_row] == keys.hashes[row];
    for (size_t column = 0; is_equal && column < keys.columns.size(); ++column) {
      is_equal = are_values_equal(keys_.columns[column], indexed_row, keys.columns[column], row);
    }
    if (is_equal) return slot;
  }
}

std::vector<uint32_t> UniqueKeySet::find_candidates(const StoredSegment& stored,
                                                    std::span<const uint32_t> key_rows) const {
  const auto indexed = std::ranges::find_first_of(column_schemas_, stored.metadata.lookup_columns,
                                                  {}, &ColumnSchema::column_number);
  const size_t index = indexed == column_schemas_.end() ? 0 : indexed - column_schemas_.begin();
  const Vector values =
      key_rows.empty() ? key_columns_[index] : select_rows(key_columns_[index], key_rows);
  // find_rows never matches NULL, and its cost grows with the number of keys.
  if ((!are_nulls_distinct_ && values.nulls) || values.row_count / 16 > stored.metadata.row_count) {
    std::vector<uint32_t> positions(stored.metadata.row_count);
    std::iota(positions.begin(), positions.end(), 0);
    return positions;
  }
  const auto column = stored.segment->find_column(column_schemas_[index]);
  return column != nullptr && column->get_index() != nullptr
             ? find_candidate_positions(*column, values)
             : stored.segment->find_rows(column_schemas_[index], values);
}

std::vector<UniqueKeySet::Match> UniqueKeySet::find_matches(
    const StoredSegment& stored, const PositionSet* skipped_positions,
    std::span<const uint32_t> key_rows) const {
  std::vector<uint32_t> positions = find_candidates(stored, key_rows);
  if (skipped_positions != nullptr) {
    roaring::BulkContext context;
    std::erase_if(positions, [&](uint32_t position) {
      return skipped_positions->containsBulk(context, position);
    });
  }
  return match_positions(stored, positions);
}

std::vector<UniqueKeySet::Match> UniqueKeySet::match_positions(
    const StoredSegment& stored, std::span<const uint32_t> positions) const {
  std::vector<Match> matches;
  if (positions.empty()) return matches;
  std::vector<Vector> columns;
  for (const ColumnSchema& column : column_schemas_) {
    columns.push_back(stored.segment->read_rows(column, positions));
  }
  const NormalizedKeys candidates(columns);
  for (uint32_t row = 0; row < positions.size(); ++row) {
    const uint32_t slot = slots_[find_slot(candidates, row)];
    if (slot != kEmptySlot) matches.push_back({positions[row], slot & row_mask_});
  }
  return matches;
}

}  // namespace mpp
