#include "engine/replication/merge_follower.h"

#include <algorithm>
#include <thread>

#include "common/log.h"
#include "engine/replication/segment_adoption.h"
#include "storage/table/merge_policy.h"

namespace mpp {
namespace {

constexpr auto kPollInterval = std::chrono::seconds(1);
// An adoption is repeated while a local segment is being merged or is undecided. Both normally end
// within kMaxAttemptCount times kRetryInterval.
constexpr auto kRetryInterval = std::chrono::milliseconds(50);
constexpr int kMaxAttemptCount = 20;
// Up to this many segments are adopted together. If the outputs of one merge were adopted
// separately, the remaining rows of its inputs would be rewritten after each.
constexpr size_t kMaxBatchSegmentCount = 16;

// A lost file can be fetched from another replica, even a stale one, only if that has the same
// file.
bool is_adopted(const SegmentMetadata& metadata) {
  return !metadata.file_name.empty() ||
         !is_small_merge(metadata.row_count, metadata.decoded_byte_count);
}

}  // namespace

ListLargeSegmentsReply list_large_segments(NodeStore& store, SegmentExporter& exporter,
                                           const ListLargeSegments& request) {
  const NodeStore::Lock lock = store.acquire_lock();
  store.check_replica(request.replica);
  const uint64_t incarnation = store.get_participant().get_incarnation();
  const SegmentId first_id =
      request.cursor.incarnation == incarnation ? request.cursor.next_segment_id : 0;
  SegmentId next_id = first_id;
  SegmentId first_undecided_id = UINT64_MAX;
  ListLargeSegmentsReply reply;
  size_t inline_byte_budget = 0;
  for (const auto& [table_id, table] : store.get_tables(request.replica)) {
    const auto& segments = table.get_segments();
    for (const auto& [segment_id, segment] :
         std::ranges::subrange(segments.lower_bound(first_id), segments.end())) {
      next_id = std::max(next_id, segment_id + 1);
      if (!is_adopted(segment.stored->metadata)) continue;
      if (segment.versions.get_owner() != kInvalidGxid) {
        first_undecided_id = std::min(first_undecided_id, segment_id);
      } else {
        reply.segments.emplace_back(table_id.storage_id,
                                    exporter.export_segment(segment.stored, inline_byte_budget));
      }
    }
  }
  reply.cursor = {incarnation, std::min(next_id, first_undecided_id)};
  return reply;
}

bool MergeFollower::may_run_large_merges(ShardId shard_id) const {
  if (environment_.are_large_merges_suspended()) return false;
  const std::shared_ptr<const ShardMap> map = environment_.announced_map;
  if (map->shards.empty()) return true;
  const Shard* shard = map->find_shard(shard_id);
  return shard != nullptr && shard->get_leader_node() == environment_.node_index;
}

void MergeFollower::start_poll() {
  Clock::time_point poll_time = next_poll_time_;
  if (Clock::now() < poll_time || environment_.are_large_merges_suspended() ||
      !next_poll_time_.compare_exchange_strong(poll_time, Clock::time_point::max()))
    return;
  thread_.submit([this] {
    if (are_cursors_outdated_.exchange(false)) cursors_.clear();
    const std::shared_ptr<const ShardMap> map = environment_.announced_map;
    NodeStore::Lock lock = environment_.store.acquire_lock();
    std::erase_if(cursors_, [this](const auto& entry) MPP_REQUIRES(environment_.store) {
      return !environment_.store.has_replica(entry.first);
    });
    const std::vector<ReplicaRecord> records = environment_.store.list_replicas();
    lock.unlock();
    std::vector<std::tuple<ShardReplica, ReplicaLocation, SegmentListCursor*>> polls;
    for (const auto& [replica, is_complete] : records) {
      const Shard* shard = map->find_shard(replica.shard_id);
      if (!is_complete || shard == nullptr || shard->replicas.empty() ||
          std::ranges::count(shard->get_followers(),
                             ReplicaLocation{environment_.node_index, replica.replica_id}) == 0) {
        continue;
      }
      polls.emplace_back(replica, shard->replicas.front(), &cursors_[replica]);
    }
    environment_.transfer_runner.run_loop(polls.size(), [&](size_t index) {
      const auto& [replica, leader, cursor] = polls[index];
      try {
        poll_leader(replica, leader, *cursor);
      } catch (...) {
        const ErrorInfo error = describe_current_exception();
        if (error.sqlstate == sqlstate::kConnectionFailure || is_replica_refusal(error)) return;
        write_log(fmt::format("adopting the merges of shard {} failed: {}", replica.shard_id,
                              error.message));
      }
    });
    next_poll_time_ = Clock::now() + kPollInterval;
  });
}

void MergeFollower::poll_leader(ShardReplica replica, ReplicaLocation leader,
                                SegmentListCursor& cursor) {
  PeerClient& peers = environment_.peers;
  auto reply = peers.await_reply<ListLargeSegmentsReply>(peers.send_request(
      leader.node_index, ListLargeSegments{{replica.shard_id, leader.replica_id}, cursor}));
  if (!reply.segments.empty()) {
    NodeStore::Lock lock = environment_.store.acquire_lock();
    const auto local_segments = environment_.store.list_segments(replica);
    lock.unlock();
    std::set<std::string> local_keys;
    for (const auto& stored : local_segments) {
      if (is_adopted(stored->metadata)) local_keys.insert(get_content_key(*stored));
    }
    std::erase_if(reply.segments, [&](const auto& each) {
      return local_keys.contains(get_reference_key(each.second));
    });
  }
  std::map<StorageId, std::vector<SegmentReference>> tables;
  for (auto& [storage_id, reference] : reply.segments)
    tables[storage_id].push_back(std::move(reference));
  bool is_complete = true;
  for (auto& [storage_id, references] : tables) {
    is_complete &= references.size() <= kMaxBatchSegmentCount;
    references.resize(std::min(references.size(), kMaxBatchSegmentCount));
    is_complete &= adopt_segments({replica, storage_id}, leader.node_index, references);
  }
  if (is_complete) cursor = reply.cursor;
}

bool MergeFollower::adopt_segments(TableId table_id, NodeIndex leader_node,
                                   std::span<const SegmentReference> references) {
  std::vector<std::shared_ptr<const StoredSegment>> segments(references.size());
  environment_.transfer_runner.run_loop(references.size(), [&](size_t index) {
    segments[index] = environment_.fetch_segment(leader_node, references[index]);
  });
  // If a later merge has replaced a segment, the next poll finds that merge's output.
  std::erase(segments, nullptr);
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (try_adopt_segments(environment_.store, environment_.builder, table_id, segments))
      return true;
    environment_.replies.check_is_active();
    std::this_thread::sleep_for(kRetryInterval);
  }
  return false;
}

}  // namespace mpp
