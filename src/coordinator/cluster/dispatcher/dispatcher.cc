#include "coordinator/cluster/dispatcher/dispatcher.h"

#include <malloc.h>

#include <algorithm>
#include <filesystem>

#include "common/file_limit.h"
#include "common/restore_marker.h"
#include "coordinator/cluster/dispatcher/layout_file.h"
#include "coordinator/cluster/dispatcher/resolver.h"
#include "coordinator/cluster/dispatcher/shard_control.h"
#include "coordinator/cluster/shared/admission.h"
#include "coordinator/cluster/shared/control_state.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/logged_file.h"
#include "coordinator/cluster/shared/optional_nodes.h"
#include "coordinator/cluster/shared/outcome_queue.h"
#include "coordinator/cluster/shared/retained_snapshot_list.h"
#include "coordinator/cluster/shared/shard_locks.h"
#include "coordinator/cluster/shared/stale_disk_check.h"
#include "coordinator/cluster/shared/standby.h"
#include "coordinator/cluster/shared/start_positions.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "access/xact.h"
#include "access/xlog.h"
#include "postmaster/bgworker.h"
#include "postmaster/bgwriter.h"
#include "postmaster/interrupt.h"
#include "storage/fd.h"
#include "storage/ipc.h"
#include "storage/latch.h"
#include "utils/guc.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kAdmissionPollInterval{10};
constexpr std::chrono::milliseconds kStandbyPollInterval{500};
constexpr std::chrono::seconds kMemoryTrimInterval{5};

// Not a static object, because exit() must not destroy it while its thread runs.
NodeSupervisor* supervisor;

// PostgreSQL does not count our sockets, and cannot open a WAL file if they use up the limit.
size_t raise_open_file_limit_and_get_max_session_count() {
  const size_t limit = raise_file_limit();
  // The dispatcher opens only WAL, pg_xact and one relation.
  max_safe_fds = std::min<int>(max_safe_fds, kSpareFileCount);
  const size_t reserved_count = get_reserved_file_count(get_data_nodes().size());
  return std::min<size_t>(limit - std::min(limit, reserved_count), 2 * MaxBackends);
}

void stop_supervisor(int /*exit_code*/, Datum /*argument*/) {
  get_shared_state().dispatcher_process_number = -1;
  delete std::exchange(supervisor, nullptr);
}

// A data node must not learn of an epoch, or of a commit that recovery has made visible, before the
// standby has it. A coordinator whose standby has been promoted therefore never gets past this
// wait.
void wait_until_epoch_is_replicated() {
  const uint64_t position = GetFlushRecPtr(nullptr);
  while (!wait_for_standby(position, kStandbyPollInterval)) {
    if (ShutdownRequestPending) proc_exit(1);
    check_for_interrupts();
    for (NodeIndex index = 0; index < get_data_nodes().size(); ++index) {
      get_node_status(index).set_state(NodeState::kConnecting,
                                       "the coordinator is waiting for its standby");
    }
  }
}

// The checkpoint makes the streamed WAL unnecessary for crash recovery.
void checkpoint_after_promotion() {
  if (!get_control_state().is_newly_promoted) return;
  call_postgres(
      [] { RequestCheckpoint(CHECKPOINT_IMMEDIATE | CHECKPOINT_FORCE | CHECKPOINT_WAIT); });
}

// Reads every file before the first record of this start, so that damage reaches neither the
// standby nor a data node. Sessions and mppctl report the error as that of each node.
ClusterLayout load_verified_layout() {
  try {
    ClusterLayout layout = load_layout();
    read_retained_snapshots();
    read_start_positions(StartKind::kFirstWithoutEpoch);
    read_start_positions(StartKind::kFirstUnreplicated);
    return layout;
  } catch (const Error& error) {
    for (NodeIndex index = 0; index < get_data_nodes().size(); ++index) {
      get_node_status(index).set_state(
          NodeState::kDown, fmt::format("the coordinator cannot use its files: {}", error.what()));
    }
    throw;
  }
}

void run_dispatcher() {
  checkpoint_after_promotion();
  call_postgres([] { StartTransactionCommand(); });
  // load_layout() removes the marker.
  const bool is_restored = std::filesystem::exists(kRestoredLayoutMarkerName);
  ClusterLayout layout = load_verified_layout();
  ClusterHistory history = begin_epoch();
  if (const Epoch& epoch = history.epochs.back(); is_standby_required())
    store_start_positions(StartKind::kFirstUnreplicated,
                          {epoch.start_position, epoch.start_wal_position});
  remove_start_positions(StartKind::kFirstWithoutEpoch);
  // No data node has followed a new coordinator yet.
  if (history.epochs.size() == 1) confirm_history();
  layout.first_vote_number = choose_first_vote_number(layout.first_vote_number);
  const std::set<NodeIndex> quorum_nodes = read_quorum_nodes(layout);
  const std::set<NodeIndex> witnesses = read_witnesses();
  const std::set<NodeIndex> running_drained_nodes = read_running_drained_nodes();
  repair_auxiliary_files();
  flush_layout(layout, quorum_nodes);
  call_postgres([] { CommitTransactionCommand(); });
  wait_until_epoch_is_replicated();
  remove_start_positions(StartKind::kFirstUnreplicated);
  // Format version 1 stored no commit positions on the nodes, so only the standby can tell more.
  if (layout.is_upgrade_pending && is_standby_required()) allow_half_of_nodes();
  publish_shard_map(layout, quorum_nodes);
  publish_witnesses({witnesses.begin(), witnesses.end()}, /*are_active=*/false);
  release_all_exclusive_shard_locks();
  ++get_shared_state().dispatcher_start_count;
  MeshOptions options = load_mesh_options();
  options.coordinator = {history.timeline, history.epochs.back().id};
  supervisor = new NodeSupervisor(options, std::move(history), is_restored, layout,
                                  list_optional_nodes(layout, running_drained_nodes),
                                  raise_open_file_limit_and_get_max_session_count(),
                                  [latch = MyLatch] { SetLatch(latch); });
  get_shared_state().dispatcher_process_number = MyProcNumber;
  Resolver resolver(*supervisor, options.peer_timeout);
  ShardControl shard_control(*supervisor, layout);
  OutcomeTimer outcome_timer;
  auto next_trim_time = std::chrono::steady_clock::now();
  while (!ShutdownRequestPending) {
    if (supervisor->has_seen_successor()) return stop_superseded_coordinator();
    // The allocator would otherwise keep the peak of the rows that waited for stalled sessions.
    if (const auto now = std::chrono::steady_clock::now(); now >= next_trim_time) {
      next_trim_time = now + kMemoryTrimInterval;
      malloc_trim(0);
    }
    std::vector<NodeMessage> messages = supervisor->take_messages();
    std::erase_if(messages, [&](const NodeMessage& message) {
      return shard_control.handle_message(message);
    });
    std::chrono::milliseconds timeout = resolver.run_due_work(messages);
    timeout = std::min(timeout, shard_control.run_due_work());
    if (outcome_timer.advance()) supervisor->send_queued_outcomes();
    timeout = std::min(timeout, outcome_timer.get_timeout());
    if (admit_queued_queries()) timeout = std::min(timeout, kAdmissionPollInterval);
    call_postgres([&] {
      WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, timeout.count(),
                PG_WAIT_EXTENSION);
      ResetLatch(MyLatch);
      CHECK_FOR_INTERRUPTS();
      if (ConfigReloadPending) {
        ConfigReloadPending = false;
        ProcessConfigFile(PGC_SIGHUP);
      }
    });
  }
  shard_control.prepare_shutdown();
}

}  // namespace

void register_dispatcher() {
  BackgroundWorker worker{};
  worker.bgw_flags = BGWORKER_SHMEM_ACCESS | BGWORKER_BACKEND_DATABASE_CONNECTION;
  worker.bgw_start_time = BgWorkerStart_RecoveryFinished;
  worker.bgw_restart_time = 1;
  strlcpy(worker.bgw_name, "pg_mpp dispatcher", sizeof worker.bgw_name);
  strlcpy(worker.bgw_type, worker.bgw_name, sizeof worker.bgw_type);
  strlcpy(worker.bgw_library_name, "pg_mpp", sizeof worker.bgw_library_name);
  strlcpy(worker.bgw_function_name, "mpp_dispatcher_main", sizeof worker.bgw_function_name);
  RegisterBackgroundWorker(&worker);
}

}  // namespace mpp

extern "C" PGDLLEXPORT void mpp_dispatcher_main(Datum /*argument*/) {
  pqsignal(SIGTERM, SignalHandlerForShutdownRequest);
  pqsignal(SIGHUP, SignalHandlerForConfigReload);
  BackgroundWorkerUnblockSignals();
  BackgroundWorkerInitializeConnection(nullptr, nullptr, 0);
  // The dispatcher flushes its WAL explicitly where that matters. Its own transactions must neither
  // block on a lost standby nor be cancelled by a timeout.
  SetConfigOption("synchronous_commit", "off", PGC_SUSET, PGC_S_OVERRIDE);
  SetConfigOption("default_transaction_isolation", "read committed", PGC_SUSET, PGC_S_OVERRIDE);
  SetConfigOption("transaction_timeout", "0", PGC_SUSET, PGC_S_OVERRIDE);
  before_shmem_exit(mpp::stop_supervisor, 0);
  mpp::call_cpp(mpp::run_dispatcher);
  // PostgreSQL does not restart a worker that exits with 0.
  proc_exit(1);
}
