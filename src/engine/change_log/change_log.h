#pragma once

// The coordinator's log of the rows that recent transactions have inserted and deleted. It is only
// in memory, and may forget anything; README.md explains why a selection is nevertheless exact.

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <bitset>
#include <chrono>
#include <optional>
#include <span>

#include "common/process_shared_mutex.h"
#include "engine/change_log/log_protocol.h"
#include "storage/version_range.h"

namespace mpp {

// Indexed by the numbers of a table's own columns.
using LoggedColumns = std::bitset<1601>;

// One run of a data node's engine.
struct LogReceiver {
  NodeIndex node_index = 0;
  uint64_t incarnation = 0;
};

// The changes of a view from its base to `target`, aggregated as its stored rows are.
struct PendingGroups {
  // Identifies the base, and the partitions of the sources.
  Int128 base_hash = 0;
  DistributedSnapshot target;
  // Nullopt if they were too many, or could not be computed.
  std::optional<LogSelection> selection;
  // The position of the first selected entry in the log, or 0.
  uint64_t first_index = 0;
};

// Contains no pointer but into its `memory`, so both can be in shared memory. Safe for any number
// of threads and processes.
class ChangeLog {
 public:
  using Clock = std::chrono::steady_clock;
  // Returns whether a finished transaction has committed, or nullopt if that is unknown.
  using FindCommitStatus = absl::FunctionRef<std::optional<bool>(Gxid)>;

  // A stream ends if it is written for this long without a call of open_stream().
  static constexpr std::chrono::minutes kStreamTimeout{10};
  // Beyond these, one node would take longer than the change scans of all nodes.
  static constexpr uint64_t kMaxSelectedRowCount = 1 << 18;
  static constexpr uint64_t kMaxSelectedBytes = 16 << 20;

  struct StreamDescription {
    uint64_t stream_id = 0;
    ChangeCapture capture;
  };

  // No earlier log may have used an id from `first_stream_id` on, which is not 0. `memory` is
  // aligned to 8 bytes, and has at least 4 kB.
  ChangeLog(std::span<char> memory, uint64_t first_stream_id);

  // Ensures that the storage has a stream with at least `columns`. `get_write_horizon` returns a
  // gxid above those of all transactions that have written the storage by the time of its call.
  void open_stream(StorageId storage_id, const LoggedColumns& columns,
                   absl::FunctionRef<Gxid()> get_write_horizon, Clock::time_point now);

  // A transaction calls these two for each storage that it has written: the first after its last
  // write, and the second before its commit record. `shard_count` is that of a map with all the
  // written shards.
  [[nodiscard]] std::optional<StreamDescription> find_stream(StorageId storage_id) const;
  void append_entry(const StreamDescription& stream, Gxid gxid, uint32_t shard_count,
                    const CapturedChanges& changes, Clock::time_point now);

  // Returns the entries of the committed transactions that `target` sees and `base` does not, or
  // nullopt if the log may lack one of their rows or of `columns`. Both snapshots precede the call.
  [[nodiscard]] std::optional<LogSelection> select_entries(StorageId storage_id,
                                                           const LoggedColumns& columns,
                                                           const DistributedSnapshot& base,
                                                           const DistributedSnapshot& target,
                                                           FindCommitStatus find_status) const;

  // The stream of a view's storage has one entry for each PendingGroups. `groups` are the earlier
  // ones that `rows` extend, with the new target, or else have an empty selection.
  void append_groups(StorageId storage_id, PendingGroups groups, const CapturedChanges& rows,
                     Clock::time_point now);
  // Returns the latest groups of that base, unless some of their rows were evicted.
  [[nodiscard]] std::optional<PendingGroups> find_groups(StorageId storage_id,
                                                         Int128 base_hash) const;

  // Returns the entries from the first to the last of `selection`, except for those that `receiver`
  // is believed to have and those that were evicted. That belief affects no result.
  [[nodiscard]] DeliverLogEntries list_undelivered_entries(StorageId storage_id,
                                                           const LogSelection& selection,
                                                           LogReceiver receiver) const;
  void record_delivery(const LogSelection& selection, LogReceiver receiver);
  void forget_deliveries(uint64_t stream_id, LogReceiver receiver);

 private:
  static constexpr size_t kStreamSetCount = 512;
  static constexpr size_t kStreamsPerSet = 16;
  static constexpr size_t kDeliveryCount = 16384;

  enum class Status : uint8_t { kUnknown, kCommitted, kAborted };

  struct Entry {
    Gxid gxid = kInvalidGxid;
    // Of this and all earlier entries of the stream.
    Gxid max_gxid = kInvalidGxid;
    uint64_t stream_id = 0;
    uint64_t sequence = 0;
    // Of the stream's previous entry, or 0.
    uint64_t previous_index = 0;
    uint64_t byte_offset = 0;
    uint32_t byte_count = 0;
    // The first of those bytes are a serialized PendingGroups instead of rows.
    uint32_t header_byte_count = 0;
    // 0 for a gap.
    uint32_t row_count = 0;
    uint32_t shard_count = 0;
    uint16_t stream_slot = 0;
    std::atomic<Status> status = Status::kUnknown;
  };

  struct Stream {
    StorageId storage_id = 0;
    // 0 for a free slot.
    uint64_t id = 0;
    // Each transaction from this one on that has committed a write of the storage has an entry.
    Gxid horizon = kInvalidGxid;
    Gxid max_gxid = kInvalidGxid;
    uint64_t next_sequence = 0;
    uint64_t last_index = 0;
    mutable std::atomic<Clock::time_point> use_time;
    // Of the first entry since `use_time`, unless it is earlier.
    Clock::time_point unused_entry_time;
    LoggedColumns columns;
  };

  struct Delivery {
    uint64_t stream_id = 0;
    uint64_t incarnation = 0;
    SequenceRange sequences;
  };

  [[nodiscard]] static size_t get_first_slot(StorageId storage_id);
  [[nodiscard]] std::optional<size_t> find_slot(StorageId storage_id) const;
  [[nodiscard]] Entry& get_entry(uint64_t index) const { return entries_[index % entries_.size()]; }
  void evict_first_entry();
  [[nodiscard]] bool is_storable(const CapturedChanges& changes) const;
  // Appends an entry without rows to the stream in `slot`.
  Entry& add_entry(size_t slot, std::string_view bytes);
  [[nodiscard]] std::string read_bytes(uint64_t offset, size_t byte_count) const;
  [[nodiscard]] static size_t get_delivery_index(uint64_t stream_id, LogReceiver receiver);
  [[nodiscard]] SequenceRange get_delivered_range(uint64_t stream_id, LogReceiver receiver) const;

  mutable ProcessSharedMutex mutex_;
  // Two rings. Indexes and offsets only increase.
  const std::span<Entry> entries_;
  const std::span<char> bytes_;
  uint64_t first_index_ = 1;
  uint64_t end_index_ = 1;
  uint64_t end_offset_ = 0;
  uint64_t next_stream_id_;
  std::array<Stream, kStreamSetCount * kStreamsPerSet> streams_;
  // A hash table in which a collision replaces the element.
  std::array<Delivery, kDeliveryCount> deliveries_;
};

}  // namespace mpp
