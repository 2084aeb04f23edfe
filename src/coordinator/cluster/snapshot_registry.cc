#include "coordinator/cluster/snapshot_registry.h"

#include <algorithm>
#include <atomic>
#include <csignal>

#include "coordinator/cluster/gxid.h"
#include "coordinator/cluster/shared_state.h"
#include "host/error_boundary.h"

extern "C" {
#include "access/parallel.h"
#include "access/xact.h"
#include "executor/executor.h"
#include "libpq/auth.h"
#include "replication/walsender.h"
#include "storage/proc.h"
#include "storage/procnumber.h"
#include "tcop/utility.h"
#include "utils/snapmgr.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

// A sequence lock: the session never waits, and a paused session cannot block the reader. It is
// followed by the words, in which each snapshot is its id count and its ids.
struct Slot {
  // Odd during a change.
  std::atomic<uint64_t> version;
  std::atomic<bool> has_registered;
  std::atomic<bool> is_truncated;
  std::atomic<uint32_t> word_count;
};

struct Registration {
  uint64_t id = 0;
  // It ends at the latest when this subtransaction is rolled back.
  SubTransactionId subtransaction_id = InvalidSubTransactionId;
  std::vector<TransactionId> snapshot_ids;
};

// The host ignores this signal in a session's backend.
constexpr int kRegistrationSignal = SIGUSR2;

char* slots;
ClientAuthentication_hook_type previous_client_authentication;
ExecutorStart_hook_type previous_executor_start;
ProcessUtility_hook_type previous_process_utility;

std::vector<Registration> registrations;
uint64_t next_registration_id = 1;
uint64_t unhooked_registration_id = 0;
uint64_t blocked_registration_id = 0;
bool has_registered_in_transaction = false;

// Room for a few snapshots during which every backend had a transaction id, or for many small ones.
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

void write_slot() {
  constexpr auto kOrder = std::memory_order_release;
  Slot& slot = get_slot(MyProcNumber);
  std::atomic<uint32_t>* words = get_words(slot);
  const uint64_t version = slot.version.load(std::memory_order_relaxed);
  slot.version.store(version + 1, kOrder);
  uint32_t word_count = 0;
  bool is_truncated = false;
  const std::vector<TransactionId>* previous_ids = nullptr;
  for (const Registration& registration : registrations) {
    const std::vector<TransactionId>& ids = registration.snapshot_ids;
    if (previous_ids != nullptr && *previous_ids == ids) continue;
    previous_ids = &ids;
    is_truncated = word_count + 1 + ids.size() > get_word_capacity();
    if (is_truncated) break;
    words[word_count++].store(ids.size(), kOrder);
    for (const TransactionId id : ids) words[word_count++].store(id, kOrder);
  }
  slot.word_count.store(word_count, kOrder);
  slot.is_truncated.store(is_truncated, kOrder);
  slot.has_registered.store(has_registered_in_transaction, kOrder);
  slot.version.store(version + 2, kOrder);
}

// The transaction snapshot is the first registration of a REPEATABLE READ transaction.
void register_transaction_snapshot() {
  if (has_registered_in_transaction || !FirstSnapshotSet || !IsolationUsesXactSnapshot()) return;
  Snapshot snapshot = call_host([] { return GetTransactionSnapshot(); });
  registrations.push_back(
      {.id = next_registration_id++, .snapshot_ids = list_snapshot_ids(snapshot)});
  has_registered_in_transaction = true;
  write_slot();
}

uint64_t add_registration(std::vector<TransactionId> snapshot_ids) {
  register_transaction_snapshot();
  registrations.push_back(
      {next_registration_id++, GetCurrentSubTransactionId(), std::move(snapshot_ids)});
  has_registered_in_transaction = true;
  write_slot();
  return registrations.back().id;
}

// Returns 0 for a snapshot that needs no registration.
uint64_t register_snapshot(Snapshot snapshot) {
  if (snapshot == nullptr || snapshot->snapshot_type != SNAPSHOT_MVCC || IsParallelWorker())
    return 0;
  return call_cpp([&] { return add_registration(list_snapshot_ids(snapshot)); });
}

void remove_registration(uint64_t id) {
  // An exported snapshot may be imported until the transaction ends. The host does not say which
  // one was exported, so from then on all are kept.
  if (XactHasExportedSnapshots()) return;
  if (std::erase_if(registrations, [&](const auto& entry) { return entry.id == id; }) > 0) {
    write_slot();
  }
}

// Keeps the snapshot until the next call with the same `registration_id`.
void replace_registration(uint64_t& registration_id,
                          const std::vector<TransactionId>& snapshot_ids) {
  remove_registration(std::exchange(registration_id, add_registration(snapshot_ids)));
}

bool is_blocking_wait(uint32 wait_event) {
  return get_wait_class(wait_event) == PG_WAIT_LOCK || wait_event == WAIT_EVENT_PG_SLEEP ||
         wait_event == WAIT_EVENT_CLIENT_READ;
}

// The host has no hook between taking a snapshot and waiting for a lock, a timer or the client.
// It reports those wait events only around WaitEventSetWait()'s system call, so the handler
// interrupts neither the allocator, nor the snapshot manager, nor the code of this file.
void handle_registration_signal(SIGNAL_ARGS) {
  if (MyProc == nullptr || !is_blocking_wait(MyProc->wait_event_info) || !IsTransactionState()) {
    return;
  }
  try {
    register_transaction_snapshot();
    if (ActiveSnapshotSet() && GetActiveSnapshot()->snapshot_type == SNAPSHOT_MVCC) {
      replace_registration(blocked_registration_id, list_snapshot_ids(GetActiveSnapshot()));
    }
    write_slot();
  } catch (const std::bad_alloc&) {
    // The version is unchanged, so the session still holds the floor.
    return;
  }
}

void authenticate_client(Port* port, int status) {
  if (previous_client_authentication != nullptr) previous_client_authentication(port, status);
  if (!am_walsender) pqsignal(kRegistrationSignal, handle_registration_signal);
}

void start_executor(QueryDesc* query, int flags) {
  const uint64_t id = register_snapshot(query->snapshot);
  (previous_executor_start != nullptr ? previous_executor_start : standard_ExecutorStart)(query,
                                                                                          flags);
  if (id == 0) return;
  MemoryContext context = query->estate->es_query_cxt;
  auto* callback = static_cast<MemoryContextCallback*>(
      MemoryContextAlloc(context, sizeof(MemoryContextCallback)));
  callback->func = [](void* argument) {
    remove_registration(reinterpret_cast<uintptr_t>(argument));
  };
  callback->arg = reinterpret_cast<void*>(static_cast<uintptr_t>(id));
  MemoryContextRegisterResetCallback(context, callback);
}

void process_utility(PlannedStmt* statement, const char* text, bool is_read_only_tree,
                     ProcessUtilityContext context, ParamListInfo parameters,
                     QueryEnvironment* environment, DestReceiver* destination,
                     QueryCompletion* completion) {
  const uint64_t id = register_snapshot(ActiveSnapshotSet() ? GetActiveSnapshot() : nullptr);
  (previous_process_utility != nullptr ? previous_process_utility : standard_ProcessUtility)(
      statement, text, is_read_only_tree, context, parameters, environment, destination,
      completion);
  remove_registration(id);
  // For SET TRANSACTION SNAPSHOT.
  if (IsTransactionState() && !IsParallelWorker()) call_cpp(register_transaction_snapshot);
}

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  if (event != XACT_EVENT_COMMIT && event != XACT_EVENT_ABORT && event != XACT_EVENT_PREPARE)
    return;
  registrations.clear();
  has_registered_in_transaction = false;
  if (MyProcNumber >= 0 && MyProcNumber < MaxBackends) write_slot();
}

void handle_subtransaction_event(SubXactEvent event, SubTransactionId subtransaction_id,
                                 SubTransactionId /*parent_id*/, void* /*argument*/) {
  if (event != SUBXACT_EVENT_ABORT_SUB) return;
  if (std::erase_if(registrations, [&](const Registration& registration) {
        return registration.subtransaction_id >= subtransaction_id;
      }) > 0) {
    write_slot();
  }
}

}  // namespace

std::optional<SessionSnapshots> read_session_snapshots(int process_number) {
  Slot& slot = get_slot(process_number);
  SessionSnapshots result{slot.version, slot.has_registered, slot.is_truncated};
  const std::vector<uint32_t> words(get_words(slot), get_words(slot) + slot.word_count);
  if (result.version % 2 != 0 || result.version != slot.version) return std::nullopt;
  for (auto word = words.begin(); word != words.end(); word += 1 + *word) {
    result.snapshots.emplace_back(word + 1, word + 1 + *word);
  }
  return result;
}

void ensure_snapshot_is_registered(const std::vector<TransactionId>& snapshot_ids) {
  if (std::ranges::find(registrations, snapshot_ids, &Registration::snapshot_ids) !=
      registrations.end()) {
    return;
  }
  replace_registration(unhooked_registration_id, snapshot_ids);
}

void request_snapshot_registration(int process_number) {
  const volatile PGPROC* process = GetPGProcByNumber(process_number);
  const int pid = process->pid;
  if (pid != 0 && process->isRegularBackend && is_blocking_wait(process->wait_event_info)) {
    kill(pid, kRegistrationSignal);
  }
}

void initialize_snapshot_registry() {
  add_shared_memory(
      "mpp live snapshots", [] { return MaxBackends * get_slot_bytes(); },
      [](void* memory) { slots = static_cast<char*>(memory); });
  previous_client_authentication = std::exchange(ClientAuthentication_hook, authenticate_client);
  previous_executor_start = std::exchange(ExecutorStart_hook, start_executor);
  previous_process_utility = std::exchange(ProcessUtility_hook, process_utility);
  RegisterXactCallback(handle_transaction_event, nullptr);
  RegisterSubXactCallback(handle_subtransaction_event, nullptr);
}

}  // namespace mpp
