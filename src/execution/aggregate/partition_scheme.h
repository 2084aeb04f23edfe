#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/mutex.h"
#include "execution/aggregate/aggregation_table.h"
#include "execution/containers/concurrent_interner.h"

namespace mpp {

// How the results of an aggregation become rows of integers, and to which partition each belongs.
// Tables with the same scheme can be merged partition by partition. Thread-safe.
class PartitionScheme {
 public:
  // Selects the partition by bits of one integer key. A partition then has a narrow range of that
  // key, which may fit an array, and the results are roughly sorted, which shrinks their encoding.
  struct KeyBits {
    size_t key_index;
    uint32_t shift;
  };

  static bool supports_aggregation(const Aggregation& aggregation);
  // Returns the position of the highest bits that vary in `key`, unless they are skewed.
  static std::optional<uint32_t> choose_key_shift(const Vector& key);

  // `sample` has results of `aggregation`. Precondition: supports_aggregation().
  PartitionScheme(const Aggregation& aggregation, const Batch& sample, bool is_dense);

  // Merges results in which the interned keys are replaced by their ids.
  [[nodiscard]] const Aggregation& get_aggregation() const { return aggregation_; }
  // If absent, the hash of all keys selects the partition.
  [[nodiscard]] const std::optional<KeyBits>& get_key_bits() const { return key_bits_; }
  // Whether the first table found its one key dense enough for a DenseTable.
  [[nodiscard]] bool is_dense() const { return is_dense_; }
  // Returns null unless the key is interned.
  [[nodiscard]] ConcurrentInterner* get_interner(size_t key_index) const {
    return interners_[key_index].get();
  }
  [[nodiscard]] size_t get_byte_count() const;

  // Precondition for these two: the interned keys of `results` are ids.
  [[nodiscard]] Mask compute_partition_indexes(const Batch& results) const;
  // Returns indexes that are independent of the partitions, to divide one of those further.
  [[nodiscard]] Mask compute_subpartition_indexes(const Batch& results, uint32_t bit_count) const;

 private:
  [[nodiscard]] Mask extract_hash_bits(const Batch& results, uint32_t shift,
                                       uint32_t bit_count) const;

  Aggregation aggregation_;
  std::vector<std::unique_ptr<ConcurrentInterner>> interners_;
  std::optional<KeyBits> key_bits_;
  bool is_dense_;
};

// Gives the tables of one operator the same scheme, for as long as one of them has it. Thread-safe.
class SharedPartitionScheme {
 public:
  // The arguments are those of the constructor, which only the first call uses.
  std::shared_ptr<PartitionScheme> get_scheme(const Aggregation& aggregation, const Batch& sample,
                                              bool is_dense);
  // Each later call returns a new scheme, so that the interned values are freed with their table.
  void stop_sharing();

 private:
  Mutex mutex_;
  std::weak_ptr<PartitionScheme> scheme_ ABSL_GUARDED_BY(mutex_);
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace mpp
