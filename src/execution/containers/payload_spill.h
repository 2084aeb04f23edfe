#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/mutex.h"
#include "execution/spill_file.h"
#include "network/stream.h"

namespace mpp {

// Encoded rows that move to one temporary file, which exists until the last of their loaders is
// destroyed. A loader also works before write_file(). Thread-safe; owned by a shared_ptr.
class PayloadSpill : public std::enable_shared_from_this<PayloadSpill> {
 public:
  // Does no I/O. Precondition: write_file() has not been called.
  PayloadLoader add_payload(std::string payload);
  void write_file(const SpillDirectory& directory);

 private:
  [[nodiscard]] std::string load_payload(size_t index) const;

  mutable Mutex mutex_;
  std::vector<std::string> payloads_ ABSL_GUARDED_BY(mutex_);
  std::unique_ptr<SpillFile> file_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace mpp
