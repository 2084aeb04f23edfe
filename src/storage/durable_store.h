#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace mpp {

struct RecordChange {
  uint64_t key = 0;
  // nullopt erases the record.
  std::optional<std::string> value;
};

// Positions in the log, none of which decreases.
struct ReplicationPositions {
  // Covers all that the latest flush() made durable.
  uint64_t flushed = 0;
  uint64_t mirror_flushed = 0;
  uint64_t mirror_replayed = 0;
};

// A node's crash-safe state, implemented by the host with a heap table and WAL. Only the main
// thread may call it. After an Error the durable state is unknown, and the engine must exit.
class DurableStore {
 public:
  virtual ~DurableStore() = default;

  // Visits every record in unspecified order. All that it reports is flushed.
  virtual void load_records(const std::function<void(uint64_t key, std::string_view)>& visit) = 0;
  // Applies the changes in order, as one atomic unit. A crash may lose a suffix of the units that
  // were applied after the last flush().
  virtual void apply_changes(std::span<const RecordChange> changes) = 0;
  virtual void flush() = 0;

  // These two are called only on a node that has a mirror.
  virtual ReplicationPositions get_replication_positions() { return {}; }
  // Wakes the main thread no later than when the mirror has flushed `position`.
  virtual void wake_at_mirror_flush(uint64_t /*position*/) {}

  // Logs a part of a file in the segment directory, so that standbys and backups get it. The file
  // is written and synced first, and is named by a record only after all of it is logged.
  virtual void log_file_write(std::string_view file_name, uint64_t offset,
                              std::string_view bytes) = 0;
  virtual void log_file_removal(std::string_view file_name) = 0;
  // Returns false while a backup may need the files of records that have been erased.
  virtual bool can_remove_files() { return true; }
};

}  // namespace mpp
