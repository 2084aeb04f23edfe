#include "common/serialization.h"
#include "execution/load/copy_parser.h"
#include "execution/load/load_operators.h"
#include "execution/load/node_input.h"
#include "execution/operators/operators.h"

namespace mpp {
namespace {

class ChunkSource final : public Source {
 public:
  ChunkSource(const SliceContext& slice, const PlanNode& node)
      : scan_(std::get<CopyScanOperator>(node.operation)),
        evaluation_(slice.query.evaluation),
        reports_(open_report_stream(slice, node)) {
    const QueryEnvironment& environment = slice.query.environment;
    if (scan_.sources.empty()) {
      session_input_ =
          environment.streams->open_receiver({environment.query_id, get_chunk_stream_id(node.id)},
                                             {get_session_address(slice)}, slice.wake);
    } else {
      source_index_ = environment.node_index;
      node_input_.emplace(scan_, scan_.sources.at(source_index_), slice.wake);
    }
  }

  [[nodiscard]] size_t get_max_reader_count() const override { return SIZE_MAX; }
  std::unique_ptr<SourceReader> create_reader() override { return std::make_unique<Reader>(*this); }
  void finish_reports() { reports_->finish(); }

 private:
  class Reader final : public SourceReader {
   public:
    explicit Reader(ChunkSource& source) : source_(source) {}

    ReadResult read(Batch& batch) override {
      if (!send_report()) return ReadResult::kBlocked;
      CopyChunk chunk;
      const ReceiveResult result = source_.receive_chunk(chunk);
      if (result == ReceiveResult::kBlocked) return ReadResult::kBlocked;
      if (result == ReceiveResult::kFinished) return ReadResult::kFinished;
      ParsedChunk parsed = parse_chunk(std::move(chunk), source_.scan_, source_.evaluation_);
      parsed.report.source_index = source_.source_index_;
      report_ = serialize(parsed.report);
      send_report();
      batch = std::move(parsed.rows);
      return ReadResult::kBatch;
    }

   private:
    bool send_report() {
      if (report_ && source_.reports_->send(0, *report_, 1) != SendResult::kBlocked)
        report_.reset();
      return !report_;
    }

    ChunkSource& source_;
    std::optional<std::string> report_;
  };

  ReceiveResult receive_chunk(CopyChunk& chunk) {
    if (node_input_) return node_input_->receive_chunk(chunk);
    std::string payload;
    const ReceiveResult result = session_input_->receive(payload);
    if (result == ReceiveResult::kPayload) chunk = decode_chunk(std::move(payload));
    return result;
  }

  const CopyScanOperator& scan_;
  const EvaluationContext& evaluation_;
  const std::unique_ptr<StreamSender> reports_;
  NodeIndex source_index_ = kCoordinatorIndex;
  std::unique_ptr<StreamReceiver> session_input_;
  std::optional<NodeInput> node_input_;
};

class CopyScan final : public PhysicalOperator {
 public:
  CopyScan(const SliceContext& slice, const PlanNode& node, const Demand& demand)
      : source_(std::make_shared<ChunkSource>(slice, node)),
        operator_(make_source_operator(source_, slice.get_counters(node),
                                       std::get<CopyScanOperator>(node.operation).columns,
                                       demand.columns)) {}

  std::optional<Pipeline> get_next_pipeline() override {
    std::optional<Pipeline> pipeline = operator_->get_next_pipeline();
    if (!pipeline) source_->finish_reports();
    return pipeline;
  }

 private:
  std::shared_ptr<ChunkSource> source_;
  std::unique_ptr<PhysicalOperator> operator_;
};

}  // namespace

std::unique_ptr<PhysicalOperator> make_copy_scan(const SliceContext& slice, const PlanNode& node,
                                                 Demand demand) {
  return std::make_unique<CopyScan>(slice, node, demand);
}

}  // namespace mpp
