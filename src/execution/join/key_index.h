#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "common/vector.h"
#include "execution/containers/id_table.h"
#include "execution/join/key_ranks.h"

namespace mpp {

inline constexpr uint32_t kNoRow = kNoId;

// A resumable piece of work: does about a millisecond of it and returns whether it is complete.
using BuildJob = std::function<bool()>;
// Completes the jobs on this thread. Returns whether there were any.
bool run_build_jobs(std::span<const BuildJob> jobs);

// Maps a key to the rows that have it. One integer key with a small range is an array lookup; other
// keys use a hash table of the distinct keys. Rows with equal keys form a linked list. A key with a
// NULL matches nothing; without key columns every row matches. Immutable once built.
class KeyIndex {
 public:
  // Rows for which the optional `is_included` is 0 are left out.
  KeyIndex(std::vector<Vector> keys, uint32_t row_count, std::shared_ptr<uint8_t[]> is_included,
           size_t max_task_count);

  // Returns the jobs of the next build phase, which may run concurrently; none after the last.
  std::vector<BuildJob> get_next_jobs();

  // Leaves the build to the first find_rows(), which may never come. Precondition: no job has run,
  // no key is repeated, and one is not NULL.
  void defer_build() { has_rows_ = is_deferred_ = true; }

  // Sets each element of `rows` to the first row with that row's key, or to kNoRow.
  void find_rows(std::span<const Vector> keys, std::span<uint32_t> rows) const;
  // Precondition: !is_unique().
  [[nodiscard]] uint32_t get_next_row(uint32_t row) const { return next_rows_[row]; }
  [[nodiscard]] bool is_unique() const { return !has_duplicates_; }
  [[nodiscard]] bool is_empty() const { return !has_rows_; }
  [[nodiscard]] size_t get_byte_count() const;

 private:
  [[nodiscard]] Vector normalize_key(size_t key_index, const Vector& key) const;
  [[nodiscard]] bool is_row_included(uint32_t row) const {
    return !is_included_ || is_included_[row];
  }

  void choose_representation();
  void rank_keys();
  [[nodiscard]] size_t choose_job_count(size_t row_count) const;
  template <bool kIsConcurrent>
  void insert_into_array(uint32_t begin, uint32_t end);
  void link_rows_without_key(uint32_t begin, uint32_t end);
  // A key that has no element of array_ gets `missing_index`.
  void compute_array_indexes(const int64_t* keys, uint32_t missing_index,
                             std::span<uint32_t> indexes) const;
  void hash_rows(uint32_t begin, uint32_t end);
  void insert_into_partition(size_t partition_index, uint32_t begin, uint32_t end);
  void insert_rows(std::span<const uint32_t> rows, size_t end_bucket_index,
                   std::vector<uint32_t>& deferred_rows);
  void release_build_state();
  void find_in_hash_table(std::span<const Vector> keys, std::span<uint32_t> rows) const;

  // Normalized and flat. Dropped after the build of an array.
  std::vector<Vector> keys_;
  // By key: the scale at which a numeric is an int64, or -1.
  std::vector<int> integer_scales_;
  const uint32_t row_count_;
  std::shared_ptr<uint8_t[]> is_included_;
  const size_t max_task_count_;
  int phase_ = 0;
  bool is_deferred_ = false;
  mutable std::once_flag deferred_flag_;
  mutable std::unique_ptr<KeyIndex> deferred_index_;
  std::atomic<bool> has_duplicates_ = false;
  std::atomic<bool> has_rows_ = false;
  std::shared_ptr<uint32_t[]> next_rows_;

  // The array has one element per key from min_key_ on, or per rank if there are ranks, followed by
  // kNoRow. If element i equals i throughout, the array is dropped and a lookup only computes the
  // index.
  bool is_array_ = false;
  int64_t min_key_ = 0;
  uint64_t key_range_size_ = 0;
  std::optional<KeyRanks> ranks_;
  uint64_t array_size_ = 0;
  std::shared_ptr<uint32_t[]> array_;

  std::shared_ptr<uint64_t[]> hashes_;
  // Holds the first row of each key.
  IdTable table_;
  // One job fills each partition, which is a range of buckets. These are its rows that overflowed.
  std::vector<std::vector<uint32_t>> deferred_rows_by_partition_;
};

}  // namespace mpp
