#pragma once

// A grouping by further keys stores one bit per combination of their values in each key's state.

#include <memory>
#include <optional>
#include <vector>

#include "common/mutex.h"
#include "execution/aggregate/aggregation_table.h"

namespace mpp {

// Numbers up to kMaxCount combinations in order of appearance. Thread-safe.
class KeyCombinations {
 public:
  static constexpr uint32_t kMaxCount = 64;

  // Returns nullopt if there is no room for a new combination.
  std::optional<uint32_t> find_or_add(std::vector<Value> values);
  // Returns the value at `value_index` of each combination.
  [[nodiscard]] std::shared_ptr<const Vector> make_dictionary(size_t value_index,
                                                              TypeId type_id) const;

 private:
  mutable Mutex mutex_;
  std::vector<std::vector<Value>> combinations_ ABSL_GUARDED_BY(mutex_);
};

// One thread's translation of rows to the bits of their combinations.
class CombinationEncoder {
 public:
  // The combinations consist of the keys of `aggregation` other than that at `key_index`.
  CombinationEncoder(const Aggregation& aggregation, size_t key_index,
                     KeyCombinations& combinations);

  // `results` are results of the aggregation. After one failure, all later calls fail.
  [[nodiscard]] bool try_encode_rows(const Batch& results, int64_t* states);

 private:
  KeyCombinations& combinations_;
  const Aggregation aggregation_;
  // Null after a failure.
  std::unique_ptr<AggregationTable> table_;
  // By group of `table_`.
  std::vector<int64_t> bits_;
};

}  // namespace mpp
