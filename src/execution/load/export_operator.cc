#include <list>

#include "common/serialization.h"
#include "execution/load/load_operators.h"
#include "execution/load/node_output.h"
#include "execution/load/node_sources.h"
#include "execution/operators/operators.h"

namespace mpp {
namespace {

class Export final : public PhysicalOperator {
 public:
  Export(const SliceContext& slice, const PlanNode& node, const ExportOperator& operation)
      : header_(operation.header),
        counters_(slice.get_counters(node)),
        input_(slice, node.children[0]),
        reports_(open_report_stream(slice, node)),
        commit_stream_(slice.query.environment.streams->open_receiver(
            {slice.query.environment.query_id, get_commit_stream_id(node.id)},
            {get_session_address(slice)}, slice.wake)) {
    for (const NodeIndex index :
         list_sources_of_node(operation.targets, slice.query.environment.node_index)) {
      outputs_.emplace_back(operation.targets[index], slice.wake);
    }
    input_.open({node.children[0].output_columns});
  }

  std::optional<Pipeline> get_next_pipeline() override {
    if (is_input_finished_) return std::nullopt;
    if (step_ == ExportStep::kInitial)
      return make_step_pipeline(ExportStep::kCheck, &Export::try_open);
    std::optional<Pipeline> pipeline = input_.get_next_pipeline();
    if (!pipeline) {
      is_input_finished_ = true;
      return make_step_pipeline(ExportStep::kFlush, &Export::try_publish);
    }
    if (!pipeline->has_sink()) {
      set_sink(*pipeline, counters_, [this] { return std::make_unique<LineWriter>(*this); });
    }
    return pipeline;
  }

 private:
  class LineWriter final : public PipelineWriter {
   public:
    explicit LineWriter(Export& owner) : owner_(owner) {}

    void write(Batch batch) override {
      const Vector lines = flatten_vector(batch.columns[0]);
      if (batch.columns.size() > 1) {
        for (const auto part : std::span(lines.get_values<std::string_view>(), batch.row_count))
          owner_.queue_bytes(std::string(part));
        owner_.row_count_ += count_encoded_rows(batch);
        return;
      }
      std::string bytes;
      bytes.reserve(lines.get_byte_count());
      for (const auto line : std::span(lines.get_values<std::string_view>(), batch.row_count))
        bytes += line;
      owner_.row_count_ += batch.row_count;
      owner_.queue_bytes(std::move(bytes));
    }
    void finish() override {}
    SinkState flush() override {
      return owner_.outputs_.front().has_room() ? SinkState::kReady : SinkState::kBlocked;
    }

   private:
    Export& owner_;
  };

  void queue_bytes(std::string bytes) {
    byte_count_ += bytes.size();
    outputs_.front().queue_bytes(std::move(bytes));
  }

  // Returns whether all outputs have completed `step_`, and the report is sent.
  bool try_complete_step() {
    ExportReport report{row_count_, byte_count_};
    bool is_complete = true;
    for (NodeOutput& output : outputs_) is_complete &= output.try_step(step_, report);
    if (!is_complete) return false;
    std::string payload = serialize(report);
    return reports_->send(0, payload, 1, step_ == ExportStep::kClose) != SendResult::kBlocked;
  }

  // Returns a pipeline that begins with `first_step`, and ends once `try_finish` returns true.
  Pipeline make_step_pipeline(ExportStep first_step, bool (Export::*try_finish)()) {
    step_ = first_step;
    is_reported_ = false;
    const auto read_batch = [this, try_finish](Batch& /*batch*/) {
      return (this->*try_finish)() ? ReadResult::kFinished : ReadResult::kBlocked;
    };
    return make_pipeline(make_function_source(1, read_batch), counters_);
  }

  bool try_open() {
    if (!try_run_steps(ExportStep::kOpen)) return false;
    for (NodeOutput& output : outputs_) output.queue_bytes(header_);
    byte_count_ += outputs_.size() * std::exchange(header_, {}).size();
    return true;
  }

  bool try_publish() { return try_run_steps(ExportStep::kClose); }

  // Does the steps that the session requests. Returns true after `last_step`.
  bool try_run_steps(ExportStep last_step) {
    while (true) {
      if (!is_reported_) is_reported_ = try_complete_step();
      if (!is_reported_) return false;
      if (step_ == last_step) return true;
      std::string payload;
      if (commit_stream_->receive(payload) != ReceiveResult::kPayload) return false;
      step_ = deserialize<ExportStep>(payload);
      is_reported_ = false;
    }
  }

  std::string header_;
  PlanNodeCounters& counters_;
  PlanInput input_;
  // The first gets all rows. The others stand in for those of drained nodes.
  std::list<NodeOutput> outputs_;
  const std::unique_ptr<StreamSender> reports_;
  const std::unique_ptr<StreamReceiver> commit_stream_;
  std::atomic<uint64_t> row_count_ = 0;
  std::atomic<uint64_t> byte_count_ = 0;
  bool is_input_finished_ = false;
  ExportStep step_ = ExportStep::kInitial;
  bool is_reported_ = false;
};

}  // namespace

std::unique_ptr<PhysicalOperator> make_export_operator(const SliceContext& slice,
                                                       const PlanNode& node,
                                                       InputRequirements /*requirements*/) {
  return std::make_unique<Export>(slice, node, std::get<ExportOperator>(node.operation));
}

}  // namespace mpp
