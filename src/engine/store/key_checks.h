#pragma once

#include <optional>
#include <span>

#include "engine/write_protocol.h"
#include "storage/table/node_store.h"
#include "storage/table/unique_key_set.h"

namespace mpp {

// Returns a reply that names a duplicate key or a blocking transaction, or nullopt if `gxid` may
// insert rows with these keys. Releases `lock` while it reads segments; the answer holds until the
// caller releases it.
std::optional<WriteRowsReply> find_key_conflict(NodeStore& store,
                                                NodeStore::Lock& lock MPP_REQUIRES(store),
                                                TableId table_id, Gxid gxid,
                                                std::span<const UniqueKeySet> key_sets);

// Serves the request. Takes the store's lock, and may read segments. Throws Error.
FindKeysReply find_keys(NodeStore& store, const FindKeys& request);

// `keys` is encode_batch() of the columns of that unique key.
UniqueKeySet decode_key_set(const TableSchema& schema, uint32_t key_id, std::string_view keys);

}  // namespace mpp
