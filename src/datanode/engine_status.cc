#include "datanode/engine_status.h"

#include <algorithm>
#include <atomic>

#include "datanode/datanode.h"
#include "datanode/worker.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "storage/ipc.h"
#include "storage/latch.h"
#include "storage/lwlock.h"
#include "storage/shmem.h"
}

namespace mpp {
namespace {

constexpr char kSharedMemoryName[] = "pg_mpp engine status";
constexpr size_t kMaxTransactionCount = 1 << 16;
constexpr std::chrono::seconds kAnswerTimeout{10};

struct EngineStatus {
  // May be the latch of an engine that has exited; setting that one is harmless.
  std::atomic<Latch*> engine_latch = nullptr;
  std::atomic<uint64_t> request_count = 0;
  // The fields below were written after this many requests had been made.
  std::atomic<uint64_t> answered_count = 0;
  // Protects the fields below.
  LWLock* lock = nullptr;
  size_t transaction_count = 0;
};

EngineStatus* status;
UndecidedTransaction* transactions;
shmem_request_hook_type previous_request_hook;
shmem_startup_hook_type previous_startup_hook;

constexpr size_t kSharedMemorySize =
    sizeof(EngineStatus) + kMaxTransactionCount * sizeof(UndecidedTransaction);

void request_shared_memory() {
  if (previous_request_hook != nullptr) previous_request_hook();
  RequestAddinShmemSpace(kSharedMemorySize);
  RequestNamedLWLockTranche(kSharedMemoryName, 1);
}

void initialize_shared_memory() {
  if (previous_startup_hook != nullptr) previous_startup_hook();
  bool is_found = false;
  status = new (ShmemInitStruct(kSharedMemoryName, kSharedMemorySize, &is_found))
      EngineStatus{.lock = &GetNamedLWLockTranche(kSharedMemoryName)->lock};
  transactions = reinterpret_cast<UndecidedTransaction*>(status + 1);
}

}  // namespace

void request_engine_status_memory() {
  previous_request_hook = std::exchange(shmem_request_hook, request_shared_memory);
  previous_startup_hook = std::exchange(shmem_startup_hook, initialize_shared_memory);
}

void answer_status_requests(const Engine& engine) {
  status->engine_latch = MyLatch;
  const uint64_t request_count = status->request_count;
  if (request_count == status->answered_count) return;
  const std::vector<UndecidedTransaction> undecided = engine.get_undecided_transactions();
  call_postgres([&] {
    LWLockAcquire(status->lock, LW_EXCLUSIVE);
    status->transaction_count = undecided.size();
    std::copy_n(undecided.begin(), std::min(undecided.size(), kMaxTransactionCount), transactions);
    LWLockRelease(status->lock);
  });
  status->answered_count = request_count;
}

std::vector<UndecidedTransaction> get_local_undecided_transactions() {
  const uint64_t request_number = ++status->request_count;
  const auto deadline = std::chrono::steady_clock::now() + kAnswerTimeout;
  while (status->answered_count < request_number) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw_error(sqlstate::kObjectNotInPrerequisiteState,
                  "the engine of this data node did not answer within {} s",
                  kAnswerTimeout.count());
    }
    if (Latch* latch = status->engine_latch) SetLatch(latch);
    wait_for_event(std::chrono::milliseconds(2));
  }
  std::vector<UndecidedTransaction> result(kMaxTransactionCount);
  const size_t transaction_count = call_postgres([&] {
    LWLockAcquire(status->lock, LW_SHARED);
    const size_t count = status->transaction_count;
    std::copy_n(transactions, std::min(count, kMaxTransactionCount), result.begin());
    LWLockRelease(status->lock);
    return count;
  });
  if (transaction_count > kMaxTransactionCount) {
    throw_error(sqlstate::kProgramLimitExceeded,
                "the data node has {} undecided transactions, but at most {} can be listed",
                transaction_count, kMaxTransactionCount);
  }
  result.resize(transaction_count);
  return result;
}

}  // namespace mpp
