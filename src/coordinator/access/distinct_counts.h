#pragma once

// ANALYZE estimates distinct counts from its sample, and for a skewed column of a large table is
// too low by orders of magnitude. These functions count such columns over all rows instead.

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "common/vector.h"
#include "coordinator/catalog/table_descriptor.h"

extern "C" {
#include "utils/snapshot.h"
}

namespace mpp {

// Finds the columns that have many distinct values in the sample of one table, and counts those.
class DistinctCounter {
 public:
  explicit DistinctCounter(std::vector<ColumnSchema> columns)
      : columns_(std::move(columns)), sampled_hashes_(columns_.size()) {}

  // `batch` starts with the columns.
  void add_sampled_rows(const Batch& batch);
  // Scans the columns with many values in the sample, and keeps their counts until the commit.
  void count_values(Relation relation, Snapshot snapshot, double row_count) const;

 private:
  std::vector<ColumnSchema> columns_;
  std::vector<absl::flat_hash_set<uint64_t>> sampled_hashes_;
};

// Writes the counts to pg_statistic. Call before the commit, which is the first hook that runs
// after ANALYZE has written its own estimates there.
void store_distinct_counts();

}  // namespace mpp
