#include <map>

#include "common/batch_codec.h"
#include "common/mutex.h"
#include "common/serialization.h"
#include "execution/load/arrow_loader.h"
#include "execution/load/copy_parser.h"
#include "execution/load/load_operators.h"
#include "execution/load/node_sources.h"
#include "execution/load/scan_inputs.h"
#include "execution/operators/operators.h"

namespace mpp {
namespace {

// Covers the round trip to the session, and the delay of other nodes' earlier chunks.
constexpr size_t kMaxIncompleteChunkCount = 16;

// Keeps parsed chunks until the session has sent the values of their omitted columns. The session
// computes those in input order, once it knows the row count of every earlier chunk. Thread-safe.
class DefaultsReceiver {
 public:
  DefaultsReceiver(const SliceContext& slice, const PlanNode& node)
      : wake_(slice.wake),
        stream_(slice.query.environment.streams->open_receiver(
            {slice.query.environment.query_id, get_defaults_stream_id(node.id)},
            {get_session_address(slice)}, slice.wake)) {}

  void add_chunk(ParsedChunk chunk) {
    const MutexLock lock(mutex_);
    const uint64_t key = get_chunk_key(chunk.report);
    chunks_.emplace(key, std::move(chunk));
  }

  [[nodiscard]] size_t get_chunk_count() const {
    const MutexLock lock(mutex_);
    return chunks_.size();
  }

  // Returns false if no values have arrived.
  bool complete_chunk(Batch& batch) {
    std::string payload;
    if (stream_->receive(payload) != ReceiveResult::kPayload) return false;
    const auto defaults = deserialize<ChunkDefaults>(payload);
    Batch values = decode_batch(defaults.rows);
    MutexLock lock(mutex_);
    auto entry = chunks_.extract(defaults.sequence);
    lock.unlock();
    if (!entry || entry.mapped().report.row_count != values.row_count) {
      throw_error(sqlstate::kProtocolViolation, "the default values of chunk {} match no rows",
                  defaults.sequence);
    }
    // Other readers may be waiting for the chunk count to fall.
    wake_();
    ParsedChunk& chunk = entry.mapped();
    if (chunk.report.excluded_row_count > 0) values = select_rows(values, chunk.included_rows);
    batch = std::move(chunk.rows);
    std::ranges::move(values.columns, std::back_inserter(batch.columns));
    return true;
  }

 private:
  const WakeCallback wake_;
  const std::unique_ptr<StreamReceiver> stream_;
  mutable Mutex mutex_;
  std::map<uint64_t, ParsedChunk> chunks_ ABSL_GUARDED_BY(mutex_);
};

std::unique_ptr<StreamReceiver> open_chunk_stream(const SliceContext& slice, const PlanNode& node) {
  const QueryEnvironment& environment = slice.query.environment;
  return environment.streams->open_receiver({environment.query_id, get_chunk_stream_id(node.id)},
                                            {get_session_address(slice)}, slice.wake);
}

class ChunkSource final : public Source {
 public:
  ChunkSource(const SliceContext& slice, const PlanNode& node)
      : scan_(std::get<CopyScanOperator>(node.operation)),
        evaluation_(slice.query.evaluation),
        budget_(*slice.query.environment.memory_budget),
        wake_(slice.wake),
        reports_(open_report_stream(slice, node)),
        node_index_(slice.query.environment.node_index),
        inputs_(scan_, node_index_,
                scan_.sources.empty() ? open_chunk_stream(slice, node) : nullptr, budget_,
                slice.query.spill_directory, evaluation_.max_value_bytes, slice.wake) {
    if (!scan_.default_columns.empty()) defaults_.emplace(slice, node);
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
      std::optional<DefaultsReceiver>& defaults = source_.defaults_;
      if (defaults && defaults->complete_chunk(batch)) return ReadResult::kBatch;
      const size_t incomplete_count = defaults ? defaults->get_chunk_count() : 0;
      if (incomplete_count >= kMaxIncompleteChunkCount) return ReadResult::kBlocked;
      if (!row_group_) {
        // A reader that finishes its row group wakes the others.
        if (source_.row_group_count_ > 0 && source_.budget_.is_exceeded())
          return ReadResult::kBlocked;
        const ReceiveResult result = source_.inputs_.receive_chunk(chunk_, origin_);
        if (result == ReceiveResult::kFinished && incomplete_count == 0)
          return ReadResult::kFinished;
        if (result != ReceiveResult::kPayload) return ReadResult::kBlocked;
      }
      const uint64_t export_id = chunk_.export_id;
      ParsedChunk parsed = parse_next_part();
      parsed.report.export_id = export_id;
      parsed.report.source_index = origin_.source_index;
      parsed.report.part_index = origin_.part_index;
      parsed.report.ends_part = origin_.ends_part;
      parsed.report.parser_index = source_.node_index_;
      report_ = serialize(parsed.report);
      batch = {};
      if (defaults && parsed.report.row_count > 0) {
        defaults->add_chunk(std::move(parsed));
      } else if (parsed.rows.row_count > 0) {
        batch = std::move(parsed.rows);
      }
      send_report();
      return ReadResult::kBatch;
    }

   private:
    ParsedChunk parse_next_part() {
      const CopyScanOperator& scan = source_.scan_;
      if (!chunk_.is_row_group) {
        if (chunk_.bytes.empty()) return {.report = {.sequence = chunk_.sequence}};
        return parse_chunk(std::exchange(chunk_, {}), scan, source_.evaluation_);
      }
      const size_t byte_count = chunk_.bytes.size();
      if (!row_group_) {
        file_ = load_arrow_module().open_packed_row_group(
            std::exchange(chunk_.bytes, {}), scan.format.target_columns,
            make_memory_limit(source_.budget_, source_.evaluation_.max_value_bytes, byte_count));
        row_group_ = file_->read_row_group(0);
        ++source_.row_group_count_;
      }
      ParsedChunk parsed =
          parse_parquet_batch(*row_group_, chunk_.sequence, scan, source_.evaluation_);
      parsed.report.byte_count = byte_count;
      if (parsed.report.is_continued) return parsed;
      row_group_.reset();
      file_.reset();
      --source_.row_group_count_;
      source_.wake_();
      return parsed;
    }

    bool send_report() {
      if (report_ && source_.reports_->send(0, *report_, 1) != SendResult::kBlocked)
        report_.reset();
      return !report_;
    }

    ChunkSource& source_;
    std::optional<std::string> report_;
    CopyChunk chunk_;
    ChunkOrigin origin_;
    // Null unless `chunk_` is a row group with further batches.
    std::unique_ptr<ParquetFile> file_;
    std::unique_ptr<RowGroupReader> row_group_;
  };

  const CopyScanOperator& scan_;
  const EvaluationContext& evaluation_;
  MemoryBudget& budget_;
  const WakeCallback wake_;
  // Those that readers are decoding.
  std::atomic<size_t> row_group_count_ = 0;
  const std::unique_ptr<StreamSender> reports_;
  const NodeIndex node_index_;
  std::optional<DefaultsReceiver> defaults_;
  ScanInputs inputs_;
};

std::vector<ColumnId> list_columns(const CopyScanOperator& scan) {
  std::vector<ColumnId> columns = scan.columns;
  add_columns(columns, scan.default_columns);
  return columns;
}

class CopyScan final : public PhysicalOperator {
 public:
  CopyScan(const SliceContext& slice, const PlanNode& node, const InputRequirements& requirements)
      : source_(std::make_shared<ChunkSource>(slice, node)),
        operator_(make_source_operator(source_, slice.get_counters(node),
                                       list_columns(std::get<CopyScanOperator>(node.operation)),
                                       requirements.columns)) {}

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
                                                 InputRequirements requirements) {
  return std::make_unique<CopyScan>(slice, node, requirements);
}

}  // namespace mpp
