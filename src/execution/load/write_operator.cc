#include <array>
#include <deque>
#include <mutex>

#include "common/batch_codec.h"
#include "common/serialization.h"
#include "execution/load/load_operators.h"
#include "execution/load/local_shards.h"
#include "execution/load/violation_finder.h"
#include "execution/operators/batch_buffer.h"
#include "execution/operators/operators.h"

namespace mpp {
namespace {

constexpr size_t kRequestBytes = size_t{1} << 20;
// Keeps the store busy while the task prepares the next request.
constexpr size_t kMaxPendingRequestCount = 4;
// For all partitions of one task.
constexpr size_t kMaxBufferedBytes = size_t{16} << 20;

// Shared with the store's callbacks, which may outlive the query.
struct PendingWrites {
  std::mutex mutex;
  size_t request_count = 0;
  std::optional<ErrorInfo> error;
  // Serialized WriteReports.
  std::deque<std::string> reports;
};

// Indexed by RowAction.
using RowCounters = std::array<std::atomic<uint64_t>, kRowActionCount>;

// Some columns of some input rows, which are held until they are worth a message.
struct RowCollector {
  ColumnSelector selector;
  BatchBuffer buffer;

  // `row_indexes` is ascending.
  void append_rows(const Batch& batch, std::span<const uint32_t> row_indexes) {
    if (row_indexes.empty()) return;
    buffer.append_batch(row_indexes.size() == batch.row_count
                            ? selector.copy_columns(batch)
                            : selector.gather_rows(batch, row_indexes));
  }
  [[nodiscard]] bool is_due(size_t min_byte_count) const {
    return buffer.get_row_count() > 0 && buffer.get_byte_count() >= min_byte_count;
  }
  std::string encode_rows() {
    std::string bytes;
    encode_batch(buffer.take_rows(), bytes);
    return bytes;
  }
};

class TableSink final : public PipelineWriter {
 public:
  TableSink(const SliceContext& slice, const WriteOperator& write,
            std::span<const ColumnId> input_columns, StreamSender& reports, RowCounters& row_counts,
            size_t request_bytes)
      : slice_(slice),
        write_(write),
        shards_(*slice.query.plan, slice.query.environment.node_index),
        request_bytes_(request_bytes),
        reports_(reports),
        row_counts_(row_counts),
        violations_(write.violations, write.columns, slice.query.evaluation),
        written_{{input_columns, write.columns}} {
    if (const auto& claimed = write.claimed_input) {
      outcome_index_ = find_column_index(input_columns, claimed->outcome_column);
      origin_index_ = find_column_index(input_columns, claimed->origin_column);
      deferred_ = {{input_columns, claimed->deferred_columns}};
      changed_ = {{input_columns, claimed->changed_columns}};
    }
  }

  void write(Batch batch) override {
    if (write_.claimed_input) {
      split_claimed_rows(batch);
    } else {
      row_counts_[static_cast<size_t>(RowAction::kInsert)] += batch.row_count;
      written_.buffer.append_batch(written_.selector.take_columns(batch));
    }
    send_due_rows(false);
  }

  void finish() override {
    send_due_rows(true);
    is_finished_ = true;
  }

  SinkState flush() override {
    std::unique_lock lock(pending_->mutex);
    if (pending_->error) throw Error(*pending_->error);
    while (!pending_->reports.empty()) {
      // Only this task removes reports, and a deque keeps its elements in place.
      std::string& report = pending_->reports.front();
      lock.unlock();
      if (reports_.send(0, report, 1) == SendResult::kBlocked) return SinkState::kBlocked;
      lock.lock();
      pending_->reports.pop_front();
    }
    if (pending_->error) throw Error(*pending_->error);
    return pending_->request_count < (is_finished_ ? 1 : kMaxPendingRequestCount)
               ? SinkState::kReady
               : SinkState::kBlocked;
  }

 private:
  void split_claimed_rows(const Batch& batch) {
    const Vector outcomes = flatten_vector(batch.columns[outcome_index_]);
    const Vector origins = flatten_vector(batch.columns[origin_index_]);
    const bool reports_changes = !write_.claimed_input->changed_columns.empty();
    std::array<uint64_t, kRowActionCount> row_counts{};
    std::vector<uint32_t> written_rows;
    std::vector<uint32_t> deferred_rows;
    std::vector<uint32_t> changed_rows;
    for (uint32_t row = 0; row < batch.row_count; ++row) {
      const auto outcome = static_cast<RowAction>(outcomes.get_values<int64_t>()[row]);
      ++row_counts.at(static_cast<size_t>(outcome));
      if (outcome == RowAction::kDefer) deferred_rows.push_back(row);
      if (outcome <= RowAction::kDelete && reports_changes) changed_rows.push_back(row);
      if (has_new_version(outcome) && !write_.columns.empty()) {
        written_rows.push_back(row);
        origins_.push_back(origins.get_values<int64_t>()[row]);
      }
    }
    for (size_t index = 0; index < row_counts.size(); ++index) {
      row_counts_[index] += row_counts[index];
    }
    written_.append_rows(batch, written_rows);
    deferred_.append_rows(batch, deferred_rows);
    changed_.append_rows(batch, changed_rows);
  }

  void send_due_rows(bool is_last) {
    const size_t min_byte_count = is_last ? 0 : request_bytes_;
    if (written_.is_due(min_byte_count)) submit_rows();
    if (deferred_.is_due(min_byte_count)) queue_report({.deferred_rows = deferred_.encode_rows()});
    if (changed_.is_due(min_byte_count)) queue_report({.changed_rows = changed_.encode_rows()});
  }

  void queue_report(WriteReport report) {
    report.relation_oid = write_.relation_oid;
    std::string payload = serialize(report);
    const std::lock_guard lock(pending_->mutex);
    pending_->reports.push_back(std::move(payload));
  }

  void submit_rows() {
    Batch rows = written_.buffer.take_rows();
    const std::vector<int64_t> origins = std::exchange(origins_, {});
    // A cast between types with one representation leaves the vector's own type.
    for (size_t index = 0; index < rows.columns.size(); ++index) {
      rows.columns[index].type_id = write_.schema.columns[index].type.id;
    }
    if (!violations_.find_rows(rows).empty()) {
      std::string bytes;
      encode_batch(rows, bytes);
      return queue_report({.unwritten_rows = std::move(bytes), .has_violation = true});
    }
    const size_t shard_count = write_.is_replicated ? 1 : shards_.get_count();
    const RowPartitions partitions =
        partition_rows(choose_shards(rows, origins), shard_count + 1,
                       [](uint64_t local_index) { return local_index; });
    if (!partitions.get_rows(shard_count).empty()) {
      throw Error(sqlstate::kInternalError,
                  "a data node received rows of a shard that it does not lead");
    }
    for (size_t local_index = 0; local_index < shard_count; ++local_index) {
      const std::span<const uint32_t> row_indexes = partitions.get_rows(local_index);
      if (row_indexes.empty()) continue;
      BufferedRows part{
          .replica = write_.is_replicated ? shards_.get_locator_replica(kReplicatedShardId)
                                          : shards_.get_replica(local_index),
          .rows = row_indexes.size() == rows.row_count ? rows : select_rows(rows, row_indexes)};
      for (size_t index = 0; !origins.empty() && index < row_indexes.size(); ++index) {
        part.origins.push_back(get_locator_row_id(origins[row_indexes[index]]));
      }
      buffer_rows(std::move(part));
    }
  }

  // Returns the index of each row's shard in `shards_`, or 0 for the replicated shard.
  std::vector<uint64_t> choose_shards(const Batch& rows, std::span<const int64_t> origins) {
    if (write_.is_replicated || shards_.get_count() == 0)
      return std::vector<uint64_t>(rows.row_count);
    std::vector<size_t> key_indexes;
    for (const ColumnNumber number : write_.schema.distribution_columns) {
      key_indexes.push_back(
          std::ranges::find(write_.schema.columns, number, &ColumnSchema::column_number) -
          write_.schema.columns.begin());
    }
    if (!key_indexes.empty()) {
      std::vector<uint64_t> values = hash_batch(rows, key_indexes);
      for (uint64_t& value : values) value = shards_.find_index_for_hash(value);
      return values;
    }
    std::vector<uint64_t> local_indexes(rows.row_count, request_number_++ % shards_.get_count());
    for (size_t row = 0; row < origins.size(); ++row) {
      if (origins[row] != kInvalidRowId)
        local_indexes[row] = shards_.find_index(get_locator_shard(origins[row]));
    }
    return local_indexes;
  }

  void buffer_rows(BufferedRows rows) {
    {
      const std::lock_guard lock(pending_->mutex);
      ++pending_->request_count;
    }
    slice_.query.environment.buffer_rows(
        write_, std::move(rows),
        [pending = pending_, wake = slice_.wake, relation_oid = write_.relation_oid](
            std::string unwritten_rows, std::optional<ErrorInfo> error) {
          {
            const std::lock_guard lock(pending->mutex);
            --pending->request_count;
            if (error && !pending->error) pending->error = std::move(error);
            if (!unwritten_rows.empty()) {
              pending->reports.push_back(serialize(WriteReport{
                  .relation_oid = relation_oid, .unwritten_rows = std::move(unwritten_rows)}));
            }
          }
          wake();
        });
  }

  const SliceContext& slice_;
  const WriteOperator& write_;
  const LocalShards shards_;
  // Selects the shard of the next new rows of a round-robin table.
  uint64_t request_number_ =
      slice_.query.environment.query_id.session_id + slice_.query.environment.query_id.sequence;
  const size_t request_bytes_;
  StreamSender& reports_;
  RowCounters& row_counts_;
  ViolationFinder violations_;
  RowCollector written_;
  // The remaining members up to `changed_` serve a ClaimedInput.
  std::vector<int64_t> origins_;
  size_t outcome_index_ = 0;
  size_t origin_index_ = 0;
  RowCollector deferred_{{{}, {}}};
  RowCollector changed_{{{}, {}}};
  const std::shared_ptr<PendingWrites> pending_ = std::make_shared<PendingWrites>();
  bool is_finished_ = false;
};

// Passes each row to the sink of its partition.
class PartitionSink final : public PipelineWriter {
 public:
  using CreateSink = std::function<std::unique_ptr<TableSink>(size_t partition_index)>;

  PartitionSink(size_t column_index, size_t partition_count, CreateSink create_sink)
      : column_index_(column_index),
        sinks_(partition_count),
        create_sink_(std::move(create_sink)) {}

  void write(Batch batch) override {
    buffer_.append_batch(std::move(batch));
    if (buffer_.get_byte_count() >= kMaxPendingRequestCount * kRequestBytes) route_rows();
  }

  void finish() override {
    if (buffer_.get_row_count() > 0) route_rows();
    for (const auto& sink : sinks_) {
      if (sink) sink->finish();
    }
  }

  SinkState flush() override {
    SinkState state = SinkState::kReady;
    for (const auto& sink : sinks_) {
      if (sink && sink->flush() == SinkState::kBlocked) state = SinkState::kBlocked;
    }
    return state;
  }

 private:
  void route_rows() {
    const Batch rows = buffer_.take_rows();
    const Vector indexes = flatten_vector(rows.columns[column_index_]);
    const RowPartitions partitions = partition_rows(
        {indexes.get_values<int64_t>(), indexes.get_values<int64_t>() + rows.row_count},
        sinks_.size(),
        [&](uint64_t index) { return std::min<uint64_t>(index, sinks_.size() - 1); });
    for (size_t index = 0; index < sinks_.size(); ++index) {
      const std::span<const uint32_t> row_indexes = partitions.get_rows(index);
      if (row_indexes.empty()) continue;
      if (!sinks_[index]) sinks_[index] = create_sink_(index);
      sinks_[index]->write(row_indexes.size() == rows.row_count ? rows
                                                                : select_rows(rows, row_indexes));
    }
  }

  const size_t column_index_;
  // Null until the partition gets a row.
  std::vector<std::unique_ptr<TableSink>> sinks_;
  const CreateSink create_sink_;
  BatchBuffer buffer_;
};

class TableWrite final : public PhysicalOperator {
 public:
  TableWrite(const SliceContext& slice, const PlanNode& node)
      : slice_(slice),
        write_(std::get<WriteOperator>(node.operation)),
        counters_(slice.get_counters(node)),
        input_(slice, node.children[0]),
        reports_(open_report_stream(slice, node)) {
    add_columns(input_columns_, write_.columns);
    if (const auto& claimed = write_.claimed_input) {
      add_columns(input_columns_, {{claimed->outcome_column, claimed->origin_column}});
      add_columns(input_columns_, claimed->deferred_columns);
      add_columns(input_columns_, claimed->changed_columns);
    }
    if (!write_.partitions.empty()) add_columns(input_columns_, {&write_.partition_column, 1});
    input_.open({input_columns_});
  }

  std::optional<Pipeline> get_next_pipeline() override {
    if (is_count_sent_) return std::nullopt;
    std::optional<Pipeline> pipeline = input_.get_next_pipeline();
    if (!pipeline) return make_count_pipeline();
    if (!pipeline->has_sink()) {
      set_sink(*pipeline, counters_, [this] { return create_sink(); });
    }
    return pipeline;
  }

 private:
  std::unique_ptr<PipelineWriter> create_sink() {
    const auto create_table_sink = [this](size_t index) {
      return std::make_unique<TableSink>(
          slice_, write_.partitions.empty() ? write_ : write_.partitions[index], input_columns_,
          *reports_, row_counts_[index],
          std::min(kRequestBytes, kMaxBufferedBytes / row_counts_.size()));
    };
    if (write_.partitions.empty()) return create_table_sink(0);
    return std::make_unique<PartitionSink>(
        find_column_index(input_columns_, write_.partition_column), write_.partitions.size(),
        create_table_sink);
  }

  WriteReport count_rows() {
    WriteReport report{.row_counts = {row_counts_[0].begin(), row_counts_[0].end()}};
    constexpr auto kInsertIndex = static_cast<size_t>(RowAction::kInsert);
    for (size_t index = 0; index < write_.partitions.size(); ++index) {
      const uint64_t row_count = row_counts_[index][kInsertIndex];
      if (row_count == 0) continue;
      report.partition_row_counts.emplace_back(write_.partitions[index].relation_oid, row_count);
      if (index > 0) report.row_counts[kInsertIndex] += row_count;
    }
    for (size_t index = 0; index <= static_cast<size_t>(RowAction::kDelete); ++index) {
      counters_.row_count += report.row_counts[index];
    }
    return report;
  }

  // Emits no rows. It is a pipeline because the last report may have to wait for credit.
  Pipeline make_count_pipeline() {
    is_count_sent_ = true;
    const WriteReport last_report = count_rows();
    return make_pipeline(make_function_source(1,
                                              [this, last_report](Batch& /*batch*/) {
                                                std::string report = serialize(last_report);
                                                return reports_->send(0, report, 1, true) ==
                                                               SendResult::kBlocked
                                                           ? ReadResult::kBlocked
                                                           : ReadResult::kFinished;
                                              }),
                         counters_);
  }

  const SliceContext& slice_;
  const WriteOperator& write_;
  PlanNodeCounters& counters_;
  PlanInput input_;
  const std::unique_ptr<StreamSender> reports_;
  std::vector<ColumnId> input_columns_;
  // One for each partition, or for the table.
  std::vector<RowCounters> row_counts_{std::max<size_t>(write_.partitions.size(), 1)};
  bool is_count_sent_ = false;
};

}  // namespace

std::unique_ptr<PhysicalOperator> make_write_operator(const SliceContext& slice,
                                                      const PlanNode& node, Demand /*demand*/) {
  return std::make_unique<TableWrite>(slice, node);
}

}  // namespace mpp
