#include "engine/store/load_buffer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace mpp {
namespace {

// Fewer rows are built in less time than a handoff to another thread takes on a busy node.
constexpr uint32_t kMinBackgroundRowCount = 2048;
// The fractions of get_max_segment_bytes() that make a segment: at least, and from a spill file.
constexpr uint64_t kMinSegmentDivisor = 64;
constexpr uint64_t kSpilledSegmentDivisor = 4;

Batch convert_to_batch(const CompactRows& rows) {
  Batch batch{.row_count = rows.get_row_count()};
  for (size_t index = 0; index < rows.get_type_ids().size(); ++index)
    batch.columns.push_back(rows.read_column(index));
  return batch;
}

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

LoadBuffer::~LoadBuffer() {
  environment_.collected_bytes -= rows_.get_byte_count();
  --environment_.buffer_count;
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

WriteRowsReply LoadBuffer::append_rows(const Batch& rows,
                                       const CompactRows::PreparedColumns* prepared) {
  if (get_type_ids(rows) != type_ids_) {
    throw_error(sqlstate::kProtocolViolation, "the columns of storage {} changed during a load",
                target_.schema.storage_id);
  }
  if (spilled_row_count_ + rows_.get_row_count() + rows.row_count > kMaxSegmentRowCount ||
      is_full()) {
    if (WriteRowsReply reply = start_build(); has_conflict(reply)) return reply;
  }
  return run_or_fail([&] {
    const absl::Cleanup count_bytes = [this, old_byte_count = rows_.get_byte_count()] {
      environment_.collected_bytes += rows_.get_byte_count() - old_byte_count;
    };
    rows_.append_batch(rows, prepared);
    return WriteRowsReply{};
  });
}

uint64_t LoadBuffer::compute_share_bytes() const {
  return environment_.get_max_load_bytes() / environment_.buffer_count;
}

bool LoadBuffer::is_full() const {
  const uint64_t max_bytes = get_max_segment_bytes(environment_.write_buffer_bytes);
  if (spill_file_)
    return spilled_byte_count_ + rows_.get_byte_count() >= max_bytes / kSpilledSegmentDivisor;
  return rows_.get_byte_count() >=
         std::clamp(compute_share_bytes(), max_bytes / kMinSegmentDivisor, max_bytes);
}

CompactRows LoadBuffer::take_memory_rows() {
  CompactRows rows = std::exchange(rows_, CompactRows(type_ids_));
  environment_.collected_bytes -= rows.get_byte_count();
  return rows;
}

CompactRows LoadBuffer::take_all_rows() {
  if (!spill_file_) return take_memory_rows();
  CompactRows rows(type_ids_);
  for (Batch batch; spill_file_->read_batch(batch);) rows.append_batch(batch);
  if (rows_.get_row_count() > 0) rows.append_batch(convert_to_batch(take_memory_rows()));
  spill_file_.reset();
  spilled_byte_count_ = spilled_row_count_ = 0;
  return rows;
}

void LoadBuffer::release_memory() {
  if (error_ || conflicting_insertion_ || rows_.get_row_count() == 0) return;
  const uint64_t share_bytes = compute_share_bytes();
  if (share_bytes >= get_max_segment_bytes(environment_.write_buffer_bytes) / kMinSegmentDivisor) {
    if (rows_.get_byte_count() >= share_bytes) start_build();
    return;
  }
  // With half of the share, the next call is not due after a few more rows.
  if (rows_.get_byte_count() < share_bytes / 2) return;
  run_or_fail([&] {
    if (!spill_file_)
      spill_file_ = SpillFile::create(environment_.spill_directory, /*buffer_bytes=*/0);
    const CompactRows rows = take_memory_rows();
    spill_file_->write_batch(convert_to_batch(rows));
    spilled_row_count_ += rows.get_row_count();
    spilled_byte_count_ += rows.get_byte_count();
    return WriteRowsReply{};
  });
}

WriteRowsReply LoadBuffer::start_build() {
  if (WriteRowsReply reply = await_build(); has_conflict(reply)) return reply;
  const uint32_t row_count = spilled_row_count_ + rows_.get_row_count();
  if (row_count == 0) return {};
  return run_or_fail([&] {
    const bool is_inline = (row_count < kMinBackgroundRowCount && !spill_file_) ||
                           environment_.building_bytes > environment_.get_max_load_bytes();
    CompactRows all_rows = take_all_rows();
    environment_.building_bytes += all_rows.get_byte_count();
    absl::Cleanup count_bytes = [&environment = environment_,
                                 byte_count = all_rows.get_byte_count()] {
      environment.building_bytes -= byte_count;
    };
    std::packaged_task<std::unique_ptr<SegmentInsertion>()> task(
        [rows = std::move(all_rows), count_bytes = std::move(count_bytes),
         insertion = std::make_unique<SegmentInsertion>(environment_, target_)]() mutable {
          // The future keeps the lambda's captures alive. Moving them out frees their memory when
          // the build ends.
          const auto end_build = std::move(count_bytes);
          auto pending = std::move(insertion);
          pending->build(std::move(rows));
          return has_conflict(pending->install()) ? std::move(pending) : nullptr;
        });
    build_ = task.get_future();
    if (is_inline) {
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
