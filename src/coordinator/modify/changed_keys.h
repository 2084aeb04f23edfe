#pragma once

#include <vector>

#include "coordinator/access/key_order/key_changes.h"
#include "coordinator/modify/change_query.h"

namespace mpp {

// If a statement assigns a key column, the data nodes report these columns of each changed row
// before its RETURNING list. The old and then the new values of ChangeLayout::key_columns follow.
enum ChangedKeyColumn {
  kChangedOutcome,
  kChangedOldRelation,
  kChangedNewRelation,
  kChangedKeyColumnCount
};

// Passes the reported keys of the updated rows to KeyChanges. Throws Error or PostgresError.
class ChangedKeys {
 public:
  ChangedKeys(Relation target, const ChangeLayout& layout);

  // Returns the columns of the RETURNING list.
  std::span<const Vector> add_changed_rows(const Batch& rows);
  void refuse_cycle() const { changes_.refuse_cycle(); }

 private:
  void add_versions(const Batch& rows, VersionKind kind);

  Oid target_oid_;
  std::vector<ColumnNumber> key_columns_;
  KeyChanges changes_;
  int64_t row_count_ = 0;
};

}  // namespace mpp
