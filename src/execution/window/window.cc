// The window operator sorts its input, and evaluates the functions over one chunk of whole
// partitions at a time. If a chunk exceeds the budget, its arrays are mapped files.

#include <deque>

#include "common/error.h"
#include "common/file_backed_memory.h"
#include "common/hash.h"
#include "common/vector_builder.h"
#include "execution/operator.h"
#include "execution/pipeline/columns.h"
#include "execution/sort/external_sorter.h"
#include "execution/time_slice.h"
#include "execution/window/window_functions.h"

namespace mpp {
namespace {

// Lets lag() and lead() address their values and defaults with one 32-bit index.
constexpr uint32_t kMaxPartitionRowCount = (1U << 31) - 1;
// The layout, the frames and the temporary arrays of a function.
constexpr size_t kWorkingBytesPerRow = 40;
constexpr size_t kResultBytesPerRow = 16;

std::vector<ColumnId> get_argument_columns(const WindowOperator& window) {
  std::vector<ColumnId> columns;
  if (has_range_offset(window)) columns.push_back(window.order_keys.at(0).column_id);
  for (const WindowFunction& function : window.functions) {
    add_columns(columns, function.arguments);
    if (function.filter) add_columns(columns, {&*function.filter, 1});
  }
  return columns;
}

// A queue of batches that moves to disk when the budget is exceeded. It is filled, then emptied.
class SpillingQueue {
 public:
  explicit SpillingQueue(const OperatorContext& context)
      : context_(context), reservation_(context.memory_budget) {}

  void push_batch(Batch batch) {
    const bool is_within_budget =
        reservation_.resize(reservation_.get_byte_count() + batch.get_byte_count());
    batches_.push_back(std::move(batch));
    if (is_within_budget) return;
    if (!file_) file_ = SpillFile::create(context_.spill_directory);
    for (; !batches_.empty(); batches_.pop_front()) {
      context_.counters.spilled_byte_count += file_->write_batch(batches_.front());
    }
    reservation_.resize(0);
  }

  bool pop_batch(Batch& batch) {
    if (file_ && file_->read_batch(batch)) return true;
    file_.reset();
    if (batches_.empty()) {
      reservation_.resize(0);
      return false;
    }
    batch = std::move(batches_.front());
    batches_.pop_front();
    return true;
  }

 private:
  const OperatorContext& context_;
  MemoryReservation reservation_;
  // Holds the batches that precede `batches_`.
  std::unique_ptr<SpillFile> file_;
  std::deque<Batch> batches_;
};

class WindowReader final : public SourceReader {
 public:
  WindowReader(const OperatorContext& context, ExternalSorter& sorter)
      : context_(context),
        window_(std::get<WindowOperator>(context.node.operation)),
        sorter_(sorter),
        argument_columns_(get_argument_columns(window_)),
        passed_columns_(intersect_columns(context.node.output_columns, sorter.get_columns())),
        argument_selector_(sorter.get_columns(), argument_columns_),
        passed_selector_(sorter.get_columns(), passed_columns_),
        output_selector_(get_available_columns(), context.node.output_columns),
        arguments_(get_type_ids(context.plan, argument_columns_)),
        passed_rows_(context),
        reservation_(context.memory_budget) {}

  ReadResult read(Batch& batch) override {
    batch = {};
    if (!results_) {
      if (is_input_exhausted_) return ReadResult::kFinished;
      consume_input();
    }
    if (results_) emit_rows(batch);
    return ReadResult::kBatch;
  }

  // Evaluates the chunk if `rows` start a new partition.
  void add_sorted_rows(Batch rows) {
    mark_boundaries(rows);
    input_ = std::move(rows);
    uint32_t last_start = input_.row_count - 1;
    while (last_start > 0 && starts_partition_[last_start] == 0) --last_start;
    added_row_count_ = 0;
    if (starts_partition_[last_start] != 0) {
      add_input_rows(last_start);
      evaluate_chunk();
    }
    if (!results_) add_input_rows(input_.row_count);
  }

 private:
  [[nodiscard]] std::vector<ColumnId> get_available_columns() const {
    std::vector<ColumnId> columns = passed_columns_;
    for (const WindowFunction& function : window_.functions) columns.push_back(function.column_id);
    return columns;
  }

  void consume_input() {
    Batch rows;
    if (!sorter_.read_batch(rows)) {
      is_input_exhausted_ = true;
      return evaluate_chunk();
    }
    if (rows.row_count > 0) add_sorted_rows(std::move(rows));
  }

  void mark_boundaries(const Batch& rows) {
    const bool is_first_batch = input_.row_count == 0;
    const Batch& previous = is_first_batch ? rows : input_;
    const auto mark_changes = [&](ColumnId column_id, std::vector<uint8_t>& is_changed) {
      const size_t index = find_column_index(sorter_.get_columns(), column_id);
      mark_changed_rows(rows.columns[index],
                        slice_rows(previous.columns[index], previous.row_count - 1, 1),
                        is_changed.data());
    };
    starts_partition_.assign(rows.row_count, 0);
    starts_peer_group_.assign(rows.row_count, 0);
    starts_partition_[0] = is_first_batch;
    for (const ColumnId key : window_.partition_keys) mark_changes(key, starts_partition_);
    for (const SortKey& key : window_.order_keys) mark_changes(key.column_id, starts_peer_group_);
  }

  void add_input_rows(uint32_t end_row) {
    if (end_row == added_row_count_) return;
    const Batch rows = slice_rows(input_, added_row_count_, end_row - added_row_count_);
    if (layout_.get_row_count() > kMaxPartitionRowCount - rows.row_count) {
      throw_error(sqlstate::kProgramLimitExceeded, "a window partition has more than {} rows",
                  kMaxPartitionRowCount);
    }
    allocate_for_chunk([&] {
      for (; added_row_count_ < end_row; ++added_row_count_) {
        layout_.add_row(starts_partition_[added_row_count_], starts_peer_group_[added_row_count_]);
      }
      arguments_.append_batch(argument_selector_.copy_columns(rows));
    });
    const size_t row_bytes = kWorkingBytesPerRow + kResultBytesPerRow * window_.functions.size();
    if (!is_file_backed_) {
      is_file_backed_ =
          !reservation_.resize(arguments_.get_byte_count() + layout_.get_row_count() * row_bytes);
      // The working arrays and the results will not be in memory.
      if (is_file_backed_) reservation_.resize(arguments_.get_byte_count());
    }
    passed_rows_.push_batch(passed_selector_.copy_columns(rows));
  }

  template <typename Function>
  void allocate_for_chunk(Function function) {
    if (!is_file_backed_) return function();
    const FileBackedScope scope(context_.spill_directory);
    function();
    context_.counters.spilled_byte_count += scope.get_allocated_byte_count();
  }

  void evaluate_chunk() {
    if (layout_.get_row_count() == 0) return;
    allocate_for_chunk([this] { evaluate_functions(); });
    layout_ = {};
    emitted_row_count_ = 0;
    reservation_.resize(std::exchange(is_file_backed_, false) ? 0 : results_->get_byte_count());
  }

  void evaluate_functions() {
    const Batch arguments = arguments_.finish();
    const auto get_argument = [&](ColumnId column_id) {
      return &arguments.columns[find_column_index(argument_columns_, column_id)];
    };
    PooledVector<RowRange> frames;
    if (std::ranges::any_of(window_.functions, uses_frames)) {
      frames = compute_frames(window_, layout_, arguments.columns.data());
    }
    results_ = Batch{.row_count = layout_.get_row_count()};
    for (const WindowFunction& function : window_.functions) {
      const bool is_clipped = function.frame_part != FramePart::kAll;
      PooledVector<RowRange> parts;
      if (is_clipped) parts = clip_frames(frames, layout_, function.frame_part);
      WindowCall call{.function = function,
                      .result_type_id = context_.plan.column_types[function.column_id].id,
                      .layout = layout_,
                      .frames = is_clipped ? parts : frames,
                      .filter = function.filter ? get_argument(*function.filter) : nullptr,
                      .is_cancelled = context_.evaluation.is_cancelled};
      for (const ColumnId argument : function.arguments) {
        call.arguments.push_back(*get_argument(argument));
      }
      results_->columns.push_back(evaluate_window_function(call));
    }
  }

  void emit_rows(Batch& batch) {
    Batch rows;
    if (!passed_rows_.pop_batch(rows)) {
      results_.reset();
      reservation_.resize(0);
      return add_input_rows(input_.row_count);
    }
    for (const Vector& result : results_->columns) {
      rows.columns.push_back(slice_rows(result, emitted_row_count_, rows.row_count));
    }
    emitted_row_count_ += rows.row_count;
    batch = output_selector_.take_columns(rows);
  }

  const OperatorContext& context_;
  const WindowOperator& window_;
  ExternalSorter& sorter_;
  // Starts with the order key if has_range_offset().
  const std::vector<ColumnId> argument_columns_;
  const std::vector<ColumnId> passed_columns_;
  const ColumnSelector argument_selector_;
  const ColumnSelector passed_selector_;
  const ColumnSelector output_selector_;

  // The last sorted batch. Its rows from `added_row_count_` on belong to the next chunk.
  Batch input_;
  std::vector<uint8_t> starts_partition_;
  std::vector<uint8_t> starts_peer_group_;
  uint32_t added_row_count_ = 0;
  bool is_input_exhausted_ = false;

  // The current chunk. `results_` is set while it is emitted.
  WindowLayout layout_;
  BatchBuilder arguments_;
  SpillingQueue passed_rows_;
  std::optional<Batch> results_;
  uint32_t emitted_row_count_ = 0;
  bool is_file_backed_ = false;
  MemoryReservation reservation_;
};

// Bypasses the sorter. The rows are one partition, so the reader holds them all before it emits.
class SortedInputWriter final : public SinkWriter {
 public:
  SortedInputWriter(WindowReader& reader, ColumnSelector selector)
      : reader_(reader), selector_(std::move(selector)) {}

  void write(Batch batch) override { reader_.add_sorted_rows(selector_.take_columns(batch)); }
  void finish() override {}

 private:
  WindowReader& reader_;
  ColumnSelector selector_;
};

// The partitions with some of the hash values, which one thread merges and evaluates.
struct WindowPart {
  WindowPart(const OperatorContext& context, const std::vector<SortKey>& keys,
             const std::vector<ColumnId>& columns)
      : sorter(context, keys, columns, std::nullopt),
        reader(std::make_unique<WindowReader>(context, sorter)) {}

  ExternalSorter sorter;
  std::unique_ptr<WindowReader> reader;
};

class PartWriter final : public SinkWriter {
 public:
  PartWriter(std::deque<WindowPart>& parts, std::vector<size_t> key_indexes)
      : key_indexes_(std::move(key_indexes)), rows_(parts.size()) {
    for (WindowPart& part : parts) writers_.push_back(part.sorter.create_writer());
  }

  void write(Batch batch) override {
    std::vector<Vector> keys;
    for (const size_t index : key_indexes_) keys.push_back(batch.columns[index]);
    std::vector<uint64_t> hashes(batch.row_count);
    hash_keys(keys, hashes);
    // The multiplication separates the hashes of one node's shards.
    for (uint32_t row = 0; row < batch.row_count; ++row)
      rows_[(hashes[row] * 0x9E3779B97F4A7C15 >> 32) * rows_.size() >> 32].push_back(row);
    for (size_t index = 0; index < rows_.size(); ++index) {
      if (!rows_[index].empty()) writers_[index]->write(select_rows(batch, rows_[index]));
      rows_[index].clear();
    }
  }
  void finish() override {
    for (const auto& writer : writers_) writer->finish();
  }

 private:
  const std::vector<size_t> key_indexes_;
  std::vector<std::unique_ptr<SinkWriter>> writers_;
  std::vector<std::vector<uint32_t>> rows_;
};

// Reads one part after another, until all have a reader.
class PartReader final : public SourceReader {
 public:
  PartReader(std::deque<WindowPart>& parts, std::atomic<size_t>& next_index)
      : parts_(parts), next_index_(next_index) {}

  ReadResult read(Batch& batch) override {
    while (true) {
      if (!reader_) {
        const size_t index = next_index_++;
        if (index >= parts_.size()) return ReadResult::kFinished;
        reader_ = std::move(parts_[index].reader);
      }
      if (const ReadResult result = reader_->read(batch); result != ReadResult::kFinished)
        return result;
      reader_.reset();
    }
  }

 private:
  std::deque<WindowPart>& parts_;
  std::atomic<size_t>& next_index_;
  std::unique_ptr<WindowReader> reader_;
};

class Window final : public BlockingOperator {
 public:
  Window(const OperatorContext& context, const WindowOperator& window)
      : context_(context), window_(window) {
    // Each writer has a buffer for each part, so their memory grows with the square.
    constexpr size_t kMaxPartCount = 8;
    constexpr double kMinSplitRowCount = 100'000;
    const bool is_split =
        !window.partition_keys.empty() && context.node.estimated_row_count >= kMinSplitRowCount;
    const size_t thread_count =
        context.node_index == kCoordinatorIndex ? 1 : count_available_threads();
    const size_t part_count = is_split ? std::clamp<size_t>(thread_count, 1, kMaxPartCount) : 1;
    while (parts_.size() < part_count)
      parts_.emplace_back(context_, get_sort_keys(window), get_needed_columns(context, window));
  }

  std::unique_ptr<SinkWriter> create_writer() override {
    const std::vector<ColumnId>& input_columns = context_.node.children[0].output_columns;
    if (parts_.size() > 1)
      return std::make_unique<PartWriter>(
          parts_, find_column_indexes(input_columns, window_.partition_keys));
    if (!window_.is_input_sorted) return parts_[0].sorter.create_writer();
    return std::make_unique<SortedInputWriter>(
        *parts_[0].reader, ColumnSelector(input_columns, parts_[0].sorter.get_columns()));
  }
  [[nodiscard]] size_t get_max_reader_count() const override { return parts_.size(); }
  std::unique_ptr<SourceReader> create_reader() override {
    return std::make_unique<PartReader>(parts_, next_part_index_);
  }

 private:
  static std::vector<SortKey> get_sort_keys(const WindowOperator& window) {
    std::vector<SortKey> keys;
    for (const ColumnId column_id : window.partition_keys) keys.push_back({column_id});
    keys.insert(keys.end(), window.order_keys.begin(), window.order_keys.end());
    return keys;
  }

  static std::vector<ColumnId> get_needed_columns(const OperatorContext& context,
                                                  const WindowOperator& window) {
    std::vector<ColumnId> columns = get_argument_columns(window);
    add_columns(columns, context.node.output_columns);
    return columns;
  }

  const OperatorContext context_;
  const WindowOperator& window_;
  std::deque<WindowPart> parts_;
  std::atomic<size_t> next_part_index_ = 0;
};

}  // namespace

std::unique_ptr<BlockingOperator> make_window(const OperatorContext& context) {
  return std::make_unique<Window>(context, std::get<WindowOperator>(context.node.operation));
}

}  // namespace mpp
