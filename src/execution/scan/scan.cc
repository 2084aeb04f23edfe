#include <array>
#include <chrono>
#include <utility>

#include "common/batch_limiter.h"
#include "execution/operator.h"
#include "execution/scan/distinct_sample.h"
#include "execution/scan/row_group_selector.h"

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;

// A selective scan emits a short batch after this time, so that its task can yield or stop.
constexpr auto kMaxReadDuration = std::chrono::milliseconds(1);
// Longer batches halve the operators' cost per batch, and still fit the L2 cache if they are
// narrow.
constexpr size_t kMaxLongBatchColumnCount = 8;

struct SelectedGroup {
  RowSelection rows;
  uint32_t group_index = 0;
};

class ScanReader final : public SourceReader {
 public:
  explicit ScanReader(ScanState& state)
      : state_(state),
        selector_(state),
        target_row_count_(state.output_column_indexes.size() <= kMaxLongBatchColumnCount
                              ? 2 * kBatchRowCount
                              : kBatchRowCount) {
    for (const size_t index : state.output_column_indexes) {
      collectors_.emplace_back(state.scan.columns[index].schema.type.id, get_capacity());
    }
  }

  void set_block_consumer(BlockConsumer& consumer) override {
    if (state_.thresholds.empty() && consumer.try_attach_scan(state_.scan))
      selector_.set_block_consumer(consumer);
  }

  ReadResult read(Batch& batch) override {
    const ReadResult result = collect_rows();
    if (row_count_ == 0 && result != ReadResult::kBatch) return result;
    batch.columns.clear();
    batch.columns.reserve(collectors_.size());
    for (ColumnCollector& collector : collectors_) batch.columns.push_back(collector.finish());
    batch.row_count = std::exchange(row_count_, 0);
    if (batch.row_count > 0) update_thresholds(batch);
    encoded_byte_count_ = 0;
    return ReadResult::kBatch;
  }

  void spill_rows(const SpillDirectory& /*directory*/) override { selector_.release_columns(); }

 private:
  // The spare rows let most row groups be decoded at once, and any of a narrow scan.
  [[nodiscard]] uint32_t get_capacity() const { return target_row_count_ * 2; }

  void update_thresholds(const Batch& batch) {
    const std::vector<size_t>& indexes = state_.output_column_indexes;
    for (TopRowsThreshold& threshold : state_.thresholds) {
      const auto index = std::ranges::find(indexes, threshold.get_column_index());
      if (index != indexes.end())
        threshold.add_emitted_rows(batch.columns[index - indexes.begin()]);
    }
  }

  // Returns kBatch if further rows may be available at once.
  ReadResult collect_rows() {
    std::optional<Clock::time_point> deadline;
    while (row_count_ < target_row_count_ && encoded_byte_count_ < kMaxBatchStringBytes) {
      if (!unread_->rows.is_empty()) {
        if (needs_new_batch()) break;
        collect_unread_rows();
        continue;
      }
      if (row_count_ > 0 && selector_.has_block_consumer() && lookahead_->rows.is_empty() &&
          !selector_.has_next_group_in_morsel()) {
        break;
      }
      const ReadResult result = select_next_group();
      if (result != ReadResult::kBatch) return result;
      if (row_count_ + unread_->rows.get_row_count() >= target_row_count_) continue;
      const Clock::time_point now = Clock::now();
      if (!deadline) deadline = now + kMaxReadDuration;
      if (now > *deadline) break;
    }
    return ReadResult::kBatch;
  }

  ReadResult select_group(SelectedGroup& group) {
    const ReadResult result = selector_.select_next_group(group.rows);
    group.group_index = selector_.get_group_index();
    return result;
  }

  // Loading a few rows of a column takes the latency of memory and of a TLB miss. So the filters
  // run on the next row group while those loads are outstanding.
  ReadResult select_next_group() {
    if (!lookahead_->rows.is_empty()) {
      std::swap(unread_, lookahead_);
    } else if (const ReadResult result = select_group(*unread_); result != ReadResult::kBatch) {
      return result;
    }
    if (selector_.has_next_group_in_morsel() && prefetch_sparse_rows()) select_group(*lookahead_);
    return ReadResult::kBatch;
  }

  // Returns whether it has requested any rows.
  bool prefetch_sparse_rows() {
    constexpr size_t kMaxChunkBytes = kRowGroupRowCount * sizeof(int64_t);
    const auto& [rows, group_index] = *unread_;
    const size_t min_chunk_bytes = rows.get_row_count() * kMinBytesPerSparseRow;
    if (rows.is_empty() || min_chunk_bytes > kMaxChunkBytes) return false;
    bool has_prefetched = false;
    for (const size_t index : state_.output_column_indexes) {
      const EncodedColumn* column = selector_.get_cursor().find_encoded_column(index);
      if (column == nullptr ||
          column->get_byte_count() < min_chunk_bytes * selector_.get_cursor().get_group_count() ||
          (column->get_physical_type() != PhysicalType::kInt64 && !column->has_dictionary()) ||
          !column->is_group_in_memory(group_index) ||
          column->get_group_null_count(group_index) > 0) {
        continue;
      }
      column->open_integers(group_index).prefetch_rows(rows);
      has_prefetched = true;
    }
    return has_prefetched;
  }

  // Small segments share batches. A large one starts its own, to keep its dictionaries, and
  // thresholds learn only from finished batches.
  bool needs_new_batch() {
    if (selector_.get_segment_index() == batch_segment_index_) return false;
    const bool is_large = selector_.get_cursor().get_row_count() >= kRowGroupRowCount;
    if (row_count_ > 0 && (is_large || is_batch_segment_large_ || !state_.thresholds.empty()))
      return true;
    batch_segment_index_ = selector_.get_segment_index();
    is_batch_segment_large_ = is_large;
    encoded_bytes_per_row_ = 1;
    for (const size_t index : state_.output_column_indexes) {
      if (const EncodedColumn* column = selector_.get_cursor().find_encoded_column(index)) {
        encoded_bytes_per_row_ += column->get_byte_count() / column->get_row_count();
      }
    }
    return false;
  }

  void collect_unread_rows() {
    if (collectors_.empty()) {
      row_count_ += unread_->rows.get_row_count();
      return unread_->rows.clear();
    }
    const uint32_t max_row_count = kMaxBatchStringBytes / encoded_bytes_per_row_ + 1;
    const bool does_all_fit =
        unread_->rows.get_row_count() <= std::min(get_capacity() - row_count_, max_row_count);
    if (!does_all_fit) {
      partial_rows_.take_prefix(unread_->rows,
                                std::min(target_row_count_ - row_count_, max_row_count));
    }
    const RowSelection& rows = does_all_fit ? unread_->rows : partial_rows_;
    for (size_t index = 0; index < collectors_.size(); ++index) {
      selector_.get_cursor().read_group(state_.output_column_indexes[index], unread_->group_index,
                                        rows, collectors_[index]);
    }
    row_count_ += rows.get_row_count();
    encoded_byte_count_ += rows.get_row_count() * encoded_bytes_per_row_;
    if (does_all_fit) unread_->rows.clear();
  }

  ScanState& state_;
  RowGroupSelector selector_;
  const uint32_t target_row_count_;
  std::vector<ColumnCollector> collectors_;
  uint32_t row_count_ = 0;
  // Estimated from the average of each segment. Decoding expands long strings at most eightfold.
  size_t encoded_byte_count_ = 0;
  size_t encoded_bytes_per_row_ = 1;
  size_t batch_segment_index_ = SIZE_MAX;
  bool is_batch_segment_large_ = false;
  std::array<SelectedGroup, 2> groups_;
  // The passing rows of the current row group that are not yet in a batch.
  SelectedGroup* unread_ = &groups_.front();
  // Unless it is empty, the next row group, which is in the same segment.
  SelectedGroup* lookahead_ = &groups_.back();
  RowSelection partial_rows_;
};

class Scan final : public Source {
 public:
  Scan(const OperatorContext& context, std::shared_ptr<const TableSnapshot> table,
       std::span<const JoinFilter> join_filters, std::span<const ColumnId> output_columns,
       BackgroundReads background_reads, std::span<const TopRowsRequirement> top_rows,
       const DifferenceRows* difference)
      : state_(context, std::move(table), join_filters, std::move(background_reads), top_rows,
               difference) {
    for (const ColumnId column_id : output_columns) {
      state_.output_column_indexes.push_back(find_column_index(state_.scan, column_id));
    }
  }

  [[nodiscard]] size_t get_max_reader_count() const override {
    constexpr size_t kRowCountPerReader = 8 * kRowGroupRowCount;
    constexpr size_t kMaxReaderCount = 256;
    return std::min(kMaxReaderCount, 1 + state_.row_count / kRowCountPerReader);
  }

  std::unique_ptr<SourceReader> create_reader() override {
    auto reader = std::make_unique<ScanReader>(state_);
    if (state_.scan.emits_distinct_samples) return make_distinct_sample_reader(std::move(reader));
    return reader;
  }

 private:
  ScanState state_;
};

}  // namespace

std::unique_ptr<Source> make_scan(const OperatorContext& context,
                                  std::shared_ptr<const TableSnapshot> table,
                                  std::vector<JoinFilter> join_filters,
                                  std::vector<ColumnId> output_columns,
                                  BackgroundReads background_reads,
                                  std::span<const TopRowsRequirement> top_rows,
                                  const DifferenceRows* difference) {
  if (difference != nullptr) table = difference->add_inserted_rows(std::move(table));
  return std::make_unique<Scan>(context, std::move(table), join_filters, output_columns,
                                std::move(background_reads), top_rows, difference);
}

}  // namespace mpp
