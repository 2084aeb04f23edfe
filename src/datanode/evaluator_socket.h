#pragma once

// The connection between an engine thread and an evaluator process. The engine listens; an
// evaluator connects when it is ready, and serves one request at a time. The engine cancels a
// request by closing the connection.

#include <absl/functional/function_ref.h>
#include <chrono>

#include <optional>
#include <string>
#include <utility>
#include <variant>

#include "common/error.h"
#include "execution/expression_evaluator.h"

namespace mpp {

// A foreground evaluator returns within a time slice, or abandons the row that it cannot finish.
// A background evaluator finishes any row, at a low priority of the operating system.
enum class EvaluatorKind : uint8_t { kForeground, kBackground };

inline constexpr std::chrono::milliseconds kEvaluatorTimeSlice{4};

struct EvaluationRequest {
  std::string expression_text;
  // serialize(CallRequirements).
  std::string requirements;
  SessionSettings settings;
  // encode_batch() of the arguments.
  std::string arguments;
};

// The evaluator exits to discard its cached time zones. Another one must serve the request.
struct EvaluatorOutdated {};
// A background evaluator must serve the request.
struct RowTooSlow {};

// encode_batch() of the results for a prefix of the rows, or PostgreSQL's error.
using EvaluationReply = std::variant<std::string, ErrorInfo, EvaluatorOutdated, RowTooSlow>;

// A non-blocking Unix socket that carries length-prefixed frames.
class EvaluatorSocket {
 public:
  // Blocks until `descriptor` may be readable or writable. May throw to abandon the transfer.
  using WaitFunction = absl::FunctionRef<void(int descriptor, bool is_writing)>;

  static EvaluatorSocket open_listener(EvaluatorKind kind);
  // These two return nullopt if there is no peer.
  static std::optional<EvaluatorSocket> connect_to_engine(EvaluatorKind kind);
  [[nodiscard]] std::optional<EvaluatorSocket> accept_evaluator() const;

  EvaluatorSocket(EvaluatorSocket&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  ~EvaluatorSocket();

  // Async-signal-safe.
  [[nodiscard]] bool is_peer_closed() const;
  // Returns the processor time that the peer has used, or zero if it has exited.
  [[nodiscard]] std::chrono::nanoseconds get_peer_processor_time() const;
  // These two return false and nullopt if the peer has closed the connection.
  [[nodiscard]] bool send_frame(std::string payload, WaitFunction wait) const;
  [[nodiscard]] std::optional<std::string> receive_frame(WaitFunction wait) const;

 private:
  explicit EvaluatorSocket(int descriptor) : descriptor_(descriptor) {}
  static EvaluatorSocket create_socket();
  bool transfer_bytes(char* bytes, size_t byte_count, bool is_writing, WaitFunction wait) const;

  int descriptor_;
};

}  // namespace mpp
