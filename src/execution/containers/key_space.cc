#include "execution/containers/key_space.h"

#include <absl/base/no_destructor.h>
#include <fmt/format.h>

#include <atomic>

#include "common/vector_builder.h"
#include "storage/io/derived_objects.h"

namespace mpp {
namespace {

constexpr size_t kMaxKeySpaceCount = 256;
constexpr size_t kKeySpacesPerSegmentCache = 4;
constexpr uint32_t kMaxSlotCount = 1 << 30;
// Bounds the interner's temporary arrays, and the room that it reserves for new keys.
constexpr uint32_t kInternedRowCount = 4096;

// As the deleter of a dictionary, it tells find_key_chunk() where that comes from.
struct KeyChunkDeleter {
  void operator()(const Vector* keys) const { delete keys; }
  KeyChunk chunk;
};

constinit std::atomic<uint64_t> key_space_count = 0;

}  // namespace

const KeyChunk* find_key_chunk(const Vector& column) {
  const auto* deleter = std::get_deleter<KeyChunkDeleter>(column.dictionary);
  return deleter != nullptr ? &deleter->chunk : nullptr;
}

std::shared_ptr<const KeySpace> KeySpace::open(uint64_t key_space_id, TypeId type_id) {
  static const absl::NoDestructor<DerivedObjects> key_spaces(kMaxKeySpaceCount);
  return key_spaces->get_or_create<KeySpace>(
      fmt::format("{} {}", key_space_id, fmt::underlying(type_id)), {},
      [&] { return std::make_shared<KeySpace>(type_id); });
}

KeySpace::KeySpace(TypeId type_id)
    : type_id_(type_id),
      serial_(++key_space_count),
      interner_(ValueInterner::create(get_physical_type(type_id))) {
  charge_bytes(sizeof *this);
}

bool KeySpace::is_full() const {
  return get_charged_bytes() > get_segment_cache_capacity() / kKeySpacesPerSegmentCache;
}

bool KeySpace::try_assign_slots(const Vector& flat_keys, uint32_t* slots) const {
  const MutexLock lock(mutex_);
  if (!interner_ || interner_->get_id_count() > kMaxSlotCount || is_full()) return false;
  std::unique_ptr<ValueInterner> interner = std::move(interner_);
  uint32_t next_slot = interner->get_id_count();
  for (uint32_t row = 0; row < flat_keys.row_count; row += kInternedRowCount) {
    interner->intern_values(
        slice_rows(flat_keys, row, std::min(kInternedRowCount, flat_keys.row_count - row)),
        slots + row);
  }
  std::vector<uint32_t> new_rows;
  for (uint32_t row = 0; next_slot < interner->get_id_count(); ++row) {
    if (slots[row] != next_slot) continue;
    new_rows.push_back(row);
    if (++next_slot % kKeyChunkSlotCount == 0 || next_slot == interner->get_id_count()) {
      append_to_chunk(slots[row] / kKeyChunkSlotCount, flat_keys, new_rows);
      new_rows.clear();
    }
  }
  const size_t byte_count = interner->get_byte_count() + chunk_byte_count_;
  charge_bytes(byte_count - std::min(byte_count, get_charged_bytes()));
  interner_ = std::move(interner);
  return true;
}

void KeySpace::append_to_chunk(uint32_t chunk_index, const Vector& flat_keys,
                               std::span<const uint32_t> rows) const {
  VectorBuilder builder(type_id_);
  const Vector* old_keys = chunk_index < chunks_.size() ? chunks_[chunk_index].get() : nullptr;
  builder.reserve_rows(rows.size() + (old_keys != nullptr ? old_keys->row_count : 0));
  if (old_keys != nullptr) builder.append_vector(*old_keys);
  const size_t old_byte_count = old_keys != nullptr ? old_keys->get_byte_count() : 0;
  builder.append_vector(select_rows(flat_keys, rows));
  std::shared_ptr<const Vector> keys(new Vector(builder.finish()),
                                     KeyChunkDeleter{{serial_, chunk_index}});
  chunk_byte_count_ += keys->get_byte_count() - old_byte_count;
  chunks_.resize(chunk_index + 1);
  chunks_.back() = std::move(keys);
}

std::shared_ptr<const Vector> KeySpace::get_chunk_keys(uint32_t chunk_index) const {
  const MutexLock lock(mutex_);
  return chunks_[chunk_index];
}

}  // namespace mpp
