#pragma once

// The run-time form of a slice: a tree of physical operators that yields a sequence of pipelines.

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "execution/operator.h"
#include "execution/pipeline/columns.h"
#include "execution/query_execution.h"

namespace mpp {

enum class TransformResult {
  kNeedsInput,     // The input is consumed.
  kHasMoreOutput,  // Call again with the same input.
  kFinished,       // The output is the last one that any task will get from this operator.
};

// One task's state of a streaming operator.
class Transform {
 public:
  virtual ~Transform() = default;
  // `input` has rows, and may be moved from. `output` is initially empty and may stay so.
  virtual TransformResult transform(Batch& input, Batch& output) = 0;
  // Called after the task's last input, until it returns false, to emit the rows held back.
  virtual bool flush(Batch& /*output*/) { return false; }
  // Returns whether the input after kHasMoreOutput may be a copy with other arrays.
  [[nodiscard]] virtual bool accepts_copied_input() const { return false; }
};

enum class SinkState {
  kReady,
  kBlocked,  // The task is suspended until the slice is woken.
};

// A writer whose consumer can apply backpressure.
class PipelineWriter : public SinkWriter {
 public:
  // Delivers what write() and finish() have queued. They are called only after kReady.
  virtual SinkState flush() { return SinkState::kReady; }
  // Returns null unless the writer needs to know which rows of a segment its batches come from.
  virtual BlockConsumer* get_block_consumer() { return nullptr; }
};

// The sink of a pipeline that emits no rows.
class DiscardingWriter final : public PipelineWriter {
 public:
  void write(Batch /*batch*/) override {}
  void finish() override {}
};

struct PlanNodeCounters : OperatorCounters {
  std::atomic<uint64_t> nanoseconds = 0;
};

// The plan nodes to which one step of a pipeline is attributed.
struct StepCounters {
  PlanNodeCounters* time_owner = nullptr;
  // Several if operators were eliminated; none if the step does not emit a plan node's output.
  std::vector<PlanNodeCounters*> row_owners;
};

struct Pipeline {
  std::shared_ptr<Source> source;
  std::vector<std::function<std::unique_ptr<Transform>()>> transform_factories;
  // Unset until an ancestor in the operator tree, which consumes the rows, supplies the sink.
  std::function<std::unique_ptr<PipelineWriter>()> create_writer;
  // For the source, each transform and the sink.
  std::vector<StepCounters> steps;

  [[nodiscard]] bool has_sink() const { return !!create_writer; }
};

class PhysicalOperator {
 public:
  virtual ~PhysicalOperator() = default;
  // Returns the next pipeline of this subtree, or nullopt after the last. One without a sink emits
  // this operator's rows. Called only after all tasks of the previous pipeline were destroyed.
  virtual std::optional<Pipeline> get_next_pipeline() = 0;
};

class JoinTable;
class LocalQueue;
class SharedRows;
class SummaryExchange;

// A join key whose build values are sent to the senders of an exchange; see remote_filter.h.
struct RemoteFilter {
  uint32_t join_node_id = 0;
  size_t key_index = 0;
  // The probe key, as the exchange emits it.
  ColumnId column_id = 0;
  // The join's build side, if its rows depend only on one table, and its key.
  const PlanNode* cacheable_build = nullptr;
  ColumnId build_column_id = 0;
  // Set by the join before it opens its probe side, unless it spills.
  std::optional<Vector> keys;
  // Whether the filter of another join has removed build rows.
  bool is_build_filtered = false;
};

// The build side of a join above an exchange with ExchangeOperator::caching. Complete when the
// exchange's receiver has finished.
struct CachedBroadcast {
  // The fields of a JoinTableCache::Key. `content_id` is 0 if the version is unknown.
  std::string definition;
  uint64_t content_id = 0;
  // Set with kRead.
  std::shared_ptr<const JoinTable> table;
};

// What the operators of one query share in one process. The maps are filled before any task runs.
struct QueryContext {
  std::shared_ptr<const QueryPlan> plan;
  QueryEnvironment environment;
  EvaluationContext evaluation;
  // Has the session's temp_file_limit.
  SpillDirectory spill_directory;
  size_t max_task_count = 1;
  // By plan node id.
  absl::node_hash_map<uint32_t, PlanNodeCounters> counters;
  absl::node_hash_map<uint32_t, std::shared_ptr<LocalQueue>> local_queues;
  absl::node_hash_map<uint32_t, RemoteFilter> remote_filters;
  absl::node_hash_map<uint32_t, CachedBroadcast> cached_broadcasts;
  // By index of the shared plan.
  absl::node_hash_map<uint32_t, std::shared_ptr<SharedRows>> shared_rows;
  // Null if the query needs none in this process.
  std::shared_ptr<SummaryExchange> summaries;

  [[nodiscard]] TypeId get_type_id(ColumnId column_id) const {
    return plan->column_types[column_id].id;
  }
  [[nodiscard]] std::vector<TypeId> get_type_ids(std::span<const ColumnId> column_ids) const {
    return mpp::get_type_ids(*plan, column_ids);
  }
};

struct SliceContext {
  QueryContext& query;
  // Resumes the slice's blocked tasks.
  WakeCallback wake;

  [[nodiscard]] PlanNodeCounters& get_counters(const PlanNode& node) const {
    return query.counters.at(node.id);
  }
  [[nodiscard]] OperatorContext get_operator_context(const PlanNode& node) const {
    return {*query.plan,
            node,
            query.evaluation,
            *query.environment.memory_budget,
            query.spill_directory,
            get_counters(node),
            query.environment.node_index};
  }
};

// What a parent needs from a plan node. It is known only at run time, because it depends on the
// finished join builds above the node.
struct InputRequirements {
  // The emitted columns, in order; all are among the node's output_columns.
  std::vector<ColumnId> columns;
  // Every emitted row must pass these. Precondition: can_apply_join_filter() holds for each.
  std::vector<JoinFilter> join_filters;
  // In terms of the columns of the scan below. Only projections are in between.
  std::vector<TopRowsRequirement> top_rows;
};

// A child of an operator. Its own operator is created only by open(), when the parent knows its
// InputRequirements. The destructor closes the subtree's exchange receivers whether or not it ran,
// so that their senders end.
class PlanInput {
 public:
  PlanInput(const SliceContext& slice, const PlanNode& node) : slice_(slice), node_(node) {}
  PlanInput(const PlanInput&) = delete;
  PlanInput& operator=(const PlanInput&) = delete;
  ~PlanInput() { close(); }

  // Precondition: called at most once, and not after close().
  void open(InputRequirements requirements);
  // Closes the input after its last pipeline. Returns nullopt once it is closed.
  std::optional<Pipeline> get_next_pipeline();
  void close();

 private:
  const SliceContext& slice_;
  const PlanNode& node_;
  std::optional<InputRequirements> requirements_;
  std::unique_ptr<PhysicalOperator> operator_;
  bool is_closed_ = false;
};

// The children of an append for which visit_filter_targets() must succeed.
enum class AppendBranches : uint8_t { kAll, kAny };

// Follows a filter on the output column `column_id` of `node` down to the leaves and exchanges of
// the slice. Returns whether it has the same effect there, and `visit` returned true for each.
bool visit_filter_targets(const PlanNode& node, ColumnId column_id,
                          absl::FunctionRef<bool(const PlanNode&, ColumnId)> visit,
                          AppendBranches branches = AppendBranches::kAll);

// Returns whether a filter on the output column `column_id` of `node` can be applied by scans in
// the same slice, with the same result as applying it to the node's output. An append itself
// filters the rows of the children that have no such scan.
bool can_apply_join_filter(const PlanNode& node, ColumnId column_id);

inline Pipeline make_pipeline(std::shared_ptr<Source> source, PlanNodeCounters& counters) {
  return {.source = std::move(source), .steps = {{&counters}}};
}

inline void add_transform(Pipeline& pipeline, PlanNodeCounters& counters,
                          std::function<std::unique_ptr<Transform>()> create_transform) {
  pipeline.transform_factories.push_back(std::move(create_transform));
  pipeline.steps.push_back({&counters});
}

inline void set_sink(Pipeline& pipeline, PlanNodeCounters& counters,
                     std::function<std::unique_ptr<PipelineWriter>()> create_writer) {
  pipeline.create_writer = std::move(create_writer);
  pipeline.steps.push_back({&counters});
}

}  // namespace mpp
