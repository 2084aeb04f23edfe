#include "execution/load/table_sink.h"

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "common/batch_codec.h"
#include "common/mutex.h"
#include "common/serialization.h"
#include "execution/containers/batch_buffer.h"
#include "execution/load/violation_finder.h"
#include "execution/load/write_report.h"
#include "execution/operators/operators.h"

namespace mpp {
namespace {

// Keeps the store busy while the task prepares the next requests.
constexpr size_t kMaxPendingRequestsPerShard = 3;

// Shared with the store's callbacks, which may outlive the query.
struct PendingWrites {
  Mutex mutex;
  size_t request_count ABSL_GUARDED_BY(mutex) = 0;
  std::optional<ErrorInfo> error ABSL_GUARDED_BY(mutex);
  // Serialized WriteReports.
  std::deque<std::string> reports ABSL_GUARDED_BY(mutex);
};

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
  [[nodiscard]] bool should_flush(size_t min_byte_count) const {
    return buffer.get_row_count() > 0 && buffer.get_byte_count() >= min_byte_count;
  }
  std::string encode_rows() {
    std::string bytes;
    encode_batch(buffer.take_rows(), bytes);
    return bytes;
  }
};

// Removes most repetitions from the values of a foreign key.
class KeyDeduplicator {
 public:
  // Returns the columns at `column_indexes` of the rows that pass `needs_check`, and whose values
  // were not returned recently.
  Batch select_new_keys(const Batch& rows, std::span<const uint32_t> column_indexes,
                        absl::FunctionRef<bool(uint32_t)> needs_check) {
    constexpr size_t kMaxKeyCount = size_t{1} << 16;
    if (integers_.size() + serialized_keys_.size() > kMaxKeyCount) *this = {};
    Batch keys{.row_count = rows.row_count};
    for (const uint32_t index : column_indexes) keys.columns.push_back(rows.columns.at(index));
    std::vector<uint32_t> new_rows;
    for (uint32_t row = 0; row < keys.row_count; ++row) {
      if (needs_check(row) && insert_key(keys, row)) new_rows.push_back(row);
    }
    return select_rows(keys, new_rows);
  }

 private:
  bool insert_key(const Batch& keys, uint32_t row) {
    std::string bytes;
    for (const Vector& column : keys.columns) {
      const Value value = column.get_value(row);
      if (keys.columns.size() == 1 && std::holds_alternative<int64_t>(value)) {
        return integers_.insert(std::get<int64_t>(value)).second;
      }
      bytes += serialize(value);
    }
    return serialized_keys_.insert(std::move(bytes)).second;
  }

  absl::flat_hash_set<int64_t> integers_;
  absl::flat_hash_set<std::string> serialized_keys_;
};

class TableSink final : public PipelineWriter {
 public:
  TableSink(const WriteContext& context, const WriteOperator& write, RowCounters& row_counts,
            size_t request_bytes)
      : slice_(context.slice),
        write_(write),
        shards_(context.shards),
        request_bytes_(request_bytes),
        reports_(*context.reports),
        row_counts_(row_counts),
        violations_(write.violations, write.columns, slice_.query.evaluation),
        written_{{context.input_columns, write.columns}} {
    if (const auto& claimed = write.claimed_input) {
      outcome_index_ = find_column_index(context.input_columns, claimed->outcome_column);
      origin_index_ = find_column_index(context.input_columns, claimed->origin_column);
      if (claimed->reference_mask_column)
        mask_index_ = find_column_index(context.input_columns, *claimed->reference_mask_column);
      deferred_ = {{context.input_columns, claimed->deferred_columns}};
      changed_ = {{context.input_columns, claimed->changed_columns}};
    }
  }

  void write(Batch batch) override {
    is_finished_ = false;
    if (write_.claimed_input) {
      split_claimed_rows(batch);
    } else {
      row_counts_[static_cast<size_t>(RowAction::kInsert)] += batch.row_count;
      written_.buffer.append_batch(written_.selector.take_columns(batch));
    }
    send_collected_rows(false);
  }

  void finish() override {
    send_collected_rows(true);
    is_finished_ = true;
  }

  SinkState flush() override {
    MutexLock lock(pending_->mutex);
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
    return pending_->request_count <
                   (is_finished_ ? 1 : 1 + kMaxPendingRequestsPerShard * shards_.get_count())
               ? SinkState::kReady
               : SinkState::kBlocked;
  }

 private:
  void split_claimed_rows(const Batch& batch) {
    const Vector outcomes = flatten_vector(batch.columns[outcome_index_]);
    const Vector origins = flatten_vector(batch.columns[origin_index_]);
    const Vector masks = mask_index_ ? flatten_vector(batch.columns[*mask_index_]) : Vector{};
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
        if (mask_index_) reference_masks_.push_back(masks.get_values<int64_t>()[row]);
      }
    }
    for (size_t index = 0; index < row_counts.size(); ++index) {
      row_counts_[index] += row_counts[index];
    }
    written_.append_rows(batch, written_rows);
    deferred_.append_rows(batch, deferred_rows);
    changed_.append_rows(batch, changed_rows);
  }

  void send_collected_rows(bool is_last) {
    const size_t min_byte_count = is_last ? 0 : request_bytes_;
    if (written_.should_flush(min_byte_count)) submit_rows();
    if (deferred_.should_flush(min_byte_count))
      queue_report({.deferred_rows = deferred_.encode_rows()});
    if (changed_.should_flush(min_byte_count))
      queue_report({.changed_rows = changed_.encode_rows()});
  }

  void queue_report(WriteReport report) {
    report.node_index = slice_.query.environment.node_index;
    report.relation_oid = write_.relation_oid;
    std::string payload = serialize(report);
    const MutexLock lock(pending_->mutex);
    pending_->reports.push_back(std::move(payload));
  }

  // Returns the bits of a reference mask for which the foreign key must be checked.
  [[nodiscard]] int64_t compute_key_bits(std::span<const uint32_t> column_indexes) const {
    int64_t bits = kNewRowReferenceBit;
    if (!write_.claimed_input) return bits;
    const std::vector<ColumnId>& assigned_columns = write_.claimed_input->assigned_references;
    for (const uint32_t column_index : column_indexes) {
      for (size_t index = 0; index < assigned_columns.size(); ++index) {
        if (assigned_columns[index] == write_.columns.at(column_index))
          bits |= get_reference_bit(index);
      }
    }
    return bits;
  }

  void report_foreign_keys(const Batch& rows, std::span<const int64_t> masks) {
    WriteReport report;
    deduplicators_.resize(write_.foreign_keys.size());
    for (size_t index = 0; index < deduplicators_.size(); ++index) {
      const int64_t bits = compute_key_bits(write_.foreign_keys[index]);
      const auto needs_check = [&](uint32_t row) {
        return masks.empty() || (masks[row] & bits) != 0;
      };
      encode_batch(
          deduplicators_[index].select_new_keys(rows, write_.foreign_keys[index], needs_check),
          report.foreign_key_values.emplace_back());
    }
    queue_report(std::move(report));
  }

  void submit_rows() {
    Batch rows = written_.buffer.take_rows();
    const std::vector<int64_t> origins = std::exchange(origins_, {});
    const std::vector<int64_t> masks = std::exchange(reference_masks_, {});
    // A cast between types with one representation leaves the vector's own type.
    for (size_t index = 0; index < rows.columns.size(); ++index) {
      rows.columns[index].type_id = write_.schema.columns[index].type.id;
    }
    if (!write_.foreign_keys.empty()) report_foreign_keys(rows, masks);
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
      const MutexLock lock(pending_->mutex);
      ++pending_->request_count;
    }
    slice_.query.environment.buffer_rows(
        write_, std::move(rows),
        [pending = pending_, wake = slice_.wake, relation_oid = write_.relation_oid](
            std::string unwritten_rows, std::optional<ErrorInfo> error) {
          {
            const MutexLock lock(pending->mutex);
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
  const LocalShards& shards_;
  // Selects the shard of the next new rows of a round-robin table.
  uint64_t request_number_ =
      slice_.query.environment.query_id.session_id + slice_.query.environment.query_id.sequence;
  const size_t request_bytes_;
  StreamSender& reports_;
  RowCounters& row_counts_;
  ViolationFinder violations_;
  RowCollector written_;
  std::vector<KeyDeduplicator> deduplicators_;
  // The remaining members up to `changed_` serve a ClaimedInput.
  std::vector<int64_t> origins_;
  std::vector<int64_t> reference_masks_;
  std::optional<size_t> mask_index_;
  size_t outcome_index_ = 0;
  size_t origin_index_ = 0;
  RowCollector deferred_{{{}, {}}};
  RowCollector changed_{{{}, {}}};
  const std::shared_ptr<PendingWrites> pending_ = std::make_shared<PendingWrites>();
  bool is_finished_ = false;
};

}  // namespace

std::unique_ptr<PipelineWriter> make_table_sink(const WriteContext& context,
                                                const WriteOperator& write, RowCounters& row_counts,
                                                size_t request_bytes) {
  return std::make_unique<TableSink>(context, write, row_counts, request_bytes);
}

}  // namespace mpp
