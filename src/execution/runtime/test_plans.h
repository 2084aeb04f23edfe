#pragma once

// Helpers with which tests build plans and tables, and compare results.

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <string>
#include <vector>

#include "common/vector_builder.h"
#include "execution/plan.h"
#include "storage/table_snapshot.h"
#include "storage/test_tables.h"

namespace mpp {

using Row = std::vector<Value>;

inline std::string format_row(const Row& row) {
  std::string text;
  for (const Value& value : row) {
    std::visit(
        [&]<typename T>(const T& alternative) {
          if constexpr (std::is_same_v<T, std::monostate>) {
            text += "NULL|";
          } else {
            text += fmt::format("{}|", alternative);
          }
        },
        value);
  }
  return text;
}

inline Row get_row(const Batch& batch, uint32_t row_index) {
  Row row;
  for (const Vector& column : batch.columns) row.push_back(column.get_value(row_index));
  return row;
}

inline std::vector<Row> get_rows(std::span<const Batch> batches) {
  std::vector<Row> rows;
  for (const Batch& batch : batches) {
    for (uint32_t index = 0; index < batch.row_count; ++index)
      rows.push_back(get_row(batch, index));
  }
  return rows;
}

inline std::vector<std::string> format_sorted_rows(std::span<const Row> rows) {
  std::vector<std::string> lines(rows.size());
  std::ranges::transform(rows, lines.begin(), format_row);
  std::ranges::sort(lines);
  return lines;
}

// Returns kInt64 columns whose row i is `functions[column](i)`.
template <typename... Functions>
Batch make_integer_batch(uint32_t row_count, Functions... functions) {
  const auto make_column = [&](const auto& function) {
    VectorBuilder builder(TypeId::kInt64);
    for (int64_t index = 0; index < row_count; ++index) builder.append_int64(function(index));
    return builder.finish();
  };
  return {{make_column(functions)...}, row_count};
}

// Stores each batch as a segment whose columns are numbered from 1.
inline std::shared_ptr<TableSnapshot> make_table(std::span<const Batch> batches) {
  auto table = std::make_shared<TableSnapshot>();
  for (const Batch& batch : batches) {
    if (batch.row_count == 0) continue;
    std::vector<ColumnNumber> numbers(batch.columns.size());
    std::iota(numbers.begin(), numbers.end(), 1);
    append_segment(*table, {Segment::from_bytes(encode_segment(numbers, batch, {}))});
  }
  return table;
}

// Each method returns a node that emits all the columns that it can.
class PlanBuilder {
 public:
  std::vector<ColumnId> add_columns(std::span<const TypeId> type_ids) {
    std::vector<ColumnId> columns;
    for (const TypeId type_id : type_ids) columns.push_back(plan_.add_column({type_id}));
    return columns;
  }
  ColumnId add_column(TypeId type_id) { return plan_.add_column({type_id}); }
  Expression make_reference(ColumnId column_id) {
    return make_column(column_id, plan_.column_types[column_id]);
  }

  PlanNode make_node(Operator operation, std::vector<PlanNode> children,
                     std::vector<ColumnId> output_columns) {
    return {std::move(operation), std::move(children), std::move(output_columns), next_id_++};
  }
  PlanNode make_parent(Operator operation, PlanNode child) {
    std::vector<ColumnId> columns = child.output_columns;
    return make_node(std::move(operation), {std::move(child)}, std::move(columns));
  }
  PlanNode make_scan(StorageId storage_id, std::span<const TypeId> type_ids) {
    const std::vector<ColumnId> columns = add_columns(type_ids);
    ScanOperator scan{.storage_id = storage_id};
    for (size_t index = 0; index < columns.size(); ++index) {
      scan.columns.push_back(
          {columns[index], {static_cast<ColumnNumber>(index + 1), {type_ids[index]}}});
    }
    return make_node(std::move(scan), {}, columns);
  }
  PlanNode make_integer_scan(StorageId storage_id, size_t column_count) {
    return make_scan(storage_id, std::vector(column_count, TypeId::kInt64));
  }
  PlanNode make_postgres_scan(uint32_t source_index, std::span<const TypeId> type_ids) {
    const std::vector<ColumnId> columns = add_columns(type_ids);
    return make_node(PostgresScanOperator{source_index, columns}, {}, columns);
  }
  // Joins on the first column of each side.
  PlanNode make_equijoin(JoinKind kind, PlanNode left, PlanNode right) {
    JoinOperator join{kind, {left.output_columns[0]}, {right.output_columns[0]}};
    return make_join(std::move(join), std::move(left), std::move(right));
  }
  PlanNode make_join(JoinOperator join, PlanNode left, PlanNode right) {
    const JoinKind kind = join.kind;
    std::vector<ColumnId> columns;
    if (kind != JoinKind::kRightSemi && kind != JoinKind::kRightAnti) columns = left.output_columns;
    if (kind == JoinKind::kMark) {
      columns.push_back(join.mark_column = add_column(TypeId::kBool));
    } else if (kind != JoinKind::kSemi && kind != JoinKind::kAnti) {
      columns.insert(columns.end(), right.output_columns.begin(), right.output_columns.end());
    }
    return make_node(std::move(join), {std::move(left), std::move(right)}, std::move(columns));
  }

  std::shared_ptr<QueryPlan> finish(PlanNode root) {
    return std::make_shared<QueryPlan>(std::move(root), plan_.column_types);
  }

 private:
  QueryPlan plan_;
  uint32_t next_id_ = 0;
};

}  // namespace mpp
