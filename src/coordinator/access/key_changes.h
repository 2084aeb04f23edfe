#pragma once

// Finds the rows of a statement that take each other's unique keys. The data nodes check a batch of
// new keys after they have removed its old versions, so they accept such a cycle. PostgreSQL checks
// each row by itself, and reports a duplicate key in every order of the rows. All functions throw
// Error or PostgresError.

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <vector>

#include "common/error.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/query/executor/batch_store.h"

namespace mpp {

enum class VersionKind : uint8_t { kOld, kNew };

// Positive ranks by row number. The other rows come last.
using RowRanks = absl::flat_hash_map<int64_t, int64_t>;

class KeyChanges {
 public:
  KeyChanges();

  // `values` has the columns `column_numbers` of `table`. A key with other columns is ignored.
  // The two versions of a row have the same entry in `row_numbers`.
  void add_versions(const std::shared_ptr<const TableDescriptor>& table, VersionKind kind,
                    std::span<const ColumnNumber> column_numbers, const Batch& values,
                    std::span<const int64_t> row_numbers);
  // Raises PostgreSQL's error for a duplicate key if the rows form a cycle.
  void refuse_cycle() const;
  // Returns whether a row takes a key that a row with a higher number frees.
  [[nodiscard]] bool has_wrong_order() const { return !list_dependencies(true).empty(); }
  // Raises the same error if one does.
  void refuse_wrong_order() const;
  // Returns an order in which each row follows those whose keys it takes, unless they form a cycle.
  [[nodiscard]] RowRanks rank_rows() const;

 private:
  // The values of one key in some versions.
  struct KeyBatch {
    std::shared_ptr<const TableDescriptor> table;
    uint32_t key_id = 0;
    VersionKind kind = VersionKind::kOld;
  };
  // A row that takes a key, and the row that frees it.
  using Dependency = std::pair<int64_t, int64_t>;

  // Passes each stored version of that kind: its batch's index, the batch, and its row in that.
  template <typename Visit>
  void visit_keys(VersionKind kind, Visit visit) const;
  [[nodiscard]] std::vector<Dependency> list_dependencies(bool has_only_wrong_order = false) const;
  void report_dependency(Dependency dependency) const;

  // Each batch has a hash of the index and the key, the row number, and the key's columns.
  BatchStore store_;
  // By the index in `store_`.
  std::vector<KeyBatch> batches_;
  size_t old_key_count_ = 0;
  // Why `store_` lacks the later versions. That is an error only for refuse_wrong_order(), because
  // a cycle stores nothing that is invalid.
  std::optional<Error> spill_error_;
};

}  // namespace mpp
