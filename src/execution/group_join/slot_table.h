#pragma once

#include <map>
#include <memory>
#include <vector>

#include "common/memory_pool.h"
#include "execution/aggregate/aggregation_table.h"
#include "execution/containers/key_space.h"
#include "execution/group_join/group_states.h"
#include "execution/group_join/key_combinations.h"

namespace mpp {

// The slots of some keys, such as the entries of a segment's dictionary, in ascending order.
struct SlotMap : CachedObject {
  // The slots from the previous range's `end` to this one's are in one chunk.
  struct Range {
    uint32_t chunk_index = 0;
    uint32_t end = 0;
  };

  // The map has no ranges if `key_space` refuses the keys. Precondition: there are keys.
  SlotMap(const KeySpace& key_space, const Vector& flat_keys);

  std::vector<Range> ranges;
  // By slot: its key's row in `flat_keys`, and its offset in its chunk.
  PooledVector<uint32_t> codes;
  PooledVector<uint16_t> offsets;
};

// The states of an aggregation by the slots of its key. Only the chunks with a group have memory.
// It is filled first and then read. Thread-safe.
class SlotTable {
 public:
  // The slots are those of the key of `aggregation` at `key_index`. `combinations` numbers the
  // values of any other keys. The first argument outlives the table.
  SlotTable(const Aggregation& aggregation, size_t key_index,
            std::shared_ptr<const KeySpace> key_space,
            std::shared_ptr<KeyCombinations> combinations, MemoryBudget& budget);

  [[nodiscard]] const Aggregation& get_aggregation() const { return aggregation_; }
  [[nodiscard]] size_t get_key_index() const { return key_index_; }
  [[nodiscard]] const KeySpace& get_key_space() const { return *key_space_; }
  // One for each aggregate, or only kBits.
  [[nodiscard]] std::span<const StateKind> get_state_kinds() const { return state_kinds_; }

  // Returns false if `map` has no ranges, or if its chunks exceed the memory budget.
  [[nodiscard]] bool try_reserve_slots(const SlotMap& map);
  [[nodiscard]] bool has_reserved_slots() const {
    const MutexLock lock(mutex_);
    return !chunks_.empty();
  }
  // Returns false, with no effect, unless states with `formats` can be added to all accepted ones.
  [[nodiscard]] bool try_accept_formats(const StateFormats& formats);
  // `states` are indexed by the codes of `map`. Precondition: the previous two calls have
  // succeeded.
  void add_states(const SlotMap& map, const StateArrays& states);

  // Returns the chunks that have states. Precondition for the rest: no more states are added.
  [[nodiscard]] std::vector<uint32_t> list_chunks() const;
  // Returns the aggregation's results for the slots from `offset` on, and advances that. There are
  // no more after kKeyChunkSlotCount.
  [[nodiscard]] Batch read_results(uint32_t chunk_index, uint32_t& offset) const;
  // Returns one result for each combination in the chunk, with the count of its keys that are not
  // NULL in the place of the key.
  [[nodiscard]] Batch count_keys(uint32_t chunk_index) const;

 private:
  friend class StateEncoder;

  struct Chunk {
    Mutex mutex;
    // Empty until states are added. Guarded by `mutex` while the table is filled.
    StateArrays states;
  };

  [[nodiscard]] Chunk& get_chunk(uint32_t chunk_index) const;
  // Returns results with `key`, and the other keys of the combinations `bit_indexes`.
  [[nodiscard]] Batch add_other_keys(Vector key, std::span<const uint32_t> bit_indexes) const;

  const Aggregation& aggregation_;
  const size_t key_index_;
  const std::shared_ptr<const KeySpace> key_space_;
  const std::shared_ptr<KeyCombinations> combinations_;
  std::vector<StateKind> state_kinds_;

  mutable Mutex mutex_;
  MemoryReservation reservation_ ABSL_GUARDED_BY(mutex_);
  StateFormats formats_ ABSL_GUARDED_BY(mutex_);
  mutable std::map<uint32_t, Chunk> chunks_ ABSL_GUARDED_BY(mutex_);
  // By other key. Set by the first read.
  mutable std::vector<std::shared_ptr<const Vector>> dictionaries_ ABSL_GUARDED_BY(mutex_);
};

// One thread's translation of an aggregation's results to states.
class StateEncoder {
 public:
  explicit StateEncoder(SlotTable& table);

  // Returns the state of each row and sets `formats`, unless the table cannot accept them.
  std::optional<StateArrays> try_encode_results(const Batch& results, StateFormats& formats);

 private:
  SlotTable& table_;
  std::optional<CombinationEncoder> combination_encoder_;
};

}  // namespace mpp
