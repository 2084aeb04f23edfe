#include "execution/join/key_index.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "common/decimal.h"
#include "common/hash.h"
#include "common/integer_range.h"
#include "common/prefetch.h"
#include "common/simd.h"
#include "common/string_equality.h"
#include "common/table_lookup.h"

namespace mpp {
namespace {

constexpr uint32_t kRowsPerStep = 1 << 16;
// An array is used if it is about as small as the hash table, or is cheap to fill anyway.
constexpr uint64_t kArrayElementsPerRow = 8;
constexpr uint64_t kFreeArrayElements = 1 << 18;
// Keys are ranked if their array would exceed the L1 cache and be mostly empty.
constexpr uint64_t kMinRankedRangeSize = 1 << 13;
constexpr uint64_t kMinRankedRangePerRow = 3;
constexpr uint64_t kMaxRankedRangePerRow = 64;
// Ranking is a single step of a job.
constexpr uint32_t kMaxRankedRowCount = 1 << 20;
constexpr uint32_t kMinPrefetchedRowCount = 1 << 13;

// Returns a job that calls `process(begin, end)` on consecutive parts of [begin, end).
BuildJob make_range_job(uint32_t begin, uint32_t end,
                        std::function<void(uint32_t, uint32_t)> process) {
  return [begin, end, process = std::move(process)]() mutable {
    const uint32_t step_end = begin + std::min(end - begin, kRowsPerStep);
    process(begin, step_end);
    begin = step_end;
    return begin == end;
  };
}

std::optional<int64_t> rescale_numeric(const Vector& flat, uint32_t row_index, int scale) {
  std::optional<Decimal> decimal =
      flat.physical_type == PhysicalType::kString
          ? parse_decimal(trim_fraction(flat.get_values<std::string_view>()[row_index]))
          : get_decimal(flat, row_index);
  if (!decimal) return std::nullopt;
  for (; decimal->scale > scale; --decimal->scale, decimal->unscaled /= 10) {
    if (decimal->unscaled % 10 != 0) return std::nullopt;
  }
  int64_t result = 0;
  const Int128 factor = get_power_of_ten(scale - decimal->scale);
  if (__builtin_mul_overflow(decimal->unscaled, factor, &result)) return std::nullopt;
  return result;
}

// A numeric that is no int64 at `scale` cannot equal one that is, and becomes NULL.
Vector convert_to_integers(Vector flat, int scale) {
  if (flat.physical_type == PhysicalType::kInt64 && flat.scale == scale) return flat;
  Vector result = make_flat_vector(TypeId::kInt64, flat.row_count);
  result.nulls = allocate_array<uint8_t>(flat.row_count);
  for (uint32_t index = 0; index < flat.row_count; ++index) {
    const std::optional<int64_t> value =
        flat.is_null(index) ? std::nullopt : rescale_numeric(flat, index, scale);
    result.get_values<int64_t>()[index] = value.value_or(0);
    result.nulls[index] = !value;
  }
  return result;
}

// Normalized floats are equal exactly if their bits are.
template <typename T>
using KeyBits = std::conditional_t<std::is_same_v<T, double>, int64_t, T>;

bool are_keys_equal(std::span<const Vector> left, uint32_t left_row, std::span<const Vector> right,
                    uint32_t right_row) {
  for (size_t index = 0; index < left.size(); ++index) {
    const bool is_equal = visit_physical_type(left[index].physical_type, [&]<typename T>() {
      return left[index].get_values<KeyBits<T>>()[left_row] ==
             right[index].get_values<KeyBits<T>>()[right_row];
    });
    if (!is_equal) return false;
  }
  return true;
}

// Sets `differs` for each probe row whose value differs from that of its build row, if it has one.
// The loops have no unpredictable branches, so that their cache misses overlap.
template <typename T>
void mark_differences(const T* probe_values, const T* build_values, std::span<const uint32_t> rows,
                      bool is_cached, uint8_t* differs) {
  const auto locate_value = [=](size_t index) {
    return build_values + (rows[index] & -static_cast<uint32_t>(rows[index] != kNoRow));
  };
  if constexpr (std::is_same_v<T, std::string_view>) {
    for (size_t index = 0; !is_cached && index < rows.size(); ++index) {
      prefetch_string(*locate_value(index));
    }
    for (size_t index = 0; index < rows.size(); ++index) {
      differs[index] |= rows[index] != kNoRow &&
                        !are_values_equal(build_values[rows[index]], probe_values[index]);
    }
  } else {
    const size_t last_index = rows.size() - 1;
#pragma GCC unroll 2
    for (size_t index = 0; index < rows.size(); ++index) {
      if (!is_cached) {
        __builtin_prefetch(locate_value(std::min(index + IdTable::kPrefetchDistance, last_index)));
      }
      differs[index] |= (rows[index] != kNoRow) & (*locate_value(index) != probe_values[index]);
    }
  }
}

// Keys outside the array get `limit_value`.
MPP_VECTORIZED void compute_offsets(const int64_t* keys, size_t count, uint64_t min_key,
                                    uint64_t array_size, uint32_t limit_value,
                                    uint32_t* __restrict offsets) {
  for (size_t index = 0; index < count; ++index) {
    const uint64_t offset = static_cast<uint64_t>(keys[index]) - min_key;
    offsets[index] = offset < array_size ? offset : limit_value;
  }
}

MPP_VECTORIZED void clear_null_rows(const uint8_t* nulls, size_t count, uint32_t* __restrict rows) {
  for (size_t index = 0; index < count; ++index) {
    rows[index] = nulls[index] != 0 ? kNoRow : rows[index];
  }
}

}  // namespace

bool run_build_jobs(std::span<const BuildJob> jobs) {
  for (const BuildJob& job : jobs) {
    while (!job()) {
    }
  }
  return !jobs.empty();
}

KeyIndex::KeyIndex(std::vector<Vector> keys, uint32_t row_count,
                   std::shared_ptr<uint8_t[]> is_included, size_t max_task_count)
    : keys_(std::move(keys)),
      row_count_(row_count),
      is_included_(std::move(is_included)),
      max_task_count_(max_task_count) {}

Vector KeyIndex::normalize_key(size_t key_index, const Vector& key) const {
  const int scale = integer_scales_[key_index];
  Vector result = scale >= 0 ? convert_to_integers(flatten_vector(key), scale)
                             : flatten_vector(normalize_keys(key));
  // These types are hashed as they are.
  constexpr TypeId kPlainTypes[] = {TypeId::kInt64, TypeId::kUuid, TypeId::kFloat64, TypeId::kText};
  result.type_id = kPlainTypes[static_cast<size_t>(result.physical_type)];
  return result;
}

void KeyIndex::choose_representation() {
  for (size_t index = 0; index < keys_.size(); ++index) {
    Vector& key = keys_[index];
    const bool is_scaled =
        key.type_id == TypeId::kNumeric && key.physical_type == PhysicalType::kInt64;
    integer_scales_.push_back(is_scaled ? key.scale : -1);
    key = normalize_key(index, key);
    if (!key.nulls) continue;
    const std::shared_ptr<uint8_t[]> is_included = allocate_array<uint8_t>(row_count_);
    for (uint32_t row = 0; row < row_count_; ++row) {
      is_included[row] = is_row_included(row) && key.nulls[row] == 0;
    }
    is_included_ = is_included;
  }
  next_rows_ = allocate_array<uint32_t>(row_count_);
  const bool is_one_integer = keys_.size() == 1 && keys_[0].physical_type == PhysicalType::kInt64;
  const IntegerRange range =
      is_one_integer ? compute_range(keys_[0]).value_or(IntegerRange{}) : IntegerRange{};
  const uint64_t span = get_span(range);
  const bool is_ranked =
      row_count_ <= kMaxRankedRowCount &&
      span >= std::max(kMinRankedRangeSize, kMinRankedRangePerRow * row_count_) &&
      span < kFreeArrayElements + kMaxRankedRangePerRow * row_count_;
  is_array_ =
      keys_.empty() || is_ranked ||
      (is_one_integer &&
       span < std::min<uint64_t>(kFreeArrayElements + kArrayElementsPerRow * row_count_, kNoRow));
  if (is_array_) {
    min_key_ = range.min;
    array_size_ = key_range_size_ = span + 1;
    if (is_ranked) rank_keys();
    array_ = allocate_array<uint32_t>(array_size_ + 1);
    std::fill_n(array_.get(), array_size_ + 1, kNoRow);
  } else {
    hashes_ = allocate_array<uint64_t>(row_count_);
    table_.reset(row_count_);
    deferred_rows_by_partition_.resize(choose_job_count(row_count_));
  }
}

size_t KeyIndex::choose_job_count(size_t row_count) const {
  return std::clamp<size_t>(row_count / kRowsPerStep, 1, std::max<size_t>(max_task_count_, 1));
}

void KeyIndex::rank_keys() {
  KeyRanks& ranks = ranks_.emplace(key_range_size_);
  const int64_t* keys = keys_[0].get_values<int64_t>();
  for (uint32_t row = 0; row < row_count_; ++row) {
    if (is_row_included(row)) ranks.add_offset(keys[row] - min_key_);
  }
  array_size_ = ranks.assign_ranks();
}

std::vector<BuildJob> KeyIndex::get_next_jobs() {
  if (is_deferred_) return {};
  std::vector<BuildJob> jobs;
  const int phase = phase_++;
  const size_t partition_count = deferred_rows_by_partition_.size();
  const auto divide_rows = [&](uint64_t job_count, void (KeyIndex::*process)(uint32_t, uint32_t)) {
    for (uint64_t index = 0; index < job_count; ++index) {
      jobs.push_back(make_range_job(row_count_ * index / job_count,
                                    row_count_ * (index + 1) / job_count,
                                    std::bind_front(process, this)));
    }
  };
  if (phase == 0) {
    jobs.emplace_back([this] {
      choose_representation();
      return true;
    });
  } else if (phase == 1 && keys_.empty()) {
    divide_rows(1, &KeyIndex::link_rows_without_key);
  } else if (phase == 1 && is_array_) {
    // Threads would contend for the elements of a small array.
    const size_t job_count = choose_job_count(std::min<uint64_t>(row_count_, array_size_));
    divide_rows(job_count, job_count > 1 ? &KeyIndex::insert_into_array<true>
                                         : &KeyIndex::insert_into_array<false>);
  } else if (phase == 1) {
    divide_rows(partition_count, &KeyIndex::hash_rows);
  } else if (phase == 2 && !is_array_) {
    for (size_t index = 0; index < partition_count; ++index) {
      jobs.push_back(make_range_job(
          0, row_count_, std::bind_front(&KeyIndex::insert_into_partition, this, index)));
    }
  } else {
    for (std::vector<uint32_t>& rows : std::exchange(deferred_rows_by_partition_, {})) {
      insert_rows(rows, SIZE_MAX, rows);
    }
    release_build_state();
  }
  return jobs;
}

template <bool kIsConcurrent>
void KeyIndex::insert_into_array(uint32_t begin, uint32_t end) {
  const uint32_t count = end - begin;
  const std::shared_ptr<uint32_t[]> index_array = allocate_array<uint32_t>(count);
  uint32_t* indexes = index_array.get();
  const uint32_t missing_index = array_size_;
  compute_array_indexes(keys_[0].get_values<int64_t>() + begin, missing_index, {indexes, count});
  uint32_t* array = array_.get();
  uint32_t* next_rows = next_rows_.get();
  const uint8_t* is_included = is_included_.get();
  bool has_rows = false;
  uint32_t combined_next_rows = kNoRow;
  const auto locate = [=](size_t index) { return array + indexes[index]; };
  visit_with_prefetch(0, count, array_size_ * sizeof(uint32_t), locate, [&](size_t index) {
    const uint32_t row = begin + index;
    if (is_included != nullptr && !is_included[row]) return;
    combined_next_rows &= next_rows[row] =
        kIsConcurrent ? std::atomic_ref(*locate(index)).exchange(row, std::memory_order_relaxed)
                      : std::exchange(*locate(index), row);
    has_rows = true;
  });
  if (has_rows) has_rows_ = true;
  if (combined_next_rows != kNoRow) has_duplicates_ = true;
}

void KeyIndex::link_rows_without_key(uint32_t begin, uint32_t end) {
  uint32_t first_row = array_[0];
  for (uint32_t index = begin; index < end; ++index) {
    // Rows are prepended, and a cross join must emit those of VALUES or a function in their order.
    const uint32_t row = row_count_ - 1 - index;
    if (is_row_included(row)) next_rows_[row] = std::exchange(first_row, row);
  }
  array_[0] = first_row;
  has_rows_ = first_row != kNoRow;
  has_duplicates_ = has_rows_ && next_rows_[first_row] != kNoRow;
}

void KeyIndex::compute_array_indexes(const int64_t* keys, uint32_t missing_index,
                                     std::span<uint32_t> indexes) const {
  compute_offsets(keys, indexes.size(), min_key_, key_range_size_,
                  ranks_ ? key_range_size_ : missing_index, indexes.data());
  if (ranks_) ranks_->replace_by_ranks(indexes, missing_index);
}

void KeyIndex::hash_rows(uint32_t begin, uint32_t end) {
  std::vector<Vector> keys;
  for (const Vector& key : keys_) keys.push_back(slice_rows(key, begin, end - begin));
  hash_for_table(keys, {hashes_.get() + begin, end - begin});
}

void KeyIndex::insert_into_partition(size_t partition_index, uint32_t begin, uint32_t end) {
  const auto get_first_bucket = [&](size_t index) {
    return table_.get_bucket_count() * index / deferred_rows_by_partition_.size();
  };
  const size_t first_bucket = get_first_bucket(partition_index);
  const size_t end_bucket = get_first_bucket(partition_index + 1);
  const std::shared_ptr<uint32_t[]> row_array = allocate_array<uint32_t>(end - begin);
  uint32_t* rows = row_array.get();
  size_t count = 0;
  if (deferred_rows_by_partition_.size() == 1 && !is_included_) {
    std::iota(rows, rows + (count = end - begin), begin);
  } else {
    for (uint32_t row = begin; row < end; ++row) {
      rows[count] = row;
      const size_t offset = table_.get_bucket_index(hashes_[row]) - first_bucket;
      count += (offset < end_bucket - first_bucket) & is_row_included(row) ? 1 : 0;
    }
  }
  insert_rows({rows, count}, end_bucket, deferred_rows_by_partition_[partition_index]);
}

void KeyIndex::insert_rows(std::span<const uint32_t> rows, size_t end_bucket_index,
                           std::vector<uint32_t>& deferred_rows) {
  const uint64_t* hashes = hashes_.get();
  uint32_t* next_rows = next_rows_.get();
  const int64_t* integers = keys_.size() == 1 && keys_[0].physical_type == PhysicalType::kInt64
                                ? keys_[0].get_values<int64_t>()
                                : nullptr;
  bool has_duplicates = false;
  for (size_t index = 0; index < rows.size(); ++index) {
    table_.prefetch_bucket(
        hashes[rows[std::min(index + IdTable::kPrefetchDistance, rows.size() - 1)]]);
    const uint32_t row = rows[index];
    const auto has_key = [&](uint32_t other_row) {
      return integers != nullptr
                 ? integers[other_row] == integers[row]
                 : hashes[other_row] == hashes[row] && are_keys_equal(keys_, row, keys_, other_row);
    };
    const uint32_t first_row = table_.find_or_insert(hashes[row], row, has_key, end_bucket_index);
    if (first_row == row) {
      next_rows[row] = kNoRow;
    } else if (first_row == kNoRow) {
      deferred_rows.push_back(row);
    } else {
      next_rows[row] = std::exchange(next_rows[first_row], row);
      has_duplicates = true;
    }
  }
  if (!rows.empty()) has_rows_ = true;
  if (has_duplicates) has_duplicates_ = true;
}

void KeyIndex::release_build_state() {
  hashes_.reset();
  is_included_.reset();
  if (is_unique()) next_rows_.reset();
  if (is_array_) keys_.clear();
  if (array_ && !integer_scales_.empty() && array_size_ == row_count_) {
    uint32_t offset = 0;
    while (offset < row_count_ && array_[offset] == offset) ++offset;
    if (offset == row_count_) array_.reset();
  }
}

void KeyIndex::find_rows(std::span<const Vector> keys, std::span<uint32_t> rows) const {
  if (is_deferred_) {
    std::call_once(deferred_flag_, [this] {
      deferred_index_ = std::make_unique<KeyIndex>(keys_, row_count_, is_included_, 1);
      while (run_build_jobs(deferred_index_->get_next_jobs())) {
      }
    });
    return deferred_index_->find_rows(keys, rows);
  }
  if (keys.empty()) {
    std::ranges::fill(rows, array_[0]);
    return;
  }
  absl::InlinedVector<Vector, 2> normalized_keys;
  for (size_t index = 0; index < keys.size(); ++index) {
    normalized_keys.push_back(normalize_key(index, keys[index]));
  }
  if (is_array_) {
    const uint32_t* array = array_.get();
    const uint32_t missing_index = array != nullptr ? array_size_ : kNoRow;
    compute_array_indexes(normalized_keys[0].get_values<int64_t>(), missing_index, rows);
    if (array != nullptr) {
      look_up_rows({array, array_size_ + 1}, rows.data(), rows.size(), rows.data());
    }
  } else {
    find_in_hash_table(normalized_keys, rows);
  }
  for (const Vector& key : normalized_keys) {
    if (key.nulls) clear_null_rows(key.nulls.get(), rows.size(), rows.data());
  }
}

void KeyIndex::find_in_hash_table(std::span<const Vector> keys, std::span<uint32_t> rows) const {
  const auto count = static_cast<uint32_t>(rows.size());
  const std::shared_ptr<uint64_t[]> hashes = allocate_array<uint64_t>(count);
  hash_for_table(keys, {hashes.get(), count});
  table_.guess_ids(hashes.get(), count, rows.data());
  if (is_empty()) return;
  const Mask differs = make_mask(count, [](size_t /*row*/) { return 0; });
  for (size_t index = 0; index < keys.size(); ++index) {
    visit_physical_type(keys[index].physical_type, [&]<typename T>() {
      mark_differences(keys[index].get_values<KeyBits<T>>(), keys_[index].get_values<KeyBits<T>>(),
                       rows, row_count_ < kMinPrefetchedRowCount, differs.get());
    });
  }
  std::vector<uint32_t> wrong_indexes;
  collect_set_rows(differs.get(), count, wrong_indexes);
  for (const uint32_t index : wrong_indexes) {
    rows[index] = table_.find(hashes[index], [&, wrong_row = rows[index]](uint32_t row) {
      return row != wrong_row && are_keys_equal(keys, index, keys_, row);
    });
  }
}

size_t KeyIndex::get_byte_count() const {
  size_t byte_count =
      ((array_ ? array_size_ : 0) + (next_rows_ ? row_count_ : 0)) * sizeof(uint32_t);
  byte_count += table_.get_byte_count();
  if (ranks_) byte_count += ranks_->get_byte_count();
  for (const Vector& key : keys_) byte_count += key.get_byte_count();
  return byte_count;
}

}  // namespace mpp
