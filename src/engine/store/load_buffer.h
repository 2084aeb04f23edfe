#pragma once

#include <future>
#include <memory>
#include <optional>

#include "engine/store/segment_insertion.h"
#include "execution/spill_file.h"

namespace mpp {

// The rows of one command for one table that are acknowledged but not yet inserted. New rows
// accumulate while the previous ones are being built into a segment. A request that fills the
// buffer again waits for that build, which delays its reply and so bounds the memory. If there are
// too many buffers for each to have memory for a segment, they collect rows in spill files. Not
// thread-safe.
class LoadBuffer {
 public:
  // `rows` gives the types of the columns.
  LoadBuffer(WriteEnvironment& environment, InsertionTarget target, const Batch& rows);
  LoadBuffer(const LoadBuffer&) = delete;
  ~LoadBuffer();

  [[nodiscard]] ShardReplica get_replica() const { return target_.replica; }
  [[nodiscard]] bool belongs_to(const TransactionContext& transaction) const;
  // Returns whether the buffer's subtransaction is among `aborted`.
  bool roll_back(const AbortedSubtransactions& aborted);

  // Takes `rows` unless the reply names a conflict of earlier rows. For `prepared`, see
  // CompactRows.
  WriteRowsReply append_rows(const Batch& rows, const CompactRows::PreparedColumns* prepared);
  // Starts to build the accumulated rows, unless the previous build has a conflict.
  WriteRowsReply start_build();
  // Returns when the rows of the last build are in the table, unless the reply names a conflict.
  WriteRowsReply await_build();
  // Builds or spills the rows in memory if they exceed the buffer's share. A conflict is kept for
  // the buffer's next request.
  void release_memory();

 private:
  template <typename Action>
  WriteRowsReply run_or_fail(Action action);
  // The buffer's part of the memory in which all buffers collect rows.
  [[nodiscard]] uint64_t compute_share_bytes() const;
  [[nodiscard]] bool is_full() const;
  CompactRows take_memory_rows();
  // Returns the spilled rows and those in memory.
  CompactRows take_all_rows();

  WriteEnvironment& environment_;
  const InsertionTarget target_;
  const std::vector<TypeId> type_ids_;
  CompactRows rows_;
  // The rows that precede rows_ in the next segment, or null.
  std::unique_ptr<SpillFile> spill_file_;
  uint32_t spilled_row_count_ = 0;
  uint64_t spilled_byte_count_ = 0;
  // The build of the rows that preceded rows_. Its result is null if they were inserted, and
  // otherwise the insertion that has a conflict.
  std::future<std::unique_ptr<SegmentInsertion>> build_;
  std::unique_ptr<SegmentInsertion> conflicting_insertion_;
  std::optional<ErrorInfo> error_;
};

}  // namespace mpp
