#include <deque>
#include <mutex>

#include "common/batch_codec.h"
#include "common/serialization.h"
#include "execution/load/load_operators.h"
#include "execution/load/violation_finder.h"
#include "execution/operators/batch_buffer.h"
#include "execution/operators/operators.h"

namespace mpp {
namespace {

constexpr size_t kRequestBytes = size_t{1} << 20;
// Keeps the store busy while the task prepares the next request.
constexpr size_t kMaxPendingRequestCount = 4;

// Shared with the store's callbacks, which may outlive the query.
struct PendingWrites {
  std::mutex mutex;
  size_t request_count = 0;
  std::optional<ErrorInfo> error;
  // Serialized WriteReports.
  std::deque<std::string> reports;
};

class TableSink final : public PipelineWriter {
 public:
  TableSink(const SliceContext& slice, const WriteOperator& write, std::vector<size_t> indexes,
            StreamSender& reports, std::atomic<uint64_t>& row_count)
      : slice_(slice),
        write_(write),
        column_indexes_(std::move(indexes)),
        reports_(reports),
        row_count_(row_count),
        violations_(write.violations, write.columns, slice.query.evaluation) {}

  void write(Batch batch) override {
    Batch rows{.row_count = batch.row_count};
    for (const size_t index : column_indexes_) rows.columns.push_back(batch.columns[index]);
    row_count_ += rows.row_count;
    buffer_.append_batch(std::move(rows));
    if (buffer_.get_byte_count() >= kRequestBytes) submit_rows();
  }

  void finish() override {
    if (buffer_.get_row_count() > 0) submit_rows();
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
  void submit_rows() {
    Batch rows = buffer_.take_rows();
    // A cast between types with one representation leaves the vector's own type.
    for (size_t index = 0; index < rows.columns.size(); ++index) {
      rows.columns[index].type_id = write_.schema.columns[index].type.id;
    }
    const bool has_violation = !violations_.find_rows(rows).empty();
    std::string bytes;
    encode_batch(rows, bytes);
    {
      const std::lock_guard lock(pending_->mutex);
      if (has_violation || write_.is_replicated) {
        return pending_->reports.push_back(serialize(
            WriteReport{.unwritten_rows = std::move(bytes), .has_violation = has_violation}));
      }
      ++pending_->request_count;
    }
    slice_.query.environment.buffer_rows(
        write_, std::move(bytes),
        [pending = pending_, wake = slice_.wake](std::string unwritten_rows,
                                                 std::optional<ErrorInfo> error) {
          {
            const std::lock_guard lock(pending->mutex);
            --pending->request_count;
            if (error && !pending->error) pending->error = std::move(error);
            if (!unwritten_rows.empty()) {
              pending->reports.push_back(
                  serialize(WriteReport{.unwritten_rows = std::move(unwritten_rows)}));
            }
          }
          wake();
        });
  }

  const SliceContext& slice_;
  const WriteOperator& write_;
  const std::vector<size_t> column_indexes_;
  StreamSender& reports_;
  std::atomic<uint64_t>& row_count_;
  ViolationFinder violations_;
  BatchBuffer buffer_;
  const std::shared_ptr<PendingWrites> pending_ = std::make_shared<PendingWrites>();
  bool is_finished_ = false;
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
    input_.open({input_columns_});
  }

  std::optional<Pipeline> get_next_pipeline() override {
    if (is_count_sent_) return std::nullopt;
    std::optional<Pipeline> pipeline = input_.get_next_pipeline();
    if (!pipeline) return make_count_pipeline();
    if (!pipeline->has_sink()) {
      set_sink(*pipeline, counters_, [this] {
        return std::make_unique<TableSink>(slice_, write_,
                                           find_column_indexes(input_columns_, write_.columns),
                                           *reports_, counters_.row_count);
      });
    }
    return pipeline;
  }

 private:
  // Emits no rows. It is a pipeline because the last report may have to wait for credit.
  Pipeline make_count_pipeline() {
    is_count_sent_ = true;
    return make_pipeline(
        make_function_source(1,
                             [this](Batch& /*batch*/) {
                               std::string report = serialize(WriteReport{counters_.row_count});
                               return reports_->send(0, report, 1, true) == SendResult::kBlocked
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
  bool is_count_sent_ = false;
};

}  // namespace

std::unique_ptr<PhysicalOperator> make_write_operator(const SliceContext& slice,
                                                      const PlanNode& node, Demand /*demand*/) {
  return std::make_unique<TableWrite>(slice, node);
}

}  // namespace mpp
