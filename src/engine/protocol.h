#pragma once

#include <variant>

#include "common/error.h"
#include "engine/balance/probe_protocol.h"
#include "engine/commit_protocol.h"
#include "engine/monitoring_protocol.h"
#include "engine/peer_protocol.h"
#include "engine/query_protocol.h"
#include "engine/replica_protocol.h"
#include "engine/write_protocol.h"
#include "network/message.h"

namespace mpp {

// The reply to a request that has no reply type of its own.
struct EmptyReply {};

// Request X is answered by XReply, EmptyReply or ErrorInfo.
using ControlBody =
    std::variant<EmptyReply, ErrorInfo, StartQuery, CancelQuery, QueryFinished, WriteRows,
                 AppendBufferedRows, FlushBufferedRows, WriteRowsReply, AcquireRowLocks,
                 LockRowByKey, ReadRowVersions, RowVersionsReply, FindKeys, FindKeysReply,
                 ReadByKey, ReadByKeyReply, CompactStorage, GetStorageSizes, GetStorageSizesReply,
                 DropStorages, GetNodeState, GetNodeStateReply, ActivateNode, PrepareTransaction,
                 PrepareTransactionReply, SettleTransactions, StoreCommitPosition,
                 RollbackSubtransactions, RequestOutcomes, SynchronizeNode, SynchronizeNodeReply,
                 ListUndecidedTransactions, GetQueryProgress, GetQueryProgressReply,
                 GetStorageUsage, GetStorageUsageReply, GetRetainedBytes, GetRetainedBytesReply,
                 ProbeNode, ProbeNodeReply,
                 // replica_protocol.h
                 AnnounceShardMap, ListReplicas, ListReplicasReply, CopyReplica, SplitReplica,
                 UpgradeStorages, ReplicaBuildReply, DropReplica,
                 // peer_protocol.h
                 ShardWriteSet, OfferSegment, ProbeWriteSets, WriteSetsSent, ReadSegmentBytes,
                 ReadSegmentBytesReply, ListLargeSegments, ListLargeSegmentsReply,
                 GetReplicaManifest, ReplicaManifest, RecoverReplica,
                 // write_protocol.h
                 WriteShards, WriteShardsReply, CloneStorage, CloneStorageReply,
                 // change_log/log_protocol.h
                 DeliverLogEntries>;

// The payload of every Channel::kControl message. A node applies the requests of one transaction in
// the order of their arrival.
struct ControlMessage {
  static constexpr size_t kFixedFieldCount = 2;
  // Repeated in the reply; 0 for a notification, which has none.
  uint64_t request_id = 0;
  ControlBody body;
};

// These are the only instantiations of the serialization templates for ControlMessage.
Message encode_control_message(Address destination, const ControlMessage& control);
ControlMessage decode_control_message(const Message& message);
// Returns whether the message is a PrepareTransactionReply, without decoding its body.
bool is_vote(const Message& message);

}  // namespace mpp
