#include "coordinator/cluster/read_retry.h"

#include <thread>

#include "host/error_boundary.h"
#include "host/settings.h"

namespace mpp {
namespace {

// Enough for a failure that another node reports first, and a second failover after it.
constexpr int kMaxRetryCount = 3;
// Lets the dispatcher notice a loss that another node has reported.
constexpr std::chrono::milliseconds kRetryDelay{50};

}  // namespace

bool ReadRetry::should_retry(const Error& error) {
  // After a host error, the transaction must abort.
  if (get_mirrors().empty() || dynamic_cast<const HostError*>(&error) != nullptr ||
      error.get_info().sqlstate != sqlstate::kConnectionFailure ||
      ++retry_count_ > kMaxRetryCount) {
    return false;
  }
  std::this_thread::sleep_for(kRetryDelay);
  return true;
}

}  // namespace mpp
