#include "postgres/cursor_failures.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

extern "C" {
#include "access/xact.h"
}

namespace mpp {
namespace {

// Of the unfinished fetches since the start of the innermost observed subtransaction.
SubTransactionId min_creation_id = UINT32_MAX;
bool has_failed = false;

}  // namespace

void track_cursor_fetch(SubTransactionId creation_id, absl::FunctionRef<void()> fetch) {
  const SubTransactionId outer_id = min_creation_id;
  min_creation_id = std::min(outer_id, creation_id);
  fetch();
  min_creation_id = outer_id;
}

void observe_cursor_failures(absl::FunctionRef<void()> function) {
  const SubTransactionId own_id = GetCurrentSubTransactionId();
  const SubTransactionId outer_id = std::exchange(min_creation_id, UINT32_MAX);
  const absl::Cleanup record_failure = [&] {
    has_failed = min_creation_id < own_id;
    min_creation_id = has_failed ? std::min(outer_id, min_creation_id) : outer_id;
  };
  function();
  min_creation_id = UINT32_MAX;
}

bool has_older_cursor_failed() { return has_failed; }

}  // namespace mpp
