#pragma once

#include <optional>

#include "engine/store/row_lookup.h"
#include "engine/write_protocol.h"
#include "storage/table/node_store.h"

namespace mpp {

struct KeyVersion {
  // Valid for as long as the lock stays held.
  std::optional<StoredVersion> version;
  // Without a version: the snapshot certainly sees no row with the key.
  bool is_absent = false;
};

// Finds the version with request.key that the transaction's snapshot sees. Gives no
// answer if that depends on an outcome that has not arrived, or on the transaction's own deletions.
// Releases `lock` meanwhile. Throws if the snapshot is not covered.
KeyVersion find_key_version(NodeStore& store, NodeStore::Lock& lock MPP_REQUIRES(store),
                            const LockRowByKey& request);

}  // namespace mpp
