#include "engine/replication/replica_service.h"

#include <algorithm>
#include <thread>

#include "common/fault_point.h"
#include "common/thread.h"
#include "engine/replication/merge_follower.h"
#include "engine/replication/replica_copy.h"
#include "engine/replication/replica_manifest.h"
#include "engine/replication/salvage_cleanup.h"
#include "engine/replication/segment_repair.h"
#include "engine/replication/unrecorded_split.h"

namespace mpp {
namespace {

constexpr auto kOutcomePollInterval = std::chrono::milliseconds(2);
constexpr int kPollsPerOutcomeRequest = 50;
// A last round starts over if a merge on the source removes a segment before it is fetched.
constexpr int kMaxLastRoundAttemptCount = 8;

void check_shard_id(ShardId shard_id) {
  if (shard_id >= kInvalidShardId)
    throw_error(sqlstate::kProtocolViolation, "shard id {} is out of range", shard_id);
}

}  // namespace

template <typename Serve>
void ReplicaService::submit(WorkerPool& pool, const Requester& requester, Serve serve) {
  pool.submit(
      [this, requester, serve = std::move(serve), is_background = &pool == &background_threads_] {
        if (is_background) lower_thread_priority();
        environment_.replies.serve_request(requester, serve);
      });
}

void ReplicaService::stop() {
  source_threads_.stop();
  background_threads_.stop();
  last_round_threads_.stop();
}

void ReplicaService::handle(const Requester& /*requester*/, AnnounceShardMap announcement) {
  environment_.announced_map = std::make_shared<const ShardMap>(std::move(announcement.map));
}

void ReplicaService::handle(const Requester& requester, ListReplicas request) {
  submit(source_threads_, requester, [this, request] {
    SalvagedFiles& salvaged_files = environment_.files.get_salvaged_files();
    if (request.removes_salvaged_files) salvaged_files.remove_files();
    ListReplicasReply reply{.is_unwritable = environment_.files.is_unwritable(),
                            .has_salvaged_files = salvaged_files.has_files(),
                            .salvaged_bytes = salvaged_files.get_byte_count()};
    if (!reply.is_unwritable) {
      const uint64_t free_bytes = std::filesystem::space(segment_directory_).available;
      reply.free_disk_bytes = free_bytes - std::min(free_bytes, reserved_disk_bytes_);
    }
    const std::set<std::string> damaged_names = list_damaged_file_names(environment_.files);
    const NodeStore::Lock lock = store_.acquire_lock();
    for (const auto& [replica, is_complete] : store_.list_replicas()) {
      ReplicaStatus status{replica, is_complete};
      if (store_.get_node_record().epoch.cluster_version >= kVerifiedRecoveryVersion)
        status.prepared_gxids = store_.find_prepared_writers(replica);
      for (const auto& [table_id, table] : store_.get_tables(replica)) {
        for (const auto& [segment_id, segment] : table.get_segments()) {
          const SegmentMetadata& metadata = segment.stored->metadata;
          status.byte_count += metadata.byte_count;
          if (!damaged_names.contains(metadata.file_name)) continue;
          status.is_damaged = true;
          ++status.damaged_file_count;
          if (environment_.files.is_unrepaired(metadata.file_name))
            status.unrepaired_storage_ids.push_back(table_id.storage_id);
        }
      }
      reply.replicas.push_back(status);
    }
    return reply;
  });
}

void ReplicaService::handle(const Requester& requester, DropReplica request) {
  check_shard_id(request.replica.shard_id);
  hit_fault_point("replica_before_drop");
  staging_.discard_build(request.replica);
  const NodeStore::Lock lock = store_.acquire_lock();
  store_.drop_replica(request.replica);
  environment_.replies.send_reply_after_flush(requester, EmptyReply{});
}

void ReplicaService::handle(const Requester& requester, ReadSegmentBytes request) {
  submit(source_threads_, requester, [this, request = std::move(request)] {
    hit_fault_point("segment_before_send");
    if (!request.verifies_file) return environment_.exporter.read_bytes(request);
    const auto stored = environment_.exporter.find_segment(request.content_key);
    if (!stored) return ReadSegmentBytesReply{};
    if (stored->metadata.file_name.empty() || is_file_intact(environment_.files, *stored))
      return ReadSegmentBytesReply{.bytes = ""};
    return ReadSegmentBytesReply{
        .bytes = "", .row_ids = salvage_row_ids(environment_.files, *stored), .is_damaged = true};
  });
}

void ReplicaService::handle(const Requester& requester, GetReplicaManifest request) {
  if (environment_.are_large_merges_suspended()) environment_.suspend_large_merges();
  submit(source_threads_, requester, [this, requester, request] {
    return encode_manifest(export_replica(requester, request.replica, request.is_last_round),
                           request.is_last_round, environment_.exporter);
  });
}

void ReplicaService::handle(const Requester& requester, ListLargeSegments request) {
  submit(source_threads_, requester,
         [this, request] { return list_large_segments(store_, environment_.exporter, request); });
}

ReplicaImage ReplicaService::export_replica(const Requester& requester, ShardReplica replica,
                                            bool is_last_round) {
  if (is_last_round) {
    ReplicaImage image;
    run_when_settled(requester, replica,
                     [&]() MPP_REQUIRES(store_) { image = store_.export_replica(replica); });
    return image;
  }
  const NodeStore::Lock lock = store_.acquire_lock();
  environment_.replies.check_is_current(requester);
  return store_.export_replica(replica);
}

void ReplicaService::run_when_settled(const Requester& requester, ShardReplica replica,
                                      absl::FunctionRef<void()> action,
                                      std::span<const Gxid> ignored_gxids) {
  const auto deadline = std::chrono::steady_clock::now() + environment_.peer_timeout;
  for (int poll_count = 0;; ++poll_count) {
    NodeStore::Lock lock = store_.acquire_lock();
    environment_.replies.check_is_current(requester);
    std::vector<Gxid> gxids = store_.find_prepared_writers(replica);
    std::erase_if(gxids, [&](Gxid gxid) { return std::ranges::count(ignored_gxids, gxid) > 0; });
    if (gxids.empty()) return action();
    lock.unlock();
    if (std::chrono::steady_clock::now() > deadline) {
      throw_error(sqlstate::kConnectionFailure,
                  "transaction {} of shard {} was not settled within {} ms", gxids.front(),
                  replica.shard_id, environment_.peer_timeout.count());
    }
    if (poll_count % kPollsPerOutcomeRequest == 0) environment_.request_outcomes(std::move(gxids));
    std::this_thread::sleep_for(kOutcomePollInterval);
  }
}

void ReplicaService::finish_round(const Requester& requester, NewReplicas replicas,
                                  ReplicaBuildReply reply) {
  hit_fault_point(replicas.empty() ? "replica_after_round" : "replica_before_install");
  const NodeStore::Lock lock = store_.acquire_lock();
  // This check runs under the store's lock. The handshake of a later coordinator ends the
  // connection before it takes that lock, so no replica is installed for an earlier coordinator
  // after it.
  environment_.replies.check_is_current(requester);
  // A coordinator that was forced to start from an old disk assigns replica ids again.
  for (const auto& [replica, image] : replicas) {
    if (!store_.has_replica(replica)) continue;
    throw_error(sqlstate::kSerializationFailure, "another job has built replica {} of shard {}",
                replica.replica_id, replica.shard_id);
  }
  for (auto& [replica, image] : replicas) {
    store_.install_replica(replica, std::move(image));
    staging_.discard_build(replica);
  }
  reply.vote_number = store_.get_participant().get_vote_number();
  environment_.replies.send_reply_after_flush(requester, std::move(reply));
}

void ReplicaService::handle(const Requester& requester, CopyReplica request) {
  staging_.begin_round(request.replica, request.verifies_local_files);
  submit(request.is_last_round ? last_round_threads_ : background_threads_, requester,
         [this, requester, request] { copy_replica(requester, request); });
}

void ReplicaService::copy_replica(const Requester& requester, const CopyReplica& request) {
  PeerClient& peers = environment_.peers;
  const NodeIndex source_node = request.source.node_index;
  if (request.removes_obsolete_files)
    remove_obsolete_salvaged_files(environment_, request.copy_count);
  CopyRound round(environment_, staging_, requester, request);
  const GetReplicaManifest manifest_request{{request.replica.shard_id, request.source.replica_id},
                                            request.is_last_round};
  for (int attempt = 0; attempt < kMaxLastRoundAttemptCount; ++attempt) {
    const auto manifest =
        peers.await_reply<ReplicaManifest>(peers.send_request(source_node, manifest_request));
    std::optional<ReplicaImage> image = round.import_manifest(manifest);
    if (request.is_last_round && !image) continue;
    staging_.end_round(request.replica);
    NewReplicas replicas;
    if (request.is_last_round && image) replicas.emplace_back(request.replica, std::move(*image));
    return finish_round(requester, std::move(replicas), {round.get_byte_count()});
  }
  throw_error(sqlstate::kSerializationFailure,
              "the segments of shard {} kept changing during its copy", request.replica.shard_id);
}

void ReplicaService::handle(const Requester& requester, RecoverReplica request) {
  check_shard_id(request.replica.shard_id);
  staging_.begin_round(request.replica);
  WorkerPool& pool = request.is_preparation ? background_threads_ : last_round_threads_;
  submit(pool, requester,
         [this, requester, request = std::move(request)] { recover_replica(requester, request); });
}

size_t ReplicaService::count_damaged_files(const Requester& requester, ShardReplica replica) {
  NodeStore::Lock lock = store_.acquire_lock();
  const auto segments = store_.list_segments(replica);
  lock.unlock();
  return std::ranges::count_if(segments, [&](const auto& stored) {
    environment_.replies.check_is_current(requester);
    return !stored->metadata.file_name.empty() && !is_file_intact(environment_.files, *stored);
  });
}

void ReplicaService::recover_replica(const Requester& requester, RecoverReplica request) {
  const ShardReplica source = request.get_source();
  // The loss of the damaged files has been accepted, and a split cannot divide them.
  const bool omits_damaged_files = !request.verifies_files && !request.splits.empty();
  if (request.is_preparation && (request.verifies_files || omits_damaged_files)) {
    const size_t damaged_count = count_damaged_files(requester, source);
    if (damaged_count > 0 && request.verifies_files) {
      throw_error(sqlstate::kDataCorrupted, "{} segment files of shard {} are damaged",
                  damaged_count, source.shard_id);
    }
  }
  ReplicaImage image;
  if (request.is_preparation) {
    const NodeStore::Lock lock = store_.acquire_lock();
    image = store_.export_recovery_source(source);
  } else {
    run_when_settled(
        requester, source,
        [&]() MPP_REQUIRES(store_) { image = store_.export_recovery_source(source); },
        request.forgotten_gxids);
  }
  if (omits_damaged_files)
    omit_damaged_segments(image, request.splits.front(),
                          list_damaged_file_names(environment_.files));
  const auto cache = std::bind_front(&StagingArea::get_or_make_entry, &staging_, request.replica);
  std::vector<TableImage> attributed_tables =
      extract_attributed_tables(environment_, request, image, cache,
                                [&] { environment_.replies.check_is_current(requester); });
  image = extract_recovered_image(std::move(image), request, environment_.builder, cache);
  std::ranges::move(attributed_tables, std::back_inserter(image.tables));
  NewReplicas replicas;
  if (!request.is_preparation) replicas.emplace_back(request.replica, std::move(image));
  finish_round(requester, std::move(replicas), {});
}

void ReplicaService::handle(const Requester& requester, SplitReplica request) {
  staging_.begin_round(request.parts.at(0).replica);
  WorkerPool& pool = request.is_last_round ? last_round_threads_ : background_threads_;
  submit(pool, requester,
         [this, requester, request = std::move(request)] { split_replica(requester, request); });
}

void ReplicaService::split_replica(const Requester& requester, const SplitReplica& request) {
  const ShardReplica build = request.parts.front().replica;
  SplitImages split = split_image(
      export_replica(requester, request.source, request.is_last_round), request,
      environment_.builder, std::bind_front(&StagingArea::get_or_make_entry, &staging_, build),
      [&](uint64_t byte_count) {
        environment_.replies.check_is_current(requester);
        if (byte_count > kMaxUnpacedByteCount) environment_.suspend_large_merges();
      });
  staging_.end_round(build);
  if (!request.is_last_round) return finish_round(requester, {}, {split.byte_count});
  NewReplicas replicas;
  for (size_t index = 0; index < split.images.size(); ++index) {
    replicas.emplace_back(request.parts[index].replica, std::move(split.images[index]));
  }
  NodeStore::Lock lock = store_.acquire_lock();
  if (store_.get_node_record().epoch.cluster_version < kVerifiedRecoveryVersion)
    split.distributions.clear();
  lock.unlock();
  finish_round(requester, std::move(replicas),
               {.byte_count = split.byte_count,
                .divisions = std::move(split.divisions),
                .distributions = std::move(split.distributions)});
}

void ReplicaService::handle(const Requester& requester, UpgradeStorages request) {
  submit(last_round_threads_, requester, [this, requester, request = std::move(request)] {
    NodeStore::Lock lock = store_.acquire_lock();
    if (store_.has_replica(kVersion1Replica)) {
      lock.unlock();
      UpgradedImages images =
          upgrade_image(export_replica(requester, kVersion1Replica, true), request.storages);
      hit_fault_point("replica_before_install");
      lock.lock();
      store_.install_replica({environment_.node_index, kInitialReplicaId},
                             std::move(images.hashed));
      store_.install_replica({kReplicatedShardId, kInitialReplicaId}, std::move(images.replicated));
      store_.drop_replica(kVersion1Replica);
    }
    environment_.replies.send_reply_after_flush(
        requester, ReplicaBuildReply{.vote_number = store_.get_participant().get_vote_number()});
  });
}

}  // namespace mpp
