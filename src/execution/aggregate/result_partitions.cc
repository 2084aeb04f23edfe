#include "execution/aggregate/result_partitions.h"

#include <utility>

#include "common/hash.h"
#include "execution/containers/batch_buffer.h"

namespace mpp {
namespace {

constexpr uint32_t kSplitRowCount = kBatchRowCount * PartitionSet::kPartitionCount / 2;
constexpr size_t kMaxSplitByteCount = 1 << 20;

// Joins the results of a table's own partitions, which would otherwise be split into tiny batches.
bool read_joined_results(GroupTable& table, Batch& results) {
  BatchBuffer buffer;
  while (buffer.get_row_count() < kSplitRowCount && buffer.get_byte_count() < kMaxSplitByteCount &&
         table.read_results(results, kSplitRowCount)) {
    buffer.append_batch(std::exchange(results, {}));
  }
  if (buffer.get_row_count() == 0) return false;
  results = buffer.take_rows();
  return true;
}

}  // namespace

void ResultPartition::add_batch(Batch batch, bool may_retain) {
  const MutexLock lock(mutex_);
  const size_t retained_byte_count = reservation_.get_byte_count();
  if (may_retain && reservation_.resize(retained_byte_count + batch.get_byte_count())) {
    batches_.push_back(std::move(batch));
    return;
  }
  reservation_.resize(retained_byte_count);
  if (!file_) file_ = SpillFile::create(context_.spill_directory);
  context_.counters.spilled_byte_count += file_->write_batch(batch);
}

bool ResultPartition::read_batch(Batch& batch) {
  const MutexLock lock(mutex_);
  if (!batches_.empty()) {
    batch = std::move(batches_.front());
    batches_.pop_front();
    reservation_.resize(reservation_.get_byte_count() - batch.get_byte_count());
    return true;
  }
  if (file_ && !std::exchange(is_file_rewound_, true)) file_->rewind();
  return file_ && file_->read_batch(batch);
}

PartitionSet::PartitionSet(const OperatorContext& context, uint32_t level)
    : key_count_(std::get<AggregateOperator>(context.node.operation).keys.size()), level_(level) {
  for (uint32_t index = 0; index < kPartitionCount; ++index) {
    partitions_.push_back(std::make_unique<ResultPartition>(context, level));
  }
}

void PartitionSet::add_results(GroupTable& table, bool may_retain) {
  const uint32_t shift = (level_ - 1) * kBitsPerLevel;
  Batch results;
  while (read_joined_results(table, results)) {
    std::vector<uint64_t> hashes(results.row_count);
    hash_keys(std::span(results.columns).first(key_count_), hashes);
    const RowPartitions partitions =
        partition_rows(std::move(hashes), kPartitionCount,
                       [=](uint64_t hash) { return (hash >> shift) % kPartitionCount; });
    for (uint32_t index = 0; index < kPartitionCount; ++index) {
      const std::span<const uint32_t> rows = partitions.get_rows(index);
      if (!rows.empty()) partitions_[index]->add_batch(select_rows(results, rows), may_retain);
    }
  }
}

}  // namespace mpp
