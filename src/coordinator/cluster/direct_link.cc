#include "coordinator/cluster/direct_link.h"

#include "common/fault_point.h"
#include "common/serialization.h"
#include "coordinator/cluster/admission.h"
#include "coordinator/cluster/outcome_queue.h"
#include "engine/direct_protocol.h"
#include "host/error_boundary.h"

extern "C" {
#include "storage/latch.h"
}

namespace mpp {
namespace {

// The node is on another machine, or has reached its limit of connections.
constexpr uint32_t kRetryRequestCount = 1000;
// Nothing wakes the session when a node that does not answer is declared down.
constexpr int kPollMilliseconds = 50;

}  // namespace

bool DirectLink::try_open(uint32_t generation) {
  if (is_open(generation)) return true;
  if (std::exchange(generation_, generation) != generation) {
    close();
    retry_countdown_ = 0;
  }
  if (!socket_.is_open()) {
    if (retry_countdown_ > 0 && --retry_countdown_ > 0) return false;
    retry_countdown_ = kRetryRequestCount;
    if (!socket_.connect(make_direct_socket_name(get_node_status(node_index_).direct_socket_id)) ||
        !is_peer_same_user(socket_.get_descriptor())) {
      close();
    }
  }
  while (!is_accepted_ && socket_.is_open()) receive_replies();
  return is_accepted_;
}

void DirectLink::close() noexcept {
  socket_.close();
  ++disconnect_count_;
  is_accepted_ = false;
  queued_frames_.clear();
  queued_request_count_ = unanswered_request_count_ = 0;
}

bool DirectLink::check_generation() {
  if (socket_.is_open() && !get_node_status(node_index_).is_reachable(generation_)) close();
  return socket_.is_open();
}

void DirectLink::queue_message(std::string_view payload, bool is_request) {
  append_frame(queued_frames_, {.kind = FrameKind::kControl}, payload);
  queued_request_count_ += is_request ? 1 : 0;
}

void DirectLink::move_messages_to_socket() {
  if (queued_frames_.empty()) return;
  try {
    std::string& output = socket_.get_output();
    if (auto outcomes = take_queued_outcomes(node_index_)) {
      append_frame(output, {.kind = FrameKind::kControl},
                   encode_control_message({}, {.body = std::move(*outcomes)}).payload);
    }
    if (queued_request_count_ > 1) {
      append_frame(output, {.kind = FrameKind::kReplyGroup}, serialize(queued_request_count_));
    }
    output += queued_frames_;
  } catch (...) {
    close();
    throw;
  }
  queued_frames_.clear();
  unanswered_request_count_ += std::exchange(queued_request_count_, 0);
}

// The node reads whether or not the session does, so this cannot deadlock.
void DirectLink::flush() {
  move_messages_to_socket();
  while (!socket_.write_available() && check_generation()) {
    wait_for_latch_or_socket(WL_SOCKET_WRITEABLE, socket_.get_descriptor(), kPollMilliseconds);
  }
}

void DirectLink::try_flush() {
  move_messages_to_socket();
  socket_.try_flush();
}

void DirectLink::receive_replies() {
  flush();
  check_for_interrupts();
  const NodeWaitScope wait_scope;
  if (!check_generation() || read_frames(true) != SessionSocket::ReadResult::kEmpty) return;
  wait_for_latch_or_socket(WL_SOCKET_READABLE, socket_.get_descriptor(), kPollMilliseconds);
  read_frames(false);
}

void DirectLink::receive_available_replies() {
  if (socket_.is_open()) read_frames(false);
}

void DirectLink::wait_until_idle() {
  while (queued_request_count_ + unanswered_request_count_ > 0) receive_replies();
}

SessionSocket::ReadResult DirectLink::read_frames(bool may_block) {
  try {
    const SessionSocket::ReadResult result =
        socket_.read_frames(may_block, std::bind_front(&DirectLink::handle_frame, this));
    if (result == SessionSocket::ReadResult::kClosed) close();
    return result;
  } catch (...) {
    close();
    throw;
  }
}

void DirectLink::handle_frame(const FrameHeader& header, std::string payload) {
  is_accepted_ = true;
  if (header.kind != FrameKind::kControl) return;
  --unanswered_request_count_;
  ControlMessage reply = decode_control_message({.payload = std::move(payload)});
  if (const auto* vote = std::get_if<PrepareTransactionReply>(&reply.body)) {
    hit_fault_point("direct_vote_before_count");
    // The dispatcher changes the generation before a handshake reads the number. So either that
    // handshake compares the node's disk with this vote, or the vote is not counted.
    NodeStatus& status = get_node_status(node_index_);
    if (status.is_reachable(generation_)) raise_atomic(status.vote_number, vote->vote_number);
    if (!status.is_reachable(generation_)) return;
  }
  handle_reply_(std::move(reply));
}

}  // namespace mpp
