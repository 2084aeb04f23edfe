#include "coordinator/write/row_cache.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "common/batch_codec.h"
#include "common/serialization.h"
#include "coordinator/catalog/uncommitted_rewrites.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/write/key_lookup.h"
#include "coordinator/write/shard_routing.h"
#include "coordinator/write/write_buffer.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/xact.h"
}

namespace mpp {
namespace {

constexpr size_t kMaxCacheBytes = size_t{32} << 20;
// For the values that all shards together return for one request.
constexpr size_t kMaxReplyBytes = kMaxCacheBytes / 2;

std::pair<uint32_t, std::string> make_holder_key(const UniqueKey& key, const Batch& keys,
                                                 uint32_t row) {
  std::string bytes;
  for (const Vector& column : keys.columns) bytes += serialize(column.get_value(row));
  return {key.key_id, std::move(bytes)};
}

}  // namespace

bool is_creation_visible(const RowResult& row, Snapshot snapshot) {
  const bool is_own_row =
      row.creator_gxid != kInvalidGxid && row.creator_gxid == GetTopFullTransactionIdIfAny().value;
  return is_own_row ? row.creator_command_id < snapshot->curcid
                    : is_finished_in_snapshot(row.creator_gxid, snapshot);
}

RowCache& RowCaches::get_cache(Relation relation) {
  std::shared_ptr<const TableDescriptor> table = describe_table(relation);
  const StorageId storage_id = table->schema.storage_id;
  // Such a snapshot has other locators, or cannot tell that another transaction has changed a row.
  if (ActiveSnapshotSet() && is_older_than_own_rewrite(storage_id, GetActiveSnapshot())) {
    check_storage_is_visible(relation, GetActiveSnapshot());
  }
  return get_cache(std::move(table));
}

RowCache& RowCaches::get_cache(std::shared_ptr<const TableDescriptor> table) {
  RowCache& cache = caches_.try_emplace(table->schema.storage_id, *this, table).first->second;
  if (&cache.get_table() != table.get()) cache = RowCache(*this, std::move(table));
  return cache;
}

void RowCaches::clear() {
  caches_.clear();
  byte_count_ = 0;
}

void RowCache::clear() {
  rows_.clear();
  key_holders_.clear();
}

RowCache::RowCache(RowCaches& owner, std::shared_ptr<const TableDescriptor> table)
    : owner_(&owner), table_(std::move(table)), converter_(table_->schema.columns) {}

CachedRow* RowCache::find_row(int64_t locator) {
  const auto found = rows_.find(locator);
  return found == rows_.end() ? nullptr : &found->second;
}

std::pair<ShardRoute, TransactionContext> RowCache::prepare_request(ShardId shard_id,
                                                                    const RowRequest& request) {
  // A request without a lock has twice the limit. Its caller may be relying on the entries of rows
  // that it has just locked, so those should be evicted by the next lock request instead.
  if (owner_->byte_count_ > (request.mode ? 1 : 2) * kMaxCacheBytes) {
    for (auto& [storage_id, cache] : owner_->caches_) cache.clear();
    owner_->byte_count_ = 0;
  }
  if (!request.mode) return {lock_shard_leader(shard_id), make_lookup_context()};
  return {register_written_shard(shard_id),
          make_write_context(request.command_id, GetCurrentSubTransactionId())};
}

PendingReply RowCache::send_row_request(std::span<const int64_t> locators,
                                        const RowRequest& request, uint64_t max_row_bytes) {
  auto [leader, transaction] = prepare_request(get_locator_shard(locators.front()), request);
  std::vector<RowId> row_ids(locators.size());
  std::ranges::transform(locators, row_ids.begin(), get_locator_row_id);
  ControlBody message;
  if (request.mode) {
    message = AcquireRowLocks{
        .transaction = std::move(transaction),
        .replica = leader.replica,
        .schema = table_->schema,
        .row_ids = std::move(row_ids),
        .options = {*request.mode, request.is_newest_version_requested, request.has_update_intent},
        .stops_at_conflict = request.stops_at_conflict,
        .may_be_removed = request.may_be_removed,
        .max_row_bytes = max_row_bytes};
  } else {
    message = ReadRowVersions{std::move(transaction),
                              leader.replica,
                              table_->schema,
                              std::move(row_ids),
                              request.is_newest_version_requested,
                              max_row_bytes};
  }
  return {leader.node_index, std::move(message)};
}

size_t RowCache::request_rows(std::span<const int64_t> locators, const RowRequest& request) {
  struct ShardRequest {
    std::vector<int64_t> locators;
    std::vector<size_t> indexes;
    std::optional<PendingReply> reply;
  };
  std::map<ShardId, ShardRequest> shards;
  for (size_t index = 0; index < locators.size(); ++index) {
    ShardRequest& shard = shards[get_locator_shard(locators[index])];
    shard.locators.push_back(locators[index]);
    shard.indexes.push_back(index);
  }
  for (auto& [shard_id, shard] : shards) {
    shard.reply = send_row_request(shard.locators, request,
                                   kMaxReplyBytes * shard.locators.size() / locators.size());
  }
  size_t first_blocked_index = locators.size();
  for (auto& [shard_id, shard] : shards) {
    const size_t index =
        store_reply(shard.reply->await<RowVersionsReply>(), shard.locators, request);
    if (index < shard.indexes.size())
      first_blocked_index = std::min(first_blocked_index, shard.indexes[index]);
  }
  return first_blocked_index;
}

bool RowCache::has_locked_key(const UniqueKey& unique_key, const Batch& keys, uint32_t row) const {
  const auto holder = key_holders_.find(make_holder_key(unique_key, keys, row));
  if (holder == key_holders_.end()) return false;
  const CachedRow& cached = rows_.at(holder->second);
  return cached.result.status == RowStatus::kOk && cached.held_mode;
}

std::vector<uint32_t> RowCache::lock_referenced_keys(const UniqueKey& unique_key,
                                                     const Batch& keys) {
  absl::flat_hash_set<std::pair<uint32_t, std::string>> distinct_keys;
  std::vector<uint32_t> new_rows;
  for (uint32_t row = 0; row < keys.row_count; ++row) {
    if (distinct_keys.insert(make_holder_key(unique_key, keys, row)).second &&
        !has_locked_key(unique_key, keys, row)) {
      new_rows.push_back(row);
    }
  }
  if (new_rows.empty()) return {};
  const std::vector<std::optional<int64_t>> holders =
      find_key_holders(*table_, unique_key, select_rows(keys, new_rows), UndecidedKeyAction::kSkip);
  std::vector<int64_t> locators;
  for (const std::optional<int64_t>& holder : holders) {
    if (holder) locators.push_back(*holder);
  }
  request_rows(locators, {.mode = RowLockMode::kKeyShare,
                          .command_id = call_postgres([] { return GetCurrentCommandId(true); }),
                          .stops_at_conflict = false,
                          .may_be_removed = true});
  // At REPEATABLE READ, a foreign key can only reference a row that the snapshot sees.
  Snapshot snapshot = IsolationUsesXactSnapshot() ? call_postgres(GetTransactionSnapshot) : nullptr;
  std::vector<uint32_t> unlocked_rows;
  for (size_t index = 0; index < new_rows.size(); ++index) {
    const CachedRow* row = holders[index] ? find_row(*holders[index]) : nullptr;
    if (row != nullptr && row->result.status == RowStatus::kOk &&
        (snapshot == nullptr || is_finished_in_snapshot(row->result.creator_gxid, snapshot))) {
      key_holders_[make_holder_key(unique_key, keys, new_rows[index])] = *holders[index];
    } else {
      unlocked_rows.push_back(new_rows[index]);
    }
  }
  return unlocked_rows;
}

KeyLookup RowCache::request_key(const UniqueKey& unique_key, const Batch& values,
                                const RowRequest& request, bool may_be_stale) {
  std::pair<uint32_t, std::string> key = make_holder_key(unique_key, values, 0);
  if (const auto holder = key_holders_.find(key); may_be_stale && holder != key_holders_.end()) {
    const CachedRow& row = rows_.at(holder->second);
    if (row.result.status == RowStatus::kOk && row.held_mode >= request.mode &&
        is_creation_visible(row.result, GetActiveSnapshot())) {
      return {holder->second};
    }
  }
  const ShardId shard_id = route_keys(*table_, unique_key, values).front();
  auto [leader, transaction] = prepare_request(shard_id, request);
  LockRowByKey message{
      std::move(transaction),
      leader.replica,
      table_->schema,
      key.first,
      {},
      {.mode = request.mode.value(), .has_update_intent = request.has_update_intent}};
  encode_batch(values, message.key);
  const auto reply = PendingReply(leader.node_index, std::move(message)).await<RowVersionsReply>();
  if (reply.results.empty()) return {.is_absent = reply.is_key_absent};
  const RowResult& result = reply.results.front();
  const int64_t locator = make_row_locator(shard_id, result.row_id);
  store_reply(reply, {&locator, 1}, request);
  // An older snapshot may also see the row whose deletion made the key free for this transaction.
  const bool may_see_duplicate_key =
      IsolationUsesXactSnapshot() && result.creator_gxid == GetTopFullTransactionIdIfAny().value;
  if (may_see_duplicate_key || rows_.at(locator).result.status == RowStatus::kSelfModified)
    return {};
  if (may_be_stale) key_holders_[std::move(key)] = locator;
  return {locator};
}

size_t RowCache::store_reply(const RowVersionsReply& reply, std::span<const int64_t> locators,
                             const RowRequest& request) {
  const ShardId shard_id = get_locator_shard(locators.front());
  const auto batch = std::make_shared<const Batch>(decode_batch(reply.rows));
  if (reply.results.size() != locators.size() || batch->row_count == 0) {
    throw_error(sqlstate::kProtocolViolation, "a data node returned {} of {} requested rows",
                batch->row_count, locators.size());
  }
  owner_->byte_count_ += batch->get_byte_count() + locators.size() * sizeof(CachedRow) +
                         batch->columns.size() * (sizeof(Vector) + kArrayPaddingBytes);

  size_t first_blocked_index = locators.size();
  for (uint32_t index = 0; index < locators.size(); ++index) {
    const RowResult& result = reply.results[index];
    const int64_t locator = make_row_locator(shard_id, result.row_id);
    if (result.has_key_update) rows_[locators[index]].has_key_update = true;
    if (locator != locators[index]) {
      CachedRow& old_row = rows_[locators[index]];
      old_row.result.status = RowStatus::kUpdated;
      old_row.successor_locator = locator;
    }
    CachedRow& row = rows_[locator];
    row.result = result;
    if (index < batch->row_count) {
      row.batch = batch;
      row.row_index = index;
    }
    if (const auto command_id =
            owner_->buffers_.find_buffered_removal(table_->schema.storage_id, locator)) {
      row.result.status = RowStatus::kSelfModified;
      row.result.command_id = *command_id;
    } else if (result.status == RowStatus::kOk) {
      row.held_mode = std::max(row.held_mode, request.mode);
      row.has_update_intent |= request.has_update_intent;
    } else if (result.status == RowStatus::kBlocked) {
      first_blocked_index = std::min<size_t>(first_blocked_index, index);
    }
  }
  return first_blocked_index;
}

CachedRow RowCache::load_row(int64_t locator) {
  if (const CachedRow* row = find_row(locator); row != nullptr && row->batch) return *row;

  request_rows({&locator, 1}, {});
  return rows_.at(locator);
}

RowResult RowCache::read_last_version(int64_t locator) const {
  const ShardRoute leader = lock_shard_leader(get_locator_shard(locator));
  // A schema without columns reads no values.
  const ReadRowVersions request{.transaction = make_lookup_context(),
                                .replica = leader.replica,
                                .schema = {.storage_id = table_->schema.storage_id},
                                .row_ids = {get_locator_row_id(locator)},
                                .is_newest_version_requested = true,
                                .follows_own_updates = true};
  return PendingReply(leader.node_index, request).await<RowVersionsReply>().results.at(0);
}

void RowCache::store_row(const CachedRow& row, int64_t locator, TupleTableSlot* slot) const {
  static MemoryContext datum_context = make_memory_context(TopMemoryContext);
  MemoryContextReset(datum_context);
  {
    const MemoryContextScope scope(datum_context);
    converter_.store_row(*row.batch, row.row_index, slot);
  }
  call_postgres([&] { ExecMaterializeSlot(slot); });
  slot->tts_tableOid = table_->relation_oid;
  slot->tts_tid = make_item_pointer(locator);
  set_slot_transactions(
      slot, std::max(static_cast<TransactionId>(row.result.creator_gxid), FrozenTransactionId),
      InvalidTransactionId);
}

}  // namespace mpp
