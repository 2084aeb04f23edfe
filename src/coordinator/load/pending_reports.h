#pragma once

#include <memory>
#include <string>
#include <variant>

#include "execution/copy_format.h"
#include "execution/spill_file.h"

namespace mpp {

// Holds the serialized reports that wait for that of an earlier chunk. The deferred lines of a row
// group have no bound, so all but a few megabytes go to a temporary file. Methods throw Error.
class PendingReports {
 public:
  // The payload, or its index in the file.
  using Entry = std::variant<std::string, size_t>;

  Entry add_report(std::string payload);
  ChunkReport take_report(Entry entry);

 private:
  size_t memory_bytes_ = 0;
  // Null while it would have no pending report.
  std::unique_ptr<SpillFile> file_;
  size_t written_count_ = 0;
  size_t read_count_ = 0;
};

}  // namespace mpp
