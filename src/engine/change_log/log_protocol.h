#pragma once

// How changed rows travel from a shard's leader to the change log, and from there to a reader's
// node. Since kChangeLogVersion.

#include <string>
#include <string_view>
#include <vector>

#include "storage/schema.h"

namespace mpp {

inline constexpr uint32_t kChangeLogVersion = 8;

namespace sqlstate {
// A node lacks entries that a log scan names.
inline constexpr std::string_view kLogEntriesMissing = "54M13";
}  // namespace sqlstate

// Requests, with a vote, the rows that the transaction has inserted into and deleted from a
// storage.
struct ChangeCapture {
  StorageId storage_id = 0;
  // Ascending.
  std::vector<ColumnNumber> columns;
};

struct CapturedChanges {
  // False if the rows are too many or unreadable. The other fields are then empty.
  bool is_complete = false;
  uint32_t row_count = 0;
  // See ChangedRows::encode(). Those of several nodes can be concatenated.
  std::string bytes;
};

// The changes of one transaction in one storage.
struct LogEntry {
  uint64_t sequence = 0;
  std::string bytes;
};

// Session to data node, ahead of a query with a log scan; a notification.
struct DeliverLogEntries {
  uint64_t stream_id = 0;
  std::vector<LogEntry> entries;
};

}  // namespace mpp
