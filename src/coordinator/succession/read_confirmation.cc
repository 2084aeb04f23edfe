#include "coordinator/succession/read_confirmation.h"

#include "coordinator/cluster/gxid.h"
#include "coordinator/cluster/standby.h"
#include "host/error_boundary.h"

extern "C" {
#include "access/xlog.h"
}

namespace mpp {

// A round is a WAL record, which a promoted standby never confirms.
uint64_t request_confirmation() {
  const XLogRecPtr transaction_end = XactLastRecEnd;
  const uint64_t position = insert_empty_wal_record();
  XactLastRecEnd = transaction_end;
  return position;
}

void wait_for_confirmation(uint64_t round_number) {
  call_host([&] { XLogFlush(round_number); });
  require_replicated(round_number);
}

}  // namespace mpp
