#include "coordinator/write/writer_wait.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "coordinator/cluster/session/session_socket.h"
#include "coordinator/cluster/session/transaction.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "storage/proc.h"
}

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;

// Long enough for a short transaction to commit.
constexpr std::chrono::milliseconds kMinPollingTimeout{20};
constexpr int kPollIntervalMilliseconds = 1;
// Never reaches a client. It is a SQLSTATE because it passes through foreign key triggers.
constexpr std::string_view kPollingTimeout = "55M01";

struct PollingState {
  Clock::duration timeout;
  // Set by the first wait.
  std::optional<Clock::time_point> deadline;
};

std::optional<PollingState> polling;

}  // namespace

void wait_for_writer(Gxid gxid, NodeIndex node_index) {
  if (wait_for_transaction(gxid, node_index, /*is_conditional=*/polling.has_value())) return;
  if (!polling->deadline) polling->deadline = Clock::now() + polling->timeout;
  if (Clock::now() > *polling->deadline) {
    throw_error(kPollingTimeout, "transaction {} did not end within the polling timeout", gxid);
  }
  wait_for_latch_or_socket(0, PGINVALID_SOCKET, kPollIntervalMilliseconds);
}

bool try_with_polling(absl::FunctionRef<void()> function, Clock::duration timeout) {
  const std::chrono::milliseconds max_timeout(
      LockTimeout > 0 ? std::min(LockTimeout, DeadlockTimeout) : DeadlockTimeout);
  polling = {std::min<Clock::duration>(std::max<Clock::duration>(timeout, kMinPollingTimeout),
                                       max_timeout)};
  const absl::Cleanup stop_polling = [] { polling.reset(); };
  try {
    function();
    return true;
  } catch (const Error& error) {
    if (error.get_info().sqlstate != kPollingTimeout) throw;
    return false;
  }
}

bool is_polling_for_writers() { return polling.has_value(); }

}  // namespace mpp
