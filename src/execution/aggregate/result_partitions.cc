#include "execution/aggregate/result_partitions.h"

#include <utility>

namespace mpp {
namespace {

constexpr uint32_t kSplitRowCount = kBatchRowCount * PartitionSet::kPartitionCount / 2;
constexpr size_t kMaxSplitByteCount = 1 << 20;

// Joins the results of a table's own partitions, which would otherwise be split into tiny batches.
bool read_joined_results(GroupTable& table, Batch& results) {
  BatchBuffer buffer;
  while (!PartitionSet::is_full(buffer) && table.read_results(results, kSplitRowCount)) {
    buffer.append_batch(std::exchange(results, {}));
  }
  if (buffer.get_row_count() == 0) return false;
  results = buffer.take_rows();
  return true;
}

}  // namespace

void ResultPartition::add_batch(Batch batch, bool may_retain) {
  const size_t byte_count = batch.get_byte_count();
  added_row_count_ += batch.row_count;
  added_byte_count_ += byte_count;
  const MutexLock lock(mutex_);
  const size_t retained_byte_count = reservation_.get_byte_count();
  if (may_retain && reservation_.resize(retained_byte_count + byte_count)) {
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

PartitionSet::PartitionSet(const OperatorContext& context, std::vector<size_t> key_indexes,
                           uint32_t level)
    : key_indexes_(std::move(key_indexes)), level_(level) {
  for (uint32_t index = 0; index < kPartitionCount; ++index) {
    partitions_.push_back(std::make_unique<ResultPartition>(context, level));
  }
}

bool PartitionSet::is_full(const BatchBuffer& buffer) {
  return buffer.get_row_count() >= kSplitRowCount || buffer.get_byte_count() >= kMaxSplitByteCount;
}

void PartitionSet::add_rows(const Batch& rows, bool may_retain) {
  const uint32_t shift = (level_ - 1) * kBitsPerLevel;
  const RowPartitions partitions =
      partition_rows(hash_batch(rows, key_indexes_), kPartitionCount,
                     [=](uint64_t hash) { return (hash >> shift) % kPartitionCount; });
  for (uint32_t index = 0; index < kPartitionCount; ++index) {
    const std::span<const uint32_t> row_indexes = partitions.get_rows(index);
    if (row_indexes.empty()) continue;
    partitions_[index]->add_batch(select_rows(rows, row_indexes), may_retain);
  }
}

void PartitionSet::add_results(GroupTable& table, bool may_retain) {
  for (Batch results; read_joined_results(table, results);) add_rows(results, may_retain);
}

}  // namespace mpp
