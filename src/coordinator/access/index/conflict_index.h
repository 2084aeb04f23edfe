#pragma once

// The keys of a checked index, in the session's memory. Methods throw Error or PostgresError.

#include <absl/container/flat_hash_set.h>

#include <set>

#include "coordinator/catalog/checked_indexes.h"

extern "C" {
#include "utils/rangetypes.h"
#include "utils/sortsupport.h"
}

namespace mpp {

// The key columns of an index for one row.
struct IndexRow {
  int64_t locator = 0;
  Datum* values = nullptr;
  bool* nulls = nullptr;
};

class ConflictIndex {
 public:
  // The rows of `removed_locators`, which must outlive this object, conflict with nothing.
  ConflictIndex(Relation index, ConflictRule rule,
                const absl::flat_hash_set<int64_t>& removed_locators);
  ConflictIndex(const ConflictIndex&) = delete;
  ~ConflictIndex();

  [[nodiscard]] const ConflictRule& get_rule() const { return rule_; }
  [[nodiscard]] bool can_conflict(const IndexRow& row) const;
  // Precondition of the remaining methods: can_conflict(row).
  const IndexRow* find_conflict(const IndexRow& row);
  // Returns whether the rows are in one group and have the same period.
  [[nodiscard]] bool are_keys_equal(const IndexRow& left, const IndexRow& right) const;
  // Precondition: the row has no conflict. Returns a copy, which lives as long as this object.
  IndexRow& add_row(const IndexRow& row);
  // A group has the rows that are equal in the rule's equalities.
  void mark_group(const IndexRow& row);
  [[nodiscard]] bool is_group_marked(const IndexRow& row) const;

 private:
  // A row has one entry for each range of its period. No two entries conflict.
  struct Entry {
    const IndexRow* row = nullptr;
    // Null if the entry stands for the whole group.
    RangeType* range = nullptr;
  };
  // Conflicting entries are equivalent.
  struct EntryOrder {
    const ConflictIndex* index;
    bool operator()(const Entry& left, const Entry& right) const;
  };

  [[nodiscard]] std::vector<Entry> list_entries(const IndexRow& row) const;
  IndexRow& copy_row(const IndexRow& row);

  const ConflictRule rule_;
  const absl::flat_hash_set<int64_t>& removed_locators_;
  const bool are_nulls_distinct_;
  const std::string name_;
  MemoryContext memory_;
  // By key column.
  std::vector<std::pair<int16, bool>> lengths_and_by_value_;
  // By equality.
  SortSupport comparators_ = nullptr;
  TypeCacheEntry* range_type_ = nullptr;
  std::set<Entry, EntryOrder> entries_{EntryOrder{this}};
  std::set<Entry, EntryOrder> marked_groups_{EntryOrder{this}};
};

// Returns the expression of the index's key column, on range table entry 1. `expressions` are
// those of the index. C-style code.
Expr* get_index_key_expression(Relation index, int position, List* expressions);

}  // namespace mpp
