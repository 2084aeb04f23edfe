#include "engine/replication/staging_area.h"

namespace mpp {

StagingArea::Build& StagingArea::get_build(ShardReplica build) {
  const auto entry = builds_.find(build.shard_id);
  if (entry == builds_.end() || entry->second.replica_id != build.replica_id) {
    throw_error(sqlstate::kQueryCanceled, "the creation of replica {} of shard {} was abandoned",
                build.replica_id, build.shard_id);
  }
  entry->second.last_use_time = Clock::now();
  return entry->second;
}

void StagingArea::begin_round(ShardReplica build, bool verifies_files) {
  const MutexLock lock(mutex_);
  ReplicaId& replica_id = builds_[build.shard_id].replica_id;
  replica_id = std::max(replica_id, build.replica_id);
  Build& state = get_build(build);
  if (verifies_files && !state.verifies_files) state.entries.clear();
  state.verifies_files = verifies_files;
  state.used_keys.clear();
}

StagingArea::Entry StagingArea::get_or_make_entry(ShardReplica build, const std::string& key,
                                                  absl::FunctionRef<Entry()> make_entry) {
  {
    const MutexLock lock(mutex_);
    Build& state = get_build(build);
    state.used_keys.insert(key);
    if (const auto entry = state.entries.find(key); entry != state.entries.end())
      return entry->second;
  }
  Entry entry = make_entry();
  const MutexLock lock(mutex_);
  if (entry) get_build(build).entries[key] = entry;
  return entry;
}

void StagingArea::end_round(ShardReplica build) {
  const MutexLock lock(mutex_);
  Build& state = get_build(build);
  std::erase_if(state.entries,
                [&](const auto& entry) { return !state.used_keys.contains(entry.first); });
}

void StagingArea::discard_build(ShardReplica build) {
  const MutexLock lock(mutex_);
  const auto entry = builds_.find(build.shard_id);
  if (entry != builds_.end() && entry->second.replica_id <= build.replica_id) builds_.erase(entry);
}

void StagingArea::discard_idle_builds() {
  constexpr auto kIdleTimeout = std::chrono::minutes(10);
  const MutexLock lock(mutex_);
  std::erase_if(builds_, [&](const auto& entry) {
    return entry.second.last_use_time + kIdleTimeout < Clock::now();
  });
}

}  // namespace mpp
