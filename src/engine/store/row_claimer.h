#pragma once

#include <span>

#include "execution/row_claim.h"
#include "storage/table/node_store.h"

namespace mpp {

// Decides all `claims` in one hold of the store's lock, those of one row in their order. Never
// waits for a transaction. May read segments. Throws Error.
void claim_rows(NodeStore& store, const TransactionContext& transaction, TableId table_id,
                std::span<RowClaim> claims);

}  // namespace mpp
