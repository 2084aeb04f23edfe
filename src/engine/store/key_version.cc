#include "engine/store/key_version.h"

#include <ranges>

#include "engine/store/key_checks.h"
#include "storage/table/key_probe.h"

namespace mpp {
namespace {

enum class Visibility { kVisible, kHidden, kUnknown };

Visibility get_visibility(const StoredVersion& version, const TransactionContext& transaction) {
  const RowVersions& versions = version.segment->versions;
  const DistributedSnapshot& snapshot = transaction.snapshot;
  if (version.deleter != kInvalidGxid && snapshot.is_finished(version.deleter)) {
    return Visibility::kHidden;
  }
  if (version.creator == transaction.gxid) {
    if (version.own_creator_command_id >= transaction.command_id) return Visibility::kUnknown;
  } else if (!snapshot.is_finished(version.creator)) {
    return Visibility::kHidden;
  } else if (versions.get_owner() != kInvalidGxid) {
    return Visibility::kUnknown;
  }
  const Gxid deleter = versions.find_undecided_deleter(version.identity.position, transaction.gxid);
  const bool may_be_deleted =
      deleter != kInvalidGxid && (deleter == transaction.gxid || snapshot.is_finished(deleter));
  return may_be_deleted ? Visibility::kUnknown : Visibility::kVisible;
}

KeyVersion search_versions(NodeStore& store, NodeStore::Lock& lock MPP_REQUIRES(store),
                           const LockRowByKey& request, const UniqueKeySet& key_set,
                           KeyProbe::Versions probed_versions) {
  KeyProbe key_probe(store, lock, {request.replica, request.schema.storage_id}, {&key_set, 1},
                     probed_versions);
  const auto results = key_probe.probe_table([&](const ProbeTarget& target) {
    std::vector<uint32_t> positions;
    for (const auto& match : key_probe.find_matches(0, target)) positions.push_back(match.position);
    return read_identities(*target.stored, positions);
  });
  store.check_coverage(request.transaction.snapshot);
  bool is_absent = true;
  for (const auto& result : results) {
    for (const StoredVersion& version :
         describe_versions(*result.segment, result.matches, request.transaction.gxid)) {
      const Visibility visibility = get_visibility(version, request.transaction);
      if (visibility == Visibility::kVisible) return {.version = version};
      is_absent &= visibility == Visibility::kHidden;
    }
  }
  return {.is_absent = is_absent};
}

// Each update of a transaction adds a small segment, which cannot be merged before the commit. If
// it updates one row repeatedly, the newest of those segments with the key has the visible version.
std::optional<StoredVersion> find_own_recent_version(NodeStore& store, const LockRowByKey& request,
                                                     const UniqueKeySet& key_set)
    MPP_REQUIRES(store) {
  // These bound the work under the store's lock.
  constexpr size_t kMaxSegmentCount = 64;
  constexpr uint32_t kMaxRowCount = 16;
  store.check_replica(request.replica);
  const Table* table = store.find_table({request.replica, request.schema.storage_id});
  if (table == nullptr) return std::nullopt;
  const Gxid gxid = request.transaction.gxid;
  for (const auto& [segment_id, segment] :
       table->get_segments() | std::views::reverse | std::views::take(kMaxSegmentCount)) {
    if (segment.versions.get_owner() != gxid || segment.stored->metadata.row_count > kMaxRowCount)
      continue;
    const std::vector<UniqueKeySet::Match> matches = key_set.find_matches(*segment.stored, nullptr);
    if (matches.empty()) continue;
    const std::vector<StoredVersion> versions = describe_versions(
        segment, read_identities(*segment.stored, {&matches.back().position, 1}), gxid);
    if (versions.empty() || segment.versions.is_dead(matches.back().position) ||
        get_visibility(versions[0], request.transaction) != Visibility::kVisible)
      break;
    return versions[0];
  }
  return std::nullopt;
}

}  // namespace

KeyVersion find_key_version(NodeStore& store, NodeStore::Lock& lock, const LockRowByKey& request) {
  const UniqueKeySet key_set = decode_key_set(request.schema, request.key_id, request.key);
  if (key_set.get_row_count() != 1) {
    throw_error(sqlstate::kProtocolViolation, "a lock request has {} keys instead of 1",
                key_set.get_row_count());
  }
  if (const auto version = find_own_recent_version(store, request, key_set))
    return {.version = version};
  // A frequently updated row has many deleted versions, which a recent snapshot seldom sees.
  KeyVersion live = search_versions(store, lock, request, key_set, KeyProbe::Versions::kUndeleted);
  if (!live.is_absent) return live;
  return search_versions(store, lock, request, key_set, KeyProbe::Versions::kAll);
}

}  // namespace mpp
