#pragma once

#include <vector>

#include "execution/query_execution.h"

namespace mpp {

// Keeps the batches that a query reads from PostgreSQL, so that the query can run again without
// repeating PostgreSQL's work or its side effects.
class SourceRecorder {
 public:
  // Stops recording once the batches exceed `max_byte_count`.
  SourceRecorder(std::vector<ExternalSource> sources, size_t max_byte_count);

  [[nodiscard]] bool can_replay() const { return can_replay_; }
  // Returns sources that start at the first row. Precondition: can_replay().
  std::vector<ExternalSource> create_readers();

 private:
  bool read_batch(size_t source_index, size_t batch_index, Batch& batch);

  std::vector<ExternalSource> sources_;
  std::vector<std::vector<Batch>> batches_;
  size_t remaining_byte_count_;
  bool can_replay_ = true;
};

}  // namespace mpp
