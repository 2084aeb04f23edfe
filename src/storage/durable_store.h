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

// A node's crash-safe state, implemented by PostgreSQL with a heap table and WAL. Only the main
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

  // Returns false while a backup may need the files of records that have been erased.
  virtual bool can_remove_files() { return true; }
};

}  // namespace mpp
