#include "engine/replication/replication_environment.h"

namespace mpp {
namespace {

ReadSegmentBytesReply request_verification(PeerClient& peers, NodeIndex source_node,
                                           const std::string& content_key) {
  try {
    const ReadSegmentBytes request{.content_key = content_key, .verifies_file = true};
    return peers.await_reply<ReadSegmentBytesReply>(peers.send_request(source_node, request));
  } catch (const Error&) {
    // The caller reports the damage, and its next transfer repeats this request.
    return {};
  }
}

}  // namespace

std::shared_ptr<const StoredSegment> ReplicationEnvironment::fetch_segment(
    NodeIndex source_node, const SegmentReference& reference) const {
  std::optional<std::string> bytes;
  try {
    bytes = peers.fetch_segment(source_node, reference);
    return bytes ? builder.import_segment(reference.metadata, std::move(*bytes)) : nullptr;
  } catch (const Error& error) {
    ErrorInfo info = error.get_info();
    // An I/O error after the transfer comes from this node's disk.
    if (info.sqlstate != sqlstate::kDataCorrupted && (info.sqlstate != sqlstate::kIoError || bytes))
      throw;
    info.hint = kFailedSourceHint;
    ReadSegmentBytesReply reply = request_verification(peers, source_node, reference.content_key);
    reply.bytes = std::move(bytes);
    throw DamagedSourceError(std::move(info), std::move(reply));
  }
}

}  // namespace mpp
