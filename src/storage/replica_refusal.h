#pragma once

#include "common/error.h"

namespace mpp {

inline constexpr std::string_view kReplicaRefusalHint =
    "The shard has been moved or split. Retry the transaction.";

// Returns whether a data node failed a request because it lacks the named replica.
inline bool is_replica_refusal(const ErrorInfo& error) {
  return error.sqlstate == sqlstate::kSerializationFailure && error.hint == kReplicaRefusalHint;
}

}  // namespace mpp
