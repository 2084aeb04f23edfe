#include "execution/group_join/slot_table.h"

#include <hwy/contrib/sort/vqsort.h>

#include <array>
#include <bit>

namespace mpp {
namespace {

// The slots of one batch of results. Each combination of a slot is a row, so there are then fewer.
constexpr uint32_t kReadSlotCount = 4096;
constexpr uint32_t kExpandedSlotCount = 512;

std::shared_ptr<uint32_t[]> copy_codes(std::span<const uint32_t> codes, uint32_t offset = 0) {
  std::shared_ptr<uint32_t[]> result = allocate_array<uint32_t>(codes.size());
  for_each_row(codes.size(), [=, input = codes.data(), output = result.get()](size_t row) {
    output[row] = input[row] + offset;
  });
  return result;
}

}  // namespace

SlotMap::SlotMap(const KeySpace& key_space, const Vector& flat_keys) {
  const uint32_t key_count = flat_keys.row_count;
  PooledVector<uint32_t> slots(key_count);
  charge_bytes(sizeof *this);
  if (!key_space.try_assign_slots(flat_keys, slots.data())) return;
  PooledVector<uint64_t> entries(key_count);
  for (uint32_t code = 0; code < key_count; ++code)
    entries[code] = uint64_t{slots[code]} << 32 | code;
  hwy::VQSort(entries.data(), entries.size(), hwy::SortAscending());
  codes.resize(key_count);
  offsets.resize(key_count);
  for (uint32_t index = 0; index < key_count; ++index) {
    const uint32_t slot = entries[index] >> 32;
    codes[index] = static_cast<uint32_t>(entries[index]);
    offsets[index] = slot % kKeyChunkSlotCount;
    if (ranges.empty() || ranges.back().chunk_index != slot / kKeyChunkSlotCount)
      ranges.push_back({slot / kKeyChunkSlotCount});
    ranges.back().end = index + 1;
  }
  charge_bytes(key_count * (sizeof(uint32_t) + sizeof(uint16_t)) + ranges.size() * sizeof(Range));
}

SlotTable::SlotTable(const Aggregation& aggregation, size_t key_index,
                     std::shared_ptr<const KeySpace> key_space,
                     std::shared_ptr<KeyCombinations> combinations, MemoryBudget& budget)
    : aggregation_(aggregation),
      key_index_(key_index),
      key_space_(std::move(key_space)),
      combinations_(std::move(combinations)),
      reservation_(budget) {
  for (const AggregateDefinition& call : aggregation.calls)
    state_kinds_.push_back(get_state_kind(call.function));
  if (state_kinds_.empty()) state_kinds_.push_back(StateKind::kBits);
  formats_.resize(state_kinds_.size());
}

bool SlotTable::try_reserve_slots(const SlotMap& map) {
  const size_t bytes_per_chunk = state_kinds_.size() * kKeyChunkSlotCount * sizeof(int64_t);
  const MutexLock lock(mutex_);
  size_t new_chunk_count = 0;
  for (const SlotMap::Range& range : map.ranges)
    new_chunk_count += chunks_.contains(range.chunk_index) ? 0 : 1;
  if (new_chunk_count > 0 &&
      !reservation_.resize((chunks_.size() + new_chunk_count) * bytes_per_chunk)) {
    reservation_.resize(chunks_.size() * bytes_per_chunk);
    return false;
  }
  for (const SlotMap::Range& range : map.ranges) chunks_.try_emplace(range.chunk_index);
  return !map.ranges.empty();
}

bool SlotTable::try_accept_formats(const StateFormats& formats) {
  const MutexLock lock(mutex_);
  StateFormats combined = formats_;
  for (size_t index = 0; index < formats.size(); ++index) {
    if (!combined[index].try_combine(formats[index])) return false;
  }
  formats_ = std::move(combined);
  return true;
}

SlotTable::Chunk& SlotTable::get_chunk(uint32_t chunk_index) const {
  const MutexLock lock(mutex_);
  return chunks_.at(chunk_index);
}

void SlotTable::add_states(const SlotMap& map, const StateArrays& states) {
  uint32_t begin = 0;
  for (const auto [chunk_index, end] : map.ranges) {
    Chunk& chunk = get_chunk(chunk_index);
    const MutexLock lock(chunk.mutex);
    if (chunk.states.get_size() == 0) {
      chunk.states = StateArrays(state_kinds_.size(), kKeyChunkSlotCount);
      chunk.states.clear();
    }
    for (size_t index = 0; index < state_kinds_.size(); ++index) {
      transfer_states(state_kinds_[index], states.get_array(index),
                      std::span(map.codes).subspan(begin, end - begin), &map.offsets[begin],
                      chunk.states.get_array(index));
    }
    begin = end;
  }
}

std::vector<uint32_t> SlotTable::list_chunks() const {
  const MutexLock lock(mutex_);
  std::vector<uint32_t> chunk_indexes;
  for (const auto& [chunk_index, chunk] : chunks_) {
    if (chunk.states.get_size() > 0) chunk_indexes.push_back(chunk_index);
  }
  return chunk_indexes;
}

Batch SlotTable::add_other_keys(Vector key, std::span<const uint32_t> bit_indexes) const {
  const std::vector<TypeId>& key_types = aggregation_.key_types;
  Batch results{.row_count = key.row_count};
  const std::shared_ptr<uint32_t[]> codes = copy_codes(bit_indexes);
  const MutexLock lock(mutex_);
  for (size_t index = 0; index + 1 < key_types.size(); ++index) {
    if (index == dictionaries_.size()) {
      dictionaries_.push_back(
          combinations_->make_dictionary(index, key_types[index < key_index_ ? index : index + 1]));
    }
    results.columns.push_back(make_dictionary_vector(dictionaries_[index], codes, key.row_count));
  }
  results.columns.insert(results.columns.begin() + static_cast<ptrdiff_t>(key_index_),
                         std::move(key));
  return results;
}

Batch SlotTable::read_results(uint32_t chunk_index, uint32_t& offset) const {
  const StateArrays& states = get_chunk(chunk_index).states;
  std::shared_ptr<const Vector> keys = key_space_->get_chunk_keys(chunk_index);
  const bool has_other_keys = aggregation_.key_types.size() > 1;
  const uint32_t first_offset = offset;
  const uint32_t slot_count =
      std::min(has_other_keys ? kExpandedSlotCount : kReadSlotCount, keys->row_count - offset);
  offset = offset + slot_count < keys->row_count ? offset + slot_count : kKeyChunkSlotCount;
  const int64_t* first_states = states.get_array(0) + first_offset;
  std::vector<uint32_t> rows;
  std::vector<uint32_t> bit_indexes;
  if (has_other_keys) {
    for (uint32_t row = 0; row < slot_count; ++row) {
      for (uint64_t bits = first_states[row]; bits != 0; bits &= bits - 1) {
        rows.push_back(row);
        bit_indexes.push_back(std::countr_zero(bits));
      }
    }
  } else {
    collect_set_rows(
        make_mask(slot_count, [=](size_t row) { return first_states[row] != 0; }).get(), slot_count,
        rows);
  }
  if (rows.empty()) return {};
  const auto row_count = static_cast<uint32_t>(rows.size());
  Vector key = make_dictionary_vector(std::move(keys), copy_codes(rows, first_offset), row_count);
  if (has_other_keys) return add_other_keys(std::move(key), bit_indexes);

  Batch results{{std::move(key)}, row_count};
  const StateFormats formats = [this] {
    const MutexLock lock(mutex_);
    return formats_;
  }();
  const auto selected_states = allocate_array<int64_t>(row_count);
  for (size_t index = 0; index < aggregation_.calls.size(); ++index) {
    const int64_t* values = states.get_array(index) + first_offset;
    if (row_count < slot_count) {
      for (uint32_t row = 0; row < row_count; ++row) selected_states[row] = values[rows[row]];
      values = selected_states.get();
    }
    results.columns.push_back(
        decode_states(aggregation_.calls[index], formats[index], {values, row_count}));
  }
  return results;
}

Batch SlotTable::count_keys(uint32_t chunk_index) const {
  const std::shared_ptr<const Vector> keys = key_space_->get_chunk_keys(chunk_index);
  const std::span<const int64_t> masks(get_chunk(chunk_index).states.get_array(0), keys->row_count);
  std::array<int64_t, KeyCombinations::kMaxCount> bit_counts{};
  count_bit_positions(masks, bit_counts);
  uint64_t null_key_bits = 0;
  for (uint32_t offset = 0; keys->nulls && offset < keys->row_count; ++offset) {
    if (keys->nulls[offset] != 0) null_key_bits = masks[offset];
  }
  std::vector<uint32_t> bit_indexes;
  std::vector<Value> key_counts;
  for (uint32_t bit = 0; bit < bit_counts.size(); ++bit) {
    if (bit_counts[bit] == 0) continue;
    bit_indexes.push_back(bit);
    key_counts.emplace_back(bit_counts[bit] - static_cast<int64_t>(null_key_bits >> bit & 1));
  }
  if (key_counts.empty()) return {};
  return add_other_keys(make_vector(TypeId::kInt64, key_counts), bit_indexes);
}

StateEncoder::StateEncoder(SlotTable& table) : table_(table) {
  if (table.aggregation_.key_types.size() > 1)
    combination_encoder_.emplace(table.aggregation_, table.key_index_, *table.combinations_);
}

std::optional<StateArrays> StateEncoder::try_encode_results(const Batch& results,
                                                            StateFormats& formats) {
  const std::vector<AggregateDefinition>& calls = table_.aggregation_.calls;
  StateArrays states(table_.state_kinds_.size(), results.row_count);
  formats.clear();
  if (combination_encoder_) {
    if (!combination_encoder_->try_encode_rows(results, states.get_array(0))) return std::nullopt;
  } else if (calls.empty()) {
    std::fill_n(states.get_array(0), results.row_count, 1);
  }
  for (size_t index = 0; index < calls.size(); ++index) {
    const std::optional<StateFormat> format =
        encode_states(calls[index].function, results.columns[1 + index], states.get_array(index));
    if (!format) return std::nullopt;
    formats.push_back(*format);
  }
  if (!table_.try_accept_formats(formats)) return std::nullopt;
  return states;
}

}  // namespace mpp
