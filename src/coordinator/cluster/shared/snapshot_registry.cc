#include "coordinator/cluster/shared/snapshot_registry.h"

#include <algorithm>
#include <atomic>
#include <csignal>
#include <utility>

#include "coordinator/cluster/shared/gxid.h"
#include "coordinator/cluster/shared/held_snapshots.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/custom_signals.h"

extern "C" {
#include "access/xact.h"
#include "executor/executor.h"
#include "plpgsql.h"
#include "storage/proc.h"
#include "storage/procnumber.h"
#include "tcop/pquery.h"
#include "tcop/utility.h"
#include "utils/snapmgr.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

// The header of one session's list. A sequence lock protects the list, so the session never waits,
// and a paused session cannot block the dispatcher. An array of 32-bit words follows the header;
// each snapshot in it is an id count followed by that many transaction ids.
struct Slot {
  // Odd while the session changes the slot.
  std::atomic<uint64_t> version;
  std::atomic<bool> has_used_nodes;
  std::atomic<bool> is_truncated;
  std::atomic<uint32_t> word_count;
  // Written by the dispatcher; see abandon_unlisted_snapshots().
  std::atomic<LocalTransactionId> abandoned_transaction_id;
};

char* slots;

// See ensure_snapshot_is_registered().
std::vector<TransactionId> last_sent_snapshot_ids;
// The active snapshot at the start of the innermost running statement, or null. It is listed with
// all entries below it, and cannot be freed, so no other snapshot has this address.
std::atomic<Snapshot> statement_snapshot;
std::atomic<int> statement_depth;
std::atomic<bool> is_writing_slot;
// Set by the signal handler if it could not renew the list.
std::atomic<bool> is_renewal_pending;

// Room for a few snapshots during which every backend had a transaction id, or for many small
// ones.
size_t get_word_capacity() { return 2 * static_cast<size_t>(MaxBackends) + 1024; }
size_t get_slot_bytes() {
  return CACHELINEALIGN(sizeof(Slot) + get_word_capacity() * sizeof(uint32_t));
}
Slot& get_slot(int process_number) {
  return *reinterpret_cast<Slot*>(slots + process_number * get_slot_bytes());
}
std::atomic<uint32_t>* get_words(Slot& slot) {
  return reinterpret_cast<std::atomic<uint32_t>*>(&slot + 1);
}

// Returns whether one of the snapshots before `start` equals the one in [start, end).
bool is_listed(const std::atomic<uint32_t>* words, uint32_t start, uint32_t end) {
  for (uint32_t offset = 0; offset < start; offset += 1 + words[offset]) {
    if (std::equal(words + start, words + end, words + offset)) return true;
  }
  return false;
}

// May run in a signal handler, so it does not allocate. With `added_snapshot`, it only extends the
// published list, and does not read the snapshot manager's lists.
void publish_held_snapshots(Snapshot added_snapshot = nullptr) {
  if (MyProcNumber < 0 || MyProcNumber >= MaxBackends) return;
  constexpr auto kOrder = std::memory_order_release;
  is_writing_slot = true;
  Slot& slot = get_slot(MyProcNumber);
  std::atomic<uint32_t>* words = get_words(slot);
  const uint64_t version = slot.version.load(std::memory_order_relaxed);
  slot.version.store(version + 1, kOrder);
  const size_t word_capacity = get_word_capacity();
  uint32_t word_count = added_snapshot != nullptr ? slot.word_count.load() : 0;
  bool is_truncated = added_snapshot != nullptr && slot.is_truncated;
  const auto append_snapshot = [&](const auto& visit_ids) {
    uint32_t end = word_count + 1;
    visit_ids([&](TransactionId id) {
      if (end < word_capacity) words[end].store(id, kOrder);
      ++end;
    });
    is_truncated |= end > word_capacity;
    if (is_truncated) return;
    words[word_count].store(end - word_count - 1, kOrder);
    if (!is_listed(words, word_count, end)) word_count = end;
  };
  const auto append_held_snapshot = [&](Snapshot snapshot) {
    append_snapshot([&](const auto& append_id) { visit_snapshot_ids(snapshot, append_id); });
  };
  added_snapshot != nullptr ? append_held_snapshot(added_snapshot)
                            : visit_held_snapshots(append_held_snapshot);
  if (added_snapshot == nullptr && !last_sent_snapshot_ids.empty()) {
    append_snapshot([](const auto& append_id) {
      for (const TransactionId id : last_sent_snapshot_ids) append_id(id);
    });
  }
  slot.word_count.store(word_count, kOrder);
  slot.is_truncated.store(is_truncated, kOrder);
  slot.version.store(version + 2, kOrder);
  is_writing_slot = false;
}

void handle_registration_signal(SIGNAL_ARGS) {
  if (MyProc == nullptr || is_writing_slot) return;
  // PostgreSQL reports a wait event only around a system call, so the handler has not interrupted a
  // change of the snapshot manager's lists.
  if (const uint32 wait_event = MyProc->wait_event_info; wait_event != 0) {
    if (wait_event == WAIT_EVENT_CLIENT_READ) last_sent_snapshot_ids.clear();
    return publish_held_snapshots();
  }
  // The session is computing. Its list is still complete if no snapshot has been pushed since the
  // statement started: a new cursor would have passed through start_executor().
  Snapshot snapshot = statement_depth > 0 && ActiveSnapshotSet() ? GetActiveSnapshot() : nullptr;
  if (snapshot != nullptr && snapshot == statement_snapshot) {
    get_slot(MyProcNumber).version += 2;
  } else if (snapshot != nullptr && ActivePortal != nullptr &&
             snapshot == ActivePortal->portalSnapshot) {
    // After COMMIT in a procedure, the portal's new snapshot is the only one that passed no hook.
    publish_held_snapshots(snapshot);
  } else {
    is_renewal_pending = true;
  }
}

// PL/pgSQL pushes the snapshots of its expressions without calling a hook of the executor.
void renew_list_before_plpgsql_statement(PLpgSQL_execstate* /*state*/,
                                         PLpgSQL_stmt* /*statement*/) {
  if (!is_renewal_pending) return;
  is_renewal_pending = false;
  publish_held_snapshots();
}

// PL/pgSQL has room for one plugin, so a debugger or profiler takes precedence.
void install_plpgsql_plugin() {
  static PLpgSQL_plugin plugin{.stmt_beg = renew_list_before_plpgsql_statement};
  void** slot = find_rendezvous_variable("PLpgSQL_plugin");
  if (*slot == nullptr) *slot = &plugin;
}

}  // namespace

void run_with_statement_snapshot(absl::FunctionRef<void()> run) {
  publish_held_snapshots();
  Snapshot snapshot = ActiveSnapshotSet() ? GetActiveSnapshot() : nullptr;
  Snapshot outer_snapshot = statement_snapshot.exchange(snapshot);
  const LocalTransactionId transaction_id = MyProc->vxid.lxid;
  ++statement_depth;
  PG_TRY();
  {
    run();
  }
  PG_FINALLY();
  {
    --statement_depth;
    statement_snapshot = MyProc->vxid.lxid == transaction_id ? outer_snapshot : nullptr;
  }
  PG_END_TRY();
}

bool is_statement_running() { return statement_depth > 0; }

void register_held_snapshots() { publish_held_snapshots(); }

void unregister_transaction_snapshots() {
  if (MyProcNumber < 0 || MyProcNumber >= MaxBackends) return;
  // A procedure or VACUUM ends transactions in the middle of a statement, which frees its snapshot.
  statement_snapshot = nullptr;
  last_sent_snapshot_ids.clear();
  get_slot(MyProcNumber).has_used_nodes = false;
  publish_held_snapshots();
}

std::optional<SessionSnapshots> read_session_snapshots(int process_number) {
  Slot& slot = get_slot(process_number);
  SessionSnapshots result{slot.version, slot.has_used_nodes, slot.is_truncated};
  const std::vector<uint32_t> words(get_words(slot), get_words(slot) + slot.word_count);
  if (result.version % 2 != 0 || result.version != slot.version) return std::nullopt;
  for (auto word = words.begin(); word != words.end(); word += 1 + *word) {
    result.snapshots.emplace_back(word + 1, word + 1 + *word);
  }
  std::ranges::sort(result.snapshots);
  result.snapshots.erase(std::ranges::unique(result.snapshots).begin(), result.snapshots.end());
  return result;
}

void ensure_snapshot_is_registered(const std::vector<TransactionId>& snapshot_ids) {
  get_slot(MyProcNumber).has_used_nodes = true;
  if (last_sent_snapshot_ids == snapshot_ids) return;
  last_sent_snapshot_ids = snapshot_ids;
  publish_held_snapshots();
}

void request_snapshot_registration(int process_number) {
  const volatile PGPROC* process = GetPGProcByNumber(process_number);
  const int pid = process->pid;
  if (pid != 0) kill(pid, kSnapshotRegistrationSignal);
}

void abandon_unlisted_snapshots(int process_number) {
  const volatile PGPROC* process = GetPGProcByNumber(process_number);
  get_slot(process_number).abandoned_transaction_id = process->vxid.lxid;
}

bool may_have_lost_snapshot() {
  return get_slot(MyProcNumber).abandoned_transaction_id == MyProc->vxid.lxid;
}

void initialize_snapshot_registry() {
  add_shared_memory(
      "mpp live snapshots", [] { return MaxBackends * get_slot_bytes(); },
      [](void* memory) { slots = static_cast<char*>(memory); });
  initialize_held_snapshots();
  install_plpgsql_plugin();
  pqsignal(kSnapshotRegistrationSignal, handle_registration_signal);
}

}  // namespace mpp
