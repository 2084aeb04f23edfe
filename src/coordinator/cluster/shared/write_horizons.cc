#include "coordinator/cluster/shared/write_horizons.h"

#include <new>

#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/server.h"
#include "storage/storage_id.h"

extern "C" {
#include "access/transam.h"
}

namespace mpp {
namespace {

// A prime, so that all bits of a storage id select the entry.
constexpr size_t kHorizonCount = 16381;

struct WriteHorizons {
  // The next gxid at the first use since the server started. It covers all earlier writers.
  std::atomic<Gxid> initial_horizon = kInvalidGxid;
  std::array<std::atomic<Gxid>, kHorizonCount> entries{};
};

WriteHorizons* horizons;
Gxid last_writer_gxid = kInvalidGxid;
std::set<StorageId> written_storage_ids;

void set_initial_horizon_once() {
  if (horizons->initial_horizon != kInvalidGxid) return;
  raise_atomic<Gxid>(horizons->initial_horizon, ReadNextFullTransactionId().value);
}

}  // namespace

void record_storage_write(StorageId storage_id, Gxid gxid) {
  if (std::exchange(last_writer_gxid, gxid) != gxid) written_storage_ids.clear();
  written_storage_ids.insert(storage_id);
  set_initial_horizon_once();
  raise_atomic<Gxid>(horizons->entries[storage_id % kHorizonCount], gxid + 1);
}

const std::set<StorageId>& list_written_storages(Gxid gxid) {
  static const std::set<StorageId> kNone;
  return gxid == last_writer_gxid ? written_storage_ids : kNone;
}

Gxid get_write_horizon(StorageId storage_id) {
  set_initial_horizon_once();
  return std::max<Gxid>(horizons->initial_horizon, horizons->entries[storage_id % kHorizonCount]);
}

bool may_be_written_since(StorageId storage_id, const DistributedSnapshot& base) {
  // The creator of a storage can fill it without a write request, as a clone does.
  return !base.is_finished(get_creator_gxid(storage_id)) ||
         get_write_horizon(storage_id) > base.get_xmin();
}

void initialize_write_horizons() {
  add_shared_memory(
      "mpp write horizons", [] { return sizeof(WriteHorizons); },
      [](void* memory) { horizons = new (memory) WriteHorizons; });
}

}  // namespace mpp
