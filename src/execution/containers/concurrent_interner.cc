#include "execution/containers/concurrent_interner.h"

#include <bit>
#include <utility>

#include "common/error.h"
#include "common/prefetch.h"
#include "common/table_key.h"
#include "execution/containers/batch_buffer.h"
#include "execution/expression/vector_operations.h"

namespace mpp {
namespace {

constexpr uint32_t kMaxIdCount = uint32_t{1} << 31;
constexpr uint32_t kPrefetchDistance = 16;
// A table is visited for this many rows at a time, whose slots are all prefetched first.
constexpr size_t kRowsPerPass = 64;
// Initializing this many entries of a dictionary costs about as much as interning one.
constexpr uint64_t kEntriesPerRow = 64;
constexpr uint32_t kRecentCodeCount = 1024;

// The low bits of the hash select the table.
size_t get_first_slot(uint64_t hash, size_t slot_count) { return hash >> 8 & (slot_count - 1); }

}  // namespace

uint32_t ConcurrentInterner::allocate_id() {
  const uint32_t id = id_count_++;
  if (id >= kMaxIdCount) {
    throw_error(sqlstate::kProgramLimitExceeded, "a key has more than {} distinct values in memory",
                kMaxIdCount);
  }
  return id;
}

uint32_t ConcurrentInterner::get_null_id() {
  const MutexLock lock(mutex_);
  if (!null_id_) null_id_ = allocate_id();
  return *null_id_;
}

// Keeps the table at most 5/8 full.
void ConcurrentInterner::reserve_slots(Shard& shard, size_t added_count) {
  const size_t slot_count = std::bit_ceil((shard.used_count + added_count) * 8 / 5 + 1);
  if (slot_count <= shard.slots.size()) return;
  PooledVector<Slot> slots(slot_count);
  for (const Slot& slot : shard.slots) {
    if (slot.number == 0) continue;
    size_t index = get_first_slot(hash_table_key(slot.key), slot_count);
    while (slots[index].number != 0) index = (index + 1) & (slot_count - 1);
    slots[index] = slot;
  }
  byte_count_ += (slot_count - shard.slots.size()) * sizeof(Slot);
  shard.slots = std::move(slots);
}

void ConcurrentInterner::intern_rows(Shard& shard, const Input& input,
                                     std::span<const uint32_t> rows) {
  reserve_slots(shard, rows.size());
  Slot* const slots = shard.slots.data();
  const size_t slot_count = shard.slots.size();
  const auto is_compared = [&](uint32_t row) {
    return input.strings != nullptr && !has_exact_key(input.strings[row]);
  };
  // Returns the first slot from `index` on that is empty or has the row's key.
  const auto find_slot = [&](uint32_t row, size_t index) {
    while (slots[index].number != 0 && slots[index].key != input.keys[row])
      index = (index + 1) & (slot_count - 1);
    return index;
  };
  std::array<size_t, kRowsPerPass> indexes;
  for (size_t offset = 0; offset < rows.size(); ++offset) {
    indexes[offset] = get_first_slot(input.hashes[rows[offset]], slot_count);
    __builtin_prefetch(&slots[indexes[offset]]);
    __builtin_prefetch(&slots[indexes[offset]] + 1);
  }
  for (size_t offset = 0; offset < rows.size(); ++offset) {
    if (!is_compared(rows[offset])) continue;
    const Slot& slot = slots[indexes[offset] = find_slot(rows[offset], indexes[offset])];
    prefetch_string({slot.bytes, slot.length});
  }
  const size_t old_string_bytes = shard.arena->get_byte_count();
  for (size_t offset = 0; offset < rows.size(); ++offset) {
    const uint32_t row = rows[offset];
    size_t index = find_slot(row, indexes[offset]);
    while (is_compared(row) && slots[index].number != 0 &&
           std::string_view(slots[index].bytes, slots[index].length) != input.strings[row]) {
      index = find_slot(row, (index + 1) & (slot_count - 1));
    }
    if (slots[index].number == 0) {
      const std::string_view copy =
          input.strings != nullptr ? shard.arena->copy_string(input.strings[row]) : "";
      slots[index] = {input.keys[row], copy.data(), static_cast<uint32_t>(copy.size()),
                      allocate_id() + 1};
      ++shard.used_count;
    }
    input.ids[row] = slots[index].number - 1;
  }
  if (const size_t added_bytes = shard.arena->get_byte_count() - old_string_bytes)
    byte_count_ += added_bytes;
}

void ConcurrentInterner::intern_values(const Vector& values, uint32_t* ids) {
  const uint32_t row_count = values.row_count;
  const bool is_string = values.physical_type == PhysicalType::kString;
  const auto* strings = is_string ? values.get_values<std::string_view>() : nullptr;
  const std::shared_ptr<Int128[]> keys = is_string
                                             ? allocate_array<Int128>(row_count)
                                             : std::static_pointer_cast<Int128[]>(values.values);
  for (uint32_t row = 0; is_string && row < row_count; ++row) {
    prefetch_string(strings[std::min(row + kPrefetchDistance, row_count - 1)]);
    keys[row] = make_table_key(strings[row]);
  }
  std::vector<uint64_t> hashes(row_count);
  for_each_row(row_count, [output = hashes.data(), input = keys.get()](size_t row) {
    output[row] = hash_table_key(input[row]);
  });
  // The NULL rows form one more partition.
  std::vector<uint64_t> shard_indexes(row_count);
  for_each_row(row_count, [output = shard_indexes.data(), input = hashes.data(),
                           nulls = values.nulls.get()](size_t row) {
    output[row] = nulls != nullptr && nulls[row] != 0 ? kShardCount : input[row] % kShardCount;
  });
  const RowPartitions partitions =
      partition_rows(std::move(shard_indexes), kShardCount + 1, std::identity());
  if (const std::span<const uint32_t> null_rows = partitions.get_rows(kShardCount);
      !null_rows.empty()) {
    const uint32_t null_id = get_null_id();
    for (const uint32_t row : null_rows) ids[row] = null_id;
  }
  const Input input{keys.get(), hashes.data(), strings, ids};
  // Threads that started at the same table would wait for each other at every later one.
  for (uint32_t step = 0; step < kShardCount && row_count > 0; ++step) {
    const uint32_t index = (hashes[row_count / 2] + step * (hashes[0] >> 32 | 1)) % kShardCount;
    std::span<const uint32_t> rows = partitions.get_rows(index);
    if (rows.empty()) continue;
    Shard& shard = shards_[index];
    const MutexLock lock(shard.mutex);
    for (size_t count = 0; !rows.empty(); rows = rows.subspan(count)) {
      count = std::min(rows.size(), kRowsPerPass);
      intern_rows(shard, input, rows.first(count));
    }
  }
}

Vector ConcurrentInterner::get_values() const {
  const uint32_t id_count = id_count_;
  Vector values = make_flat_vector(type_id_, id_count);
  const bool is_string = values.physical_type == PhysicalType::kString;
  if (is_string) {
    std::fill_n(values.get_values<std::string_view>(), id_count, "");
  } else {
    std::fill_n(values.get_values<Int128>(), id_count, 0);
  }
  const auto arenas = std::make_shared<std::vector<std::shared_ptr<StringArena>>>();
  for (const Shard& shard : shards_) {
    const MutexLock lock(shard.mutex);
    arenas->push_back(shard.arena);
    for (const Slot& slot : shard.slots) {
      if (slot.number == 0 || slot.number > id_count) continue;
      if (is_string) {
        values.get_values<std::string_view>()[slot.number - 1] = {slot.bytes, slot.length};
      } else {
        values.get_values<Int128>()[slot.number - 1] = slot.key;
      }
    }
  }
  if (is_string) values.string_owner = arenas;
  const MutexLock lock(mutex_);
  if (null_id_) {
    values.nulls = make_mask(id_count, [null_id = *null_id_](size_t id) { return id == null_id; });
  }
  return values;
}

std::shared_ptr<ConcurrentInterner::Numbers> ConcurrentInterner::share_numbers(
    const std::shared_ptr<const Vector>& dictionary) {
  const MutexLock lock(mutex_);
  std::erase_if(shared_numbers_, [](const auto& entry) { return entry.second.expired(); });
  for (const auto& [address, weak_numbers] : shared_numbers_) {
    if (address != dictionary.get()) continue;
    if (std::shared_ptr<Numbers> numbers = weak_numbers.lock()) return numbers;
  }
  const auto numbers = std::make_shared<Numbers>(dictionary->row_count);
  shared_numbers_.emplace_back(dictionary.get(), numbers);
  return numbers;
}

void DictionaryInterner::look_up_codes(const Vector& column, uint32_t* ids) {
  std::atomic<uint32_t>* numbers = numbers_->data();
  const uint32_t* codes = column.codes.get();
  visit_with_prefetch(
      0, column.row_count, numbers_->size() * sizeof(uint32_t),
      [=](size_t row) { return numbers + codes[row]; },
      [=](size_t row) { ids[row] = numbers[codes[row]].load(std::memory_order_acquire) - 1; });
  std::vector<uint32_t> missing_rows;
  collect_set_rows(
      make_mask(column.row_count, [=](size_t row) { return ids[row] == UINT32_MAX; }).get(),
      column.row_count, missing_rows);
  if (missing_rows.empty()) return;
  // A direct-mapped cache removes most repeated codes.
  std::vector<uint32_t> new_codes(missing_rows.size());
  std::array<uint32_t, kRecentCodeCount> recent_codes;
  recent_codes.fill(UINT32_MAX);
  size_t new_count = 0;
  for (const uint32_t row : missing_rows) {
    const uint32_t code = new_codes[new_count] = codes[row];
    new_count += std::exchange(recent_codes[code % kRecentCodeCount], code) != code ? 1 : 0;
  }
  new_codes.resize(new_count);
  std::vector<uint32_t> new_ids(new_count);
  interner_.intern_values(select_rows(*dictionary_, new_codes), new_ids.data());
  for (size_t index = 0; index < new_count; ++index)
    numbers[new_codes[index]].store(new_ids[index] + 1, std::memory_order_release);
  for (const uint32_t row : missing_rows)
    ids[row] = numbers[codes[row]].load(std::memory_order_relaxed) - 1;
}

Vector DictionaryInterner::intern_column(const Vector& column) {
  if (column.layout == Layout::kConstant) {
    uint32_t id = 0;
    interner_.intern_values(flatten_vector(slice_rows(column, 0, 1)), &id);
    return make_constant_vector(TypeId::kInt64, int64_t{id}, column.row_count);
  }
  if (column.dictionary != dictionary_) {
    numbers_ = nullptr;
    dictionary_ = column.dictionary;
    use_count_ = 0;
  }
  use_count_ += column.row_count;
  if (dictionary_ && !numbers_ && dictionary_->row_count <= use_count_ * kEntriesPerRow)
    numbers_ = interner_.share_numbers(dictionary_);
  const auto ids = allocate_array<uint32_t>(column.row_count);
  numbers_ ? look_up_codes(column, ids.get())
           : interner_.intern_values(flatten_vector(column), ids.get());
  Vector result = generate_vector<int64_t>(TypeId::kInt64, column.row_count,
                                           [input = ids.get()](size_t row) { return input[row]; });
  result.range = IntegerRange{0, interner_.get_id_count() - 1};
  return result;
}

}  // namespace mpp
