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
// separately, the remaining rows of its inputs would be rewritten after each. A follower that has
// missed two rounds of merges with eight outputs each needs this many.
constexpr size_t kMaxBatchSegmentCount = 64;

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

bool MergeFollower::is_follower(ShardId shard_id) const {
  const std::shared_ptr<const ShardMap> map = environment_.announced_map;
  const Shard* shard = map->find_shard(shard_id);
  return shard != nullptr && shard->find_replica(environment_.node_index) != nullptr &&
         shard->get_leader_node() != environment_.node_index;
}

void MergeFollower::start_poll() {
  Clock::time_point poll_time = next_poll_time_;
  if (Clock::now() < poll_time || environment_.are_large_merges_suspended() ||
      !next_poll_time_.compare_exchange_strong(poll_time, Clock::time_point::max()))
    return;
  thread_.submit([this] {
    if (are_cursors_outdated_.exchange(false)) cursors_.clear();
    {
      const NodeStore::Lock lock = environment_.store.acquire_lock();
      std::erase_if(cursors_, [this](const auto& entry) MPP_REQUIRES(environment_.store) {
        return !environment_.store.has_replica(entry.first);
      });
    }
    const std::vector<FollowedReplica> replicas = list_followed_replicas();
    for (const FollowedReplica& followed : replicas) cursors_.try_emplace(followed.replica);
    run_polls(replicas, [this](const FollowedReplica& followed) {
      poll_leader(followed, cursors_.at(followed.replica));
    });
    next_poll_time_ = Clock::now() + kPollInterval;
  });
}

void MergeFollower::adopt_storage(StorageId storage_id, std::function<void()> done) {
  thread_.submit([this, storage_id, done = std::move(done)] {
    run_polls(list_followed_replicas(), [&](const FollowedReplica& followed) {
      // Neither concurrent merges nor a failed batch may keep this going for ever.
      for (size_t missing_count = SIZE_MAX; !environment_.are_large_merges_suspended();) {
        SegmentListCursor cursor;
        const size_t previous_count =
            std::exchange(missing_count, poll_leader(followed, cursor, storage_id));
        if (missing_count == 0 || missing_count >= previous_count) break;
      }
    });
    done();
  });
}

std::vector<MergeFollower::FollowedReplica> MergeFollower::list_followed_replicas() {
  const std::shared_ptr<const ShardMap> map = environment_.announced_map;
  const NodeStore::Lock lock = environment_.store.acquire_lock();
  std::vector<FollowedReplica> replicas;
  for (const auto& [replica, is_complete] : environment_.store.list_replicas()) {
    const Shard* shard = map->find_shard(replica.shard_id);
    if (!is_complete || shard == nullptr || shard->replicas.empty() ||
        std::ranges::count(shard->get_followers(),
                           ReplicaLocation{environment_.node_index, replica.replica_id}) == 0) {
      continue;
    }
    replicas.push_back({replica, shard->replicas.front()});
  }
  return replicas;
}

void MergeFollower::run_polls(std::span<const FollowedReplica> replicas,
                              absl::FunctionRef<void(const FollowedReplica&)> poll) {
  environment_.transfer_runner.run_loop(replicas.size(), [&](size_t index) {
    try {
      poll(replicas[index]);
    } catch (...) {
      const ErrorInfo error = describe_current_exception();
      if (error.sqlstate == sqlstate::kConnectionFailure || is_replica_refusal(error)) return;
      write_log(fmt::format("adopting the merges of shard {} failed: {}",
                            replicas[index].replica.shard_id, error.message));
    }
  });
}

size_t MergeFollower::poll_leader(const FollowedReplica& followed, SegmentListCursor& cursor,
                                  std::optional<StorageId> only_storage_id) {
  const auto& [replica, leader] = followed;
  PeerClient& peers = environment_.peers;
  auto reply = peers.await_reply<ListLargeSegmentsReply>(peers.send_request(
      leader.node_index, ListLargeSegments{{replica.shard_id, leader.replica_id}, cursor}));
  if (only_storage_id)
    std::erase_if(reply.segments, [&](const auto& each) { return each.first != *only_storage_id; });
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
  size_t missing_count = reply.segments.size();
  for (auto& [storage_id, references] : tables) {
    references.resize(std::min(references.size(), kMaxBatchSegmentCount));
    if (adopt_segments({replica, storage_id}, leader.node_index, references))
      missing_count -= references.size();
  }
  if (missing_count == 0) cursor = reply.cursor;
  return missing_count;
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
