// Operators that start a pipeline.

#include <utility>

#include "common/error.h"
#include "common/vector_builder.h"
#include "execution/operators/operators.h"
#include "execution/operators/shared_rows.h"
#include "execution/operators/top_rows_requirements.h"
#include "execution/scan/scan_difference.h"

namespace mpp {
namespace {

class FunctionSource final : public Source {
 public:
  FunctionSource(size_t max_reader_count, std::function<ReadResult(Batch&)> read)
      : max_reader_count_(max_reader_count), read_(std::move(read)) {}

  [[nodiscard]] size_t get_max_reader_count() const override { return max_reader_count_; }
  std::unique_ptr<SourceReader> create_reader() override { return std::make_unique<Reader>(*this); }

 private:
  struct Reader final : SourceReader {
    explicit Reader(FunctionSource& source) : source(source) {}
    ReadResult read(Batch& batch) override { return source.read_(batch); }
    FunctionSource& source;
  };

  size_t max_reader_count_;
  std::function<ReadResult(Batch&)> read_;
};

class SourceOperator final : public PhysicalOperator {
 public:
  explicit SourceOperator(Pipeline pipeline) : pipeline_(std::move(pipeline)) {}
  std::optional<Pipeline> get_next_pipeline() override {
    return std::exchange(pipeline_, std::nullopt);
  }

 private:
  std::optional<Pipeline> pipeline_;
};

std::shared_ptr<Source> make_values_source(const ValuesOperator& values,
                                           std::vector<TypeId> type_ids) {
  return make_function_source(
      1, [&values, type_ids = std::move(type_ids), row_index = size_t{0}](Batch& batch) mutable {
        BatchBuilder builder(type_ids);
        for (; row_index < values.rows.size() && builder.get_row_count() < kBatchRowCount;
             ++row_index) {
          for (size_t index = 0; index < type_ids.size(); ++index) {
            builder.get_column(index).append_value(values.rows[row_index][index]);
          }
          builder.end_row();
        }
        if (builder.get_row_count() == 0) return ReadResult::kFinished;
        batch = builder.finish();
        return ReadResult::kBatch;
      });
}

std::shared_ptr<Source> make_external_source(const PostgresScanOperator& scan,
                                             const QueryEnvironment& environment) {
  if (scan.source_index >= environment.external_sources.size()) {
    throw_error(sqlstate::kInternalError, "external source {} does not exist", scan.source_index);
  }
  return make_function_source(
      1, [&source = environment.external_sources[scan.source_index]](Batch& batch) {
        return source(batch) ? ReadResult::kBatch : ReadResult::kFinished;
      });
}

class TableScan final : public PhysicalOperator {
 public:
  TableScan(const SliceContext& slice, const PlanNode& node, InputRequirements requirements)
      : slice_(slice),
        context_(slice.get_operator_context(node)),
        requirements_(std::move(requirements)),
        unread_difference_(find_scanned_rows(slice.query, node)),
        reservation_(context_.memory_budget) {}
  ~TableScan() override {
    if (unread_difference_ != nullptr) unread_difference_->remove_scan();
  }

  std::optional<Pipeline> get_next_pipeline() override {
    if (unread_difference_ != nullptr) {
      if (!unread_difference_->is_finished()) return make_waiting_pipeline();
      read_difference();
    }
    if (!scan_) create_scan();
    return scan_->get_next_pipeline();
  }

 private:
  [[nodiscard]] const ScanOperator& get_scan() const {
    return std::get<ScanOperator>(context_.node.operation);
  }

  Pipeline make_waiting_pipeline() {
    return make_job_pipeline(slice_.get_counters(context_.node), [this] {
      return unread_difference_->is_finished() ? ReadResult::kFinished : ReadResult::kBlocked;
    });
  }

  void read_difference() {
    // The rows are held once as they arrive, and once encoded or indexed.
    constexpr size_t kRepresentationCount = 2;
    const size_t max_byte_count = context_.memory_budget.get_root_limit_bytes() / 4;
    std::vector<Batch> batches;
    for (Batch batch;
         unread_difference_->read_batch(batches.size(), batch) == ReadResult::kBatch;) {
      // A difference cannot spill, so the other operators do.
      reservation_.resize(reservation_.get_byte_count() +
                          kRepresentationCount * batch.get_byte_count());
      if (reservation_.get_byte_count() > max_byte_count) {
        throw_error(sqlstate::kCopyLimitExceeded,
                    "the difference of a copy needs more than {} bytes", max_byte_count);
      }
      batches.push_back(std::exchange(batch, {}));
    }
    if (!batches.empty()) difference_ = std::make_unique<DifferenceRows>(get_scan(), batches);
    reservation_.resize(difference_ ? difference_->get_byte_count() : 0);
    std::exchange(unread_difference_, nullptr)->remove_scan();
  }

  void create_scan() {
    const QueryEnvironment& environment = slice_.query.environment;
    const auto table = environment.tables.find(get_scan().get_capture_key());
    if (table == environment.tables.end()) {
      throw_error(sqlstate::kInternalError, "storage {} was not captured", get_scan().storage_id);
    }
    std::vector<ColumnId> columns;
    add_columns(columns, requirements_.columns);
    scan_ = make_source_operator(
        make_scan(context_, table->second, std::move(requirements_.join_filters), columns,
                  {environment.segment_loader, slice_.wake}, requirements_.top_rows,
                  difference_.get()),
        slice_.get_counters(context_.node), columns, requirements_.columns);
  }

  const SliceContext& slice_;
  const OperatorContext context_;
  InputRequirements requirements_;
  SharedRows* unread_difference_;
  MemoryReservation reservation_;
  // Null if the difference has no rows.
  std::unique_ptr<const DifferenceRows> difference_;
  std::unique_ptr<PhysicalOperator> scan_;
};

class BlockingWriter final : public PipelineWriter {
 public:
  explicit BlockingWriter(std::unique_ptr<SinkWriter> writer) : writer_(std::move(writer)) {}
  void write(Batch batch) override { writer_->write(std::move(batch)); }
  void finish() override { writer_->finish(); }

 private:
  std::unique_ptr<SinkWriter> writer_;
};

class PipelineBreaker final : public PhysicalOperator {
 public:
  PipelineBreaker(const SliceContext& slice, const PlanNode& node, InputRequirements requirements)
      : context_(slice.get_operator_context(node)),
        counters_(slice.get_counters(node)),
        input_(slice, node.children[0]),
        columns_(std::move(requirements.columns)) {
    input_.open({node.children[0].output_columns, std::move(requirements.join_filters),
                 derive_top_rows_requirements(node)});
    if (std::holds_alternative<AggregateOperator>(node.operation)) {
      operator_ = make_aggregate(context_);
    } else if (std::holds_alternative<SortOperator>(node.operation)) {
      operator_ = make_sort(context_);
    } else {
      operator_ = make_window(context_);
    }
  }

  std::optional<Pipeline> get_next_pipeline() override {
    if (std::optional<Pipeline> pipeline = input_.get_next_pipeline()) {
      if (pipeline->has_sink()) return pipeline;
      has_writer_ = true;
      set_sink(*pipeline, counters_,
               [this] { return std::make_unique<BlockingWriter>(operator_->create_writer()); });
      return pipeline;
    }
    if (!operator_) return std::nullopt;
    if (!has_writer_) operator_->create_writer()->finish();
    Pipeline pipeline = make_pipeline(std::move(operator_), counters_);
    add_column_selection(pipeline, counters_, context_.node.output_columns, columns_);
    return pipeline;
  }

 private:
  const OperatorContext context_;
  PlanNodeCounters& counters_;
  PlanInput input_;
  std::vector<ColumnId> columns_;
  std::unique_ptr<BlockingOperator> operator_;
  bool has_writer_ = false;
};

}  // namespace

std::shared_ptr<Source> make_function_source(size_t max_reader_count,
                                             std::function<ReadResult(Batch&)> read) {
  return std::make_shared<FunctionSource>(max_reader_count, std::move(read));
}

Pipeline make_job_pipeline(PlanNodeCounters& counters, std::function<ReadResult()> advance) {
  Pipeline pipeline = make_pipeline(
      make_function_source(1, [advance = std::move(advance)](Batch&) { return advance(); }),
      counters);
  set_sink(pipeline, counters, [] { return std::make_unique<DiscardingWriter>(); });
  return pipeline;
}

std::unique_ptr<PhysicalOperator> make_source_operator(std::shared_ptr<Source> source,
                                                       PlanNodeCounters& counters,
                                                       std::span<const ColumnId> source_columns,
                                                       std::span<const ColumnId> output_columns) {
  Pipeline pipeline = make_pipeline(std::move(source), counters);
  add_column_selection(pipeline, counters, source_columns, output_columns);
  return std::make_unique<SourceOperator>(std::move(pipeline));
}

std::unique_ptr<PhysicalOperator> make_leaf_operator(const SliceContext& slice,
                                                     const PlanNode& node,
                                                     InputRequirements requirements) {
  if (const auto* values = std::get_if<ValuesOperator>(&node.operation)) {
    return make_source_operator(
        make_values_source(*values, slice.query.get_type_ids(values->columns)),
        slice.get_counters(node), values->columns, requirements.columns);
  }
  if (const auto* scan = std::get_if<PostgresScanOperator>(&node.operation)) {
    return make_source_operator(make_external_source(*scan, slice.query.environment),
                                slice.get_counters(node), scan->columns, requirements.columns);
  }
  return std::make_unique<TableScan>(slice, node, std::move(requirements));
}

std::unique_ptr<PhysicalOperator> make_blocking_operator(const SliceContext& slice,
                                                         const PlanNode& node,
                                                         InputRequirements requirements) {
  return std::make_unique<PipelineBreaker>(slice, node, std::move(requirements));
}

}  // namespace mpp
