// Each writer aggregates into a table of its own. One table is the result; several are merged. A
// table that exceeds the memory budget is written to partitions and starts again empty.

#include <atomic>
#include <mutex>
#include <utility>

#include "common/mutex.h"
#include "execution/aggregate/result_partitions.h"

namespace mpp {
namespace {

// Smaller tables are merged by one reader, without partitioning.
constexpr uint32_t kMinPartitionedGroupCount = 1 << 14;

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
    return is_partitioned_ ? PartitionSet::kPartitionCount : 1;
  }

 private:
  class Writer;
  class Reader;

  [[nodiscard]] TablePointer create_table(const Aggregation& aggregation) const {
    return std::make_unique<BudgetedTable>(aggregation, context_.memory_budget);
  }

  void partition_table(TablePointer table, bool may_retain) {
    std::call_once(partition_set_flag_, [this] { partition_set_.emplace(context_, 1); });
    is_partitioned_ = true;
    // Retained results replace the table in the budget.
    if (may_retain) table->reservation.resize(0);
    partition_set_->add_results(table->table, may_retain);
  }

  void add_finished_table(TablePointer table) {
    if (table->table.get_group_count() == 0) return;
    if (is_partitioned_ ||
        (writer_count_ > 1 && table->table.get_max_group_count() >= kMinPartitionedGroupCount)) {
      return partition_table(std::move(table), true);
    }
    const MutexLock lock(mutex_);
    tables_.push_back(std::move(table));
  }

  // Leaves either one final table or only partitions.
  void prepare_output() MPP_REQUIRES(mutex_) {
    if (is_partitioned_) {
      for (TablePointer& table : std::exchange(tables_, {})) {
        partition_set_->add_results(table->table, true);
      }
      partitions_ = partition_set_->release_partitions();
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

  // Sets one of its arguments, or neither if no work is left.
  void claim_work(TablePointer& final_table, PartitionPointer& partition) {
    const MutexLock lock(mutex_);
    if (!std::exchange(is_output_prepared_, true)) prepare_output();
    if (!tables_.empty()) {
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

  Mutex mutex_;
  std::vector<TablePointer> tables_ ABSL_GUARDED_BY(mutex_);
  std::vector<PartitionPointer> partitions_ ABSL_GUARDED_BY(mutex_);
  bool is_output_prepared_ ABSL_GUARDED_BY(mutex_) = false;
};

class HashAggregate::Writer final : public SinkWriter {
 public:
  explicit Writer(HashAggregate& owner)
      : owner_(owner), table_(owner.create_table(owner.aggregation_)) {}

  void write(Batch batch) override {
    if (table_->add_batch(batch)) return;
    owner_.partition_table(std::exchange(table_, owner_.create_table(owner_.aggregation_)), false);
  }

  void finish() override { owner_.add_finished_table(std::move(table_)); }

 private:
  HashAggregate& owner_;
  TablePointer table_;
};

class HashAggregate::Reader final : public SourceReader {
 public:
  explicit Reader(HashAggregate& owner) : owner_(owner) {}

  ReadResult read(Batch& batch) override {
    batch = {};
    if (!table_ && !partition_) {
      if (nested_partitions_.empty()) {
        owner_.claim_work(table_, partition_);
      } else {
        partition_ = std::move(nested_partitions_.back());
        nested_partitions_.pop_back();
      }
      if (!table_ && !partition_) return ReadResult::kFinished;
    }
    if (partition_) {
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
      if (!overflow_) overflow_.emplace(owner_.context_, level + 1);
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
  return std::make_unique<HashAggregate>(context);
}

}  // namespace mpp
