#include "execution/load/node_input.h"

#include "common/thread.h"
#include "execution/load/external_stream.h"

namespace mpp {
namespace {

constexpr size_t kMaxQueuedChunkCount = 8;

}  // namespace

NodeInput::NodeInput(const CopyScanOperator& scan, const CopySource& source, size_t max_field_bytes,
                     WakeCallback wake)
    : scan_(scan), source_(source), max_field_bytes_(max_field_bytes), wake_(std::move(wake)) {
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
  CopyChunker chunker(scan_.format, scan_.chunk_bytes, max_field_bytes_);
  const auto read_chunk = [&] {
    return chunker.read_chunk(std::bind_front(&ExternalStream::read_bytes, &stream));
  };
  std::optional<CopyChunk> chunk = read_chunk();
  const bool is_empty = !chunk;
  if (is_empty && export_id != 0) chunk.emplace();
  for (; chunk; chunk = is_empty ? std::nullopt : read_chunk()) {
    chunk->export_id = export_id;
    MutexLock lock(mutex_);
    has_room_.wait(lock, [this]() MPP_REQUIRES(mutex_) {
      return is_stopped_ || chunks_.size() < kMaxQueuedChunkCount;
    });
    chunks_.push_back(std::move(*chunk));
    const bool was_empty = chunks_.size() == 1;
    lock.unlock();
    if (was_empty) wake_();
  }
  stream.finish_input();
}

ReceiveResult NodeInput::receive_chunk(CopyChunk& chunk) {
  const MutexLock lock(mutex_);
  if (error_) std::rethrow_exception(error_);
  if (chunks_.empty()) return is_finished_ ? ReceiveResult::kFinished : ReceiveResult::kBlocked;
  chunk = std::move(chunks_.front());
  chunks_.pop_front();
  if (chunks_.size() <= kMaxQueuedChunkCount / 2) has_room_.notify_one();
  return ReceiveResult::kPayload;
}

}  // namespace mpp
