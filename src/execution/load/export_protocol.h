#pragma once

// The messages between the session and the ExportOperators of a COPY TO with ON_NODES.

#include <cstdint>
#include <optional>

#include "common/error.h"
#include "common/vector.h"

namespace mpp {

// The payload of the commit stream. The session requests a step once all nodes have reported the
// preceding one, so files of two exports never have their final names at the same time.
enum class ExportStep : uint8_t {
  kInitial,
  // Refuses names that conflict with existing files. It needs no request.
  kCheck,
  // Creates the temporary file, or starts the program. The rows are written after this step.
  kOpen,
  // Makes the temporary file durable. It needs no request.
  kFlush,
  // Moves the previous file away. A node whose query fails moves it back.
  kWithdraw,
  // From here on it does not, because another node may have published.
  kCommit,
  // Renames the temporary file, or ends the program's input.
  kPublish,
  // Removes the previous file after kPublish, and moves it back after kWithdraw.
  kClose
};

// Data node to session, after each step.
struct ExportReport {
  uint64_t row_count = 0;
  uint64_t byte_count = 0;
  // False for a program, a pipe or a device.
  bool has_regular_file = false;
  // The failure of kWithdraw. It does not fail the query, so that the session can wait for kClose.
  std::optional<ErrorInfo> error;
};

// Returns the number of rows in `parts`, a batch of an EncodeOperator.
inline uint64_t count_encoded_rows(const Batch& parts) {
  uint64_t row_count = 0;
  for (uint32_t index = 0; index < parts.row_count; ++index)
    row_count += std::get<int64_t>(parts.columns[1].get_value(index));
  return row_count;
}

}  // namespace mpp
