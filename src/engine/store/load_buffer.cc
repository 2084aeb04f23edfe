#include "engine/store/load_buffer.h"

#include <algorithm>

namespace mpp {
namespace {

// Fewer rows are built in less time than a handoff to another thread takes on a busy node.
constexpr uint32_t kMinBackgroundRowCount = 2048;

std::vector<TypeId> get_type_ids(const Batch& rows) {
  std::vector<TypeId> type_ids;
  for (const Vector& column : rows.columns) type_ids.push_back(column.type_id);
  return type_ids;
}

}  // namespace

LoadBuffer::LoadBuffer(WriteEnvironment& environment, InsertionTarget target, const Batch& rows)
    : environment_(environment),
      target_(std::move(target)),
      type_ids_(get_type_ids(rows)),
      rows_(type_ids_) {
  ++environment_.buffer_count;
}

bool LoadBuffer::belongs_to(const TransactionContext& transaction) const {
  return target_.transaction.command_id == transaction.command_id &&
         target_.transaction.subtransaction_id == transaction.subtransaction_id;
}

bool LoadBuffer::roll_back(const AbortedSubtransactions& aborted) {
  if (!aborted.contains(target_.transaction.subtransaction_id)) return false;
  // The build must not insert its rows between the store's rollback and a later vote.
  if (build_.valid()) build_.wait();
  return true;
}

// After a failure acknowledged rows may be missing, so every later request fails too.
template <typename Action>
WriteRowsReply LoadBuffer::run_or_fail(Action action) {
  if (error_) throw Error(*error_);
  try {
    return action();
  } catch (...) {
    error_ = describe_current_exception();
    throw;
  }
}

WriteRowsReply LoadBuffer::append_rows(const Batch& rows) {
  if (get_type_ids(rows) != type_ids_) {
    throw_error(sqlstate::kProtocolViolation, "the columns of storage {} changed during a load",
                target_.schema.storage_id);
  }
  // Each buffer holds up to twice its limit, because its previous rows may still be in a build.
  const uint64_t max_bytes = environment_.write_buffer_bytes;
  const uint64_t limit_bytes =
      std::clamp(3 * max_bytes / (2 * environment_.buffer_count), max_bytes / 64, max_bytes);
  if (rows_.get_row_count() + rows.row_count > kMaxSegmentRowCount ||
      rows_.get_byte_count() >= limit_bytes) {
    if (WriteRowsReply reply = start_build(); has_conflict(reply)) return reply;
  }
  return run_or_fail([&] {
    rows_.append_batch(rows);
    return WriteRowsReply{};
  });
}

WriteRowsReply LoadBuffer::start_build() {
  if (WriteRowsReply reply = await_build(); has_conflict(reply)) return reply;
  const uint32_t row_count = rows_.get_row_count();
  if (row_count == 0) return {};
  return run_or_fail([&] {
    std::packaged_task<std::unique_ptr<SegmentInsertion>()> task(
        [rows = std::exchange(rows_, CompactRows(type_ids_)),
         insertion = std::make_unique<SegmentInsertion>(environment_, target_)]() mutable {
          // The future keeps the lambda's captures alive. Moving them out frees their memory when
          // the build ends.
          auto pending = std::move(insertion);
          pending->build(std::move(rows));
          return has_conflict(pending->install()) ? std::move(pending) : nullptr;
        });
    build_ = task.get_future();
    if (row_count < kMinBackgroundRowCount) {
      task();
    } else {
      environment_.run_build(std::move(task));
    }
    return WriteRowsReply{};
  });
}

WriteRowsReply LoadBuffer::await_build() {
  return run_or_fail([&] {
    if (build_.valid()) conflicting_insertion_ = build_.get();
    if (!conflicting_insertion_) return WriteRowsReply{};
    WriteRowsReply reply = conflicting_insertion_->install();
    if (!has_conflict(reply)) conflicting_insertion_.reset();
    return reply;
  });
}

}  // namespace mpp
