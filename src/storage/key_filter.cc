#include "storage/key_filter.h"

#include "common/hash.h"
#include "common/vector_builder.h"
#include "storage/encoding/order_key.h"

namespace mpp {
namespace {

constexpr size_t kMaxLookupKeyCount = 256;

// Returns the hash of each row, with the NULLs of `flat`.
Vector hash_rows(const Vector& flat) {
  Vector hashes = make_flat_vector(TypeId::kInt64, flat.row_count);
  hashes.nulls = flat.nulls;
  hash_keys({&flat, 1}, {hashes.get_values<uint64_t>(), flat.row_count});
  return hashes;
}

IntegerRange get_key_bounds(const Vector& flat) {
  if (flat.type_id == TypeId::kNumeric || !has_order_keys(flat.type_id, flat.physical_type)) {
    return kFullRange;
  }
  return visit_physical_type(flat.physical_type, [&]<typename T>() {
    std::vector<T> buffer;
    return compute_order_key_bounds(flat.type_id,
                                    get_non_null_values(flat, 0, flat.row_count, buffer));
  });
}

}  // namespace

std::shared_ptr<const KeyFilter> KeyFilter::create(std::span<const Vector> keys) {
  const TypeId type_id = keys.empty() ? TypeId::kInt64 : keys.front().type_id;
  if (type_id == TypeId::kOpaque) return nullptr;
  auto filter = std::make_shared<KeyFilter>();
  const bool is_hashed =
      type_id == TypeId::kNumeric || get_physical_type(type_id) != PhysicalType::kInt64;
  size_t key_count = 0;
  for (const Vector& vector : keys) key_count += vector.row_count;
  std::vector<int64_t> integers;
  integers.reserve(key_count);
  std::vector<int64_t> buffer;
  for (const Vector& vector : keys) {
    Vector flat = flatten_vector(vector);
    if (is_hashed) {
      filter->order_key_bounds_ = unite_ranges(filter->order_key_bounds_, get_key_bounds(flat));
      flat = hash_rows(flat);
    }
    const std::span<const int64_t> values = get_non_null_values(flat, 0, flat.row_count, buffer);
    integers.insert(integers.end(), values.begin(), values.end());
  }
  if (integers.empty()) return filter;
  filter->predicate_ = IntegerPredicate::from_values(integers);
  filter->is_hashed_ = is_hashed;
  filter->is_exact_ = !is_hashed && filter->predicate_.is_exact();
  if (!is_hashed) filter->order_key_bounds_ = filter->predicate_.get_bounds();
  if (key_count <= kMaxLookupKeyCount) {
    VectorBuilder builder(type_id);
    for (const Vector& vector : keys) builder.append_vector(vector);
    filter->lookup_keys_ = builder.finish();
  }
  return filter;
}

std::shared_ptr<const KeyFilter> KeyFilter::create_range(IntegerRange range) {
  auto filter = std::make_shared<KeyFilter>();
  if (range.min > range.max) return filter;
  filter->predicate_ = IntegerPredicate::from_range(range);
  filter->order_key_bounds_ = range;
  return filter;
}

void KeyFilter::select(const Vector& values, std::vector<uint32_t>& row_indexes) const {
  row_indexes.clear();
  if (predicate_.get_kind() == IntegerPredicate::Kind::kEmpty) return;
  Vector flat = flatten_vector(values);
  if (is_hashed_) flat = hash_rows(flat);
  const std::shared_ptr<uint8_t[]> flags = allocate_array<uint8_t>(flat.row_count);
  predicate_.test_values({flat.get_values<int64_t>(), flat.row_count}, flags.get());
  row_indexes.resize(flat.row_count);
  const uint8_t* nulls = flat.nulls.get();
  size_t count = 0;
  for (uint32_t row = 0; row < flat.row_count; ++row) {
    row_indexes[count] = row;
    count += flags[row] & (nulls == nullptr || nulls[row] == 0);
  }
  row_indexes.resize(count);
}

}  // namespace mpp
