#pragma once

#include <absl/functional/any_invocable.h>

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "engine/write_protocol.h"
#include "storage/table/node_store.h"

namespace mpp {

// What the RowWriters of a node share.
struct WriteEnvironment {
  NodeIndex node_index;
  NodeStore& store;
  const SegmentFiles& files;
  const SegmentBuilder& builder;
  // See EngineOptions::write_buffer_bytes.
  uint64_t write_buffer_bytes;
  // Runs the task, on another thread or at once, or destroys it at shutdown.
  std::function<void(absl::AnyInvocable<void()>)> run_build;
  // The loads that have buffered rows.
  std::atomic<uint64_t> buffer_count = 0;
};

// Applies the WriteRows requests of one transaction. A bulk load fills one buffer while the
// previous one is being built; a request that fills the next waits for that build, which delays
// its reply and so bounds the memory. Not thread-safe.
class RowWriter {
 public:
  explicit RowWriter(WriteEnvironment& environment);
  ~RowWriter();

  // Takes the store's lock, and may read and write segments. Throws Error.
  WriteRowsReply write_rows(const WriteRows& request);
  // As above, with `new_rows` in place of request.rows.
  WriteRowsReply write_rows(const WriteRows& request, Batch new_rows);
  // Drops the buffers of transaction.aborted_subtransactions.
  void roll_back(const TransactionContext& transaction);
  [[nodiscard]] bool has_buffered_rows() const;

 private:
  class Buffer;

  WriteEnvironment& environment_;
  std::vector<std::unique_ptr<Buffer>> buffers_;
};

}  // namespace mpp
