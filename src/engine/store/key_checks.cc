#include "engine/store/key_checks.h"

#include <algorithm>

#include "common/batch_codec.h"
#include "engine/store/row_lookup.h"
#include "storage/table/key_probe.h"

namespace mpp {
namespace {

// Parallel arrays.
struct KeyHolders {
  std::vector<RowIdentity> identities;
  std::vector<UniqueKeySet::Match> matches;

  [[nodiscard]] bool empty() const { return matches.empty(); }
};

// Returns kOk if the row holds its key, kDeleted if it does not, or kBlocked with the undecided
// transaction on which that depends.
RowResult get_key_status(const RowVersions& versions, uint32_t position, Gxid gxid) {
  if (versions.is_deleted(position)) return {.status = RowStatus::kDeleted};
  const Gxid deleter = versions.find_undecided_deleter(position, gxid);
  if (deleter != kInvalidGxid) {
    return {.status = deleter == gxid ? RowStatus::kDeleted : RowStatus::kBlocked, .gxid = deleter};
  }
  const Gxid owner = versions.get_owner();
  if (owner != kInvalidGxid && owner != gxid) return {.status = RowStatus::kBlocked, .gxid = owner};
  return {};
}

// Changes `holder` to kBlocked if another transaction has announced an update of the row. That
// transaction's write may still be buffered in its session.
void apply_announced_update(const RowLocks& locks, RowId origin, Gxid gxid, RowResult& holder) {
  const Gxid updater = locks.find_announced_updater(origin);
  if (holder.status == RowStatus::kOk && updater != kInvalidGxid && updater != gxid) {
    holder = {.status = RowStatus::kBlocked, .gxid = updater};
  }
}

}  // namespace

std::optional<WriteRowsReply> find_key_conflict(NodeStore& store, NodeStore::Lock& lock,
                                                TableId table_id, Gxid gxid,
                                                std::span<const UniqueKeySet> key_sets) {
  if (key_sets.empty()) return std::nullopt;
  KeyProbe key_probe(store, lock, table_id, key_sets);
  const auto probe = [&](const ProbeTarget& target) {
    std::vector<std::pair<const UniqueKeySet*, UniqueKeySet::Match>> matches;
    for (size_t index = 0; index < key_sets.size(); ++index) {
      for (const auto& match : key_probe.find_matches(index, target)) {
        matches.emplace_back(&key_sets[index], match);
      }
    }
    return matches;
  };
  std::optional<WriteRowsReply> conflict;
  for (const auto& result : key_probe.probe_table(probe)) {
    for (const auto& [key_set, match] : result.matches) {
      RowResult holder = get_key_status(result.segment->versions, match.position, gxid);
      if (const RowLocks& locks = store.find_table(table_id)->get_locks();
          holder.status == RowStatus::kOk && locks.has_announced_updates()) {
        const RowId origin =
            read_identities(*result.segment->stored, {&match.position, 1})[0].origin;
        apply_announced_update(locks, origin, gxid, holder);
      }
      if (holder.status == RowStatus::kOk) {
        return WriteRowsReply{.duplicate_key = DuplicateKey{
                                  key_set->get_key_id(), key_set->get_key_values(match.row_index)}};
      }
      if (holder.status == RowStatus::kBlocked) conflict = {.blocking_gxid = holder.gxid};
    }
  }
  return conflict;
}

UniqueKeySet decode_key_set(const TableSchema& schema, uint32_t key_id, std::string_view keys) {
  const auto key = std::ranges::find(schema.unique_keys, key_id, &UniqueKey::key_id);
  if (key == schema.unique_keys.end()) {
    throw_error(sqlstate::kProtocolViolation, "storage {} has no unique key {}", schema.storage_id,
                key_id);
  }
  return {schema, *key, decode_batch(keys).columns};
}

FindKeysReply find_keys(NodeStore& store, const FindKeys& request) {
  const TableSchema& schema = request.schema;
  const UniqueKeySet key_set = decode_key_set(schema, request.key_id, request.keys);
  const TableId table_id{request.replica, schema.storage_id};
  NodeStore::Lock lock = store.acquire_lock();
  store.observe_transaction(request.transaction);
  KeyProbe key_probe(store, lock, table_id, {&key_set, 1});
  const auto probe = [&](const ProbeTarget& target) {
    auto matches = key_probe.find_matches(0, target);
    std::vector<uint32_t> positions;
    for (const UniqueKeySet::Match& match : matches) positions.push_back(match.position);
    return KeyHolders{read_identities(*target.stored, positions), std::move(matches)};
  };

  FindKeysReply reply{.results =
                          std::vector(key_set.get_row_count(), RowResult{RowStatus::kDeleted})};
  const Gxid gxid = request.transaction.gxid;
  for (const auto& probed : key_probe.probe_table(probe)) {
    auto match = probed.matches.matches.begin();
    for (const StoredVersion& version :
         describe_versions(*probed.segment, probed.matches.identities, gxid)) {
      RowResult& result = reply.results[match++->row_index];
      RowResult holder = get_key_status(probed.segment->versions, version.identity.position, gxid);
      apply_announced_update(store.find_table(table_id)->get_locks(), version.identity.origin, gxid,
                             holder);
      if (holder.status == RowStatus::kDeleted || result.status == RowStatus::kOk) continue;
      result = version.make_result();
      result.status = holder.status;
      result.gxid = holder.gxid;
    }
  }
  // The session tests whether its snapshot sees the creator of each holder. Cleanup replaces old
  // creators by kFrozenGxid, so that test is valid only for a covered snapshot.
  store.check_coverage(request.transaction.snapshot);
  for (const auto& [row, first_row] : key_set.get_duplicates()) {
    reply.results[row] = reply.results[first_row];
  }
  return reply;
}

}  // namespace mpp
