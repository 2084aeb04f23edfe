// A background worker that runs host expressions for the engine's threads.

#include <absl/cleanup/cleanup.h>

#include <atomic>

#include "common/batch_codec.h"
#include "common/fault_point.h"
#include "common/serialization.h"
#include "datanode/evaluator_socket.h"
#include "datanode/worker.h"
#include "host/error_boundary.h"
#include "host/host_expression.h"

extern "C" {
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

constexpr int kCancelCheckIntervalMs = 20;

// Set while a request is being evaluated.
std::atomic<const EvaluatorSocket*> active_connection;

// Runs in a signal handler. Unlike a signal from the engine, it cannot hit a later request.
void cancel_if_disconnected() {
  const EvaluatorSocket* connection = active_connection;
  if (connection == nullptr || !connection->is_peer_closed()) return;
  QueryCancelPending = true;
  InterruptPending = true;
}

class RequestHandler {
 public:
  void serve_connection(const EvaluatorSocket& connection) {
    const auto wait = [](int descriptor, bool is_writing) {
      wait_for_event(1h, descriptor, is_writing ? WL_SOCKET_WRITEABLE : WL_SOCKET_READABLE);
    };
    while (const std::optional<std::string> frame = connection.receive_frame(wait)) {
      if (!connection.send_frame(serialize(handle_request(*frame, connection)), wait)) break;
    }
  }

 private:
  EvaluationReply handle_request(std::string_view frame, const EvaluatorSocket& connection) {
    active_connection = &connection;
    enable_timeout_every(timeout_id_, GetCurrentTimestamp() + kCancelCheckIntervalMs * 1000,
                         kCancelCheckIntervalMs);
    const absl::Cleanup stop_cancel_checks = [this] {
      active_connection = nullptr;
      disable_timeout(timeout_id_, false);
      QueryCancelPending = false;
    };
    try {
      hit_fault_point("evaluator_request");
      const auto request = deserialize<EvaluationRequest>(frame);
      apply_settings(request.settings);
      return evaluate_request(request);
    } catch (...) {
      return describe_current_exception();
    }
  }

  void apply_settings(const SessionSettings& settings) {
    if (settings == applied_settings_) return;
    run_in_transaction([&] {
      call_host([&] {
        for (const auto& [name, value] : applied_settings_) {
          SetConfigOption(name.c_str(), nullptr, PGC_USERSET, PGC_S_SESSION);
        }
        for (const auto& [name, value] : settings) {
          SetConfigOption(name.c_str(), value.c_str(), PGC_USERSET, PGC_S_SESSION);
        }
      });
    });
    applied_settings_ = settings;
  }

  static std::string evaluate_request(const EvaluationRequest& request) {
    const Expression call{.kind = ExpressionKind::kHostCall, .text = request.expression_text};
    const Batch arguments = decode_batch(request.arguments);
    std::string result;
    run_in_transaction([&] {
      // Built-in functions that are written in SQL need an active snapshot.
      call_host([] { PushActiveSnapshot(GetTransactionSnapshot()); });
      Vector column = make_local_host_evaluator()->evaluate(call, arguments, {});
      encode_batch({{std::move(column)}, arguments.row_count}, result);
      call_host(PopActiveSnapshot);
    });
    return result;
  }

  const TimeoutId timeout_id_ = RegisterTimeout(USER_TIMEOUT, cancel_if_disconnected);
  SessionSettings applied_settings_;
};

[[noreturn]] void run_evaluator() {
  RequestHandler handler;
  for (auto retry_delay = 5ms;; retry_delay = std::min(retry_delay * 2, 200ms)) {
    if (const std::optional<EvaluatorSocket> connection = EvaluatorSocket::connect_to_engine()) {
      handler.serve_connection(*connection);
      retry_delay = 1ms;
    }
    wait_for_event(retry_delay);
  }
}

}  // namespace
}  // namespace mpp

extern "C" PGDLLEXPORT void mpp_run_evaluator_worker(Datum /*argument*/) {
  pqsignal(SIGTERM, die);
  mpp::connect_worker();
  mpp::call_cpp(mpp::run_evaluator);
}
