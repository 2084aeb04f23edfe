#include "execution/aggregate/string_interner.h"

#include <absl/hash/hash.h>

#include <bit>

#include "execution/expression/vector_operations.h"

namespace mpp {
namespace {

constexpr uint32_t kPrefetchDistance = 16;

}  // namespace

void StringInterner::reserve_entries(size_t id_count) {
  if (2 * id_count <= entries_.size()) return;
  PooledVector<Entry> entries(std::bit_ceil(2 * id_count));
  const size_t mask = entries.size() - 1;
  for (const Entry entry : entries_) {
    if (entry.id == kNoId) continue;
    size_t slot = entry.hash & mask;
    while (entries[slot].id != kNoId) slot = (slot + 1) & mask;
    entries[slot] = entry;
  }
  entries_ = std::move(entries);
}

uint32_t StringInterner::find_or_add_string(std::string_view text, uint32_t hash) {
  const size_t mask = entries_.size() - 1;
  for (size_t slot = hash & mask;; slot = (slot + 1) & mask) {
    Entry& entry = entries_[slot];
    if (entry.id == kNoId) {
      entry = {hash, get_id_count()};
      strings_.push_back(arena_->copy_string(text));
      return entry.id;
    }
    if (entry.hash == hash && strings_[entry.id] == text) return entry.id;
  }
}

void StringInterner::intern_strings(const Vector& strings, uint32_t* ids) {
  const uint32_t row_count = strings.row_count;
  const auto* values = strings.get_values<std::string_view>();
  reserve_entries(strings_.size() + row_count);
  // `ids` holds the hashes of the rows that are not yet processed.
  for (uint32_t row = 0; row < row_count; ++row) ids[row] = absl::HashOf(values[row]);
  const size_t mask = entries_.size() - 1;
  for (uint32_t row = 0; row < row_count; ++row) {
    if (row + 3 * kPrefetchDistance < row_count) {
      // A lookup is a chain of three dependent loads: the entry, the view and the bytes.
      __builtin_prefetch(&entries_[ids[row + 3 * kPrefetchDistance] & mask]);
      const uint32_t far_id = entries_[ids[row + 2 * kPrefetchDistance] & mask].id;
      if (far_id != kNoId) __builtin_prefetch(&strings_[far_id]);
      const uint32_t near_id = entries_[ids[row + kPrefetchDistance] & mask].id;
      if (near_id != kNoId) __builtin_prefetch(strings_[near_id].data());
    }
    if (!strings.nulls || strings.nulls[row] == 0) {
      ids[row] = find_or_add_string(values[row], ids[row]);
      continue;
    }
    if (null_id_ == kNoId) {
      null_id_ = get_id_count();
      strings_.emplace_back("");
    }
    ids[row] = null_id_;
  }
}

Vector StringInterner::get_strings(TypeId type_id, std::span<const int64_t> ids) const {
  Vector result = generate_vector<std::string_view>(
      type_id, ids.size(),
      [ids, strings = strings_.data()](size_t row) { return strings[ids[row]]; });
  if (null_id_ != kNoId) {
    result.nulls = make_mask(ids.size(),
                             [ids, null_id = null_id_](size_t row) { return ids[row] == null_id; });
  }
  result.string_owner = arena_;
  return result;
}

size_t StringInterner::get_byte_count() const {
  return entries_.size() * sizeof(Entry) + strings_.capacity() * sizeof(std::string_view) +
         arena_->get_byte_count();
}

}  // namespace mpp
