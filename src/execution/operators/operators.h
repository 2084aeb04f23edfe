#pragma once

// Factories of the physical operators that need no file of their own. Each emits
// requirements.columns.

#include <memory>

#include "execution/pipeline/columns.h"
#include "execution/pipeline/pipeline.h"

namespace mpp {

// Scan, values and external scan.
std::unique_ptr<PhysicalOperator> make_leaf_operator(const SliceContext& slice,
                                                     const PlanNode& node,
                                                     InputRequirements requirements);
// Aggregate, sort and window.
std::unique_ptr<PhysicalOperator> make_blocking_operator(const SliceContext& slice,
                                                         const PlanNode& node,
                                                         InputRequirements requirements);
// Filter, project, expand, unnest, rank filter and limit.
std::unique_ptr<PhysicalOperator> make_streaming_operator(const SliceContext& slice,
                                                          const PlanNode& node,
                                                          InputRequirements requirements);
std::unique_ptr<PhysicalOperator> make_append_operator(const SliceContext& slice,
                                                       const PlanNode& node,
                                                       InputRequirements requirements);

std::unique_ptr<Transform> make_unnest_transform(const OperatorContext& context,
                                                 std::span<const ColumnId> input_columns,
                                                 std::span<const ColumnId> output_columns);

// Yields one pipeline, which reads `output_columns` from a source that emits `source_columns`.
std::unique_ptr<PhysicalOperator> make_source_operator(std::shared_ptr<Source> source,
                                                       PlanNodeCounters& counters,
                                                       std::span<const ColumnId> source_columns,
                                                       std::span<const ColumnId> output_columns);

// Adds a transform to `pipeline` unless the two lists are equal.
void add_column_selection(Pipeline& pipeline, PlanNodeCounters& counters,
                          std::span<const ColumnId> input_columns,
                          std::span<const ColumnId> output_columns);

// A source with at most `max_reader_count` readers that all call `read`.
std::shared_ptr<Source> make_function_source(size_t max_reader_count,
                                             std::function<ReadResult(Batch&)> read);
// Returns a pipeline without rows, whose one task calls `advance` until that returns kFinished.
Pipeline make_job_pipeline(PlanNodeCounters& counters, std::function<ReadResult()> advance);

}  // namespace mpp
