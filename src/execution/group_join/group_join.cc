#include "execution/group_join/group_join.h"

#include <atomic>

#include "execution/group_join/segment_aggregator.h"
#include "execution/scan/scan_filter.h"

namespace mpp {
namespace {

std::vector<ColumnId> list_result_columns(const AggregateOperator& aggregation) {
  std::vector<ColumnId> columns = aggregation.keys;
  for (const Aggregate& aggregate : aggregation.aggregates) columns.push_back(aggregate.column_id);
  return columns;
}

// Returns the aggregation that combines the results of `aggregation`.
AggregateOperator make_merging_operator(AggregateOperator aggregation) {
  for (Aggregate& aggregate : aggregation.aggregates) {
    const bool is_sum = get_state_kind(aggregate.function) == StateKind::kSum;
    aggregate = {aggregate.column_id, is_sum ? AggregateFunction::kSum : aggregate.function,
                 aggregate.column_id};
  }
  return aggregation;
}

// A hash aggregation that exists only once it has rows. It emits its keys and aggregates.
class LazyAggregate {
 public:
  LazyAggregate(const OperatorContext& context, const AggregateOperator& aggregation,
                const std::vector<ColumnId>& input_columns, double input_row_count)
      : node_{
            .operation = AggregateOperator{aggregation.keys, aggregation.aggregates},
            .children = {{.output_columns = input_columns, .estimated_row_count = input_row_count}},
            .output_columns = list_result_columns(aggregation),
            .id = context.node.id,
            .estimated_row_count = context.node.estimated_row_count},
        context_{context.plan,
                 node_,
                 context.evaluation,
                 context.memory_budget,
                 context.spill_directory,
                 context.counters,
                 context.node_index} {}

  std::unique_ptr<SinkWriter> create_writer() {
    const MutexLock lock(mutex_);
    if (!aggregate_) aggregate_ = make_aggregate(context_);
    return aggregate_->create_writer();
  }
  // Returns null if it has no rows.
  std::shared_ptr<Source> take_results() {
    const MutexLock lock(mutex_);
    return std::move(aggregate_);
  }
  [[nodiscard]] bool has_rows() const {
    const MutexLock lock(mutex_);
    return aggregate_ != nullptr;
  }

 private:
  const PlanNode node_;
  const OperatorContext context_;
  mutable Mutex mutex_;
  std::unique_ptr<BlockingOperator> aggregate_ ABSL_GUARDED_BY(mutex_);
};

class HashWriter : public PipelineWriter {
 public:
  explicit HashWriter(LazyAggregate& aggregate) : aggregate_(aggregate) {}

  void write(Batch batch) override {
    if (!writer_) writer_ = aggregate_.create_writer();
    writer_->write(std::move(batch));
  }
  void finish() override {
    if (writer_) writer_->finish();
  }

 private:
  LazyAggregate& aggregate_;
  std::unique_ptr<SinkWriter> writer_;
};

// Takes input rows, and hashes those that it cannot add by their dictionary codes.
class InputWriter final : public HashWriter {
 public:
  InputWriter(LazyAggregate& refused_rows, std::unique_ptr<SegmentAggregator> aggregator)
      : HashWriter(refused_rows), aggregator_(std::move(aggregator)) {}

  void write(Batch batch) override {
    if (!aggregator_->try_add_batch(batch)) HashWriter::write(std::move(batch));
  }
  void finish() override {
    aggregator_->finish_segment();
    HashWriter::finish();
  }
  BlockConsumer* get_block_consumer() override { return aggregator_.get(); }

 private:
  std::unique_ptr<SegmentAggregator> aggregator_;
};

// Takes results, and hashes those that it cannot add to the slots of their keys.
class ResultWriter final : public HashWriter {
 public:
  ResultWriter(LazyAggregate& refused_results, SlotTable& table)
      : HashWriter(refused_results), table_(table), encoder_(table) {}

  void write(Batch results) override {
    StateFormats formats;
    if (const std::optional<StateArrays> states = encoder_.try_encode_results(results, formats)) {
      const SlotMap map(table_.get_key_space(),
                        flatten_vector(results.columns[table_.get_key_index()]));
      if (table_.try_reserve_slots(map)) return table_.add_states(map, *states);
    }
    HashWriter::write(std::move(results));
  }

 private:
  SlotTable& table_;
  StateEncoder encoder_;
};

// Each reader takes one chunk at a time.
class SlotSource final : public Source {
 public:
  SlotSource(const SlotTable& table, bool counts_keys)
      : table_(table), counts_keys_(counts_keys), chunk_indexes_(table.list_chunks()) {}

  [[nodiscard]] size_t get_max_reader_count() const override {
    constexpr size_t kChunksPerReader = 4;
    return 1 + chunk_indexes_.size() / kChunksPerReader;
  }
  std::unique_ptr<SourceReader> create_reader() override { return std::make_unique<Reader>(*this); }

 private:
  struct Reader final : SourceReader {
    explicit Reader(SlotSource& source) : source(source) {}

    ReadResult read(Batch& batch) override {
      if (offset == kKeyChunkSlotCount) {
        const size_t index = source.next_index_++;
        if (index >= source.chunk_indexes_.size()) return ReadResult::kFinished;
        chunk_index = source.chunk_indexes_[index];
        if (!source.counts_keys_) offset = 0;
      }
      batch = source.counts_keys_ ? source.table_.count_keys(chunk_index)
                                  : source.table_.read_results(chunk_index, offset);
      return ReadResult::kBatch;
    }

    SlotSource& source;
    uint32_t chunk_index = 0;
    uint32_t offset = kKeyChunkSlotCount;
  };

  const SlotTable& table_;
  const bool counts_keys_;
  const std::vector<uint32_t> chunk_indexes_;
  std::atomic<size_t> next_index_ = 0;
};

// Turns results into the operator's output.
class OutputTransform final : public Transform {
 public:
  // Applies those of `filters` that are not optional to the key. With `counts_keys`, it then
  // replaces each key by its count.
  OutputTransform(size_t key_index, std::span<const JoinFilter> filters, bool counts_keys,
                  ColumnSelector selector)
      : key_index_(key_index),
        filters_(filters),
        counts_keys_(counts_keys),
        selector_(std::move(selector)) {}

  TransformResult transform(Batch& input, Batch& output) override {
    for (const JoinFilter& filter : filters_) {
      if (filter.is_optional) continue;
      filter.filter->select(input.columns[key_index_], row_indexes_);
      if (row_indexes_.empty()) return TransformResult::kNeedsInput;
      if (row_indexes_.size() < input.row_count) input = select_rows(input, row_indexes_);
    }
    if (counts_keys_) {
      const AggregateDefinition count{AggregateFunction::kCount, TypeId::kInt64, key_index_};
      input.columns[key_index_] = count.aggregate_single_rows(input);
    }
    output = selector_.take_columns(input);
    return TransformResult::kNeedsInput;
  }

 private:
  const size_t key_index_;
  const std::span<const JoinFilter> filters_;
  const bool counts_keys_;
  const ColumnSelector selector_;
  std::vector<uint32_t> row_indexes_;
};

class GroupJoinOperator final : public PhysicalOperator {
 public:
  GroupJoinOperator(const SliceContext& slice, const PlanNode& node, InputRequirements requirements)
      : query_(slice.query),
        context_(slice.get_operator_context(node)),
        counters_(slice.get_counters(node)),
        operation_(std::get<AggregateOperator>(node.operation)),
        options_(operation_.group_join.value()),
        input_(slice, node.children[0]),
        output_columns_(std::move(requirements.columns)),
        aggregation_(context_, {}),
        refused_rows_(context_, operation_, node.children[0].output_columns,
                      node.children[0].estimated_row_count),
        refused_results_(context_, make_merging_operator(operation_),
                         list_result_columns(operation_), node.estimated_row_count) {
    std::erase_if(requirements.join_filters, [](const JoinFilter& each) { return !each.filter; });
    // A filter with few keys makes the scan cheaper than cached blocks would, and skips row groups
    // even if it is deferred.
    caches_blocks_ = options_.caches_blocks &&
                     std::ranges::all_of(requirements.join_filters, [&](const JoinFilter& each) {
                       return each.column_id == options_.key && !each.filter->get_lookup_keys();
                     });
    std::vector<const PlanNode*> path = {&node};
    add_key_scans(path, node.children[0], options_.key);
    if (combinations_) {
      // A join below may rely on the same cached filter, so these get owners of their own.
      for (JoinFilter& each : requirements.join_filters)
        each.filter = {std::make_shared<JoinFilter>(each), each.filter.get()};
      deferred_filters_ = requirements.join_filters;
    } else {
      combinations_ = std::make_shared<KeyCombinations>();
    }
    table_.emplace(aggregation_, find_column_index(operation_.keys, options_.key),
                   KeySpace::open(options_.key_space_id, query_.get_type_id(options_.key)),
                   combinations_, context_.memory_budget);
    input_.open({node.children[0].output_columns, std::move(requirements.join_filters)});
  }

  std::optional<Pipeline> get_next_pipeline() override {
    if (std::optional<Pipeline> pipeline = input_.get_next_pipeline()) {
      if (pipeline->has_sink()) return pipeline;
      set_sink(*pipeline, counters_, [this] {
        return std::make_unique<InputWriter>(
            refused_rows_, std::make_unique<SegmentAggregator>(*table_, scans_, deferred_filters_,
                                                               context_.memory_budget));
      });
      return pipeline;
    }
    if (is_finished_) return std::nullopt;
    if (std::shared_ptr<Source> results = refused_rows_.take_results()) {
      if (table_->list_chunks().empty() && !options_.is_forced)
        return make_output_pipeline(std::move(results), false);
      Pipeline pipeline = make_pipeline(std::move(results), counters_);
      set_sink(pipeline, counters_,
               [this] { return std::make_unique<ResultWriter>(refused_results_, *table_); });
      return pipeline;
    }
    if (!refused_results_.has_rows()) {
      const bool counts_keys = options_.key_count_column.has_value();
      return make_output_pipeline(std::make_shared<SlotSource>(*table_, counts_keys), counts_keys);
    }
    if (!std::exchange(are_slots_hashed_, true)) {
      Pipeline pipeline = make_pipeline(std::make_shared<SlotSource>(*table_, false), counters_);
      set_sink(pipeline, counters_,
               [this] { return std::make_unique<HashWriter>(refused_results_); });
      return pipeline;
    }
    return make_output_pipeline(refused_results_.take_results(), false);
  }

 private:
  // Follows the column `key` of `node` down through the operators that stream their input. `path`
  // ends with the parent of `node`.
  void add_key_scans(std::vector<const PlanNode*>& path, const PlanNode& node, ColumnId key) {
    if (!contains_column(node.output_columns, key)) return;
    path.push_back(&node);
    if (const auto* scan = std::get_if<ScanOperator>(&node.operation)) {
      scans_.push_back({scan, find_column_index(*scan, key), define_blocks(path)});
    } else if (const auto* append = std::get_if<AppendOperator>(&node.operation)) {
      for (size_t index = 0; index < node.children.size(); ++index) {
        add_key_scans(path, node.children[index],
                      append->child_columns[index][find_column_index(append->columns, key)]);
      }
    } else if (const auto* project = std::get_if<ProjectOperator>(&node.operation)) {
      if (const std::optional<ColumnId> child_key = find_projected_column(*project, key))
        add_key_scans(path, node.children[0], *child_key);
    } else if (std::holds_alternative<FilterOperator>(node.operation) ||
               std::holds_alternative<JoinOperator>(node.operation)) {
      add_key_scans(path, node.children[0], key);
    }
    path.pop_back();
  }

  std::optional<BlockDefinition> define_blocks(std::span<const PlanNode* const> path) {
    // The table has one numbering of the combinations, so all cached blocks must share it.
    if (!caches_blocks_ || (combinations_ && operation_.keys.size() > 1)) return std::nullopt;
    std::optional<BlockDefinition> definition = BlockDefinition::create(query_, path);
    if (!definition || !(definition->is_worth_caching() || options_.is_forced)) return std::nullopt;
    combinations_ = definition->get_combinations();
    return definition;
  }

  Pipeline make_output_pipeline(std::shared_ptr<Source> results, bool are_keys_counted) {
    is_finished_ = true;
    std::vector<ColumnId> columns = list_result_columns(operation_);
    const size_t key_index = table_->get_key_index();
    columns[key_index] = options_.key_count_column.value_or(options_.key);
    Pipeline pipeline = make_pipeline(std::move(results), counters_);
    add_transform(pipeline, counters_,
                  [this, key_index, counts_keys = options_.key_count_column && !are_keys_counted,
                   selector = ColumnSelector(columns, output_columns_)] {
                    return std::make_unique<OutputTransform>(key_index, deferred_filters_,
                                                             counts_keys, selector);
                  });
    return pipeline;
  }

  const QueryContext& query_;
  const OperatorContext context_;
  PlanNodeCounters& counters_;
  const AggregateOperator& operation_;
  const GroupJoin& options_;
  PlanInput input_;
  const std::vector<ColumnId> output_columns_;
  const Aggregation aggregation_;
  bool caches_blocks_ = false;
  std::vector<KeyScan> scans_;
  // The scans may skip these.
  std::vector<JoinFilter> deferred_filters_;
  std::shared_ptr<KeyCombinations> combinations_;
  std::optional<SlotTable> table_;
  LazyAggregate refused_rows_;
  // If it has any, all groups of `table_` are merged into it.
  LazyAggregate refused_results_;
  bool are_slots_hashed_ = false;
  bool is_finished_ = false;
};

}  // namespace

std::unique_ptr<PhysicalOperator> make_group_join(const SliceContext& slice, const PlanNode& node,
                                                  InputRequirements requirements) {
  return std::make_unique<GroupJoinOperator>(slice, node, std::move(requirements));
}

}  // namespace mpp
