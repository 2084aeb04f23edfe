#pragma once

// Enforces the foreign keys that reference the rows of a bulk DELETE, with one join for many rows.
// Functions throw Error or PostgresError.

#include <span>
#include <vector>

#include "coordinator/catalog/triggers.h"
#include "coordinator/query/executor/batch_store.h"

namespace mpp {

class ReferencingRows {
 public:
  // `columns` are the attribute numbers of all keys in list_referencing_keys(target).
  ReferencingRows(Relation target, List* columns);

  // Returns the columns of deleted rows that precede those of the keys.
  std::span<const Vector> add_deleted_rows(std::span<const Vector> columns);
  // Returns false if only PostgreSQL's triggers can decide, after a rollback. `is_complete` tells
  // whether the statement deletes no further rows.
  [[nodiscard]] bool try_enforce_keys(bool is_complete) const;

 private:
  // Returns the first deleted key that a row references, if `key` forbids that.
  [[nodiscard]] std::optional<Batch> apply_action(const ReferencingKey& key) const;

  Relation target_;
  std::vector<ColumnNumber> columns_;
  BatchStore deleted_rows_;
};

}  // namespace mpp
