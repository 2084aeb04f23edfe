#include "coordinator/cluster/session/session_socket.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <utility>

#include "coordinator/cluster/shared/dispatcher_watchdog.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "storage/fd.h"
#include "storage/latch.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

constexpr int kTryFlushMilliseconds = 100;
constexpr size_t kMaxIdleOutputBytes = size_t{1} << 20;

}  // namespace

uint32 get_node_wait_event() {
  static const uint32 wait_event =
      call_postgres([] { return WaitEventExtensionNew("MppDataNode"); });
  return wait_event;
}

void wait_for_latch_or_socket(int socket_events, int socket, int timeout_milliseconds) {
  const uint32 wait_event = get_node_wait_event();
  const int events = call_postgres([&] {
    const int result =
        WaitLatchOrSocket(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH | socket_events,
                          socket, timeout_milliseconds, wait_event);
    ResetLatch(MyLatch);
    CHECK_FOR_INTERRUPTS();
    return result;
  });
  if (socket_events != 0 && (events & WL_TIMEOUT)) check_dispatcher_heartbeat(timeout_milliseconds);
}

bool SessionSocket::connect(std::string_view name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const socklen_t size =
      offsetof(sockaddr_un, sun_path) + name.copy(address.sun_path, sizeof address.sun_path - 1);
  call_postgres([] { ReserveExternalFD(); });
  descriptor_ = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (is_open() && ::connect(descriptor_, reinterpret_cast<sockaddr*>(&address), size) == 0) {
    return true;
  }
  const int error_number = errno;
  is_open() ? close() : ReleaseExternalFD();
  errno = error_number;
  return false;
}

void SessionSocket::close() noexcept {
  if (!is_open()) return;
  ::close(std::exchange(descriptor_, -1));
  ReleaseExternalFD();
  decoder_ = {};
  output_.clear();
  output_offset_ = 0;
}

bool SessionSocket::write_available() noexcept {
  while (get_queued_bytes() > 0) {
    const ssize_t result =
        send(descriptor_, output_.data() + output_offset_, get_queued_bytes(), MSG_NOSIGNAL);
    if (result < 0 && errno == EAGAIN) return false;
    if (result < 0) {
      shutdown(descriptor_, SHUT_RDWR);
      break;
    }
    output_offset_ += result;
  }
  output_offset_ = 0;
  output_.clear();
  if (output_.capacity() > kMaxIdleOutputBytes) output_.shrink_to_fit();
  return true;
}

void SessionSocket::try_flush() noexcept {
  pollfd request{.fd = descriptor_, .events = POLLOUT};
  while (!write_available() && poll(&request, 1, kTryFlushMilliseconds) > 0) {
  }
}

bool SessionSocket::read_frames(FrameDecoder::FrameHandler handle_frame) {
  while (true) {
    const std::span<char> buffer = decoder_.get_read_buffer();
    const ssize_t result = recv(descriptor_, buffer.data(), buffer.size(), 0);
    if (result <= 0) return result < 0 && errno == EAGAIN;
    decoder_.decode(result, handle_frame);
    if (static_cast<size_t>(result) < buffer.size()) return true;
  }
}

}  // namespace mpp
