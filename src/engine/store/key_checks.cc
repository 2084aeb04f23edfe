#include "engine/store/key_checks.h"

#include <algorithm>

#include "common/batch_codec.h"
#include "engine/store/row_lookup.h"

namespace mpp {
namespace {

bool has_undeleted_rows(const TableSegment& segment) {
  return segment.versions.get_deleted_count() < segment.stored->metadata.row_count;
}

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

}  // namespace

std::optional<WriteRowsReply> find_key_conflict(NodeStore& store, NodeStore::Lock& lock,
                                                StorageId storage_id, Gxid gxid,
                                                std::span<const KeyIndex> indexes) {
  if (indexes.empty()) return std::nullopt;
  const auto probe = [&](const ProbeTarget& target) {
    std::vector<std::pair<const KeyIndex*, KeyIndex::Match>> matches;
    for (const KeyIndex& index : indexes) {
      for (const auto& match : index.find_matches(*target.stored, target.deleted_positions.get())) {
        matches.emplace_back(&index, match);
      }
    }
    return matches;
  };
  std::optional<WriteRowsReply> conflict;
  for (const auto& result : probe_segments(store, lock, storage_id, has_undeleted_rows, probe)) {
    for (const auto& [index, match] : result.matches) {
      const RowResult holder = get_key_status(result.segment->versions, match.position, gxid);
      if (holder.status == RowStatus::kOk) {
        return WriteRowsReply{.duplicate_key = DuplicateKey{
                                  index->get_key_id(), index->get_key_values(match.row_index)}};
      }
      if (holder.status == RowStatus::kBlocked) conflict = {.blocking_gxid = holder.gxid};
    }
  }
  return conflict;
}

FindKeysReply find_keys(NodeStore& store, const FindKeys& request) {
  const TableSchema& schema = request.schema;
  const auto key = std::ranges::find(schema.unique_keys, request.key_id, &UniqueKey::key_id);
  if (key == schema.unique_keys.end()) {
    throw_error(sqlstate::kProtocolViolation, "storage {} has no unique key {}", schema.storage_id,
                request.key_id);
  }
  Batch keys = decode_batch(request.keys);
  const KeyIndex index(schema, *key, std::move(keys.columns));
  const auto probe = [&](const ProbeTarget& target) {
    const auto matches = index.find_matches(*target.stored, target.deleted_positions.get());
    std::vector<uint32_t> positions;
    for (const KeyIndex::Match& match : matches) positions.push_back(match.position);
    std::vector<std::pair<uint32_t, RowIdentity>> rows;
    for (const RowIdentity& identity : read_identities(*target.stored, positions)) {
      rows.emplace_back(matches[rows.size()].row_index, identity);
    }
    return rows;
  };

  FindKeysReply reply{.results = std::vector(keys.row_count, RowResult{RowStatus::kDeleted})};
  const Gxid gxid = request.transaction.gxid;
  NodeStore::Lock lock = store.acquire_lock();
  store.observe_transaction(request.transaction);
  for (const auto& probed :
       probe_segments(store, lock, schema.storage_id, has_undeleted_rows, probe)) {
    const RowVersions& versions = probed.segment->versions;
    for (const auto& [row_index, identity] : probed.matches) {
      RowResult result = get_key_status(versions, identity.position, gxid);
      if (result.status == RowStatus::kDeleted) continue;
      result.row_id = identity.row_id;
      result.origin = identity.origin;
      result.creator_gxid = versions.find_creators({&identity.position, 1}).front();
      result.creator_command_id = versions.get_owner_rows().find_command_id(identity.position);
      if (reply.results[row_index].status != RowStatus::kOk) reply.results[row_index] = result;
    }
  }
  for (const auto& [row, first_row] : index.get_duplicates()) {
    reply.results[row] = reply.results[first_row];
  }
  return reply;
}

}  // namespace mpp
