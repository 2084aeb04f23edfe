#include "execution/load/partition_sink.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "common/serialization.h"
#include "execution/containers/batch_buffer.h"
#include "execution/load/load_operators.h"
#include "execution/operators/operators.h"

namespace mpp {
namespace {

// A task collects this much for each partition that it has written, and at least the minimum.
constexpr size_t kBytesPerPartition = size_t{256} << 10;
constexpr size_t kMinCollectedBytes = size_t{2} << 20;
// See PartitionDirectory::has_many_partitions().
constexpr size_t kMaxUnsharedPartitionCount = 16;
constexpr size_t kMaxSharedBytes = size_t{16} << 20;
constexpr size_t kMaxSharedSplitCount = 3;

class PartitionSink final : public PipelineWriter {
 public:
  PartitionSink(const WriteContext& context, PartitionDirectory& directory, size_t column_index)
      : context_(context), directory_(directory), column_index_(column_index) {}

  void write(Batch batch) override {
    buffer_.append_batch(std::move(batch));
    if (directory_.has_many_partitions()) {
      share_rows(false);
    } else if (buffer_.get_byte_count() >=
               std::max(sinks_.size() * kBytesPerPartition, kMinCollectedBytes)) {
      split_rows();
    }
  }

  void finish() override {
    if (directory_.has_many_partitions()) share_rows(true);
    if (buffer_.get_row_count() > 0) split_rows();
    is_input_finished_ = must_finish_sinks_ = true;
  }

  SinkState flush() override {
    if (!waiting_rows_.empty()) {
      write_described_rows();
      directory_.exchange_messages();
      write_described_rows();
    }
    if (waiting_rows_.empty() && std::exchange(must_finish_sinks_, false)) {
      for (const auto& [relation_oid, sink] : sinks_) sink->finish();
    }
    SinkState state = waiting_rows_.empty() ? SinkState::kReady : SinkState::kBlocked;
    for (const auto& [relation_oid, sink] : sinks_) {
      if (sink->flush() == SinkState::kBlocked) state = SinkState::kBlocked;
    }
    if (state == SinkState::kReady && std::exchange(has_shared_split_, false))
      directory_.end_split();
    return !is_input_finished_ && directory_.is_full() ? SinkState::kBlocked : state;
  }

 private:
  void share_rows(bool is_last) {
    buffer_ = directory_.share_rows(std::exchange(buffer_, {}), is_last);
    if (buffer_.get_row_count() == 0) return;
    split_rows();
    has_shared_split_ = must_finish_sinks_ = true;
  }

  void split_rows() {
    const Batch rows = buffer_.take_rows();
    const Vector oids = flatten_vector(rows.columns[column_index_]);
    absl::flat_hash_map<uint32_t, std::vector<uint32_t>> row_indexes;
    for (uint32_t row = 0; row < rows.row_count; ++row) {
      row_indexes[static_cast<uint32_t>(oids.get_values<int64_t>()[row])].push_back(row);
    }
    for (const auto& [relation_oid, indexes] : row_indexes) {
      waiting_rows_.emplace_back(
          relation_oid, indexes.size() == rows.row_count ? rows : select_rows(rows, indexes));
    }
  }

  void write_described_rows() {
    for (auto& [relation_oid, rows] : std::exchange(waiting_rows_, {})) {
      PartitionDirectory::Partition* partition = directory_.find_partition(relation_oid);
      if (partition == nullptr) {
        waiting_rows_.emplace_back(relation_oid, std::move(rows));
        continue;
      }
      std::unique_ptr<PipelineWriter>& sink = sinks_[relation_oid];
      if (!sink) sink = make_table_sink(context_, partition->write, partition->row_counts, 0);
      sink->write(std::move(rows));
    }
  }

  const WriteContext& context_;
  PartitionDirectory& directory_;
  const size_t column_index_;
  BatchBuffer buffer_;
  // The rows of each partition that have not yet been passed to its sink.
  std::vector<std::pair<uint32_t, Batch>> waiting_rows_;
  absl::flat_hash_map<uint32_t, std::unique_ptr<PipelineWriter>> sinks_;
  // Set until the partitions' sinks have received `waiting_rows_`, and are finished.
  bool must_finish_sinks_ = false;
  bool has_shared_split_ = false;
  bool is_input_finished_ = false;
};

}  // namespace

PartitionDirectory::PartitionDirectory(const WriteContext& context, const PlanNode& node)
    : context_(context),
      column_index_(find_column_index(
          context.input_columns, std::get<WriteOperator>(node.operation).partition_column.value())),
      descriptions_(context.slice.query.environment.streams->open_receiver(
          {context.slice.query.environment.query_id, get_partition_stream_id(node.id)},
          {get_session_address(context.slice)}, context.slice.wake)) {}

std::unique_ptr<PipelineWriter> PartitionDirectory::create_sink() {
  return std::make_unique<PartitionSink>(context_, *this, column_index_);
}

std::vector<RelationRowCounts> PartitionDirectory::list_row_counts() const {
  const MutexLock lock(mutex_);
  std::vector<RelationRowCounts> relations;
  for (const auto& [relation_oid, partition] : partitions_) {
    relations.push_back(
        {relation_oid, {partition->row_counts.begin(), partition->row_counts.end()}});
  }
  return relations;
}

PartitionDirectory::Partition* PartitionDirectory::find_partition(uint32_t relation_oid) {
  const MutexLock lock(mutex_);
  const auto [entry, is_new] = partitions_.try_emplace(relation_oid);
  if (is_new) queued_oids_.push_back(relation_oid);
  return entry->second.get();
}

bool PartitionDirectory::has_many_partitions() const {
  const MutexLock lock(mutex_);
  return partitions_.size() > kMaxUnsharedPartitionCount;
}

BatchBuffer PartitionDirectory::share_rows(BatchBuffer rows, bool is_last) {
  const MutexLock lock(mutex_);
  if (rows.get_row_count() > 0) shared_rows_.append_batch(rows.take_rows());
  const bool is_due = is_last || (shared_rows_.get_byte_count() >= kMaxSharedBytes &&
                                  split_count_ < kMaxSharedSplitCount);
  if (!is_due || shared_rows_.get_row_count() == 0) return {};
  ++split_count_;
  return std::exchange(shared_rows_, {});
}

void PartitionDirectory::end_split() {
  {
    const MutexLock lock(mutex_);
    --split_count_;
  }
  context_.slice.wake();
}

bool PartitionDirectory::is_full() const {
  const MutexLock lock(mutex_);
  return shared_rows_.get_byte_count() >= kMaxSharedBytes && split_count_ >= kMaxSharedSplitCount;
}

void PartitionDirectory::exchange_messages() {
  MutexLock lock(mutex_);
  if (!queued_oids_.empty()) {
    std::string report =
        serialize(WriteReport{.node_index = context_.slice.query.environment.node_index,
                              .requested_partition_oids = queued_oids_});
    if (context_.reports->send(0, report, 1) != SendResult::kBlocked) queued_oids_.clear();
  }
  bool has_received = false;
  for (std::string payload; descriptions_->receive(payload) == ReceiveResult::kPayload;
       has_received = true) {
    for (const std::string& bytes : deserialize<std::vector<std::string>>(payload)) {
      auto write = deserialize<WriteOperator>(bytes);
      std::unique_ptr<Partition>& partition = partitions_[write.relation_oid];
      if (partition || write.columns.size() != write.schema.columns.size()) {
        throw_error(sqlstate::kProtocolViolation, "the description of partition {} is invalid",
                    write.relation_oid);
      }
      partition = std::make_unique<Partition>();
      partition->write = std::move(write);
    }
  }
  lock.unlock();
  // Other tasks may wait for the same partitions.
  if (has_received) context_.slice.wake();
}

}  // namespace mpp
