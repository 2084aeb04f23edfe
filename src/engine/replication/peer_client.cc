#include "engine/replication/peer_client.h"

#include <deque>

namespace mpp {
namespace {

// Their product bounds how long a transfer delays the other messages on its connection.
constexpr uint64_t kChunkBytes = uint64_t{128} << 10;
constexpr size_t kMaxPendingChunkCount = 4;

ErrorInfo make_shutdown_error() {
  return {std::string(sqlstate::kConnectionFailure), "the engine is shutting down"};
}

}  // namespace

void PeerClient::send_notification(NodeIndex node_index, ControlBody notification) {
  transport_.send(encode_control_message({node_index}, {.body = std::move(notification)}));
}

std::future<ControlBody> PeerClient::send_request(NodeIndex node_index, ControlBody request) {
  MutexLock lock(mutex_);
  if (is_stopped_) throw Error(make_shutdown_error());
  const uint64_t request_id = next_request_id_++;
  std::future<ControlBody> reply = pending_replies_[{node_index, request_id}].get_future();
  lock.unlock();
  transport_.send(encode_control_message({node_index}, {request_id, std::move(request)}));
  return reply;
}

ControlBody PeerClient::await_body(std::future<ControlBody> reply) {
  if (reply.wait_for(reply_timeout_) != std::future_status::ready) {
    throw Error(sqlstate::kConnectionFailure,
                fmt::format("another data node did not reply within {} ms", reply_timeout_.count()),
                {}, std::string(kFailedSourceHint));
  }
  ControlBody body = reply.get();
  if (auto* error = std::get_if<ErrorInfo>(&body)) throw Error(std::move(*error));
  return body;
}

std::optional<std::string> PeerClient::fetch_segment(NodeIndex node_index,
                                                     const SegmentReference& reference) {
  if (!reference.bytes.empty()) return reference.bytes;
  const uint64_t byte_count = reference.metadata.byte_count;
  std::string bytes;
  bytes.reserve(byte_count);
  std::deque<std::future<ControlBody>> chunks;
  for (uint64_t offset = 0; offset < byte_count || !chunks.empty(); chunks.pop_front()) {
    for (; offset < byte_count && chunks.size() < kMaxPendingChunkCount; offset += kChunkBytes) {
      const auto chunk_bytes = static_cast<uint32_t>(std::min(kChunkBytes, byte_count - offset));
      chunks.push_back(
          send_request(node_index, ReadSegmentBytes{reference.content_key, offset, chunk_bytes}));
    }
    const auto chunk = await_reply<ReadSegmentBytesReply>(std::move(chunks.front()));
    if (!chunk.bytes) return std::nullopt;
    bytes += *chunk.bytes;
  }
  return bytes;
}

bool PeerClient::handle_reply(NodeIndex node_index, ControlMessage& message) {
  if (!std::holds_alternative<ErrorInfo>(message.body) &&
      !std::holds_alternative<ReadSegmentBytesReply>(message.body) &&
      !std::holds_alternative<ListLargeSegmentsReply>(message.body) &&
      !std::holds_alternative<ReplicaManifest>(message.body)) {
    return false;
  }
  const MutexLock lock(mutex_);
  if (auto pending = pending_replies_.extract({node_index, message.request_id})) {
    pending.mapped().set_value(std::move(message.body));
  }
  return true;
}

void PeerClient::handle_disconnect(NodeIndex node_index, const ErrorInfo& error) {
  const MutexLock lock(mutex_);
  auto pending = pending_replies_.lower_bound({node_index, 0});
  while (pending != pending_replies_.end() && pending->first.first == node_index) {
    pending->second.set_value(error);
    pending = pending_replies_.erase(pending);
  }
}

void PeerClient::stop() {
  const MutexLock lock(mutex_);
  is_stopped_ = true;
  for (auto& [key, reply] : pending_replies_) reply.set_value(make_shutdown_error());
  pending_replies_.clear();
}

}  // namespace mpp
