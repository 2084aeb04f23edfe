#include "network/connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <absl/container/inlined_vector.h>
#include <asio/post.hpp>

#include <algorithm>
#include <system_error>
#include <utility>
#include <vector>

#include "common/error.h"
#include "network/send_delay.h"

namespace mpp {
namespace {

// Smaller payloads are copied next to their header.
constexpr size_t kMaxCopiedPayloadBytes = size_t{4} << 10;
// A control frame waits behind about this many bytes of data, plus those in the kernel.
constexpr size_t kWriteBytes = size_t{128} << 10;
// The kernel passes at most 64 kB to the device at once, so a longer delay would save no packet.
constexpr size_t kMaxDelayedBytes = size_t{48} << 10;
constexpr size_t kCiphertextBufferBytes = size_t{64} << 10;

struct DeferredFlushes {
  int batch_depth = 0;
  // Set on the threads that read connections.
  asio::io_context* event_loop = nullptr;
  std::vector<std::weak_ptr<Connection>> connections;
};

thread_local DeferredFlushes deferred_flushes;

void run_deferred_flushes() { flush_connections(deferred_flushes.connections); }

}  // namespace

void flush_connections(std::vector<std::weak_ptr<Connection>>& connections) {
  for (const auto& reference : connections) {
    if (const auto connection = reference.lock()) connection->flush();
  }
  connections.clear();
}

SendBatch::SendBatch() { ++deferred_flushes.batch_depth; }

SendBatch::~SendBatch() {
  if (--deferred_flushes.batch_depth == 0) run_deferred_flushes();
}

Connection::Connection(Socket socket, std::unique_ptr<TlsSession> tls, Callbacks callbacks)
    : socket_(std::move(socket)), callbacks_(std::move(callbacks)), tls_(std::move(tls)) {
  if (tls_) ciphertext_buffer_ = std::make_unique_for_overwrite<char[]>(kCiphertextBufferBytes);
}

// The TLS handshake may have read the first frames already.
void Connection::start() { handle_received_bytes(0); }

void Connection::close(const std::string& reason) {
  const auto self = shared_from_this();
  {
    const MutexLock lock(mutex_);
    if (std::exchange(is_closed_, true)) return;
    asio::error_code ignored;
    socket_.close(ignored);
  }
  callbacks_.on_close(reason);
}

int Connection::count_retransmissions() {
  tcp_info state{};
  socklen_t size = sizeof state;
  getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &state, &size);
  return state.tcpi_retransmits + state.tcpi_probes;
}

Connection::Activity Connection::take_activity() {
  const MutexLock lock(mutex_);
  const Activity received = std::exchange(receive_activity_, {});
  const Activity sent = std::exchange(send_activity_, {});
  return {.has_received_bytes = received.has_received_bytes,
          .has_sent_frame = sent.has_sent_frame,
          .has_message_in_flight =
              sent.has_message_in_flight || is_write_blocked_ || decoder_.has_partial_payload()};
}

void Connection::read_next() {
  const std::span<char> buffer = tls_ ? std::span(ciphertext_buffer_.get(), kCiphertextBufferBytes)
                                      : decoder_.get_read_buffer();
  socket_.async_read_some(
      asio::buffer(buffer.data(), buffer.size()),
      [self = shared_from_this()](const asio::error_code& error, size_t byte_count) {
        if (error) {
          self->close(error == asio::error::eof ? "the peer closed the connection"
                                                : error.message());
        } else {
          self->receive_activity_.has_received_bytes = true;
          self->handle_received_bytes(byte_count);
        }
      });
}

void Connection::handle_received_bytes(size_t byte_count) {
  deferred_flushes.event_loop = &socket_.get_executor().context();
  try {
    if (!tls_) {
      decode(byte_count);
    } else {
      MutexLock lock(mutex_);
      tls_->add_received_ciphertext({ciphertext_buffer_.get(), byte_count});
      while (const size_t plaintext_bytes = tls_->decrypt(decoder_.get_read_buffer())) {
        lock.unlock();
        decode(plaintext_bytes);
        lock.lock();
      }
    }
  } catch (...) {
    close(describe_current_exception().message);
  }
  if (!is_closed_) read_next();
}

void Connection::decode(size_t byte_count) {
  decoder_.decode(byte_count, [this](const FrameHeader& header, std::string payload) {
    if (is_closed_ || header.kind == FrameKind::kHeartbeat) return;
    if (header.kind == FrameKind::kPing) return send({.kind = FrameKind::kHeartbeat}, {});
    callbacks_.on_frame(header, std::move(payload));
  });
}

std::deque<Connection::FrameGroup>& Connection::choose_queue(const FrameHeader& header,
                                                             SendPriority priority) {
  if (header.kind == FrameKind::kStreamData) return data_queue_;
  // The frames of one session stay in order.
  const auto has_earlier_frame = [&](const FrameGroup& group) {
    return std::ranges::find(group.session_ids, header.session_id) != group.session_ids.end();
  };
  return priority == SendPriority::kLow ||
                 std::ranges::any_of(low_priority_queue_, has_earlier_frame)
             ? low_priority_queue_
             : control_queue_;
}

void Connection::send(const FrameHeader& header, std::string payload, SendPriority priority) {
  const bool is_in_batch = deferred_flushes.batch_depth > 0;
  {
    const MutexLock lock(mutex_);
    if (is_closed_) return;
    auto& queue = choose_queue(header, priority);
    if (queue.empty() || !queue.back().tail.empty() || queue.back().head.size() >= kWriteBytes) {
      queue.emplace_back();
    }
    if (&queue == &low_priority_queue_) queue.back().session_ids.push_back(header.session_id);
    unflushed_byte_count_ += payload.size();
    append_frame_header(queue.back().head, header, payload.size());
    if (payload.size() <= kMaxCopiedPayloadBytes) {
      queue.back().head += payload;
    } else {
      queue.back().tail = std::move(payload);
    }
    send_activity_.has_sent_frame |= header.kind != FrameKind::kHeartbeat;
    send_activity_.has_message_in_flight |= has_channel(header.kind);
    if (is_write_blocked_) return;
    // A sender may be waiting for credit.
    if (header.kind != FrameKind::kStreamCredit && unflushed_byte_count_ < kMaxDelayedBytes &&
        SendDelay::try_delay_flush(weak_from_this())) {
      return;
    }
    if (!is_in_batch && deferred_flushes.event_loop == nullptr) return write_buffers();
    // Only the short delay of the io_context may be imposed on the frames of other threads.
    if (!is_in_batch && std::exchange(is_flush_scheduled_, true)) return;
  }
  // The posted handler runs after the reads that are ready now, and writes all that they caused.
  if (!is_in_batch && deferred_flushes.connections.empty()) {
    asio::post(*deferred_flushes.event_loop, run_deferred_flushes);
  }
  deferred_flushes.connections.push_back(weak_from_this());
}

void Connection::flush() {
  const MutexLock lock(mutex_);
  is_flush_scheduled_ = false;
  if (!is_closed_ && !is_write_blocked_) write_buffers();
}

void Connection::append_write_buffer(std::string bytes) {
  if (bytes.empty()) return;
  if (tls_) {
    tls_->encrypt(bytes);
  } else {
    write_buffers_.push_back(std::move(bytes));
  }
}

void Connection::fill_write_buffers() {
  size_t byte_count = 0;
  for (auto* queue : {&control_queue_, &low_priority_queue_, &data_queue_}) {
    for (; !queue->empty() && byte_count < kWriteBytes; queue->pop_front()) {
      byte_count += queue->front().head.size() + queue->front().tail.size();
      append_write_buffer(std::move(queue->front().head));
      append_write_buffer(std::move(queue->front().tail));
    }
  }
  if (tls_ && byte_count > 0) write_buffers_.push_back(tls_->take_ciphertext());
}

void Connection::write_buffers() {
  unflushed_byte_count_ = 0;
  try {
    while (true) {
      if (write_buffers_.empty()) fill_write_buffers();
      if (write_buffers_.empty()) return;
      absl::InlinedVector<iovec, 8> vectors;
      for (std::string& buffer : write_buffers_) {
        const size_t offset = vectors.empty() ? write_offset_ : 0;
        vectors.push_back({buffer.data() + offset, buffer.size() - offset});
      }
      const msghdr request{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
      const ssize_t result =
          sendmsg(socket_.native_handle(), &request, MSG_DONTWAIT | MSG_NOSIGNAL);
      if (result < 0 && errno == EAGAIN) break;
      if (result < 0) throw std::system_error(errno, std::generic_category());
      write_offset_ += result;
      while (!write_buffers_.empty() && write_offset_ >= write_buffers_.front().size()) {
        write_offset_ -= write_buffers_.front().size();
        write_buffers_.pop_front();
      }
    }
    asio::post(socket_.get_executor(),
               [self = shared_from_this()] { self->wait_until_writable(); });
  } catch (const std::exception& error) {
    asio::post(
        socket_.get_executor(),
        [self = shared_from_this(), reason = std::string(error.what())] { self->close(reason); });
  }
  is_write_blocked_ = true;
}

void Connection::wait_until_writable() {
  if (is_closed_) return;
  socket_.async_wait(Socket::wait_write,
                     [self = shared_from_this()](const asio::error_code& error) {
                       if (error) return self->close(error.message());
                       const MutexLock lock(self->mutex_);
                       self->is_write_blocked_ = false;
                       if (!self->is_closed_) self->write_buffers();
                     });
}

}  // namespace mpp
