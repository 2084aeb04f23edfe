// The writers divide the input rows into partitions, in memory or on disk. A reader aggregates one
// partition at a time, and first divides it further if its table would exceed the memory budget.

#include "execution/aggregate/holistic_aggregate.h"

#include <utility>

#include "common/file_backed_memory.h"
#include "common/mutex.h"
#include "execution/aggregate/result_partitions.h"
#include "execution/containers/batch_buffer.h"

namespace mpp {
namespace {

// What a table needs per row besides the row's own bytes: its group, and its key and weight in the
// order of the groups.
constexpr size_t kTableBytesPerRow = 24;
// A partition of up to this size is aggregated even if the budget is exhausted.
constexpr size_t kMaxUndividedByteCount = 1 << 20;

using PartitionPointer = std::unique_ptr<ResultPartition>;

class HolisticAggregate final : public BlockingOperator {
 public:
  explicit HolisticAggregate(const OperatorContext& context)
      : context_(context),
        aggregation_(context, context.node.output_columns),
        partition_set_(context, aggregation_.key_indexes, 1) {}

  std::unique_ptr<SinkWriter> create_writer() override { return std::make_unique<Writer>(*this); }
  std::unique_ptr<SourceReader> create_reader() override { return std::make_unique<Reader>(*this); }
  [[nodiscard]] size_t get_max_reader_count() const override {
    return is_partitioned_ ? PartitionSet::kPartitionCount : 1;
  }

 private:
  class Writer final : public SinkWriter {
   public:
    explicit Writer(HolisticAggregate& owner) : owner_(owner) {}

    void write(Batch batch) override {
      buffer_.append_batch(std::move(batch));
      if (!PartitionSet::is_full(buffer_)) return;
      owner_.is_partitioned_ = true;
      owner_.partition_set_.add_rows(buffer_.take_rows(), true);
    }

    void finish() override {
      if (buffer_.get_row_count() == 0) return;
      Batch rows = buffer_.take_rows();
      const MutexLock lock(owner_.mutex_);
      owner_.last_batches_.push_back(std::move(rows));
    }

   private:
    HolisticAggregate& owner_;
    BatchBuffer buffer_;
  };

  class Reader final : public SourceReader {
   public:
    explicit Reader(HolisticAggregate& owner)
        : owner_(owner), context_(owner.context_), reservation_(context_.memory_budget) {}

    ReadResult read(Batch& batch) override {
      batch = {};
      if (!partition_ && !table_ && !start_partition()) return ReadResult::kFinished;
      if (subpartitions_) {
        divide_next_batch();
        return ReadResult::kBatch;
      }
      std::optional<FileBackedScope> scope;
      if (is_file_backed_) scope.emplace(context_.spill_directory);
      if (Batch rows; partition_ && partition_->read_batch(rows)) {
        table_->add_batch(rows);
      } else if (partition_ = nullptr; table_->read_results(rows)) {
        batch = owner_.aggregation_.select_output_columns(rows);
      } else {
        table_.reset();
        reservation_.resize(0);
      }
      if (scope) context_.counters.spilled_byte_count += scope->get_allocated_byte_count();
      return ReadResult::kBatch;
    }

   private:
    // Returns false if no partition is left.
    bool start_partition() {
      bool is_divisible = true;
      if (nested_partitions_.empty()) {
        partition_ = owner_.claim_partition();
        if (!partition_) return false;
      } else {
        std::tie(partition_, is_divisible) = std::move(nested_partitions_.back());
        nested_partitions_.pop_back();
      }
      const size_t byte_count = partition_->get_added_byte_count() +
                                kTableBytesPerRow * partition_->get_added_row_count();
      is_file_backed_ = !reservation_.resize(byte_count) && byte_count > kMaxUndividedByteCount;
      if (is_file_backed_) reservation_.resize(0);
      if (is_file_backed_ && is_divisible && partition_->get_level() < PartitionSet::kMaxLevel) {
        subpartitions_.emplace(context_, owner_.aggregation_.key_indexes,
                               partition_->get_level() + 1);
      } else {
        table_.emplace(owner_.aggregation_);
      }
      return true;
    }

    void divide_next_batch() {
      Batch rows;
      const bool has_rows = partition_->read_batch(rows);
      if (has_rows) buffer_.append_batch(std::move(rows));
      if (has_rows && !PartitionSet::is_full(buffer_)) return;
      if (buffer_.get_row_count() > 0) subpartitions_->add_rows(buffer_.take_rows(), false);
      if (has_rows) return;
      for (PartitionPointer& part : subpartitions_->release_partitions()) {
        if (part->get_added_row_count() == 0) continue;
        // Otherwise one group has most rows, and no hash divides it.
        const bool is_divisible =
            2 * part->get_added_row_count() < partition_->get_added_row_count();
        nested_partitions_.emplace_back(std::move(part), is_divisible);
      }
      subpartitions_.reset();
      partition_ = nullptr;
    }

    HolisticAggregate& owner_;
    const OperatorContext& context_;
    MemoryReservation reservation_;
    // While it is set, its rows go to `subpartitions_`, if that is set, or else to `table_`.
    PartitionPointer partition_;
    std::optional<PartitionSet> subpartitions_;
    BatchBuffer buffer_;
    std::optional<AggregationTable> table_;
    bool is_file_backed_ = false;
    // With each, whether dividing it again can help.
    std::vector<std::pair<PartitionPointer, bool>> nested_partitions_;
  };

  // Returns null if none is left.
  PartitionPointer claim_partition() {
    const MutexLock lock(mutex_);
    if (!partitions_ && is_partitioned_) {
      for (const Batch& rows : std::exchange(last_batches_, {}))
        partition_set_.add_rows(rows, true);
      partitions_ = partition_set_.release_partitions();
      std::erase_if(*partitions_,
                    [](const auto& part) { return part->get_added_row_count() == 0; });
    } else if (!partitions_) {
      partitions_.emplace().push_back(std::make_unique<ResultPartition>(context_, 0));
      for (Batch& rows : std::exchange(last_batches_, {})) {
        partitions_->back()->add_batch(std::move(rows), true);
      }
    }
    if (partitions_->empty()) return nullptr;
    PartitionPointer partition = std::move(partitions_->back());
    partitions_->pop_back();
    return partition;
  }

  const OperatorContext context_;
  const Aggregation aggregation_;
  PartitionSet partition_set_;
  std::atomic<bool> is_partitioned_ = false;
  Mutex mutex_;
  // The rows that finished writers had not partitioned. A small input has no others.
  std::vector<Batch> last_batches_ ABSL_GUARDED_BY(mutex_);
  std::optional<std::vector<PartitionPointer>> partitions_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

std::unique_ptr<BlockingOperator> make_holistic_aggregate(const OperatorContext& context) {
  return std::make_unique<HolisticAggregate>(context);
}

}  // namespace mpp
