// A background worker that runs PostgreSQL expressions for the engine's threads.

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <fstream>

#include "common/batch_codec.h"
#include "common/batch_limiter.h"
#include "common/fault_point.h"
#include "common/serialization.h"
#include "common/string_arena.h"
#include "common/thread.h"
#include "datanode/evaluator_socket.h"
#include "datanode/worker.h"
#include "postgres/call_requirements.h"
#include "postgres/error_boundary.h"
#include "postgres/postgres_expression.h"
#include "postgres/settings.h"
#include "postgres/time_zone_data.h"

extern "C" {
#include "access/parallel.h"
#include "access/xact.h"
#include "catalog/pg_authid.h"
#include "storage/ipc.h"
#include "storage/latch.h"
#include "tcop/tcopprot.h"
#include "utils/guc.h"
#include "utils/snapmgr.h"
#include "utils/timeout.h"
#include "utils/timestamp.h"
}

namespace mpp {
namespace {

using namespace std::chrono_literals;

// The processor time after which a foreground evaluator abandons a request.
constexpr std::chrono::nanoseconds kMaxForegroundTime = 50ms;

// The state of the current request, which the timer's signal handler shares.
struct ActiveRequest {
  // Null between requests.
  std::atomic<const EvaluatorSocket*> connection;
  std::atomic<std::chrono::nanoseconds> max_processor_time;
  std::atomic<bool> is_time_slice_over;
  std::atomic<bool> is_too_slow;
} active_request;

// Runs in the handler of the timer signal. The timer is disabled between requests, so it cannot
// cancel a later request, as a delayed signal from the engine could.
void handle_timer() {
  const EvaluatorSocket* connection = active_request.connection;
  if (connection == nullptr) return;
  active_request.is_time_slice_over = true;
  active_request.is_too_slow = get_processor_time() > active_request.max_processor_time.load();
  if (!active_request.is_too_slow && !connection->is_peer_closed()) return;
  QueryCancelPending = true;
  InterruptPending = true;
}

// Applies to the following transactions. PostgreSQL asserts that the caller of its only setter is a
// parallel worker.
void set_transaction_start_time(TimestampTz start_time) {
  const int worker_number = std::exchange(ParallelWorkerNumber, 0);
  SetParallelStartTimestamps(start_time, start_time);
  ParallelWorkerNumber = worker_number;
}

class RequestHandler {
 public:
  explicit RequestHandler(EvaluatorKind kind) : kind_(kind) {}

  void serve_connection(const EvaluatorSocket& connection) {
    const auto wait = [](int descriptor, bool is_writing) {
      wait_for_event(1h, descriptor, is_writing ? WL_SOCKET_WRITEABLE : WL_SOCKET_READABLE);
    };
    while (const std::optional<std::string> frame = connection.receive_frame(wait)) {
      std::string reply = serialize(handle_request(*frame, connection));
      const bool is_sent = connection.send_frame(std::move(reply), wait);
      // The postmaster does not restart a worker that exits with 0.
      if (is_outdated_) proc_exit(1);
      if (!is_sent) break;
    }
  }

 private:
  EvaluationReply handle_request(std::string_view frame, const EvaluatorSocket& connection) {
    active_request.max_processor_time = kind_ == EvaluatorKind::kForeground
                                            ? get_processor_time() + kMaxForegroundTime
                                            : std::chrono::nanoseconds::max();
    active_request.is_time_slice_over = active_request.is_too_slow = false;
    active_request.connection = &connection;
    constexpr int kIntervalMs = kEvaluatorTimeSlice.count();
    enable_timeout_every(
        timeout_id_, TimestampTzPlusMilliseconds(GetCurrentTimestamp(), kIntervalMs), kIntervalMs);
    const absl::Cleanup stop_timer = [this] {
      active_request.connection = nullptr;
      disable_timeout(timeout_id_, false);
      QueryCancelPending = false;
    };
    try {
      hit_fault_point("evaluator_request");
      const auto request = deserialize<EvaluationRequest>(frame);
      apply_settings(request.settings);
      const auto requirements = deserialize<CallRequirements>(request.requirements);
      check_time_zones(requirements);
      if (is_outdated_) return EvaluatorOutdated();
      if (requirements.transaction_start_time)
        set_transaction_start_time(*requirements.transaction_start_time);
      return evaluate_request(request, requirements.routines);
    } catch (...) {
      if (active_request.is_too_slow) return RowTooSlow();
      return describe_current_exception();
    }
  }

  void apply_settings(const SessionSettings& settings) {
    if (settings == applied_settings_) return;
    run_in_transaction([&] {
      call_postgres([&] {
        for (const auto& [name, value] : applied_settings_) {
          SetConfigOption(name.c_str(), nullptr, PGC_SUSET, PGC_S_SESSION);
        }
        for (const auto& [name, value] : settings) {
          SetConfigOption(name.c_str(), value.c_str(), PGC_SUSET, PGC_S_SESSION);
        }
      });
    });
    applied_settings_ = settings;
  }

  // Sets is_outdated_ if a new process may have the session's rules, and throws if it would not.
  void check_time_zones(const CallRequirements& requirements) {
    const auto& [zone_hash, files_hash, routines, start_time] = requirements;
    if ((!zone_hash || zone_hash == hash_session_time_zone()) &&
        (!files_hash ||
         (files_hash == initial_files_hash_ && files_hash == hash_time_zone_files()))) {
      return;
    }
    is_outdated_ = hash_time_zone_files(true) != initial_files_hash_;
    if (is_outdated_) return;
    throw Error(sqlstate::kObjectNotInPrerequisiteState,
                "the time zone data of a data node differ from those of the session", {},
                "Install the same time zone files on all machines, and reconnect. If the rules of "
                "the default time zone have changed, also restart the cluster.");
  }

  static std::string evaluate_request(const EvaluationRequest& request,
                                      std::span<const Routine> routines) {
    const Batch arguments = decode_batch(request.arguments);
    std::string result;
    run_in_transaction([&] {
      // Built-in functions that are written in SQL need an active snapshot.
      call_postgres([] { PushActiveSnapshot(GetTransactionSnapshot()); });
      // This predefined role has no privilege on any object. An abort restores the worker's own.
      SetUserIdAndSecContext(ROLE_PG_USE_RESERVED_CONNECTIONS, SECURITY_RESTRICTED_OPERATION);
      const size_t max_value_bytes = get_max_value_bytes(get_memory_limit_bytes());
      try {
        const StringAllocationLimit limit(max_value_bytes + 2 * kMaxBatchStringBytes);
        const std::atomic<bool>& should_stop = active_request.is_time_slice_over;
        const Vector column =
            routines.empty()
                ? evaluate_postgres_prefix(request.expression_text, arguments, should_stop)
                : evaluate_routine_prefix(routines, arguments, should_stop);
        encode_batch({{column}, column.row_count}, result);
      } catch (const StringAllocationError&) {
        throw_value_too_large("the value of an expression", max_value_bytes);
      }
      SetUserIdAndSecContext(GetOuterUserId(), 0);
      call_postgres(PopActiveSnapshot);
    });
    return result;
  }

  const EvaluatorKind kind_;
  const TimeoutId timeout_id_ = RegisterTimeout(USER_TIMEOUT, handle_timer);
  SessionSettings applied_settings_;
  const uint64_t initial_files_hash_ = hash_time_zone_files(true);
  bool is_outdated_ = false;
};

[[noreturn]] void run_evaluator(EvaluatorKind kind) {
  if (kind == EvaluatorKind::kBackground) {
    lower_thread_priority();
    // Each worker has its own session. If Linux groups processes by session, it compares the nice
    // values of the groups instead.
    std::ofstream("/proc/self/autogroup") << kBackgroundNiceValue;
  }
  RequestHandler handler(kind);
  for (auto retry_delay = 5ms;; retry_delay = std::min(retry_delay * 2, 200ms)) {
    if (const std::optional<EvaluatorSocket> connection =
            EvaluatorSocket::connect_to_engine(kind)) {
      handler.serve_connection(*connection);
      retry_delay = 1ms;
    }
    wait_for_event(retry_delay);
  }
}

void start_evaluator(EvaluatorKind kind) {
  pqsignal(SIGTERM, die);
  connect_worker();
  call_cpp([=] { run_evaluator(kind); });
}

}  // namespace
}  // namespace mpp

extern "C" PGDLLEXPORT void mpp_run_evaluator_worker(Datum /*argument*/) {
  mpp::start_evaluator(mpp::EvaluatorKind::kForeground);
}

extern "C" PGDLLEXPORT void mpp_run_background_evaluator_worker(Datum /*argument*/) {
  mpp::start_evaluator(mpp::EvaluatorKind::kBackground);
}
