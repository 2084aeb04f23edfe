#include "execution/load/node_input.h"

#include "common/thread.h"
#include "execution/load/copy_parser.h"
#include "execution/load/external_stream.h"
#include "execution/load/parquet_chunker.h"

namespace mpp {
namespace {

constexpr size_t kMaxQueuedChunkCount = 8;

class ExternalInput final : public InputStream {
 public:
  explicit ExternalInput(ExternalStream& stream) : stream_(stream) {}
  size_t read_bytes(char* buffer, size_t capacity) override {
    return stream_.read_bytes(buffer, capacity);
  }

 private:
  ExternalStream& stream_;
};

}  // namespace

NodeInput::NodeInput(const CopyScanOperator& scan, CopySource source, MemoryBudget& budget,
                     SpillDirectory spill_directory, size_t max_field_bytes, WakeCallback wake)
    : scan_(scan),
      source_(std::move(source)),
      budget_(budget),
      spill_directory_(std::move(spill_directory)),
      max_field_bytes_(max_field_bytes),
      wake_(std::move(wake)) {
  thread_ = start_thread("mpp-copy-input", [this] {
    std::exception_ptr error;
    try {
      read_input();
    } catch (...) {
      error = std::current_exception();
    }
    {
      const MutexLock lock(mutex_);
      error_ = std::move(error);
      is_finished_ = true;
    }
    wake_();
  });
}

NodeInput::~NodeInput() {
  {
    const MutexLock lock(mutex_);
    is_stopped_ = true;
  }
  has_room_.notify_one();
  thread_.join();
}

void NodeInput::read_input() {
  ExternalStream stream(source_, is_stopped_);
  const uint64_t export_id = stream.open_input();
  if (scan_.format.file_format == FileFormat::kParquet) {
    std::unique_ptr<FileReader> file;
    if (source_.is_program) {
      ExternalInput output(stream);
      file = spool_stream(output, spill_directory_);
      stream.finish_input();
    } else {
      file = stream.release_reader();
    }
    ParquetChunker chunker(std::move(file), source_.text, scan_.format.target_columns, budget_,
                           max_field_bytes_);
    return queue_chunks(export_id, [&] {
      return chunker.read_chunk(accepts_row_groups(scan_), scan_.chunk_bytes);
    });
  }
  std::unique_ptr<InputStream> input = std::make_unique<ExternalInput>(stream);
  const bool is_compressed = source_.encoding.compression != Compression::kNone;
  if (is_compressed)
    input = load_arrow_module().decompress_stream(std::move(input), source_.encoding.compression,
                                                  source_.text);
  CopyChunker chunker(scan_.format, scan_.chunk_bytes, max_field_bytes_, {}, is_compressed);
  queue_chunks(export_id, [&] {
    return chunker.read_chunk(std::bind_front(&InputStream::read_bytes, input.get()));
  });
  stream.finish_input();
}

void NodeInput::queue_chunks(uint64_t export_id,
                             absl::FunctionRef<std::optional<CopyChunk>()> read_chunk) {
  std::optional<CopyChunk> chunk = read_chunk();
  const bool is_empty = !chunk;
  if (is_empty && export_id != 0) chunk.emplace();
  for (uint64_t sequence = 0; chunk; chunk = is_empty ? std::nullopt : read_chunk()) {
    chunk->export_id = export_id;
    chunk->sequence = sequence++;
    const size_t max_count = chunk->is_row_group ? 1 : kMaxQueuedChunkCount;
    MutexLock lock(mutex_);
    has_room_.wait(
        lock, [&]() MPP_REQUIRES(mutex_) { return is_stopped_ || chunks_.size() < max_count; });
    if (is_stopped_) throw Error(sqlstate::kQueryCanceled, "the COPY was cancelled");
    chunks_.push_back(std::move(*chunk));
    const bool was_empty = chunks_.size() == 1;
    lock.unlock();
    if (was_empty) wake_();
  }
}

ReceiveResult NodeInput::receive_chunk(CopyChunk& chunk) {
  const MutexLock lock(mutex_);
  if (error_) std::rethrow_exception(error_);
  if (chunks_.empty()) {
    chunk = {.sequence = received_count_};
    return is_finished_ ? ReceiveResult::kFinished : ReceiveResult::kBlocked;
  }
  ++received_count_;
  chunk = std::move(chunks_.front());
  chunks_.pop_front();
  if (chunks_.size() <= kMaxQueuedChunkCount / 2) has_room_.notify_one();
  return ReceiveResult::kPayload;
}

}  // namespace mpp
