#pragma once

#include "common/vector.h"

namespace mpp {

// One way to produce the rows of a scan. Methods throw Error or PostgresError. The destructor does
// not, and is sufficient after an error that aborts the transaction.
class BatchSource {
 public:
  virtual ~BatchSource() = default;
  // Returns false after the last batch.
  virtual bool read_batch(Batch& batch) = 0;
  // Ends the execution, also before the last batch, and releases PostgreSQL's resources.
  virtual void finish() {}
};

}  // namespace mpp
