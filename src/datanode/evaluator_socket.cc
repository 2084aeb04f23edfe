#include "datanode/evaluator_socket.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <system_error>

#include "datanode/worker.h"

namespace mpp {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

// Only the server's user can enter the data directory, so peers need no authentication.
sockaddr_un get_engine_address(EvaluatorKind kind) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path, "{}/evaluators{}", kTemporaryDirectory, static_cast<int>(kind));
  return address;
}

[[noreturn]] void throw_socket_error(std::string_view action) {
  throw_error(sqlstate::kIoError, "could not {} the evaluator socket: {}", action,
              std::generic_category().message(errno));
}

}  // namespace

EvaluatorSocket EvaluatorSocket::create_socket() {
  const int descriptor = socket(AF_UNIX, SOCK_STREAM | kSocketFlags, 0);
  if (descriptor < 0) throw_socket_error("create");
  return EvaluatorSocket(descriptor);
}

EvaluatorSocket EvaluatorSocket::open_listener(EvaluatorKind kind) {
  EvaluatorSocket listener = create_socket();
  sockaddr_un address = get_engine_address(kind);
  if (bind(listener.descriptor_, reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 ||
      listen(listener.descriptor_, SOMAXCONN) != 0) {
    throw_socket_error("listen on");
  }
  return listener;
}

std::optional<EvaluatorSocket> EvaluatorSocket::connect_to_engine(EvaluatorKind kind) {
  EvaluatorSocket connection = create_socket();
  sockaddr_un address = get_engine_address(kind);
  if (connect(connection.descriptor_, reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return std::nullopt;
  }
  return connection;
}

std::optional<EvaluatorSocket> EvaluatorSocket::accept_evaluator() const {
  const int descriptor = accept4(descriptor_, nullptr, nullptr, kSocketFlags);
  if (descriptor >= 0) return EvaluatorSocket(descriptor);
  if (errno != EAGAIN && errno != ECONNABORTED) throw_socket_error("accept on");
  return std::nullopt;
}

EvaluatorSocket::~EvaluatorSocket() {
  if (descriptor_ >= 0) close(descriptor_);
}

bool EvaluatorSocket::is_peer_closed() const {
  pollfd request{.fd = descriptor_, .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

std::chrono::nanoseconds EvaluatorSocket::get_peer_processor_time() const {
  ucred peer{};
  socklen_t length = sizeof peer;
  clockid_t clock_id{};
  timespec time{};
  if (getsockopt(descriptor_, SOL_SOCKET, SO_PEERCRED, &peer, &length) != 0 ||
      clock_getcpuclockid(peer.pid, &clock_id) != 0 || clock_gettime(clock_id, &time) != 0) {
    return {};
  }
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

bool EvaluatorSocket::transfer_bytes(char* bytes, size_t byte_count, bool is_writing,
                                     WaitFunction wait) const {
  while (byte_count > 0) {
    const ssize_t result = is_writing ? send(descriptor_, bytes, byte_count, MSG_NOSIGNAL)
                                      : recv(descriptor_, bytes, byte_count, 0);
    if (result > 0) {
      bytes += result;
      byte_count -= result;
    } else if (result < 0 && (errno == EAGAIN || errno == EINTR)) {
      wait(descriptor_, is_writing);
    } else {
      return false;
    }
  }
  return true;
}

bool EvaluatorSocket::send_frame(std::string payload, WaitFunction wait) const {
  const uint64_t length = payload.size();
  payload.insert(0, reinterpret_cast<const char*>(&length), sizeof length);
  return transfer_bytes(payload.data(), payload.size(), true, wait);
}

std::optional<std::string> EvaluatorSocket::receive_frame(WaitFunction wait) const {
  uint64_t length = 0;
  if (!transfer_bytes(reinterpret_cast<char*>(&length), sizeof length, false, wait)) {
    return std::nullopt;
  }
  std::string payload(length, '\0');
  if (!transfer_bytes(payload.data(), length, false, wait)) return std::nullopt;
  return payload;
}

}  // namespace mpp
