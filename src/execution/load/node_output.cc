#include "execution/load/node_output.h"

#include "common/error.h"
#include "common/thread.h"
#include "execution/load/external_stream.h"

namespace mpp {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{2} << 20;

}  // namespace

NodeOutput::NodeOutput(const CopySource& target, WakeCallback wake)
    : target_(target), wake_(std::move(wake)) {
  thread_ = start_thread("mpp-copy-output", [this] {
    try {
      write_output();
    } catch (...) {
      const MutexLock lock(mutex_);
      error_ = std::current_exception();
    }
    wake_();
  });
}

NodeOutput::~NodeOutput() {
  {
    const MutexLock lock(mutex_);
    is_stopped_ = true;
  }
  has_work_.notify_one();
  thread_.join();
}

void NodeOutput::queue_bytes(std::string bytes) {
  const MutexLock lock(mutex_);
  queued_byte_count_ += bytes.size();
  chunks_.push_back(std::move(bytes));
  has_work_.notify_one();
}

bool NodeOutput::has_room() const {
  const MutexLock lock(mutex_);
  if (error_) std::rethrow_exception(error_);
  return queued_byte_count_ < kMaxQueuedBytes;
}

bool NodeOutput::try_step(Step step) {
  const MutexLock lock(mutex_);
  if (error_) std::rethrow_exception(error_);
  requested_step_ = std::max(requested_step_, step);
  has_work_.notify_one();
  return completed_step_ >= step;
}

void NodeOutput::write_output() {
  ExternalStream stream(target_, is_stopped_);
  stream.open_output();
  while (const std::optional<std::string> bytes = wait_for_work(Step::kFlush))
    stream.write_bytes(*bytes);
  stream.flush_output();
  complete_step(Step::kFlush);
  wait_for_work(Step::kPublish);
  stream.publish_output();
  complete_step(Step::kPublish);
}

std::optional<std::string> NodeOutput::wait_for_work(Step step) {
  MutexLock lock(mutex_);
  has_work_.wait(lock, [&]() MPP_REQUIRES(mutex_) {
    return is_stopped_ || !chunks_.empty() || requested_step_ >= step;
  });
  if (is_stopped_) throw Error(sqlstate::kQueryCanceled, "the COPY was cancelled");
  if (chunks_.empty()) return std::nullopt;
  std::string bytes = std::move(chunks_.front());
  chunks_.pop_front();
  const bool was_full = queued_byte_count_ >= kMaxQueuedBytes;
  queued_byte_count_ -= bytes.size();
  lock.unlock();
  if (was_full) wake_();
  return bytes;
}

void NodeOutput::complete_step(Step step) {
  {
    const MutexLock lock(mutex_);
    completed_step_ = step;
  }
  wake_();
}

}  // namespace mpp
