#include "execution/load/node_output.h"

#include "common/error.h"
#include "common/fault_point.h"
#include "common/thread.h"
#include "execution/load/external_stream.h"
#include "execution/load/file_encoder.h"

namespace mpp {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{2} << 20;

ExportReport run_step(ExportStep step, ExternalStream& stream) {
  ExportReport report{.has_regular_file = stream.has_temporary_file()};
  switch (step) {
    case ExportStep::kInitial:
      break;
    case ExportStep::kCheck:
      stream.check_output_names();
      break;
    case ExportStep::kOpen:
      stream.open_output();
      break;
    case ExportStep::kFlush:
      stream.flush_output();
      break;
    case ExportStep::kWithdraw:
      try {
        hit_fault_point("export_withdraw");
        stream.withdraw_previous_file();
      } catch (const Error& error) {
        report.error = error.get_info();
      }
      break;
    case ExportStep::kCommit:
      hit_fault_point("export_commit");
      stream.commit_output();
      break;
    case ExportStep::kPublish:
      hit_fault_point("export_publish");
      stream.publish_output();
      break;
    case ExportStep::kClose:
      hit_fault_point("export_close");
      stream.close_output();
      break;
  }
  return report;
}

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

bool NodeOutput::try_step(ExportStep step, ExportReport& report) {
  const MutexLock lock(mutex_);
  if (error_) std::rethrow_exception(error_);
  requested_step_ = step;
  has_work_.notify_one();
  if (completed_step_ != step) return false;
  report.has_regular_file |= report_.has_regular_file;
  if (report_.error) report.error = report_.error;
  return true;
}

void NodeOutput::write_output() {
  ExternalStream stream(target_, is_stopped_);
  FileAssembler assembler(target_.encoding);
  for (ExportStep step = ExportStep::kInitial; step != ExportStep::kClose;) {
    while (const std::optional<std::string> bytes = wait_for_work())
      stream.write_bytes(assembler.add_part(*bytes));
    step = get_requested_step();
    if (step == ExportStep::kFlush) stream.write_bytes(assembler.finish_file());
    ExportReport report = run_step(step, stream);
    {
      const MutexLock lock(mutex_);
      completed_step_ = step;
      report_ = std::move(report);
    }
    wake_();
  }
}

std::optional<std::string> NodeOutput::wait_for_work() {
  MutexLock lock(mutex_);
  has_work_.wait(lock, [&]() MPP_REQUIRES(mutex_) {
    return is_stopped_ || !chunks_.empty() || requested_step_ != completed_step_;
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

ExportStep NodeOutput::get_requested_step() const {
  const MutexLock lock(mutex_);
  return requested_step_;
}

}  // namespace mpp
