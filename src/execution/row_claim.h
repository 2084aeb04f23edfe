#pragma once

#include <cstdint>

#include "storage/schema.h"

namespace mpp {

// What a statement does with one row of its change query. Plans hold it in a kInt32 column.
enum class RowAction : uint8_t {
  kInsert,
  kUpdate,
  kDelete,
  // ON CONFLICT DO UPDATE whose WHERE clause is false.
  kLock,
  // ON CONFLICT DO NOTHING: the row must be live, and is not locked.
  kCheck,
  // Left to the PostgreSQL executor.
  kDefer,
  // Only an outcome: the statement has already updated or deleted the row.
  kRepeat,
};
inline constexpr int kRowActionCount = 7;

constexpr bool has_new_version(RowAction action) { return action <= RowAction::kUpdate; }
constexpr bool removes_version(RowAction action) {
  return action == RowAction::kUpdate || action == RowAction::kDelete;
}

// See ClaimOperator::reference_mask_column. Assigned columns beyond the 62nd share their bits, and
// only kAllReferenceBits has kNewRowReferenceBit.
inline constexpr int64_t kAllReferenceBits = -1;
inline constexpr int64_t kNewRowReferenceBit = int64_t{1} << 62;
constexpr int64_t get_reference_bit(size_t index) { return int64_t{1} << (index % 62); }

// A request to lock a row version that the statement's snapshot sees, and to mark it as deleted if
// the action removes it.
struct RowClaim {
  RowId row_id = kInvalidRowId;
  // Set by the store.
  RowId origin = kInvalidRowId;
  // kUpdate, kDelete, kLock or kCheck.
  RowAction action = RowAction::kCheck;
  // Set by the store: `action` if the claim succeeded, kDefer if another transaction has locked or
  // changed the row, or kRepeat.
  RowAction outcome = RowAction::kDefer;
  // Requests RowLockMode::kExclusive instead of kNoKeyExclusive.
  bool is_exclusive = false;
  // The new version belongs to another shard or partition.
  bool is_moved = false;
  // Set by the store: the claiming transaction has created the version.
  bool is_own_version = false;
};

}  // namespace mpp
