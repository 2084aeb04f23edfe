#pragma once

// Finds the rows of a statement that take each other's unique keys. The data nodes check a batch of
// new keys after they have removed its old versions, so they accept such a cycle. PostgreSQL checks
// each row by itself, and reports a duplicate key in every order of the rows. All functions throw
// Error or PostgresError.

#include <optional>
#include <span>
#include <vector>

#include "common/error.h"
#include "coordinator/access/key_order/dependency_graph.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/query/executor/batch_store.h"

namespace mpp {

enum class VersionKind : uint8_t { kOld, kNew };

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
  // Returns the rows that take a key, each with the row that frees it.
  [[nodiscard]] std::vector<Dependency> list_dependencies(bool has_only_wrong_order = false) const;
  // Returns false if versions were dropped, because they could not be spilled.
  [[nodiscard]] bool is_complete() const { return !spill_error_; }
  [[nodiscard]] size_t get_byte_count() const { return store_.get_byte_count(); }

 private:
  // The values of one key in some versions.
  struct KeyBatch {
    std::shared_ptr<const TableDescriptor> table;
    uint32_t key_id = 0;
    VersionKind kind = VersionKind::kOld;
  };

  // Passes each stored version of that kind: its batch's index, the batch, and its row in that.
  template <typename Visit>
  void visit_keys(VersionKind kind, Visit visit) const;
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
