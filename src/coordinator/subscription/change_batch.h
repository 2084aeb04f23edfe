#pragma once

// All functions throw Error or PostgresError, after which the transaction must abort.

#include <absl/container/flat_hash_map.h>

#include <span>

#include "coordinator/subscription/stream_message.h"

namespace mpp {

// How the changes of a published table are applied.
enum class ApplyMethod : uint8_t {
  // By write_net_changes(), in any order relative to other tables.
  kBulk,
  // By PostgreSQL's handler, in any order relative to other tables.
  kIndependent,
  // By PostgreSQL's handler, after all earlier changes and in a local transaction for their source
  // transaction alone. A trigger could observe anything else.
  kOrdered,
};

// Applies row changes in the worker's current transaction.
class ChangeBatch {
 public:
  // Starts a transaction if there is none.
  ChangeBatch();

  // Locks the table. Precondition: `change` is a row change.
  ApplyMethod get_method(const StreamMessage& change);
  void apply_changes(std::span<const StreamMessage* const> changes);

  // The position that errors report, by which a user can skip the source transaction.
  void set_finish_position(XLogRecPtr position) { finish_position_ = position; }

 private:
  void apply_table_changes(std::span<const StreamMessage* const> changes) const;

  absl::flat_hash_map<LogicalRepRelId, ApplyMethod> methods_;
  XLogRecPtr finish_position_ = InvalidXLogRecPtr;
};

}  // namespace mpp
