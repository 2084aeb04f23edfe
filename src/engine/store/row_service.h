#pragma once

#include "engine/store/capture_queue.h"
#include "engine/store/compactor.h"
#include "engine/store/inline_policy.h"
#include "engine/store/reply_sender.h"
#include "engine/store/transaction_queues.h"

namespace mpp {

// Serves the requests that read, lock and write rows, each on a thread that suits its cost. The
// handle() methods do not block. Thread-safe.
class RowService {
 public:
  RowService(WriteEnvironment& environment, TransactionQueues& transactions, CaptureQueue& captures,
             Compactor& compactor, ReplySender& replies)
      : store_(environment.store),
        builder_(environment.builder),
        transactions_(transactions),
        captures_(captures),
        compactor_(compactor),
        replies_(replies) {}

  void handle(const Requester& requester, WriteRows request);
  void handle(const Requester& requester, WriteShards request);
  void handle(const Requester& requester, AppendBufferedRows request);
  void handle(const Requester& requester, FlushBufferedRows request);
  void handle(const Requester& requester, AcquireRowLocks request);
  void handle(const Requester& requester, LockRowByKey request);
  void handle(const Requester& requester, ReadRowVersions request);
  void handle(const Requester& requester, FindKeys request);
  void handle(const Requester& requester, ReadByKey request);
  void handle(const Requester& requester, DropStorages request);
  void handle(const Requester& requester, CloneStorage request);
  void handle(const Requester& requester, RollbackSubtransactions request);

  // See BufferRows.
  void buffer_rows(const WriteOperator& write, BufferedRows rows, BufferRowsCallback done);
  // See ClaimRows. Runs on the calling thread, and throws Error.
  void claim_rows(const ClaimOperator& claim, ShardReplica replica, std::span<RowClaim> claims);

 private:
  // Queues `serve(request, writer)` behind the transaction's other requests. Its result, unless it
  // is void, or its error is the reply.
  template <typename Request, typename Serve>
  void submit(const Requester& requester, TransactionQueues::Cost cost, Request request,
              Serve serve);
  // For a request that touches one row of the table and writes no file.
  TransactionQueues::Cost estimate_single_row_cost(TableId table_id);

  NodeStore& store_;
  const SegmentBuilder& builder_;
  TransactionQueues& transactions_;
  CaptureQueue& captures_;
  Compactor& compactor_;
  ReplySender& replies_;
  InlinePolicy inline_policy_;
};

}  // namespace mpp
