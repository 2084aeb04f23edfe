#include "coordinator/catalog/uncommitted_rewrites.h"

#include <map>
#include <optional>

#include "coordinator/catalog/storage_file.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "utils/snapshot.h"
}

namespace mpp {
namespace {

struct Rewrite {
  CommandId command_id;
  // Its arrays are not valid.
  std::optional<SnapshotData> outdated_snapshot;
  std::optional<ReplacedStorage> source;
};

// May also have the entries of the last transaction that made a rewrite.
std::map<StorageId, Rewrite> rewrites;

bool is_own_storage(StorageId storage_id) {
  return get_creator_gxid(storage_id) == GetTopFullTransactionIdIfAny().value;
}

}  // namespace

void note_own_rewrite(StorageId storage_id, const SnapshotData* outdated_snapshot,
                      std::optional<ReplacedStorage> source) {
  if (!rewrites.empty() && !is_own_storage(rewrites.begin()->first)) rewrites.clear();
  Rewrite& rewrite = rewrites[storage_id];
  rewrite.command_id = call_postgres([] { return GetCurrentCommandId(true); });
  rewrite.source = source;
  if (outdated_snapshot != nullptr) rewrite.outdated_snapshot = *outdated_snapshot;
}

std::optional<ReplacedStorage> find_replaced_storage(StorageId storage_id,
                                                     const SnapshotData* snapshot) {
  const auto entry = rewrites.find(storage_id);
  const bool is_earlier = entry != rewrites.end() && is_own_storage(storage_id) &&
                          snapshot->curcid <= entry->second.command_id;
  return is_earlier ? entry->second.source : std::nullopt;
}

bool is_older_than_own_rewrite(StorageId storage_id, const SnapshotData* snapshot) {
  const auto entry = rewrites.find(storage_id);
  if (entry == rewrites.end() || !is_own_storage(storage_id)) return false;
  const auto& [command_id, outdated_snapshot, source] = entry->second;
  return snapshot->curcid <= command_id ||
         (outdated_snapshot && have_same_commits(*snapshot, *outdated_snapshot));
}

// The end of a transaction either raises xmax or removes an id from those in progress below it.
bool have_same_commits(const SnapshotData& left, const SnapshotData& right) {
  return left.xmax == right.xmax && left.xcnt == right.xcnt;
}

}  // namespace mpp
