#include "coordinator/failover/stream_gate.h"

#include <absl/strings/strip.h>
#include <unistd.h>

#include <algorithm>
#include <cinttypes>
#include <csignal>
#include <span>

#include "common/restore_marker.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/failover/partner_link.h"
#include "coordinator/failover/wal_fingerprint.h"
#include "postgres/error_boundary.h"
#include "postgres/replication_queue.h"
#include "transaction/failover/coordinator_state.h"

extern "C" {
#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/pg_subscription_rel.h"
#include "libpq/auth.h"
#include "replication/logicalworker.h"
#include "replication/walreceiver.h"
#include "replication/walsender.h"
#include "replication/walsender_private.h"
#include "replication/worker_internal.h"
#include "storage/fd.h"
#include "storage/procnumber.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

// The standby's token, and the position and checksum of its last record.
constexpr char kOriginSetting[] = "mpp.stream_origin";
// For the standby's stream and its status link.
constexpr int kReservedSenderCount = 2;

struct Stream {
  std::atomic<pid_t> pid;
  // 0 for a connection that is not a standby's stream.
  std::atomic<uint64_t> token;
  // Whether it is neither such a stream nor the partner's status link.
  std::atomic<bool> is_foreign;
};

uint64_t own_token;
std::atomic<uint64_t>* diverged_token;
// An element for each process number of a WAL sender.
std::span<Stream> streams;
ClientAuthentication_hook_type previous_client_authentication;
WalReceiverFunctionsType receiver_functions;
walrcv_connect_fn connect_receiver;
walrcv_endstreaming_fn end_receiver_stream;
void (*report_connection_failure)();

// The startup process requests a stream only after it has replayed all WAL that the standby has.
WalReceiverConn* connect_with_origin(const char* parameters, bool is_replication, bool is_logical,
                                     bool needs_password, const char* name, char** error_message) {
  if (AmWalReceiverProcess()) {
    const WalFingerprint record = call_cpp(find_last_replayed_record);
    parameters = psprintf("%s options='-c %s=%" PRIu64 ",%" PRIu64 ",%u'", parameters,
                          kOriginSetting, own_token, record.position, record.checksum);
  }
  WalReceiverConn* connection =
      connect_receiver(parameters, is_replication, is_logical, needs_password, name, error_message);
  if (connection == nullptr && AmWalReceiverProcess()) call_cpp(report_connection_failure);
  if (connection != nullptr && AmWalReceiverProcess() && access(kEditedNodesMarkerName, F_OK) == 0)
    durable_unlink(kEditedNodesMarkerName, ERROR);
  return connection;
}

// A table's synchronization worker records that it is done, ends its stream, drops its slot on the
// publisher, and only then commits. That commit can be refused, or lost in a promotion, and no
// later worker could continue without the slot.
void end_stream_and_commit(WalReceiverConn* connection, TimeLineID* next_timeline) {
  end_receiver_stream(connection, next_timeline);
  if (!IsLogicalWorker() || !am_tablesync_worker() || !IsTransactionState() ||
      MyLogicalRepWorker->relstate != SUBREL_STATE_SYNCDONE) {
    return;
  }
  CommitTransactionCommand();
  // A termination ends the wait for the standby.
  CHECK_FOR_INTERRUPTS();
  StartTransactionCommand();
}

// Returns the stream's token, or 0. Throws if the connection must be refused.
uint64_t check_stream_origin(const Port& port) {
  uint64_t token = 0;
  WalFingerprint record;
  std::string_view options = port.cmdline_options != nullptr ? port.cmdline_options : "";
  if (!absl::ConsumePrefix(&options, fmt::format("-c {}=", kOriginSetting)) ||
      sscanf(std::string(options).c_str(), "%" SCNu64 ",%" SCNu64 ",%u", &token, &record.position,
             &record.checksum) != 3) {
    const std::optional<CoordinatorState> state = read_coordinator_state(".");
    if (!state || state->standby_name.empty() || port.application_name == nullptr ||
        state->standby_name != port.application_name)
      return 0;
    throw_error(sqlstate::kObjectNotInPrerequisiteState,
                "application_name \"{}\" is reserved for the standby coordinator",
                state->standby_name);
  }
  if (has_wal_record(record)) return token;
  *diverged_token = token;
  throw_error(sqlstate::kObjectNotInPrerequisiteState,
              "the comparison before streaming shows that the coordinator lacks the standby's WAL "
              "record at {:X}/{:X}",
              record.position >> 32, static_cast<uint32_t>(record.position));
}

std::span<WalSnd> list_wal_senders() {
  return {WalSndCtl->walsnds, static_cast<size_t>(max_wal_senders)};
}

// Without a WAL sender for its status link, the standby would replace a healthy coordinator.
void check_reserved_senders() {
  const auto is_running_foreign = [](const Stream& stream) {
    return stream.is_foreign &&
           std::ranges::count(list_wal_senders(), stream.pid.load(), &WalSnd::pid) > 0;
  };
  if (std::ranges::count_if(streams, is_running_foreign) + kReservedSenderCount < max_wal_senders)
    return;
  ereport(
      FATAL, errcode(ERRCODE_TOO_MANY_CONNECTIONS),
      errmsg("the remaining %d of max_wal_senders (%d) are reserved for the standby coordinator",
             kReservedSenderCount, max_wal_senders));
}

void register_stream(Port* port, int status) {
  if (previous_client_authentication != nullptr) previous_client_authentication(port, status);
  if (status != STATUS_OK || !am_walsender) return;
  // The WAL senders have the last process numbers.
  Stream& stream = streams[MaxBackends - 1 - MyProcNumber];
  for (Stream& other : streams) {
    if (other.pid == MyProcPid) other.pid = 0;
  }
  stream.token = 0;
  stream.pid = MyProcPid;
  if (!am_db_walsender && !RecoveryInProgress())
    stream.token = call_cpp([&] { return check_stream_origin(*port); });
  stream.is_foreign = stream.token == 0 && (port->application_name == nullptr ||
                                            strcmp(port->application_name, kLinkName) != 0);
  if (stream.is_foreign) check_reserved_senders();
}

uint64_t find_stream_token(pid_t pid) {
  for (const Stream& stream : streams) {
    if (pid != 0 && stream.pid == pid) return stream.token;
  }
  return 0;
}

}  // namespace

void initialize_stream_gate(void (*on_connection_failure)()) {
  report_connection_failure = on_connection_failure;
  static char* unused_value;
  DefineCustomStringVariable(kOriginSetting, "Identity of a standby coordinator's WAL stream.",
                             nullptr, &unused_value, "", PGC_BACKEND,
                             GUC_NO_SHOW_ALL | GUC_DISALLOW_IN_FILE, nullptr, nullptr, nullptr);
  own_token = call_cpp(generate_random_id);
  add_shared_memory(
      "mpp diverged stream", [] { return sizeof *diverged_token; },
      [](void* memory) { diverged_token = new (memory) std::atomic<uint64_t>; });
  add_shared_memory(
      "mpp streams", [] { return sizeof(Stream) * max_wal_senders; },
      [](void* memory) { streams = std::span(static_cast<Stream*>(memory), max_wal_senders); });
  previous_client_authentication = std::exchange(ClientAuthentication_hook, register_stream);
  load_file("libpqwalreceiver", false);
  receiver_functions = *std::exchange(WalReceiverFunctions, &receiver_functions);
  connect_receiver = std::exchange(receiver_functions.walrcv_connect, connect_with_origin);
  end_receiver_stream =
      std::exchange(receiver_functions.walrcv_endstreaming, end_stream_and_commit);
}

uint64_t get_stream_token() { return own_token; }

bool has_standby_diverged(uint64_t token) { return token != 0 && *diverged_token == token; }

// A WAL sender with a priority releases the waiting commits itself. It resets the priority at each
// reload, because no stream has the name in synchronous_standby_names.
std::optional<uint64_t> select_confirming_stream(uint64_t token) {
  std::optional<uint64_t> flush_position;
  for (WalSnd& sender : list_wal_senders()) {
    SpinLockAcquire(&sender.mutex);
    const bool is_selected = token != 0 && find_stream_token(sender.pid) == token;
    sender.sync_standby_priority = is_selected ? 1 : 0;
    const WalSnd copy = sender;
    SpinLockRelease(&sender.mutex);
    if (!is_selected) continue;
    // The standby does not repeat the positions that it has reported before the selection.
    call_postgres([&] { raise_confirmed_positions(copy.write, copy.flush, copy.apply); });
    flush_position = std::max(flush_position.value_or(0), copy.flush);
  }
  return flush_position;
}

void terminate_other_streams(uint64_t token) {
  for (const WalSnd& sender : list_wal_senders()) {
    const pid_t pid = sender.pid;
    if (const uint64_t own = find_stream_token(pid); own != 0 && own != token) kill(pid, SIGTERM);
  }
}

}  // namespace mpp
