#pragma once

// What an incremental view stores: signed partial aggregates of a join, with any number of
// rows per group. The definition belongs to no plan; its expressions read only source columns.

#include "execution/plan.h"

namespace mpp {

// The left join of which a source is the nullable side.
struct ViewLeftJoin {
  // Conjuncts on this source and earlier ones.
  std::vector<Expression> conditions;
  // A hidden key, which is true exactly for the rows without a match.
  Expression is_unmatched;
};

// One occurrence of a table in the view's FROM clause.
struct ViewSource {
  // The oid of the named table, which may be partitioned.
  uint32_t relation_id = 0;
  // The columns that the view reads, with the named table's numbers and types.
  std::vector<ScanColumn> columns;
  std::optional<ViewLeftJoin> left_join;
};

enum class StoredRole : uint8_t {
  kKey,
  kCount,     // Of the rows whose `argument` is not NULL; of all rows without one. Never NULL.
  kSum,       // Omits NaNs. A numeric, in which NULL and 0 are equivalent.
  kNanCount,  // Of the rows whose `argument` is NaN. Never NULL.
  kMin,       // Extremes are exact only while no row has been subtracted; see change_terms.h.
  kMax,
};

struct StoredColumn {
  StoredRole role = StoredRole::kKey;
  Type type;
  // The key, or the aggregate's argument and FILTER, as the binder binds them in a query.
  std::optional<Expression> argument;
  std::optional<Expression> filter;
  // kMin and kMax: see Aggregate::collation.
  std::optional<Collation> collation;
  // kSum: the kCount column with the number of its values, including NaNs. That column has no
  // argument if the sum's is never NULL.
  size_t count_index = 0;
  // kSum: the kNanCount column, unless the argument is never NaN.
  std::optional<size_t> nan_count_index;
  // kSum: the key with the scale class of the argument, unless that has a fixed scale; see
  // sum_scales.h. The sum then also omits infinities.
  std::optional<size_t> scale_class_index;

  [[nodiscard]] bool is_extreme() const {
    return role == StoredRole::kMin || role == StoredRole::kMax;
  }
  bool operator==(const StoredColumn&) const = default;
};

struct ViewDefinition {
  std::vector<ViewSource> sources;
  // The conjuncts of WHERE and of the inner joins. They apply after the left joins.
  std::vector<Expression> filters;
  // Column `index` has the number `index + 1` in the storage table. The keys are first, in the
  // order of GROUP BY and followed by hidden ones, and column `key_count` counts all rows.
  std::vector<StoredColumn> columns;
  size_t key_count = 0;
};

}  // namespace mpp
