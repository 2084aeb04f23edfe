#include "execution/join/hash_join.h"

#include <numeric>

#include "common/mutex.h"
#include "execution/join/join_prober.h"
#include "execution/join/join_table_cache.h"
#include "execution/join/probe_bounds.h"
#include "execution/join/spilled_join.h"
#include "execution/operators/operators.h"
#include "execution/time_slice.h"

namespace mpp {
namespace {

// A smaller table is built at once, because scheduling its jobs would take longer.
constexpr uint32_t kMinRowsForBuildTasks = 1 << 15;

// Returns the columns of the child at `child_index` that the output or a condition reads.
std::vector<ColumnId> list_payload_columns(const PlanNode& node, size_t child_index,
                                           std::vector<ColumnId> output_columns) {
  for (const Expression& condition : std::get<JoinOperator>(node.operation).conditions) {
    add_referenced_columns(output_columns, condition);
  }
  return intersect_columns(output_columns, node.children[child_index].output_columns);
}

// Runs jobs, each on one reader, and emits no rows.
class JobSource final : public Source {
 public:
  explicit JobSource(std::vector<BuildJob> jobs) : jobs_(std::move(jobs)) {}

  [[nodiscard]] size_t get_max_reader_count() const override { return jobs_.size(); }
  std::unique_ptr<SourceReader> create_reader() override { return std::make_unique<Reader>(*this); }

 private:
  struct Reader final : SourceReader {
    explicit Reader(JobSource& source) : source(source) {}
    ReadResult read(Batch& /*batch*/) override {
      if (!job_index) job_index = source.next_job_index_++;
      if (*job_index >= source.jobs_.size()) return ReadResult::kFinished;
      if (source.jobs_[*job_index]()) job_index.reset();
      return ReadResult::kBatch;
    }
    JobSource& source;
    std::optional<size_t> job_index;
  };

  std::vector<BuildJob> jobs_;
  std::atomic<size_t> next_job_index_ = 0;
};

// The build rows before a table is made of them. Thread-safe.
class BuildBuffer {
 public:
  explicit BuildBuffer(MemoryReservation& reservation) : reservation_(reservation) {}

  void add_batch(Batch batch) {
    const size_t byte_count = JoinTable::estimate_byte_count(batch);
    const MutexLock lock(mutex_);
    batches_.push_back(std::move(batch));
    if (!reservation_.resize(reservation_.get_byte_count() + byte_count)) is_spilling_ = true;
  }

  // Removes a batch if the join is spilling.
  std::optional<Batch> take_spilled_batch() {
    if (!is_spilling_) return std::nullopt;
    const MutexLock lock(mutex_);
    if (batches_.empty()) return std::nullopt;
    Batch batch = std::move(batches_.back());
    batches_.pop_back();
    reservation_.resize(reservation_.get_byte_count() - JoinTable::estimate_byte_count(batch));
    return batch;
  }

  [[nodiscard]] bool is_spilling() const { return is_spilling_; }
  // Precondition: all writers have finished.
  std::vector<Batch> take_batches() {
    const MutexLock lock(mutex_);
    return std::move(batches_);
  }

 private:
  Mutex mutex_;
  MemoryReservation& reservation_;
  std::vector<Batch> batches_ ABSL_GUARDED_BY(mutex_);
  std::atomic<bool> is_spilling_ = false;
};

class BuildWriter final : public PipelineWriter {
 public:
  BuildWriter(BuildBuffer& buffer, SpilledSide& spilled_side, const EvaluationContext& evaluation)
      : buffer_(buffer), spill_writer_(spilled_side), evaluation_(evaluation) {}

  void write(Batch batch) override {
    buffer_.add_batch(detacher_.detach_batch(std::move(batch)));
    spill_batches(kSpilledBatchesPerWrite);
  }
  void finish() override {
    spill_batches(SIZE_MAX);
    spill_writer_.flush();
  }

 private:
  // The buffer is emptied gradually, so that the task keeps to its time slice.
  static constexpr size_t kSpilledBatchesPerWrite = 16;

  void spill_batches(size_t max_count) {
    for (size_t count = 0; count < max_count && !evaluation_.is_cancelled; ++count) {
      std::optional<Batch> batch = buffer_.take_spilled_batch();
      if (!batch) return;
      spill_writer_.write(std::move(*batch));
    }
  }
  BuildBuffer& buffer_;
  BatchDetacher detacher_;
  SpilledSide::Writer spill_writer_;
  const EvaluationContext& evaluation_;
};

class ProbeSpillWriter final : public PipelineWriter {
 public:
  explicit ProbeSpillWriter(SpilledSide& side) : writer_(side) {}
  void write(Batch batch) override { writer_.write(std::move(batch)); }
  void finish() override { writer_.flush(); }
  [[nodiscard]] size_t count_held_bytes() const override { return writer_.get_buffered_bytes(); }
  void spill_rows(const SpillDirectory& /*directory*/) override { writer_.flush(); }

 private:
  SpilledSide::Writer writer_;
};

class HashJoin final : public PhysicalOperator {
 public:
  HashJoin(const SliceContext& slice, const PlanNode& node, InputRequirements requirements)
      : slice_(slice),
        context_(slice.get_operator_context(node)),
        counters_(slice.get_counters(node)),
        probe_input_(slice, node.children[0]),
        build_input_(slice, node.children[1]),
        layout_(make_join_layout(slice.query, node, requirements.columns)),
        reservation_(context_.memory_budget),
        build_buffer_(reservation_),
        spilled_build_(context_, layout_.build.key_indexes, 0) {
    for (JoinFilter& filter : requirements.join_filters) {
      const bool is_on_probe = contains_column(node.children[0].output_columns, filter.column_id);
      (is_on_probe ? probe_filters_ : build_filters_).push_back(std::move(filter));
    }
    const QueryEnvironment& environment = slice.query.environment;
    if (environment.join_table_cache != nullptr && build_filters_.empty()) {
      cache_key_ = JoinTableCache::make_key(node.children[1], layout_, environment);
    }
    if (cache_key_) table_ = environment.join_table_cache->find_table(*cache_key_);
    if (table_) {
      slice.get_counters(node.children[1]).row_count += table_->get_row_count();
      return;
    }
    if (cache_key_ && !environment.join_table_cache->may_accept_table(*cache_key_))
      cache_key_.reset();
    // A table that will be cached must have all its rows.
    if (!cache_key_) bounds_filter_ = LocalBoundsFilter::create(slice, node);
    if (!bounds_filter_) open_build_input();
  }

  std::optional<Pipeline> get_next_pipeline() override {
    if (!is_build_finished_) {
      if (std::optional<Pipeline> pipeline = get_next_build_pipeline()) return pipeline;
      is_build_finished_ = true;
      open_probe_input();
    }
    if (std::optional<Pipeline> pipeline = probe_input_.get_next_pipeline()) {
      if (!pipeline->has_sink()) add_probe(*pipeline);
      return pipeline;
    }
    if (std::exchange(is_probe_finished_, true)) return std::nullopt;
    if (spilled_probe_) {
      return make_pipeline(make_spilled_join(context_, layout_, spilled_build_, *spilled_probe_),
                           counters_);
    }
    if (build_matches_.empty()) return std::nullopt;
    return make_pipeline(make_build_row_source(), counters_);
  }

 private:
  void open_build_input() {
    is_build_filtered_ = !build_filters_.empty();
    build_input_.open({layout_.build_columns, std::move(build_filters_)});
  }

  Pipeline make_build_job_pipeline(std::vector<BuildJob> jobs) {
    Pipeline pipeline = make_pipeline(std::make_shared<JobSource>(std::move(jobs)), counters_);
    set_sink(pipeline, counters_, [] { return std::make_unique<DiscardingWriter>(); });
    return pipeline;
  }

  // Finally opens the build input.
  ReadResult advance_bounds_filter() {
    const ReadResult result = bounds_filter_->finder->advance();
    if (result != ReadResult::kFinished) return result;
    const IntegerRange bounds = bounds_filter_->finder->get_bounds();
    if (bounds.min != INT64_MIN || bounds.max != INT64_MAX) {
      build_filters_.push_back({bounds_filter_->build_key, KeyFilter::create_range(bounds)});
    }
    bounds_filter_.reset();
    open_build_input();
    return result;
  }

  std::optional<Pipeline> get_next_build_pipeline() {
    if (table_) return std::nullopt;
    if (bounds_filter_)
      return make_job_pipeline(counters_, [this] { return advance_bounds_filter(); });
    if (std::optional<Pipeline> pipeline = build_input_.get_next_pipeline()) {
      if (pipeline->has_sink()) return pipeline;
      set_sink(*pipeline, counters_, [this] {
        return std::make_unique<BuildWriter>(build_buffer_, spilled_build_, context_.evaluation);
      });
      return pipeline;
    }
    use_cached_broadcast();
    if (table_ || build_buffer_.is_spilling()) return std::nullopt;
    if (!new_table_) {
      new_table_ = std::make_shared<JoinTable>(
          layout_.build, build_buffer_.take_batches(),
          std::min(slice_.query.max_task_count, count_available_threads()));
    }
    for (auto jobs = new_table_->get_next_jobs(); !jobs.empty();
         jobs = new_table_->get_next_jobs()) {
      if (new_table_->get_row_count() >= kMinRowsForBuildTasks) {
        return make_build_job_pipeline(std::move(jobs));
      }
      run_build_jobs(jobs);
    }
    table_ = std::move(new_table_);
    reservation_.resize(table_->get_byte_count());
    if (cache_key_) slice_.query.environment.join_table_cache->add_table(*cache_key_, table_);
    return std::nullopt;
  }

  // Precondition: the build input has finished.
  void use_cached_broadcast() {
    const auto entry = slice_.query.cached_broadcasts.find(context_.node.children[1].id);
    if (entry == slice_.query.cached_broadcasts.end()) return;
    const auto& [definition, content_id, table] = entry->second;
    table_ = table;
    if (table_) {
      slice_.get_counters(context_.node.children[1]).row_count += table_->get_row_count();
    } else if (content_id != 0) {
      cache_key_ = {definition, content_id};
    }
  }

  void open_probe_input() {
    const JoinOperator& join = layout_.join;
    if (!table_) {
      spilled_probe_.emplace(context_, find_column_indexes(layout_.probe_columns, join.left_keys),
                             0);
      return probe_input_.open({layout_.probe_columns, std::move(probe_filters_)});
    }
    if (tracks_build_matches(join.kind)) build_matches_ = BuildMatches(table_->get_row_count());
    const KeyIndex& index = table_->get_index(JoinTable::kKeys);
    if (index.is_empty() && !needs_unmatched_probe_rows(join.kind)) return probe_input_.close();

    range_index_ = RangeIndex::create(layout_, *table_, context_.evaluation);
    if (range_index_)
      reservation_.resize(table_->get_byte_count() + range_index_->get_byte_count());
    set_remote_filter_keys();
    const bool is_filter_exact =
        join.left_keys.size() == 1 && table_->get_filter(0) && table_->get_filter(0)->is_exact();
    is_replaced_by_filter_ =
        is_filter_exact && join.conditions.empty() &&
        (join.kind == JoinKind::kSemi ||
         (join.kind == JoinKind::kInner && index.is_unique() && !layout_.build.is_payload.front()));
    const bool are_filters_optional = !is_replaced_by_filter_ && !table_->has_payload_arrays();
    for (size_t key_index = 0; key_index < join.left_keys.size(); ++key_index) {
      if (are_filters_optional && would_only_prevent_caching(join.left_keys[key_index])) continue;
      if (std::shared_ptr<const KeyFilter> filter = table_->get_filter(key_index)) {
        probe_filters_.push_back(
            {join.left_keys[key_index], std::move(filter), are_filters_optional});
      }
    }
    if (is_replaced_by_filter_) {
      table_.reset();
      reservation_.resize(0);
    }
    probe_input_.open({is_replaced_by_filter_ ? layout_.output_columns : layout_.probe_columns,
                       std::move(probe_filters_)});
  }

  // Returns whether the filter of a whole table, which is expected to remove no row, would go to
  // the build side of another join. That join could then not use its cached table.
  [[nodiscard]] bool would_only_prevent_caching(ColumnId probe_key) const {
    constexpr double kMinMatchedFraction = 0.95;
    const PlanNode& probe = context_.node.children[0];
    const auto* build_scan = std::get_if<ScanOperator>(&context_.node.children[1].operation);
    if (build_scan == nullptr || !build_scan->filters.empty() || is_build_filtered_ ||
        context_.node.estimated_row_count < kMinMatchedFraction * probe.estimated_row_count ||
        std::get<JoinOperator>(context_.node.operation).kind != JoinKind::kInner ||
        !table_->get_index(JoinTable::kKeys).is_unique()) {
      return false;
    }
    const PlanNode* driver = &probe;
    for (; !driver->children.empty(); driver = &driver->children[0]) {
      if (std::holds_alternative<AppendOperator>(driver->operation)) return false;
    }
    return visit_filter_targets(probe, probe_key, [&](const PlanNode& target, ColumnId /*key*/) {
      return &target != driver && std::holds_alternative<ScanOperator>(target.operation);
    });
  }

  void set_remote_filter_keys() const {
    for (auto& [exchange_node_id, filter] : slice_.query.remote_filters) {
      if (filter.join_node_id != context_.node.id) continue;
      const uint32_t row_count = table_->get_row_count();
      const std::shared_ptr<uint32_t[]> rows = allocate_array<uint32_t>(row_count);
      std::iota(rows.get(), rows.get() + row_count, 0);
      filter.keys =
          table_->gather_column(layout_.build.key_indexes[filter.key_index], rows, row_count);
      filter.is_build_filtered = is_build_filtered_;
    }
  }

  void add_probe(Pipeline& pipeline) {
    if (spilled_probe_) {
      set_sink(pipeline, counters_,
               [this] { return std::make_unique<ProbeSpillWriter>(*spilled_probe_); });
    } else if (!is_replaced_by_filter_) {
      add_transform(pipeline, counters_, [this] { return create_prober(); });
    }
  }

  std::unique_ptr<JoinProber> create_prober() {
    return std::make_unique<JoinProber>(layout_, *table_, range_index_.get(), build_matches_,
                                        context_.evaluation);
  }

  std::shared_ptr<Source> make_build_row_source() {
    const size_t row_count = build_matches_.size();
    return make_function_source(
        1 + row_count / kMinRowsForBuildTasks,
        [this, row_count, prober = std::shared_ptr(create_prober())](Batch& batch) {
          const size_t begin = next_build_row_.fetch_add(kBatchRowCount);
          if (begin >= row_count) return ReadResult::kFinished;
          batch = prober->emit_build_rows(begin, std::min(begin + kBatchRowCount, row_count));
          return ReadResult::kBatch;
        });
  }

  const SliceContext& slice_;
  const OperatorContext context_;
  PlanNodeCounters& counters_;
  PlanInput probe_input_;
  PlanInput build_input_;
  const JoinLayout layout_;
  std::vector<JoinFilter> probe_filters_;
  std::vector<JoinFilter> build_filters_;
  std::optional<LocalBoundsFilter> bounds_filter_;

  MemoryReservation reservation_;
  BuildBuffer build_buffer_;
  SpilledSide spilled_build_;
  std::optional<SpilledSide> spilled_probe_;
  std::optional<JoinTableCache::Key> cache_key_;
  std::shared_ptr<JoinTable> new_table_;
  std::shared_ptr<const JoinTable> table_;
  std::unique_ptr<RangeIndex> range_index_;
  BuildMatches build_matches_;
  std::atomic<size_t> next_build_row_ = 0;

  bool is_build_filtered_ = false;
  bool is_build_finished_ = false;
  bool is_probe_finished_ = false;
  // The scan's filter already selects exactly the rows that the join would emit.
  bool is_replaced_by_filter_ = false;
};

}  // namespace

JoinLayout make_join_layout(const QueryContext& query, const PlanNode& node,
                            const std::vector<ColumnId>& output_columns) {
  const auto& join = std::get<JoinOperator>(node.operation);
  const bool is_cached = find_cached_broadcast(node.children[1]) != nullptr;
  JoinLayout layout{
      *query.plan, join, output_columns, list_payload_columns(node, 0, output_columns),
      list_payload_columns(node, 1, is_cached ? node.output_columns : output_columns)};
  // Queries share a cached table only if its columns have the same order.
  if (is_cached) std::ranges::sort(layout.build_columns);
  BuildLayout& build = layout.build;
  build.is_payload.assign(layout.build_columns.size(), true);
  add_columns(layout.probe_columns, join.left_keys);
  add_columns(layout.build_columns, join.right_keys);
  if (join.in_columns) {
    add_columns(layout.probe_columns, std::span(&join.in_columns->first, 1));
    add_columns(layout.build_columns, std::span(&join.in_columns->second, 1));
    build.in_column_index = find_column_index(layout.build_columns, join.in_columns->second);
  }
  build.is_payload.resize(layout.build_columns.size(), !is_cached && has_range_conditions(layout));
  build.type_ids = query.get_type_ids(layout.build_columns);
  build.key_indexes = find_column_indexes(layout.build_columns, join.right_keys);
  for (const auto& [exchange_node_id, filter] : query.remote_filters) {
    if (filter.join_node_id == node.id)
      build.is_payload[build.key_indexes[filter.key_index]] = true;
  }
  for (const ColumnId key : join.left_keys) {
    build.needs_filter.push_back(!is_cached && !needs_unmatched_probe_rows(join.kind) &&
                                 can_apply_join_filter(node.children[0], key));
  }
  build.has_null_row = extends_probe_rows(join.kind);
  if (join.left_keys.size() == 1 && !join.in_columns) {
    const GroupJoin* left = find_group_join(node.children[0], join.left_keys[0]);
    const GroupJoin* right = find_group_join(node.children[1], join.right_keys[0]);
    build.expects_slots = left && right && left->key_space_id == right->key_space_id;
  }
  return layout;
}

std::unique_ptr<PhysicalOperator> make_hash_join(const SliceContext& slice, const PlanNode& node,
                                                 InputRequirements requirements) {
  return std::make_unique<HashJoin>(slice, node, std::move(requirements));
}

}  // namespace mpp
