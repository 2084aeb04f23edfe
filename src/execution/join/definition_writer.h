#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "common/serialization.h"
#include "execution/plan.h"

namespace mpp {

// Serializes operators for the key of a cache, with their columns numbered in the order of
// appearance.
class DefinitionWriter {
 public:
  explicit DefinitionWriter(std::string& output) : writer_(output) {}

  template <typename T>
  void write_value(const T& value) {
    writer_.write(value);
  }
  void write_column(ColumnId column_id) { writer_.write(renumber_column(column_id)); }
  void write_scan_columns(const ScanOperator& scan);
  // These two return false if a result may depend on more than its input row and the settings.
  bool write_expressions(std::vector<Expression> expressions);
  // Also returns false unless `node` is a filter or a projection. Omits its child.
  bool write_row_operator(const PlanNode& node);
  // Returns the scan at the bottom, or null if the rows depend on more than its table.
  const ScanOperator* write_subtree(const PlanNode& node);

 private:
  ColumnId renumber_column(ColumnId column_id) {
    return new_ids_.try_emplace(column_id, new_ids_.size()).first->second;
  }

  ByteWriter writer_;
  absl::flat_hash_map<ColumnId, ColumnId> new_ids_;
};

}  // namespace mpp
