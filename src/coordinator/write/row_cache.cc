#include "coordinator/write/row_cache.h"

#include <map>

#include "common/batch_codec.h"
#include "coordinator/cluster/node_client.h"
#include "coordinator/cluster/transaction.h"
#include "coordinator/write/key_lookup.h"
#include "coordinator/write/shard_routing.h"
#include "coordinator/write/write_buffer.h"
#include "host/host_objects.h"

extern "C" {
#include "access/xact.h"
}

namespace mpp {
namespace {

constexpr size_t kMaxCacheBytes = size_t{32} << 20;

}  // namespace

RowCache& RowCaches::get_cache(Relation relation) {
  std::shared_ptr<const TableDescriptor> table = describe_table(relation);
  const StorageId storage_id = table->schema.storage_id;
  RowCache& cache = caches_.try_emplace(storage_id, *this, table).first->second;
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
  // A row is read while the caller relies on other entries, so a read evicts them later than a
  // lock.
  if (owner_->byte_count_ > (request.mode ? 1 : 2) * kMaxCacheBytes) {
    for (auto& [storage_id, cache] : owner_->caches_) cache.clear();
    owner_->byte_count_ = 0;
  }
  if (!request.mode) return {lock_shard_leader(shard_id), make_lookup_context()};
  return {register_written_shard(shard_id),
          make_write_context(request.command_id, GetCurrentSubTransactionId())};
}

size_t RowCache::request_rows(std::span<const int64_t> locators, const RowRequest& request) {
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
        .may_be_removed = request.may_be_removed};
  } else {
    message = ReadRowVersions{std::move(transaction), leader.replica, table_->schema,
                              std::move(row_ids), request.is_newest_version_requested};
  }
  return store_reply(PendingReply(leader.node_index, std::move(message)).await<RowVersionsReply>(),
                     locators, request);
}

KeyLookup RowCache::request_key(const UniqueKey& unique_key, const Batch& values,
                                const RowRequest& request, bool may_be_stale) {
  std::pair<uint32_t, std::string> key(unique_key.key_id, "");
  encode_batch(values, key.second);
  if (const auto holder = key_holders_.find(key); may_be_stale && holder != key_holders_.end()) {
    const CachedRow& row = rows_.at(holder->second);
    if (row.result.status == RowStatus::kOk && row.held_mode >= request.mode)
      return {holder->second};
  }
  const ShardId shard_id = route_keys(*table_, unique_key, values).front();
  auto [leader, transaction] = prepare_request(shard_id, request);
  LockRowByKey message{
      std::move(transaction),
      leader.replica,
      table_->schema,
      key.first,
      key.second,
      {.mode = request.mode.value(), .has_update_intent = request.has_update_intent}};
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
  if (reply.results.size() != locators.size() || batch->row_count != locators.size()) {
    throw_error(sqlstate::kProtocolViolation, "a data node returned {} of {} requested rows",
                batch->row_count, locators.size());
  }
  owner_->byte_count_ += batch->get_byte_count() + locators.size() * sizeof(CachedRow) +
                         batch->columns.size() * (sizeof(Vector) + kArrayPaddingBytes);

  size_t first_blocked_index = locators.size();
  for (uint32_t index = 0; index < locators.size(); ++index) {
    const RowResult& result = reply.results[index];
    const int64_t locator = make_row_locator(shard_id, result.row_id);
    if (locator != locators[index]) {
      CachedRow& old_row = rows_[locators[index]];
      old_row.result.status = RowStatus::kUpdated;
      old_row.successor_locator = locator;
    }
    CachedRow& row = rows_[locator];
    row.result = result;
    row.batch = batch;
    row.row_index = index;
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

void RowCache::store_row(const CachedRow& row, int64_t locator, TupleTableSlot* slot) const {
  static MemoryContext datum_context = make_memory_context(TopMemoryContext);
  MemoryContextReset(datum_context);
  {
    const MemoryContextScope scope(datum_context);
    converter_.store_row(*row.batch, row.row_index, slot);
  }
  call_host([&] { ExecMaterializeSlot(slot); });
  slot->tts_tableOid = table_->relation_oid;
  slot->tts_tid = make_item_pointer(locator);
  set_slot_transactions(
      slot, std::max(static_cast<TransactionId>(row.result.creator_gxid), FrozenTransactionId),
      InvalidTransactionId);
}

}  // namespace mpp
