#include "execution/containers/value_interner.h"

#include "common/memory_pool.h"
#include "common/prefetch.h"
#include "common/string_arena.h"
#include "common/string_equality.h"
#include "common/table_key.h"
#include "execution/containers/id_table.h"
#include "execution/expression/vector_operations.h"

namespace mpp {
namespace {

// Below this many values, they stay in the cache.
constexpr size_t kMinPrefetchedValueCount = 1 << 12;
constexpr uint32_t kPrefetchDistance = 16;

template <typename T>
class TypedInterner final : public ValueInterner {
 public:
  void intern_values(const Vector& input, uint32_t* ids) override {
    const uint32_t row_count = input.row_count;
    if (row_count == 0) return;
    if (!table_.has_capacity(values_.size() + row_count)) {
      table_.rebuild(get_id_count(), row_count, [this](uint32_t id) { return hashes_[id]; });
    }
    const std::shared_ptr<const Key[]> keys = make_keys(input);
    const auto hashes = allocate_array<uint64_t>(row_count);
    for_each_row(row_count, [output = hashes.get(), input_keys = keys.get()](size_t row) {
      output[row] = spread_hash(hash_table_key(input_keys[row]));
    });
    table_.guess_ids(hashes.get(), row_count, ids);
    const std::vector<uint32_t> unresolved_rows = find_unresolved_rows(input, keys.get(), ids);
    const T* values = input.get_values<T>();
    for (const uint32_t row : unresolved_rows) {
      if (input.nulls && input.nulls[row] != 0) {
        if (null_id_ == kNoId) null_id_ = add_value(values[row], keys[row], hashes[row]);
        ids[row] = null_id_;
        continue;
      }
      ids[row] = table_.find_or_insert(hashes[row], get_id_count(), [&](uint32_t id) {
        return has_value(id, values[row], keys[row]) && id != null_id_;
      });
      if (ids[row] == get_id_count()) add_value(values[row], keys[row], hashes[row]);
    }
  }

  void append_values(const Vector& input) override {
    const T* values = input.get_values<T>();
    for (uint32_t row = 0; row < input.row_count; ++row) {
      if constexpr (kIsString) {
        prefetch_string(values[std::min(row + kPrefetchDistance, input.row_count - 1)]);
      }
      if (input.nulls && input.nulls[row] != 0) appended_null_ids_.push_back(get_id_count());
      copy_value(values[row]);
    }
  }

  [[nodiscard]] uint32_t get_id_count() const override { return values_.size(); }

  [[nodiscard]] Vector get_values(TypeId type_id) const override {
    Vector result = generate_vector<T>(type_id, get_id_count(),
                                       [values = values_.data()](size_t id) { return values[id]; });
    if (null_id_ != kNoId || !appended_null_ids_.empty()) {
      result.nulls =
          make_mask(get_id_count(), [null_id = null_id_](size_t id) { return id == null_id; });
      for (const uint32_t id : appended_null_ids_) result.nulls[id] = 1;
    }
    if constexpr (kIsString) result.string_owner = arena_;
    if constexpr (std::is_same_v<T, int64_t>) result.range = compute_bounds(result);
    return result;
  }

  [[nodiscard]] size_t get_byte_count() const override {
    return table_.get_byte_count() + values_.capacity() * sizeof(T) +
           hashes_.capacity() * sizeof(uint64_t) + short_keys_.capacity() * sizeof(Key) +
           arena_->get_byte_count();
  }

 private:
  static constexpr bool kIsString = std::is_same_v<T, std::string_view>;
  using Key = decltype(make_table_key(T{}));
  static constexpr Key kNoShortKey = -1;

  static std::shared_ptr<const Key[]> make_keys(const Vector& input) {
    if constexpr (kIsString) {
      const auto keys = allocate_array<Key>(input.row_count);
      const T* values = input.get_values<T>();
      for (uint32_t row = 0; row < input.row_count; ++row) {
        prefetch_string(values[std::min(row + kPrefetchDistance, input.row_count - 1)]);
        keys[row] = make_table_key(values[row]);
      }
      return keys;
    } else {
      return std::static_pointer_cast<const Key[]>(input.values);
    }
  }

  [[nodiscard]] bool has_value(uint32_t id, T value, Key key) const {
    if (kIsString && has_exact_key(value)) return id < short_keys_.size() && short_keys_[id] == key;
    return are_values_equal(values_[id], value);
  }

  // Returns the rows that are NULL, or whose guess in `ids` is missing or wrong.
  std::vector<uint32_t> find_unresolved_rows(const Vector& input, const Key* keys,
                                             const uint32_t* ids) const {
    std::vector<uint32_t> rows;
    const Mask is_unresolved = make_mask(input.row_count, [=, null_id = null_id_](size_t row) {
      return (ids[row] == kNoId) | (ids[row] == null_id);
    });
    if (input.nulls) {
      for_each_row(input.row_count, [output = is_unresolved.get(), nulls = input.nulls.get()](
                                        size_t row) { output[row] |= nulls[row]; });
    }
    uint8_t* flags = is_unresolved.get();
    collect_set_rows(make_mask(input.row_count, [=](size_t row) { return flags[row] ^ 1; }).get(),
                     input.row_count, rows);
    const T* values = input.get_values<T>();
    const bool is_cached = values_.size() < kMinPrefetchedValueCount;
    for (size_t index = 0; index < rows.size(); ++index) {
      if (!is_cached) {
        const uint32_t far_row = rows[std::min(index + 2 * kPrefetchDistance, rows.size() - 1)];
        const uint32_t near_row = rows[std::min(index + kPrefetchDistance, rows.size() - 1)];
        if (kIsString && has_exact_key(values[far_row])) {
          __builtin_prefetch(short_keys_.data() +
                             std::min<size_t>(ids[far_row], short_keys_.size()));
        } else {
          __builtin_prefetch(&values_[ids[far_row]]);
          if constexpr (kIsString) prefetch_string(values_[ids[near_row]]);
        }
      }
      const uint32_t row = rows[index];
      flags[row] = !has_value(ids[row], values[row], keys[row]);
    }
    collect_set_rows(flags, input.row_count, rows);
    return rows;
  }

  void copy_value(T value) {
    if constexpr (kIsString) value = arena_->copy_string(value);
    values_.push_back(value);
  }

  uint32_t add_value(T value, Key key, uint64_t hash) {
    if (kIsString && has_exact_key(value)) {
      short_keys_.resize(get_id_count(), kNoShortKey);
      short_keys_.push_back(key);
    }
    copy_value(value);
    hashes_.push_back(hash);
    return get_id_count() - 1;
  }

  IdTable table_;
  PooledVector<uint64_t> hashes_;
  PooledVector<T> values_;
  // By id, up to the last string that has an exact key.
  PooledVector<Key> short_keys_;
  uint32_t null_id_ = kNoId;
  std::vector<uint32_t> appended_null_ids_;
  std::shared_ptr<StringArena> arena_ = std::make_shared<StringArena>();
};

}  // namespace

std::unique_ptr<ValueInterner> ValueInterner::create(PhysicalType physical_type) {
  if (physical_type == PhysicalType::kInt64) return std::make_unique<TypedInterner<int64_t>>();
  if (physical_type == PhysicalType::kInt128) return std::make_unique<TypedInterner<Int128>>();
  return std::make_unique<TypedInterner<std::string_view>>();
}

}  // namespace mpp
