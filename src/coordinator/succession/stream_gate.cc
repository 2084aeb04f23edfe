#include "coordinator/succession/stream_gate.h"

#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "libpq/auth.h"
#include "replication/walsender.h"
}

namespace mpp {
namespace {

constexpr int kPollIntervalMicroseconds = 10'000;
// Includes a page header.
constexpr uint64_t kMaxCheckpointRecordBytes = 192;

struct StreamGate {
  // Constant. Any later replica has another name, and is copied from this disk.
  char standby_name[NAMEDATALEN];
  // The end of the WAL at the server's start. Only the succession worker uses it.
  uint64_t start_position;
  // The number of the standby's answers that were not beyond `start_position`.
  std::atomic<uint64_t> answer_count;
  // From here on, the standby may have later WAL.
  std::atomic<bool> is_open;
};

StreamGate* gate;
ClientAuthentication_hook_type previous_client_authentication;

uint64_t find_start_position() {
  const XLogRecPtr replay_end = GetXLogReplayRecPtr(nullptr);
  // Without a recovery, the WAL ended with the shutdown checkpoint.
  return replay_end != InvalidXLogRecPtr ? replay_end : GetRedoRecPtr() + kMaxCheckpointRecordBytes;
}

// authentication_timeout ends the wait, after which the standby connects again.
void hold_back_standby(Port* port, int status) {
  if (previous_client_authentication != nullptr) previous_client_authentication(port, status);
  if (status != STATUS_OK || !am_walsender || am_db_walsender || gate->standby_name[0] == '\0' ||
      port->application_name == nullptr || strcmp(port->application_name, gate->standby_name) != 0)
    return;
  // The standby connects once it has replayed its own WAL. The next answer may be older than that.
  const uint64_t required_count = gate->answer_count + 2;
  if (!gate->is_open) ereport(LOG, errmsg("comparing the standby's WAL position before streaming"));
  while (!gate->is_open && gate->answer_count < required_count) {
    CHECK_FOR_INTERRUPTS();
    pg_usleep(kPollIntervalMicroseconds);
  }
  gate->is_open = true;
}

}  // namespace

void initialize_stream_gate() {
  add_shared_memory(
      "mpp stream gate", [] { return sizeof(StreamGate); },
      [](void* memory) {
        gate = new (memory) StreamGate{};
        call_cpp([] {
          if (const auto state = read_succession_state("."))
            state->standby_name.copy(gate->standby_name, NAMEDATALEN - 1);
        });
      });
  previous_client_authentication = std::exchange(ClientAuthentication_hook, hold_back_standby);
}

bool check_standby_position(const std::optional<PartnerStatus>& partner) {
  if (gate->start_position == InvalidXLogRecPtr) gate->start_position = find_start_position();
  if (gate->is_open || !partner || partner->state.role != SuccessionRole::kStandby ||
      partner->state.own_name != gate->standby_name)
    return true;
  if (partner->wal_position > gate->start_position) return false;
  ++gate->answer_count;
  return true;
}

}  // namespace mpp
