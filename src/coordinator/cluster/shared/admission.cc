#include "coordinator/cluster/shared/admission.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <span>

#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/dispatcher_watchdog.h"
#include "coordinator/cluster/shared/query_history.h"
#include "coordinator/cluster/shared/read_routing.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "access/xact.h"
#include "storage/ipc.h"
#include "storage/latch.h"
#include "storage/lwlock.h"
#include "storage/proc.h"
#include "tcop/pquery.h"
#include "utils/guc.h"
#include "utils/timestamp.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

constexpr int64_t kMillisecond = 1000;
constexpr int64_t kSecond = 1000 * kMillisecond;

// A query with less than these estimates per data node needs no grant, because it finishes in less
// time than it would spend in the queue.
constexpr double kTrivialRowCount = 20'000;
constexpr size_t kTrivialMemoryBytes = size_t{1} << 20;
// Converts between estimated rows and measured processor time.
constexpr std::chrono::nanoseconds kTimePerRow{2};
// A query cannot fill memory faster than this.
constexpr size_t kMaxBytesPerNanosecond = 4;
// The bounds of a small and of a tiny query's measured time, divided among all executor threads.
constexpr std::chrono::milliseconds kMaxSmallTime{4};
constexpr std::chrono::milliseconds kMaxTinyTime{1};
// Row estimates can be far too high, as below a LIMIT. A query without a measurement is therefore
// expected to need at most this time per thread, so it starts in a short level of the JobQueue.
constexpr std::chrono::milliseconds kMaxUnmeasuredTime{8};
// The queue is ordered by deadline: the arrival, plus a delay that grows with the cost. A query is
// therefore overtaken only by those that arrive within kMaxDelay after it.
constexpr double kDelayPerRow = 0.05;
constexpr int64_t kMaxDelay = 10 * kSecond;
// A holder is a session with a grant. It stops counting against the limits once it has worked on
// the coordinator for this long without waiting for the nodes.
constexpr int64_t kLocalWorkTimeout = 100 * kMillisecond;
// A holder that waits for the nodes renews its activity every second, unless it is paused.
constexpr int64_t kNodeWaitTimeout = 3 * kSecond;
// A query may overtake a holder that has run for kOvertakingDelay and costs this many times more.
constexpr double kOvertakingCostRatio = 8;
constexpr int64_t kOvertakingDelay = 500 * kMillisecond;
// A holder counts as long-running once its Slot::used_time exceeds this, whatever its estimated
// cost.
constexpr int64_t kMaxShortUsedTime = 125 * kMillisecond;
// A query with more estimated rows than this per executor thread is not expected to be short.
constexpr double kMaxShortRowCount = 100e6;
// Bounds the queries that were expected to be short, in multiples of mpp.max_running_queries.
constexpr size_t kShortGrantFactor = 3;
constexpr int kLoadPriorityIncrease = 3;
// Per data node and transaction.
constexpr uint64_t kMinBulkChangeRowCount = 5'000;
// The merges, advances and folds for one changed row, in the units of AdmissionRequest::cost.
constexpr double kCostPerChangedRow = 3'000;

// Each kind of grant has its own capacity, so the holders of one kind cannot block another kind.
enum class GrantState : uint8_t {
  kNone,
  kQueued,
  // The query was admitted in the order of the queue.
  kGranted,
  // For a query that is expected to be short, while long holders or a lack of memory block the
  // queue.
  kGrantedAsShort,
  // The query was admitted ahead of its turn, because it is much cheaper than a running query or
  // has a higher priority.
  kGrantedToOvertake,
  // The holders of this and the following kinds do not count as short ones.
  kGrantedAsLoad,
  // For queries whose measured time is under kMaxTinyTime and kMaxSmallTime.
  kGrantedAsTiny,
  kGrantedAsSmall,
};

// One session's request. Only the atomic fields are accessed without Queue::lock.
struct Slot {
  std::atomic<GrantState> state;
  std::atomic<bool> is_waiting_for_nodes;
  std::atomic<TimestampTz> last_activity_time;
  AdmissionRequest request;
  // The estimates of `request` after the correction by its measured time. No view shows them, since
  // that time may depend on rows that the user cannot read.
  double cost;
  size_t memory_bytes;
  TimestampTz queued_at;
  TimestampTz admitted_at;
  TimestampTz deadline;
  // The holder's share of the cluster's time so far, in microseconds. Elapsed time is divided
  // equally among the holders that are active.
  int64_t used_time;
  int priority;
  Oid role_id;
  int role_max_query_count;
  size_t role_memory_bytes;
};

// Followed by one Slot per backend, and by the process numbers of the slots in use, by deadline.
struct Queue {
  LWLock lock;
  std::atomic<int> member_count;
  std::atomic<int> queued_count;
  // The holders have been charged for the time before this.
  TimestampTz charged_until;
};

Queue* queue;
Slot* slots;
int* members;

int max_running_query_count;
int query_priority;
int role_max_query_count;
int role_memory_limit_kb;
// Admission is per session, because an outer query cannot end before its nested ones.
int grant_count = 0;
// Tells apart the statements of one message. It is only compared, and may have been freed.
const PortalData* granted_portal;
// Of the session's last transaction that has changed rows on the data nodes.
uint64_t changed_row_count = 0;
TimestampTz change_time = 0;

std::span<int> get_members() { return {members, static_cast<size_t>(queue->member_count)}; }

size_t get_max_running_query_count() {
  if (max_running_query_count > 0) return max_running_query_count;
  // A query waits for its slowest node, so more nodes need more queries to keep the others busy.
  const size_t count =
      24 + 2 * get_read_routing().node_thread_count + std::min<size_t>(get_node_count(), 64);
  // Queries that wait for a disk use no processor, so more may run. Concurrent scans of the same
  // segment also share its read.
  return count + std::min<size_t>(get_read_routing().max_waiting_scan_count, 100);
}

bool is_measured_below(const AdmissionRequest& request, std::chrono::nanoseconds time_per_thread) {
  const auto thread_count =
      static_cast<int64_t>(get_node_count() * get_read_routing().node_thread_count);
  return request.measured_time && *request.measured_time < time_per_thread * thread_count;
}

// Returns whether a holder is using the nodes. A holder that waits for a lock must not count
// against the limits, because the lock's owner may be queued, and PostgreSQL's deadlock detector
// cannot see a wait for a grant. Neither may one that waits for its client, which can stall
// indefinitely.
bool is_active(int process_number, TimestampTz now) {
  const Slot& slot = slots[process_number];
  const int64_t inactive_time = now - slot.last_activity_time;
  if (slot.is_waiting_for_nodes) return inactive_time < kNodeWaitTimeout;
  const volatile PGPROC* process = GetPGProcByNumber(process_number);
  const uint32 wait_class = process->wait_event_info & 0xFF000000;
  return wait_class != PG_WAIT_CLIENT && wait_class != PG_WAIT_LOCK &&
         wait_class != PG_WAIT_TIMEOUT && inactive_time < kLocalWorkTimeout;
}

struct Usage {
  size_t query_count = 0;
  size_t memory_bytes = 0;

  void add_query(const Slot& slot) {
    ++query_count;
    memory_bytes += slot.memory_bytes;
  }
  // One query always fits, whatever its memory.
  [[nodiscard]] bool has_room(const Slot& candidate, size_t max_count, size_t max_bytes) const {
    return query_count == 0 ||
           (query_count < max_count && memory_bytes + candidate.memory_bytes <= max_bytes);
  }
};

// Decides which grant a queued query can get beside the active holders.
class GrantChooser {
 public:
  explicit GrantChooser(TimestampTz now) : now_(now) {}

  void add_holder(const Slot& holder) {
    usage_by_role_[holder.role_id].add_query(holder);
    usage_by_state_[holder.state].add_query(holder);
    if (holder.used_time <= kMaxShortUsedTime && holder.state < GrantState::kGrantedAsLoad) {
      ++short_holder_count_;
      if (holder.state == GrantState::kGrantedAsShort) short_grant_bytes_ += holder.memory_bytes;
    }
    if (now_ - holder.admitted_at > kOvertakingDelay) {
      max_overtaken_cost_ = std::max(max_overtaken_cost_, holder.cost);
      min_overtaken_priority_ = std::min(min_overtaken_priority_, holder.priority);
    }
  }

  // Called for the queued queries in order. Returns kQueued if `candidate` must wait.
  GrantState choose_grant(const Slot& candidate) {
    using enum GrantState;
    if (!fits_role_limits(candidate)) return kQueued;
    if (candidate.request.is_load && has_reserved_room(kGrantedAsLoad, candidate))
      return kGrantedAsLoad;
    if (is_measured_below(candidate.request, kMaxTinyTime) &&
        has_small_room(kGrantedAsTiny, candidate))
      return kGrantedAsTiny;
    if (candidate.request.is_small() && has_small_room(kGrantedAsSmall, candidate))
      return kGrantedAsSmall;
    // Once a query does not fit, no later one may take the capacity that it waits for.
    is_full_ = is_full_ ||
               !usage_by_state_[kGranted].has_room(candidate, max_count_, overcommitted_bytes_);
    if (!is_full_) return kGranted;
    if (may_run_as_short(candidate)) return kGrantedAsShort;
    const bool may_overtake = candidate.priority > min_overtaken_priority_ ||
                              kOvertakingCostRatio * candidate.cost < max_overtaken_cost_;
    return may_overtake && has_reserved_room(kGrantedToOvertake, candidate) ? kGrantedToOvertake
                                                                            : kQueued;
  }

 private:
  bool fits_role_limits(const Slot& candidate) {
    if (candidate.role_max_query_count == 0 && candidate.role_memory_bytes == 0) return true;
    return usage_by_role_[candidate.role_id].has_room(
        candidate, candidate.role_max_query_count > 0 ? candidate.role_max_query_count : SIZE_MAX,
        candidate.role_memory_bytes > 0 ? candidate.role_memory_bytes : SIZE_MAX);
  }

  bool has_reserved_room(GrantState state, const Slot& candidate) {
    return usage_by_state_[state].has_room(candidate, (max_count_ + 1) / 2, max_bytes_ / 4);
  }

  bool has_small_room(GrantState state, const Slot& candidate) {
    return usage_by_state_[state].has_room(candidate, max_count_, max_bytes_ / 8);
  }

  bool may_run_as_short(const Slot& candidate) {
    return short_holder_count_ < max_count_ && !candidate.request.is_load &&
           !candidate.request.follows_bulk_change && candidate.cost <= max_short_cost_ &&
           short_grant_bytes_ + candidate.memory_bytes <= max_bytes_ / 4 &&
           usage_by_state_[GrantState::kGrantedAsShort].has_room(
               candidate, kShortGrantFactor * max_count_, max_bytes_);
  }

  const TimestampTz now_;
  const size_t max_count_ = get_max_running_query_count();
  const size_t max_bytes_ = get_read_routing().node_memory_bytes;
  const size_t overcommitted_bytes_ =
      static_cast<size_t>(static_cast<double>(max_bytes_) * get_read_routing().memory_overcommit);
  const double max_short_cost_ =
      kMaxShortRowCount *
      static_cast<double>(get_node_count() * get_read_routing().node_thread_count);
  absl::flat_hash_map<Oid, Usage> usage_by_role_;
  absl::flat_hash_map<GrantState, Usage> usage_by_state_;
  // The number of holders that are not yet long-running, and the memory of those among them that
  // have kGrantedAsShort.
  size_t short_holder_count_ = 0;
  size_t short_grant_bytes_ = 0;
  double max_overtaken_cost_ = 0;
  int min_overtaken_priority_ = INT_MAX;
  bool is_full_ = false;
};

// Adds the time since the previous call to the used_time of the active holders, and returns them.
// Requires Queue::lock.
std::vector<Slot*> charge_holders(TimestampTz now) {
  std::vector<Slot*> holders;
  for (const int member : get_members()) {
    if (slots[member].state != GrantState::kQueued && is_active(member, now))
      holders.push_back(&slots[member]);
  }
  const int64_t elapsed_time = std::max<int64_t>(now - std::exchange(queue->charged_until, now), 0);
  for (Slot* holder : holders) holder->used_time += elapsed_time / std::ssize(holders);
  return holders;
}

// Gives a grant to each queued query that fits, and returns their process numbers. Requires
// Queue::lock.
std::vector<int> grant_requests() {
  const TimestampTz now = GetCurrentTimestamp();
  const std::vector<Slot*> holders = charge_holders(now);
  std::vector<int> admitted;
  if (queue->queued_count == 0) return admitted;
  GrantChooser chooser(now);
  for (const Slot* holder : holders) chooser.add_holder(*holder);
  for (const int member : get_members()) {
    Slot& slot = slots[member];
    if (slot.state != GrantState::kQueued) continue;
    const GrantState state = chooser.choose_grant(slot);
    if (state == GrantState::kQueued) continue;
    admitted.push_back(member);
    slot.last_activity_time = slot.admitted_at = now;
    slot.state = state;
    --queue->queued_count;
    chooser.add_holder(slot);
  }
  return admitted;
}

// Runs `change` with the lock, and then admits what fits.
void change_queue(absl::FunctionRef<void()> change) {
  std::vector<int> admitted;
  {
    LWLockAcquire(&queue->lock, LW_EXCLUSIVE);
    const absl::Cleanup release = [] { LWLockRelease(&queue->lock); };
    change();
    admitted = grant_requests();
  }
  for (const int member : admitted) {
    if (member != MyProcNumber) SetLatch(&GetPGProcByNumber(member)->procLatch);
  }
}

void leave_queue() noexcept {
  Slot& slot = slots[MyProcNumber];
  if (slot.state == GrantState::kNone) return;
  try {
    change_queue([&] {
      if (slot.state.exchange(GrantState::kNone) == GrantState::kQueued) --queue->queued_count;
      queue->member_count -= std::ranges::remove(get_members(), MyProcNumber).size();
    });
  } catch (const std::bad_alloc&) {
    // The error is ignored, because the dispatcher's periodic pass also admits the next query.
  }
}

void enter_queue(AdmissionRequest request) {
  Slot& slot = slots[MyProcNumber];
  const double cost = request.measured_time
                          ? static_cast<double>(*request.measured_time / kTimePerRow)
                          : request.cost;
  const double row_count = cost / get_node_count();
  const TimestampTz now = GetCurrentTimestamp();
  bool is_first_queued = false;
  change_queue([&] {
    // Operators spill, so a large estimate need not keep all other queries waiting.
    request.memory_bytes = std::min(request.memory_bytes, get_read_routing().node_memory_bytes / 2);
    slot.request = request;
    slot.cost = cost;
    slot.memory_bytes = request.memory_bytes;
    if (request.measured_time) {
      const size_t nanoseconds = request.estimate_node_time(get_node_count()).count();
      slot.memory_bytes = std::min(slot.memory_bytes, nanoseconds * kMaxBytesPerNanosecond);
    }
    slot.queued_at = now;
    slot.admitted_at = slot.used_time = 0;
    slot.deadline = now +
                    static_cast<int64_t>(std::min<double>(kMaxDelay, row_count * kDelayPerRow)) -
                    query_priority * kMaxDelay;
    slot.priority = query_priority;
    slot.role_id = GetSessionUserId();
    slot.role_max_query_count = role_max_query_count;
    slot.role_memory_bytes = static_cast<size_t>(role_memory_limit_kb) << 10;
    slot.is_waiting_for_nodes = false;
    slot.state = GrantState::kQueued;
    is_first_queued = ++queue->queued_count == 1;
    int* end = members + queue->member_count++;
    *end = MyProcNumber;
    std::rotate(std::ranges::upper_bound(members, end, slot.deadline, {},
                                         [](int member) { return slots[member].deadline; }),
                end, end + 1);
  });
  if (is_first_queued && slot.state == GrantState::kQueued) wake_dispatcher();
}

void wait_for_grant() {
  static const uint32 wait_event = call_postgres([] {
    // A FATAL error runs no destructors.
    before_shmem_exit([](int, Datum) { leave_queue(); }, 0);
    return WaitEventExtensionNew("MppAdmission");
  });
  constexpr int kWaitMilliseconds = 1000;
  while (slots[MyProcNumber].state == GrantState::kQueued) {
    const int events = call_postgres([] {
      const int result = WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH,
                                   kWaitMilliseconds, wait_event);
      ResetLatch(MyLatch);
      CHECK_FOR_INTERRUPTS();
      return result;
    });
    if (events & WL_TIMEOUT) check_dispatcher_heartbeat(kWaitMilliseconds);
  }
}

}  // namespace

bool AdmissionRequest::is_small() const { return is_measured_below(*this, kMaxSmallTime); }

std::chrono::nanoseconds AdmissionRequest::estimate_node_time(size_t node_count) const {
  using Duration = std::chrono::duration<double, std::nano>;
  if (measured_time) return *measured_time / static_cast<int64_t>(node_count);
  return std::chrono::duration_cast<std::chrono::nanoseconds>(
      std::min<Duration>(kMaxUnmeasuredTime * get_read_routing().node_thread_count.load(),
                         kTimePerRow * cost / static_cast<double>(node_count)));
}

AdmissionGrant::AdmissionGrant(AdmissionRequest request)
    : node_priority_(query_priority + (request.is_load ? kLoadPriorityIncrease : 0)) {
  const QueueTimer queue_timer;
  const bool is_trivial = request.cost < kTrivialRowCount * get_node_count() &&
                          request.memory_bytes <= kTrivialMemoryBytes;
  // A grant of an earlier statement belongs to an idle cursor, and has not counted since. A queued
  // session holds no capacity, so giving it up cannot cause a deadlock.
  if (!is_trivial && (slots[MyProcNumber].queued_at < GetCurrentStatementStartTimestamp() ||
                      granted_portal != ActivePortal)) {
    leave_queue();
    granted_portal = ActivePortal;
  }
  if (!is_trivial && slots[MyProcNumber].state == GrantState::kNone) {
    absl::Cleanup leave = leave_queue;
    enter_queue(request);
    wait_for_grant();
    std::move(leave).Cancel();
  }
  ++grant_count;
}

AdmissionGrant::~AdmissionGrant() {
  if (--grant_count == 0) leave_queue();
}

void note_changed_rows(uint64_t row_count) {
  changed_row_count += row_count;
  change_time = GetCurrentTimestamp();
}

void await_bulk_change_turn() {
  const TimestampTz start_time = GetCurrentTransactionStartTimestamp();
  // A wait would prolong the row locks of that change.
  if (change_time >= start_time) return;
  const uint64_t row_count = std::exchange(changed_row_count, 0);
  if (row_count < kMinBulkChangeRowCount * get_node_count() || !has_queued_queries() ||
      start_time > change_time + kMaxDelay)
    return;
  // The statement's scans may have a grant. A queued session holds no capacity.
  leave_queue();
  const AdmissionGrant grant(
      {.cost = kCostPerChangedRow * static_cast<double>(row_count), .follows_bulk_change = true});
  // The change itself requests its memory.
  leave_queue();
}

NodeWaitScope::NodeWaitScope() {
  Slot& slot = slots[MyProcNumber];
  if (slot.state == GrantState::kNone) return;
  slot.last_activity_time = GetCurrentTimestamp();
  slot.is_waiting_for_nodes = true;
}

NodeWaitScope::~NodeWaitScope() {
  Slot& slot = slots[MyProcNumber];
  if (slot.state == GrantState::kNone) return;
  slot.last_activity_time = GetCurrentTimestamp();
  slot.is_waiting_for_nodes = false;
}

std::vector<AdmissionEntry> list_admission_entries() {
  std::vector<AdmissionEntry> entries;
  change_queue([&] {
    const TimestampTz now = GetCurrentTimestamp();
    for (const int member : get_members()) {
      const Slot& slot = slots[member];
      const char* state = is_active(member, now) ? "running" : "suspended";
      entries.push_back({GetPGProcByNumber(member)->pid,
                         slot.state == GrantState::kQueued ? "queued" : state, slot.request,
                         slot.priority, slot.queued_at, slot.admitted_at});
    }
  });
  return entries;
}

uint32_t estimate_running_query_count() {
  return std::clamp<int>(queue->member_count - queue->queued_count, 0,
                         get_max_running_query_count());
}

bool has_queued_queries() { return queue->queued_count > 0; }

bool admit_queued_queries() {
  if (queue->queued_count > 0) change_queue([] {});
  return queue->queued_count > 0;
}

void initialize_admission() {
  DefineCustomIntVariable("mpp.max_running_queries", "Queries that may use the data nodes at once.",
                          "0 derives it from the data nodes' count and mpp.executor_threads.",
                          &max_running_query_count, 0, 0, INT_MAX, PGC_SIGHUP, 0, nullptr, nullptr,
                          nullptr);
  DefineCustomIntVariable(
      "mpp.priority", "Queries of higher priority are admitted first.",
      "Each level is worth 10 seconds of waiting, and doubles the share of processor time.",
      &query_priority, 0, -100, 100, PGC_SUSET, 0, nullptr, nullptr, nullptr);
  DefineCustomIntVariable("mpp.role_max_running_queries",
                          "Queries of the session's login role that may run at once.",
                          "0 means no limit.", &role_max_query_count, 0, 0, INT_MAX, PGC_SUSET, 0,
                          nullptr, nullptr, nullptr);
  DefineCustomIntVariable("mpp.role_memory_limit",
                          "Estimated memory per data node for the running queries of the session's "
                          "login role.",
                          "0 means no limit.", &role_memory_limit_kb, 0, 0, INT_MAX, PGC_SUSET,
                          GUC_UNIT_KB, nullptr, nullptr, nullptr);
  add_shared_memory(
      "mpp admission",
      [] { return MAXALIGN(sizeof(Queue)) + MaxBackends * (sizeof(Slot) + sizeof(int)); },
      [](void* memory) {
        queue = static_cast<Queue*>(memory);
        slots = reinterpret_cast<Slot*>(static_cast<char*>(memory) + MAXALIGN(sizeof(Queue)));
        members = reinterpret_cast<int*>(slots + MaxBackends);
        const int tranche_id = LWLockNewTrancheId();
        LWLockRegisterTranche(tranche_id, "MppAdmissionQueue");
        LWLockInitialize(&queue->lock, tranche_id);
      });
}

}  // namespace mpp
