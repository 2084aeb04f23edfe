#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>
#include <vector>

#include "common/mutex.h"
#include "engine/change_log/changed_rows.h"
#include "engine/change_log/log_protocol.h"
#include "storage/table_snapshot.h"

namespace mpp {

// The entries of the change log that sessions have delivered to a data node, as segments in memory.
// An entry never changes, so the cache needs no snapshot, outcome or invalidation. Thread-safe.
class LogCache {
 public:
  // The entries of the latest selection are kept even beyond `capacity_bytes`.
  explicit LogCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Does not block. The next capture decodes the entries.
  void add_entries(DeliverLogEntries delivery);
  // Returns the input of a log scan, which equals that of the change scan: it omits the rows that
  // were both inserted and deleted. Throws kLogEntriesMissing unless it has all the entries.
  std::shared_ptr<const TableSnapshot> capture_entries(const LogSelection& selection);

 private:
  struct Part {
    RowLayout layout;
    std::shared_ptr<const Segment> segment;
    // Flat, with one value per row of the segment.
    Vector row_ids;
    Vector change_tags;
    Vector sequences;
  };

  // Whole entries. It is the unit of eviction.
  struct Chunk {
    std::vector<Part> parts;
    std::vector<uint64_t> sequences;
    SequenceRange bounds;
    uint32_t row_count = 0;
    size_t byte_count = 0;
    uint64_t use_number = 0;
  };

  struct Stream {
    // In the order of their creation.
    std::vector<Chunk> chunks;
    absl::flat_hash_set<uint64_t> sequences;
  };

  class Netting;

  void store_entries(const DeliverLogEntries& delivery) MPP_REQUIRES(mutex_);
  // Merges the new rows with the stream's last chunks, while those are not much larger.
  void add_chunk(Stream& stream, ChangedRows& rows, std::vector<uint64_t> sequences)
      MPP_REQUIRES(mutex_);
  void evict_chunks() MPP_REQUIRES(mutex_);

  const size_t capacity_bytes_;
  Mutex mutex_;
  std::map<uint64_t, Stream> streams_ ABSL_GUARDED_BY(mutex_);
  size_t byte_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t capture_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // Lock order: after `mutex_`.
  Mutex inbox_mutex_;
  std::vector<DeliverLogEntries> inbox_ ABSL_GUARDED_BY(inbox_mutex_);
};

}  // namespace mpp
