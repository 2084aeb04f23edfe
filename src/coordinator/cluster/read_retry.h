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

// Returns the result of `read`, which must have no side effect.
template <typename Read>
auto read_with_retry(Read read) {
  for (ReadRetry retry;;) {
    try {
      return read();
    } catch (const Error& error) {
      if (!retry.should_retry(error)) throw;
    }
  }
}

}  // namespace mpp
