#include "engine/replication/vote_service.h"

#include <algorithm>

#include "common/fault_point.h"
#include "common/log.h"

namespace mpp {
namespace {

constexpr auto kProbeInterval = std::chrono::milliseconds(300);
constexpr uint64_t kMaxInlineDeletedRowCount = 8;
constexpr uint64_t kMaxShortDeletedRowCount = 4096;

// Returns PostgreSQL's TimestampTz: microseconds since 2000-01-01.
int64_t get_current_timestamp() {
  using namespace std::chrono;
  return duration_cast<microseconds>(system_clock::now() - sys_days(2000y / January / 1)).count();
}

bool needs_transfer(const ShardWriteSet& write_set) {
  return std::ranges::any_of(write_set.tables, [](const TableWriteSet& table) {
    return std::ranges::any_of(table.inserted_segments, [](const InsertedSegment& each) {
      return each.segment.bytes.empty();
    });
  });
}

Error make_ended_error(Gxid gxid) {
  return {sqlstate::kTransactionRollback, fmt::format("transaction {} has already ended", gxid)};
}

}  // namespace

VoteService::VoteService(ReplicationEnvironment& environment, TransactionQueues& queues,
                         size_t thread_count)
    : environment_(environment),
      queues_(queues),
      short_threads_("mpp-vote", thread_count + 1, /*has_short_tasks=*/true),
      bulk_threads_("mpp-bulk-vote", thread_count + 3) {}

void VoteService::stop() {
  // A bulk task may wait for a prefetch.
  prefetch_threads_.stop();
  short_threads_.stop();
  bulk_threads_.stop();
}

bool VoteService::can_run_inline(uint64_t deleted_row_count) const {
  return deleted_row_count == 0 || (deleted_row_count <= kMaxInlineDeletedRowCount &&
                                    inline_policy_.can_run_inline(deleted_row_count));
}

void VoteService::handle(const Requester& requester, PrepareTransaction request) {
  const Gxid gxid = request.transaction.gxid;
  auto serve = [this, requester, request = std::move(request)](RowWriter& writer) mutable {
    hit_fault_point("vote_before_prepare");
    writer.roll_back(request.transaction);
    if (writer.has_buffered_rows()) {
      throw_error(sqlstate::kProtocolViolation,
                  "transaction {} has not ended a statement whose rows are buffered",
                  request.transaction.gxid);
    }
    std::vector<LedShardWrites> writes = collect_led_writes(environment_.store, request);
    PendingCapture capture(environment_.store, request);
    uint64_t read_row_count = 0;
    for (const LedShardWrites& shard : writes) read_row_count += shard.count_deleted_rows();
    read_row_count = std::max(read_row_count, capture.get_row_count());
    if (can_run_inline(read_row_count))
      return send_write_sets(requester, std::move(request), writes, capture);
    WorkerPool& pool = read_row_count <= kMaxShortDeletedRowCount ? short_threads_ : bulk_threads_;
    pool.submit([this, requester, request = std::move(request), writes = std::move(writes),
                 capture = std::move(capture)] {
      environment_.replies.serve_request(
          requester, [&] { send_write_sets(requester, request, writes, capture); });
    });
  };
  queues_.submit(gxid, TransactionQueues::Cost::kTrivial,
                 [this, requester, serve = std::move(serve)](RowWriter& writer) mutable {
                   environment_.replies.serve_request(requester, [&] { serve(writer); });
                 });
}

void VoteService::send_write_sets(const Requester& requester, PrepareTransaction request,
                                  std::span<const LedShardWrites> writes,
                                  const PendingCapture& capture) {
  const Gxid gxid = request.transaction.gxid;
  PendingVote vote{requester, std::move(request.transaction)};
  for (const SendBatch batch; const LedShardWrites& shard : writes) {
    ShardWriteSet write_set = [&] {
      const InlinePolicy::Measurement measurement(inline_policy_);
      return encode_write_set(gxid, shard, environment_.exporter);
    }();
    for (const ReplicaLocation& follower : shard.shard.followers) {
      write_set.replica.replica_id = follower.replica_id;
      environment_.peers.send_notification(follower.node_index, write_set);
    }
  }
  {
    std::optional<InlinePolicy::Measurement> measurement;
    if (capture.get_row_count() > 0) measurement.emplace(inline_policy_);
    vote.changes = capture.read_changes();
  }
  if (writes.empty() && request.followed_shards.empty()) return cast_vote(vote, {});
  {
    const MutexLock lock(mutex_);
    Transaction& transaction = transactions_[gxid];
    transaction.has_sent_write_sets = true;
    transaction.tracker.expect_write_sets(std::move(request.followed_shards));
    transaction.vote = std::move(vote);
    transaction.next_probe_time = Clock::now() + kProbeInterval;
  }
  update_transaction(gxid, [](Transaction&) {});
}

void VoteService::handle(const Requester& requester, ShardWriteSet write_set) {
  const NodeIndex leader_node = requester.address.node_index;
  if (const MutexLock lock(mutex_);
      !transactions_[write_set.gxid].tracker.begin_write_set(write_set.replica)) {
    return;
  }
  const bool is_bulk =
      needs_transfer(write_set) || write_set.deleted_row_count > kMaxShortDeletedRowCount;
  if (!is_bulk && can_run_inline(write_set.deleted_row_count))
    return receive_write_set(leader_node, write_set);
  (is_bulk ? bulk_threads_ : short_threads_)
      .submit([this, leader_node, write_set = std::move(write_set)] {
        receive_write_set(leader_node, write_set);
      });
}

void VoteService::receive_write_set(NodeIndex leader_node, const ShardWriteSet& write_set) {
  std::optional<ErrorInfo> error;
  try {
    hit_fault_point("write_set_before_apply");
    const InlinePolicy::Measurement measurement(inline_policy_);
    apply_write_set(environment_.store, environment_.builder, write_set,
                    [&](const SegmentReference& reference) {
                      return import_segment(write_set.gxid, leader_node, reference);
                    });
  } catch (...) {
    error = environment_.replies.add_node_name(describe_current_exception());
  }
  update_transaction(write_set.gxid, [&](Transaction& transaction) {
    transaction.tracker.finish_write_set(write_set.replica, std::move(error));
  });
}

std::shared_ptr<const StoredSegment> VoteService::import_segment(
    Gxid gxid, NodeIndex leader_node, const SegmentReference& reference) {
  FetchedSegment offered;
  {
    const MutexLock lock(mutex_);
    const auto transaction = transactions_.find(gxid);
    if (transaction == transactions_.end()) throw make_ended_error(gxid);
    if (auto entry = transaction->second.offered_segments.extract(reference.content_key)) {
      offered = std::move(entry.mapped());
    }
  }
  std::shared_ptr<const StoredSegment> stored = offered.valid() ? offered.get() : nullptr;
  // A segment without a file must not use up the reserve either.
  if (reference.metadata.file_name.empty())
    environment_.files.check_free_space(reference.metadata.byte_count);
  if (!stored) stored = environment_.fetch_segment(leader_node, reference);
  // The leader keeps the segments of a write set until it settles the transaction.
  if (!stored) throw make_ended_error(gxid);
  return stored;
}

void VoteService::offer_file(Gxid gxid, ShardId shard_id,
                             const std::shared_ptr<const StoredSegment>& stored) {
  const std::shared_ptr<const ShardMap> map = environment_.announced_map;
  const Shard* shard = map->find_shard(shard_id);
  if (shard == nullptr || shard->replicas.size() < 2 ||
      shard->get_leader_node() != environment_.node_index)
    return;
  size_t inline_byte_budget = 0;
  const OfferSegment offer{gxid, environment_.exporter.export_segment(stored, inline_byte_budget)};
  for (const ReplicaLocation& follower : shard->get_followers()) {
    environment_.peers.send_notification(follower.node_index, offer);
  }
}

void VoteService::handle(const Requester& requester, OfferSegment offer) {
  std::promise<std::shared_ptr<const StoredSegment>> result;
  {
    const MutexLock lock(mutex_);
    transactions_[offer.gxid].offered_segments[offer.segment.content_key] = result.get_future();
  }
  prefetch_threads_.submit([this, leader_node = requester.address.node_index,
                            offer = std::move(offer), result = std::move(result)]() mutable {
    try {
      const bool is_needed = std::ranges::binary_search(list_transactions(), offer.gxid);
      result.set_value(is_needed ? environment_.fetch_segment(leader_node, offer.segment)
                                 : nullptr);
    } catch (...) {
      // If the write set names the file, the transfer is repeated and its error is reported.
      result.set_value(nullptr);
    }
  });
}

void VoteService::update_transaction(Gxid gxid, absl::FunctionRef<void(Transaction&)> update) {
  MutexLock lock(mutex_);
  const auto entry = transactions_.find(gxid);
  if (entry == transactions_.end()) return;
  Transaction& transaction = entry->second;
  update(transaction);
  if (!transaction.vote) return;
  auto failures = transaction.tracker.get_result();
  if (!failures) return;
  const PendingVote vote = std::move(*transaction.vote);
  transaction.vote.reset();
  lock.unlock();
  cast_vote(vote, std::move(*failures));
}

void VoteService::cast_vote(const PendingVote& vote, std::vector<ReplicaFailure> failures) {
  for (const auto& [shard_id, error] : failures) {
    write_log(fmt::format("the vote for transaction {} excludes shard {}: {}",
                          vote.transaction.gxid, shard_id, error.message));
  }
  environment_.replies.serve_request(vote.requester, [&] {
    NodeStore& store = environment_.store;
    NodeStore::Lock lock = store.acquire_lock();
    // The node may have been activated since by a coordinator that does not know this gxid.
    environment_.replies.check_is_current(vote.requester);
    store.prepare(vote.transaction, get_current_timestamp());
    PrepareTransactionReply reply{store.get_participant().get_vote_number(), std::move(failures),
                                  vote.changes};
    // The main thread needs the lock as soon as it wakes.
    lock.unlock();
    environment_.replies.send_reply_after_flush(vote.requester, std::move(reply));
  });
}

void VoteService::probe_late_write_sets() {
  const Clock::time_point now = Clock::now();
  std::vector<std::pair<NodeIndex, Gxid>> probes;
  {
    const MutexLock lock(mutex_);
    for (auto& [gxid, transaction] : transactions_) {
      if (!transaction.vote || now < transaction.next_probe_time) continue;
      transaction.next_probe_time = now + kProbeInterval;
      for (const NodeIndex leader_node : transaction.tracker.list_awaited_leaders()) {
        probes.emplace_back(leader_node, gxid);
      }
    }
  }
  for (const auto& [leader_node, gxid] : probes) {
    environment_.peers.send_notification(leader_node, ProbeWriteSets{gxid});
  }
}

void VoteService::handle(const Requester& requester, ProbeWriteSets probe) {
  bool has_sent = false;
  update_transaction(probe.gxid,
                     [&](Transaction& transaction) { has_sent = transaction.has_sent_write_sets; });
  if (has_sent)
    environment_.peers.send_notification(requester.address.node_index, WriteSetsSent{probe.gxid});
}

void VoteService::handle(const Requester& requester, WriteSetsSent notice) {
  const ErrorInfo error = environment_.replies.add_node_name(
      {std::string(sqlstate::kConnectionFailure),
       fmt::format("a write set of transaction {} was lost", notice.gxid)});
  update_transaction(notice.gxid, [&](Transaction& transaction) {
    transaction.tracker.fail_missing_write_sets(requester.address.node_index, error);
  });
}

void VoteService::handle_peer_disconnect(NodeIndex node_index, const ErrorInfo& error) {
  for (const Gxid gxid : list_transactions()) {
    update_transaction(gxid, [&](Transaction& transaction) {
      transaction.tracker.fail_missing_write_sets(node_index,
                                                  environment_.replies.add_node_name(error));
    });
  }
}

std::vector<Gxid> VoteService::list_transactions() {
  const MutexLock lock(mutex_);
  const auto gxids = std::views::keys(transactions_);
  return {gxids.begin(), gxids.end()};
}

void VoteService::forget_transactions(std::span<const Gxid> gxids) {
  for (const Gxid gxid : gxids) {
    MutexLock lock(mutex_);
    const auto entry = transactions_.extract(gxid);
    lock.unlock();
    if (!entry) continue;
    if (const auto& vote = entry.mapped().vote) {
      environment_.replies.send_reply(vote->requester, make_ended_error(gxid).get_info());
    }
  }
}

void VoteService::forget_ended_transactions() {
  std::vector<Gxid> gxids = list_transactions();
  NodeStore::Lock lock = environment_.store.acquire_lock();
  std::erase_if(gxids, [this](Gxid gxid) MPP_REQUIRES(environment_.store) {
    return !environment_.store.has_ended(gxid);
  });
  lock.unlock();
  forget_transactions(gxids);
}

}  // namespace mpp
