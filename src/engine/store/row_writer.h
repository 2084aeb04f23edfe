#pragma once

#include <map>
#include <memory>

#include "engine/store/write_environment.h"
#include "engine/write_protocol.h"

namespace mpp {

class LoadBuffer;

// Applies the inserts and deletes of one transaction. Its methods take the store's lock, may read
// and write segments, and throw Error. Not thread-safe.
class RowWriter {
 public:
  explicit RowWriter(WriteEnvironment& environment);
  ~RowWriter();

  WriteRowsReply write_rows(const WriteRows& request);
  // Serves AppendBufferedRows. `origins` is as in WriteRows, and `prepared` as in CompactRows.
  WriteRowsReply append_rows(const InsertionTarget& target, Batch rows,
                             std::span<const RowId> origins = {},
                             const CompactRows::PreparedColumns* prepared = nullptr);
  WriteRowsReply flush_rows(const FlushBufferedRows& request);
  // Drops the buffers of transaction.aborted_subtransactions.
  void roll_back(const TransactionContext& transaction);
  [[nodiscard]] bool has_buffered_rows() const { return !buffers_.empty(); }

 private:
  WriteEnvironment& environment_;
  std::multimap<StorageId, std::unique_ptr<LoadBuffer>> buffers_;
};

}  // namespace mpp
