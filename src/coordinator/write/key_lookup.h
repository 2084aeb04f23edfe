#pragma once

// Finds rows by unique key, regardless of any snapshot. All functions throw Error or PostgresError.

#include <optional>
#include <vector>

#include "common/vector.h"
#include "coordinator/catalog/table_descriptor.h"

namespace mpp {

// What to do with a key that an undecided transaction has inserted or deleted.
enum class UndecidedKeyAction : uint8_t { kWait, kSkip };

// Returns the locator of the live row with each key. `keys` has the columns of `key`.
std::vector<std::optional<int64_t>> find_key_holders(
    const TableDescriptor& table, const UniqueKey& key, const Batch& keys,
    UndecidedKeyAction action = UndecidedKeyAction::kWait);

// Returns the context for a request that reads rows or keys regardless of any snapshot.
TransactionContext make_lookup_context();

}  // namespace mpp
