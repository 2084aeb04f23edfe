// Each writer aggregates into a table of its own. One table is the result. The groups of several
// large ones are collected in one ResultBuffer, which all readers merge. A table that exceeds the
// memory budget is written to a PartitionSet and starts again empty; all others then follow it.

#include <atomic>
#include <mutex>
#include <utility>

#include "common/mutex.h"
#include "execution/aggregate/code_aggregate.h"
#include "execution/aggregate/holistic_aggregate.h"
#include "execution/aggregate/result_partitions.h"

namespace mpp {
namespace {

// Smaller tables are merged by one reader, without partitioning.
constexpr uint32_t kMinPartitionedGroupCount = 1 << 14;
// A CodeAggregate must save the table this fraction of the rows.
constexpr double kMinRemovedFraction = 0.5;

using TablePointer = std::unique_ptr<BudgetedTable>;
using PartitionPointer = std::unique_ptr<ResultPartition>;

class HashAggregate final : public BlockingOperator {
 public:
  explicit HashAggregate(const OperatorContext& context)
      : context_(context),
        aggregation_(context, context.node.output_columns),
        merging_aggregation_(aggregation_.get_merging_aggregation()) {}

  std::unique_ptr<SinkWriter> create_writer() override;
  std::unique_ptr<SourceReader> create_reader() override;

  [[nodiscard]] size_t get_max_reader_count() const override {
    if (is_partitioned_) return PartitionSet::kPartitionCount;
    const MutexLock lock(mutex_);
    return buffered_table_ ? buffered_table_->table.buffer_groups().get_max_reader_count() : 1;
  }

 private:
  class Writer;
  class Reader;

  [[nodiscard]] TablePointer create_table(const Aggregation& aggregation) const {
    return std::make_unique<BudgetedTable>(aggregation, context_.memory_budget);
  }

  [[nodiscard]] TablePointer create_writer_table(const Aggregation& aggregation) {
    return std::make_unique<BudgetedTable>(aggregation, context_.memory_budget, &shared_scheme_);
  }

  void partition_table(TablePointer table, bool may_retain) {
    shared_scheme_.stop_sharing();
    std::call_once(partition_set_flag_, [this] {
      partition_set_.emplace(context_, merging_aggregation_.key_indexes, 1);
    });
    is_partitioned_ = true;
    // Retained results replace the table in the budget.
    if (may_retain) table->reservation.resize(0);
    partition_set_->add_results(table->table, may_retain);
  }

  // Returns `table` unless its groups have moved to `buffered_table_`.
  TablePointer collect_buffered_groups(TablePointer table) {
    ResultBuffer& buffer = table->table.buffer_groups();
    if (writer_count_ > 1) buffer.partition_all_rows();
    const size_t byte_count = buffer.get_byte_count();
    if (!table->reservation.resize(byte_count) && writer_count_ > 1) return table;
    const MutexLock lock(mutex_);
    if (!buffered_table_) return std::exchange(buffered_table_, std::move(table));
    ResultBuffer& all_rows = buffered_table_->table.buffer_groups();
    if (!all_rows.has_same_scheme(buffer)) return table;
    all_rows.take_rows(buffer);
    table = nullptr;
    buffered_table_->reservation.resize(all_rows.get_byte_count());
    return nullptr;
  }

  void add_finished_table(TablePointer table) {
    if (table->table.get_group_count() == 0) return;
    const bool needs_parallel_merge =
        writer_count_ > 1 && table->table.get_max_group_count() >= kMinPartitionedGroupCount;
    const bool is_buffered =
        table->table.has_buffer() ||
        (needs_parallel_merge && PartitionScheme::supports_aggregation(aggregation_));
    if (is_buffered && !is_partitioned_) table = collect_buffered_groups(std::move(table));
    if (!table) return;
    if (is_partitioned_ || is_buffered || needs_parallel_merge)
      return partition_table(std::move(table), true);
    const MutexLock lock(mutex_);
    tables_.push_back(std::move(table));
  }

  // Leaves one final table, the buffered table, or only partitions.
  void prepare_output() MPP_REQUIRES(mutex_) {
    if (is_partitioned_) {
      if (buffered_table_) tables_.push_back(std::move(buffered_table_));
      for (TablePointer& table : std::exchange(tables_, {})) {
        partition_table(std::move(table), true);
      }
      partitions_ = partition_set_->release_partitions();
    } else if (buffered_table_) {
      for (TablePointer& table : std::exchange(tables_, {})) {
        for (Batch results; table->table.read_results(results);)
          buffered_table_->table.buffer_groups().add_results(results);
      }
    } else if (tables_.size() > 1) {
      partitions_.push_back(std::make_unique<ResultPartition>(context_, 0));
      for (TablePointer& table : std::exchange(tables_, {})) {
        table->reservation.resize(0);
        for (Batch results; table->table.read_results(results);) {
          partitions_.back()->add_batch(std::move(results), true);
        }
      }
    }
  }

  // Sets one of its arguments, or none if no work is left.
  void claim_work(TablePointer& final_table, PartitionPointer& partition,
                  std::optional<ResultBuffer::Reader>& buffer_reader) {
    const MutexLock lock(mutex_);
    if (!std::exchange(is_output_prepared_, true)) prepare_output();
    if (buffered_table_) {
      buffer_reader.emplace(buffered_table_->table.buffer_groups());
    } else if (!tables_.empty()) {
      final_table = std::move(std::exchange(tables_, {}).front());
    } else if (!partitions_.empty()) {
      partition = std::move(partitions_.back());
      partitions_.pop_back();
    }
  }

  const OperatorContext context_;
  const Aggregation aggregation_;
  const Aggregation merging_aggregation_;
  std::atomic<size_t> writer_count_ = 0;
  std::atomic<bool> is_partitioned_ = false;
  std::once_flag partition_set_flag_;
  std::optional<PartitionSet> partition_set_;
  SharedPartitionScheme shared_scheme_;

  mutable Mutex mutex_;
  // Its buffer has the groups of all finished tables that had one.
  TablePointer buffered_table_ ABSL_GUARDED_BY(mutex_);
  std::vector<TablePointer> tables_ ABSL_GUARDED_BY(mutex_);
  std::vector<PartitionPointer> partitions_ ABSL_GUARDED_BY(mutex_);
  bool is_output_prepared_ ABSL_GUARDED_BY(mutex_) = false;
};

// Clustered rows are first grouped by their dictionary codes. The table then merges results.
class HashAggregate::Writer final : public SinkWriter {
 public:
  explicit Writer(HashAggregate& owner)
      : owner_(owner),
        table_aggregation_(&owner.aggregation_),
        table_(owner.create_writer_table(owner.aggregation_)) {}

  void write(Batch batch) override {
    if (code_aggregate_ && code_aggregate_->get_removed_fraction() < kMinRemovedFraction) {
      finish_code_aggregate();
    }
    if (code_aggregate_) {
      for (Batch results;
           code_aggregate_->transform(batch, results) != TransformResult::kNeedsInput;)
        add_to_table(results);
    } else if (table_aggregation_ != &owner_.aggregation_) {
      add_to_table(owner_.aggregation_.aggregate_single_rows(batch));
    } else {
      add_to_table(batch);
      if (is_code_aggregate_promising(batch)) start_code_aggregate();
    }
  }

  void finish() override {
    if (code_aggregate_) finish_code_aggregate();
    owner_.add_finished_table(std::move(table_));
  }

 private:
  void add_to_table(const Batch& batch) {
    if (table_->add_batch(batch)) return;
    owner_.partition_table(std::exchange(table_, owner_.create_writer_table(*table_aggregation_)),
                           false);
  }

  bool is_code_aggregate_promising(const Batch& batch) {
    const uint64_t group_count = table_->table.get_group_count();
    if (group_count < CodeAggregate::kMinGroupCount ||
        std::exchange(was_code_aggregate_considered_, true))
      return false;
    // Merging partial sums of floats would change their rounding.
    const auto is_inexact = [](const AggregateDefinition& call) {
      return call.function == AggregateFunction::kSum
                 ? is_float(call.result_type)
                 : call.function > AggregateFunction::kAnyValue;
    };
    return static_cast<double>(group_count) <=
               (1 - kMinRemovedFraction) *
                   static_cast<double>(table_->table.get_input_row_count()) &&
           CodeAggregate::has_large_dictionary(owner_.aggregation_, batch) &&
           std::ranges::none_of(owner_.aggregation_.calls, is_inexact);
  }

  void start_code_aggregate() {
    code_aggregate_.emplace(owner_.aggregation_, owner_.context_.memory_budget);
    table_aggregation_ = &owner_.merging_aggregation_;
    const TablePointer old_table =
        std::exchange(table_, owner_.create_writer_table(*table_aggregation_));
    for (Batch results; old_table->table.read_results(results);) add_to_table(results);
  }

  void finish_code_aggregate() {
    for (Batch results; code_aggregate_->flush(results);) add_to_table(results);
    code_aggregate_.reset();
  }

  HashAggregate& owner_;
  const Aggregation* table_aggregation_;
  TablePointer table_;
  std::optional<CodeAggregate> code_aggregate_;
  bool was_code_aggregate_considered_ = false;
};

class HashAggregate::Reader final : public SourceReader {
 public:
  explicit Reader(HashAggregate& owner) : owner_(owner) {}

  ReadResult read(Batch& batch) override {
    batch = {};
    if (!table_ && !partition_ && !buffer_reader_) {
      if (nested_partitions_.empty()) {
        owner_.claim_work(table_, partition_, buffer_reader_);
      } else {
        partition_ = std::move(nested_partitions_.back());
        nested_partitions_.pop_back();
      }
      if (!table_ && !partition_ && !buffer_reader_) return ReadResult::kFinished;
    }
    if (buffer_reader_) {
      Batch results;
      if (!buffer_reader_->read_results(results, kBatchRowCount)) return ReadResult::kFinished;
      batch = owner_.aggregation_.select_output_columns(results);
    } else if (partition_) {
      merge_next_batch();
    } else if (Batch results; table_->table.read_results(results)) {
      batch = owner_.aggregation_.select_output_columns(results);
    } else {
      table_ = nullptr;
    }
    return ReadResult::kBatch;
  }

 private:
  void merge_next_batch() {
    const uint32_t level = partition_->get_level();
    if (Batch results; partition_->read_batch(results)) {
      if (!table_) table_ = owner_.create_table(owner_.merging_aggregation_);
      if (table_->add_batch(results) || level == PartitionSet::kMaxLevel) return;
      if (!overflow_)
        overflow_.emplace(owner_.context_, owner_.merging_aggregation_.key_indexes, level + 1);
      overflow_->add_results(std::exchange(table_, nullptr)->table, false);
      return;
    }
    partition_ = nullptr;
    if (!overflow_) return;
    if (table_) overflow_->add_results(std::exchange(table_, nullptr)->table, false);
    for (PartitionPointer& partition : overflow_->release_partitions()) {
      nested_partitions_.push_back(std::move(partition));
    }
    overflow_.reset();
  }

  HashAggregate& owner_;
  std::optional<ResultBuffer::Reader> buffer_reader_;
  // While `partition_` is set it is merged into `table_`; afterwards `table_` is emitted.
  PartitionPointer partition_;
  TablePointer table_;
  // Set if the merged groups of `partition_` did not fit in memory.
  std::optional<PartitionSet> overflow_;
  std::vector<PartitionPointer> nested_partitions_;
};

std::unique_ptr<SinkWriter> HashAggregate::create_writer() {
  ++writer_count_;
  return std::make_unique<Writer>(*this);
}

std::unique_ptr<SourceReader> HashAggregate::create_reader() {
  return std::make_unique<Reader>(*this);
}

}  // namespace

std::unique_ptr<BlockingOperator> make_aggregate(const OperatorContext& context) {
  const auto& operation = std::get<AggregateOperator>(context.node.operation);
  if (std::ranges::any_of(operation.aggregates, &Aggregate::is_holistic))
    return make_holistic_aggregate(context);
  return std::make_unique<HashAggregate>(context);
}

}  // namespace mpp
