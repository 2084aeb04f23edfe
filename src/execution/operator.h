#pragma once

// Interfaces between the pipeline driver and the operators. A pipeline is a source, any number of
// streaming operators and a sink; each of its tasks has its own reader and writer. These are
// created one at a time, but while other tasks of the pipeline run or have finished.

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "common/spill_directory.h"
#include "common/vector.h"
#include "execution/expression_evaluator.h"
#include "execution/memory_budget.h"
#include "execution/plan.h"
#include "storage/key_filter.h"
#include "storage/table_snapshot.h"

namespace mpp {

// Shown by EXPLAIN ANALYZE. The driver counts rows; operators update the fields that apply to them.
struct OperatorCounters {
  std::atomic<uint64_t> row_count = 0;
  std::atomic<uint64_t> sent_byte_count = 0;
  std::atomic<uint64_t> spilled_byte_count = 0;
  std::atomic<uint64_t> scanned_row_group_count = 0;
  std::atomic<uint64_t> pruned_row_group_count = 0;
};

// All referenced objects outlive the operator.
struct OperatorContext {
  const QueryPlan& plan;
  const PlanNode& node;
  const EvaluationContext& evaluation;
  MemoryBudget& memory_budget;
  SpillDirectory spill_directory;
  OperatorCounters& counters;
  NodeIndex node_index;
};

enum class ReadResult {
  kBatch,     // The batch is set. It may have no rows, which lets the task yield or be cancelled.
  kBlocked,   // The task is suspended until the query is woken.
  kFinished,  // This reader has no more rows.
};

// A part of a task that keeps rows between two calls, which a stalled client can delay without
// limit.
class RowHolder {
 public:
  virtual ~RowHolder() = default;
  // Returns the memory of those rows, unless the holder has its own reservation for them.
  [[nodiscard]] virtual size_t count_held_bytes() const { return 0; }
  // Frees what it can until the next call. That does not change the output.
  virtual void spill_rows(const SpillDirectory& /*directory*/) {}
};

class BlockConsumer;

class SourceReader : public RowHolder {
 public:
  // Called before the first read() if the task's writer is a BlockConsumer.
  virtual void set_block_consumer(BlockConsumer& /*consumer*/) {}
  // Should return within about a millisecond.
  virtual ReadResult read(Batch& batch) = 0;
};

// Emits batches with the output_columns of its plan node. Its readers run concurrently and share
// the rows between them.
class Source {
 public:
  virtual ~Source() = default;
  // Returns the highest number of readers that can work in parallel; 1 if the order of the rows
  // matters, and SIZE_MAX if the number of rows is unknown.
  [[nodiscard]] virtual size_t get_max_reader_count() const = 0;
  virtual std::unique_ptr<SourceReader> create_reader() = 0;
};

class SinkWriter : public RowHolder {
 public:
  // `batch` has the output_columns of the node's child.
  virtual void write(Batch batch) = 0;
  // Hands this writer's state to the operator. May run concurrently with other writers' calls.
  virtual void finish() = 0;
};

// An operator that consumes all its input before it emits: aggregate, sort and window. The Source
// methods are called only after every writer (there is at least one) has finished.
class BlockingOperator : public Source {
 public:
  virtual std::unique_ptr<SinkWriter> create_writer() = 0;
};

std::unique_ptr<BlockingOperator> make_aggregate(const OperatorContext& context);
std::unique_ptr<BlockingOperator> make_sort(const OperatorContext& context);
std::unique_ptr<BlockingOperator> make_window(const OperatorContext& context);

struct JoinFilter {
  ColumnId column_id = 0;
  std::shared_ptr<const KeyFilter> filter;
  // Set if the join is correct without the filter, so that the scan may skip it.
  bool is_optional = false;
};

// The consumer of a scan needs only the first `row_count` rows in the order of `key`.
struct TopRowsRequirement {
  SortKey key;
  size_t row_count = 0;
  // Whether it also needs the rows that are equal in `key` to the last of those.
  bool are_ties_needed = false;
};

class DifferenceRows;
class SegmentLoader;

// With a loader, a reader returns kBlocked instead of waiting for the disk, and `wake` is called
// when it can continue.
struct BackgroundReads {
  SegmentLoader* loader = nullptr;
  std::function<void()> wake;
};

// Called after the builds that produce `join_filters` have finished. Emits only rows that pass all
// of them. `output_columns` replaces the node's own, so that columns which only an exact join
// filter needs are not decoded. With `top_rows`, it may omit the rows that none of them needs.
// `difference` must outlive the scan.
std::unique_ptr<Source> make_scan(const OperatorContext& context,
                                  std::shared_ptr<const TableSnapshot> table,
                                  std::vector<JoinFilter> join_filters,
                                  std::vector<ColumnId> output_columns,
                                  BackgroundReads background_reads = {},
                                  std::span<const TopRowsRequirement> top_rows = {},
                                  const DifferenceRows* difference = nullptr);

}  // namespace mpp
