#pragma once

// Joins whose build side exceeds the memory budget. Both sides are partitioned into files by the
// hash of their keys, and the pairs of partitions are then joined one at a time.

#include <array>
#include <memory>
#include <vector>

#include "common/mutex.h"
#include "execution/containers/batch_buffer.h"
#include "execution/join/join_layout.h"
#include "execution/operator.h"
#include "execution/spill_file.h"

namespace mpp {

inline constexpr size_t kSpillPartitionCount = 32;

struct SpilledRows {
  // Null if there are no rows.
  std::unique_ptr<SpillFile> file;
  size_t row_count = 0;
};

// One side of a join, partitioned. Each `level` uses another hash function.
class SpilledSide {
 public:
  // One task's buffer. Its methods may run concurrently with those of other writers.
  class Writer {
   public:
    explicit Writer(SpilledSide& side) : side_(side) {}
    void write(Batch batch);
    void flush();
    [[nodiscard]] size_t get_buffered_bytes() const { return buffer_.get_byte_count(); }

   private:
    SpilledSide& side_;
    BatchBuffer buffer_;
  };

  SpilledSide(const OperatorContext& context, std::vector<size_t> key_indexes, int level)
      : context_(context), key_indexes_(std::move(key_indexes)), level_(level) {}

  // Precondition: all writers are flushed.
  SpilledRows take_partition(size_t index) { return std::move(partitions_[index]); }

 private:
  const OperatorContext& context_;
  const std::vector<size_t> key_indexes_;
  const int level_;
  std::array<Mutex, kSpillPartitionCount> mutexes_;
  std::array<SpilledRows, kSpillPartitionCount> partitions_;
};

// Emits the join of two sides of level 0. The references outlive the source.
std::shared_ptr<Source> make_spilled_join(const OperatorContext& context, const JoinLayout& layout,
                                          SpilledSide& build, SpilledSide& probe);

}  // namespace mpp
