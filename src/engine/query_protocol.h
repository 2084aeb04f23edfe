#pragma once

// Control messages that start and end queries.

#include <optional>
#include <string>
#include <vector>

#include "common/error.h"
#include "execution/query_execution.h"
#include "transaction/snapshot.h"

namespace mpp {

// Session to every data node that is a sender of an exchange. Answered by one QueryFinished.
struct StartQuery {
  QueryId query_id;
  TransactionContext transaction;
  // See encode_plan().
  std::string plan;
  SessionSettings settings;
  // Requests OperatorStatistics.
  bool is_analyzed = false;
  // The process id of the session, which identifies the query in QueryProgress.
  int32_t pid = 0;
  // The query's small messages may wait for those of other queries.
  bool shares_packets = false;
  // See JobQueue.
  int32_t priority = 0;
  // See ShardMap.
  Gxid fence_gxid = kInvalidGxid;
  // The processor time that the query is expected to need on each node; see JobQueue. Set from
  // kExpectedTimeVersion on.
  uint32_t expected_microseconds = 0;
};

inline constexpr uint32_t kExpectedTimeVersion = 8;

// Session or dispatcher to data node. Stops the query, which still sends its QueryFinished.
// Sequence 0 stands for all queries of the session.
struct CancelQuery {
  QueryId query_id;
};

// The resources that a query has used on data nodes.
struct QueryUsage {
  // Of the executor threads.
  uint64_t cpu_nanoseconds = 0;
  uint64_t sent_byte_count = 0;
  uint64_t spilled_byte_count = 0;
};

// Data node to session, when its slices have ended or at the first error. It may overtake rows. A
// slice that fails sends no end marker. A success is followed by an error if a connection that may
// have carried the last rows is lost.
struct QueryFinished {
  QueryId query_id;
  std::optional<ErrorInfo> error;
  std::vector<OperatorStatistics> statistics;
  // Set only in the first message of a node.
  std::optional<QueryUsage> usage;
};

}  // namespace mpp
