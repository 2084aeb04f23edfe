#include "execution/aggregate/string_interner.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/prefetch.h"
#include "execution/expression/vector_operations.h"

namespace mpp {
namespace {

// Below this many strings, their views and bytes stay in the cache.
constexpr size_t kMinPrefetchedStringCount = 1 << 13;
constexpr uint32_t kPrefetchDistance = 16;

}  // namespace

uint32_t StringInterner::add_string(std::string_view text, uint64_t hash) {
  strings_.push_back(arena_->copy_string(text));
  hashes_.push_back(hash);
  return get_id_count() - 1;
}

void StringInterner::intern_strings(const Vector& strings, uint32_t* ids) {
  const uint32_t row_count = strings.row_count;
  const auto* values = strings.get_values<std::string_view>();
  if (!table_.has_capacity(strings_.size() + row_count)) {
    table_.rebuild(get_id_count(), row_count, [this](uint32_t id) { return hashes_[id]; });
  }
  const auto hashes = allocate_array<uint64_t>(row_count);
  for (uint32_t row = 0; row < row_count; ++row) {
    prefetch_string(values[std::min(row + kPrefetchDistance, row_count - 1)]);
    hashes[row] = spread_hash(XXH3_64bits(values[row].data(), values[row].size()));
  }
  table_.guess_ids(hashes.get(), row_count, ids);
  if (strings_.size() >= kMinPrefetchedStringCount) {
    for (uint32_t row = 0; row < row_count; ++row) {
      prefetch_string(strings_[std::min(ids[row], get_id_count() - 1)]);
    }
  }
  for (uint32_t row = 0; row < row_count; ++row) {
    const auto has_text = [&](uint32_t id) {
      return strings_[id] == values[row] && id != null_id_;
    };
    if (strings.nulls && strings.nulls[row] != 0) {
      if (null_id_ == kNoId) null_id_ = add_string("", 0);
      ids[row] = null_id_;
    } else if (ids[row] == kNoId || !has_text(ids[row])) {
      ids[row] = table_.find_or_insert(hashes[row], get_id_count(), has_text);
      if (ids[row] == get_id_count()) add_string(values[row], hashes[row]);
    }
  }
}

Vector StringInterner::get_strings(TypeId type_id) const {
  Vector result = generate_vector<std::string_view>(
      type_id, get_id_count(), [strings = strings_.data()](size_t id) { return strings[id]; });
  if (null_id_ != kNoId) {
    result.nulls =
        make_mask(get_id_count(), [null_id = null_id_](size_t id) { return id == null_id; });
  }
  result.string_owner = arena_;
  return result;
}

size_t StringInterner::get_byte_count() const {
  return table_.get_byte_count() +
         strings_.capacity() * (sizeof(std::string_view) + sizeof(uint64_t)) +
         arena_->get_byte_count();
}

}  // namespace mpp
