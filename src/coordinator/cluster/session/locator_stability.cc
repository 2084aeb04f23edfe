#include "coordinator/cluster/session/locator_stability.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "common/error.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/server.h"

extern "C" {
#include "access/xact.h"
#include "storage/proc.h"
#include "utils/snapmgr.h"
}

namespace mpp {
namespace {

// The ascending ids of all shards, at the first read of each table's locators.
using FirstShardIds = absl::flat_hash_map<StorageId, std::shared_ptr<const std::vector<ShardId>>>;

FirstShardIds& get_first_shard_ids() {
  static LocalTransactionId transaction_id = InvalidLocalTransactionId;
  static FirstShardIds shard_ids;
  if (std::exchange(transaction_id, MyProc->vxid.lxid) != MyProc->vxid.lxid) shard_ids.clear();
  return shard_ids;
}

// The number of shards at a transaction's first query, or at that of its snapshot's exporter.
struct FirstShardCount {
  LocalTransactionId transaction_id = InvalidLocalTransactionId;
  // 0 if no map had been published.
  uint32_t shard_count = 0;
};

// In shared memory, by process number. Only that process writes its entry.
std::atomic<FirstShardCount>* first_shard_counts = nullptr;
static_assert(std::atomic<FirstShardCount>::is_always_lock_free);

// This session's last transaction that has imported a snapshot, and the last that has selected a
// ctid with a shared one.
LocalTransactionId importing_transaction_id = InvalidLocalTransactionId;
LocalTransactionId ctid_sharing_transaction_id = InvalidLocalTransactionId;

void check_shared_snapshot(const ShardMap& map) {
  FirstShardCount first = first_shard_counts[MyProcNumber];
  if (first.shard_count == 0) {
    first.shard_count = static_cast<uint32_t>(map.shards.size());
    first_shard_counts[MyProcNumber] = first;
  }
  if (first.shard_count == map.shards.size()) return;
  throw Error(sqlstate::kSerializationFailure,
              "could not serialize access due to a concurrent split of a shard",
              "The split has changed the ctid of rows that other transactions with this snapshot "
              "may have read.",
              "Export a new snapshot, and repeat all reads by ctid.");
}

bool is_snapshot_shared() {
  return importing_transaction_id == MyProc->vxid.lxid ||
         (IsolationUsesXactSnapshot() && XactHasExportedSnapshots());
}

bool shares_ctids() { return ctid_sharing_transaction_id == MyProc->vxid.lxid; }

}  // namespace

void note_locator_reads(std::span<const StorageId> storage_ids, std::span<const ShardRoute> routes,
                        const ShardMap& map) {
  if (shares_ctids() && !routes.empty()) check_shared_snapshot(map);
  const auto current_ids = std::make_shared<std::vector<ShardId>>();
  for (const Shard& shard : map.shards) current_ids->push_back(shard.id);
  std::ranges::sort(*current_ids);
  for (const StorageId storage_id : storage_ids) {
    // The number of shards only grows.
    const auto entry = get_first_shard_ids().try_emplace(storage_id, current_ids).first;
    if (entry->second->size() == map.shards.size()) continue;
    for (const ShardRoute& route : routes) check_locator_shard(storage_id, route.replica.shard_id);
  }
}

void check_locator_shard(StorageId storage_id, ShardId shard_id) {
  if (shares_ctids()) check_shared_snapshot(*get_shard_map());
  const FirstShardIds& first_ids = get_first_shard_ids();
  const auto entry = first_ids.find(storage_id);
  if (entry == first_ids.end() || std::ranges::binary_search(*entry->second, shard_id)) return;
  throw Error(
      sqlstate::kSerializationFailure,
      fmt::format("could not serialize access due to a concurrent split into shard {}", shard_id),
      "The split has changed the ctid of rows that the transaction has read.",
      "Retry the transaction.");
}

void note_query_start(absl::FunctionRef<bool()> selects_ctid) {
  const LocalTransactionId transaction_id = MyProc->vxid.lxid;
  std::atomic<FirstShardCount>& first = first_shard_counts[MyProcNumber];
  if (first.load().transaction_id != transaction_id)
    first = {transaction_id, get_shared_state().shard_count};
  if (is_snapshot_shared() && selects_ctid()) ctid_sharing_transaction_id = transaction_id;
}

void note_repeatable_sample() {
  if (is_snapshot_shared()) ctid_sharing_transaction_id = MyProc->vxid.lxid;
}

// PostgreSQL imports the snapshot only if its transaction still runs afterwards. The creation of a
// replication slot exports one without a query, so it has no entry.
void adopt_exporter_shards(const char* snapshot_id) {
  importing_transaction_id = MyProc->vxid.lxid;
  char* end = nullptr;
  const unsigned long process_number = strtoul(snapshot_id, &end, 16);
  if (*end != '-' || std::cmp_greater_equal(process_number, MaxBackends)) return;
  const FirstShardCount first = first_shard_counts[process_number];
  if (first.transaction_id == strtoul(end + 1, nullptr, 16))
    first_shard_counts[MyProcNumber] = {importing_transaction_id, first.shard_count};
}

void initialize_locator_stability() {
  add_shared_memory(
      "mpp first shard counts", [] { return MaxBackends * sizeof(*first_shard_counts); },
      [](void* memory) {
        first_shard_counts = static_cast<std::atomic<FirstShardCount>*>(memory);
      });
}

}  // namespace mpp
