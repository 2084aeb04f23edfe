#pragma once

#include "common/error.h"

namespace mpp {

// Decides whether a session repeats a read that has failed and whose results nobody has seen.
class ReadRetry {
 public:
  // Returns true, after a short wait, if `error` may be the start of a failover. The repeated read
  // then waits for the new primary. Always false in a cluster without mirrors.
  bool should_retry(const Error& error);

 private:
  int retry_count_ = 0;
};

}  // namespace mpp
