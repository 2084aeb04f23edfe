#pragma once

// The flat form of an aggregation and the joins, filters and projections below it.

#include "planner/derived/view_candidate.h"
#include "planner/plan_tree.h"

namespace mpp {

// An input of a block's inner joins, or a table on the nullable side of one of its left joins.
struct BlockInput {
  const PlanNode* node = nullptr;
  // 0 unless `node` reads the current rows of one table, or of its unpruned partitions.
  RelationId relation_id = 0;
  // With `relation_id`: the table's number of each column of `node`.
  std::vector<std::pair<ColumnId, ColumnNumber>> columns;
  // With `relation_id`: the filters of its scans.
  std::vector<Expression> filters;
  // For a nullable table: the index in QueryBlock::joins.
  std::optional<size_t> join_index;
  // For a nullable table: the values that are computed below the join, and are NULL if the table's
  // columns are. Each other computed value is among `columns`, with the number 0.
  ColumnDefinitions definitions;

  // Precondition for both: `relation_id` is set. The index is that of the first scan.
  [[nodiscard]] uint32_t get_table_index() const;
  [[nodiscard]] PlanNode copy_without_filters() const;
};

struct BlockAggregate {
  AggregateFunction function = AggregateFunction::kCountRows;
  std::optional<Expression> argument;
  // Conjuncts.
  std::vector<Expression> filters;
  std::optional<Collation> collation;

  // Also removes the CASE by which the binder guards an argument that can fail.
  void set_filter(Expression filter);
};

// An operator whose output for each row of the block does not depend on the block's other rows:
// a left, semi, anti or mark join, or an expansion.
struct RowWiseOperator {
  const PlanNode* node = nullptr;
  // The join's conditions, followed by its left IN column if it has one; or the expansion's keys.
  std::vector<Expression> expressions;
};

// Equivalent to the cross product of the `inputs` without a `join_index`, followed by `joins`,
// `filters`, `expansions` and the aggregation. Projections are inlined, and time zones are
// normalized. The pointers refer to the flattened tree.
struct QueryBlock {
  std::vector<BlockInput> inputs;
  std::vector<RowWiseOperator> joins;
  // Conjuncts, innermost first.
  std::vector<Expression> filters;
  std::vector<RowWiseOperator> expansions;
  // In the order of the AggregateOperator.
  std::vector<Expression> keys;
  std::vector<BlockAggregate> aggregates;
  ColumnSet not_null_columns;
};

// `relations` is indexed by ScanOperator::table_index. Returns nullopt if an expression is volatile
// or too large to inline, or an inner join depends on an outer one.
// Precondition: `aggregation` is a lowered aggregation whose filters are pushed down.
std::optional<QueryBlock> flatten_aggregation(const QueryPlan& plan, const PlanNode& aggregation,
                                              std::span<const ScannedRelation> relations);

}  // namespace mpp
