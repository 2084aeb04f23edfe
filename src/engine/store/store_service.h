#pragma once

#include <atomic>
#include <chrono>
#include <mutex>
#include <string>
#include <vector>

#include "engine/engine.h"
#include "engine/protocol.h"
#include "engine/store/capture_queue.h"
#include "engine/store/compactor.h"
#include "engine/store/group_commit.h"
#include "engine/store/inline_policy.h"
#include "engine/store/key_directory_builder.h"
#include "engine/store/transaction_queues.h"

namespace mpp {

// Serves write_protocol.h, commit_protocol.h and table captures on a data node. Thread-safe; only
// run_main_thread_work() calls the DurableStore after the constructor.
class StoreService {
 public:
  StoreService(const EngineOptions& options, DurableStore& durable_store, Transport& transport);
  ~StoreService() { stop(); }

  // Does not block. Errors become replies.
  void handle_request(Address source, ControlMessage request);
  // The node serves no session until the next handshake, and drops the replies that are pending.
  void handle_coordinator_disconnect();
  // See CaptureTables.
  void capture_tables(const TransactionContext& transaction, std::vector<StorageId> storage_ids,
                      CaptureQueue::Callback done);
  // See BufferRows.
  void buffer_rows(const WriteOperator& write, BufferedRows rows, BufferRowsCallback done);
  // See ClaimRows. Runs on the calling thread, and throws Error.
  void claim_rows(const ClaimOperator& claim, std::span<RowClaim> claims);

  // See Engine.
  std::chrono::milliseconds run_main_thread_work();
  [[nodiscard]] std::vector<UndecidedTransaction> get_undecided_transactions() const;
  // For the main thread. Joins the other threads.
  void stop();

 private:
  struct Requester {
    Address address;
    uint64_t request_id;
    uint64_t connection_number;
  };

  void handle(const Requester& requester, GetNodeState request);
  void handle(const Requester& requester, ActivateNode request);
  void handle(const Requester& requester, const ConfigureReplication& request);
  void handle(const Requester& requester, const SynchronizeNode& request);
  void handle(const Requester& requester, const SettleTransactions& request);
  void handle(const Requester& requester, ListUndecidedTransactions request);
  void handle(const Requester& requester, PrepareTransaction request);
  void handle(const Requester& requester, RollbackSubtransactions request);
  void handle(const Requester& requester, WriteRows request);
  void handle(const Requester& requester, AcquireRowLocks request);
  void handle(const Requester& requester, FindKeys request);
  void handle(const Requester& requester, ReadByKey request);
  void handle(const Requester& requester, DropStorages request);
  void handle(const Requester& requester, const CompactStorage& request);
  void handle(const Requester& requester, const GetStorageSizes& request);
  void handle(const Requester& requester, const GetStorageUsage& request);
  void handle(const Requester& requester, const GetRetainedBytes& request);

  // Queues `serve(request, writer)` behind the transaction's other requests. Its result, unless it
  // is void, or its error is the reply.
  template <typename Request, typename Serve>
  void submit(const Requester& requester, TransactionQueues::Cost cost, Request request,
              Serve serve);
  // For a request that touches one row of the storage and writes no file.
  TransactionQueues::Cost estimate_single_row_cost(StorageId storage_id);
  void send_reply(const Requester& requester, ControlBody reply);
  void send_reply_after_flush(const Requester& requester, ControlBody reply);
  [[nodiscard]] ErrorInfo add_node_name(ErrorInfo error) const;
  void check_is_active() const;
  void discard_ended_buffers();

  const std::string node_name_;
  Transport& transport_;
  // Not set in a cluster without mirrors.
  const std::optional<std::chrono::milliseconds> mirror_timeout_;
  GroupCommit group_commit_;
  SegmentFiles files_;
  SegmentBuilder builder_;
  NodeStore store_;
  CaptureQueue captures_;
  WriteEnvironment write_environment_;
  WorkerPool build_threads_;
  Compactor compactor_;
  KeyDirectoryBuilder directory_builder_;
  TransactionQueues transactions_;
  InlinePolicy inline_policy_;
  std::atomic<bool> is_active_ = false;
  // Until ConfigureReplication, a report would describe a synchronized mirror as not caught up.
  std::atomic<bool> is_replication_configured_ = false;
  std::atomic<uint64_t> connection_number_ = 0;
};

}  // namespace mpp
