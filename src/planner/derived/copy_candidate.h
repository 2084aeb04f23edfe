#pragma once

#include <map>
#include <vector>

#include "execution/plan.h"
#include "planner/derived/derived_table_report.h"

namespace mpp {

// A scan of the query that reads a copy's source.
struct CopiedTable {
  // The column of the scanned table for each column of the copy.
  std::vector<ColumnSchema> columns;
  // See BoundTable.
  uint32_t reference_id = 0;
  uint32_t reference_scan_count = 1;
};

// The scans have all columns of the copy, in its order and without ids. Indexes refer to those.
struct CopyCandidate {
  DerivedTableId id = 0;
  ScanOperator stored_scan;
  // Together they read the changes of the source since the copy's base. There is at least one.
  std::vector<ScanOperator> change_scans;
  // The copy is distributed by that many leading columns.
  size_t key_column_count = 0;
  std::vector<size_t> identity_indexes;
  std::vector<size_t> sort_indexes;
  // 0 unless the source is partitioned, so that a scan may read only a part of it.
  double source_row_count = 0;
  // The rows of the change scans when they were last counted.
  double pending_row_count = 0;
  // By table_index.
  std::map<uint32_t, CopiedTable> sources;
};

}  // namespace mpp
