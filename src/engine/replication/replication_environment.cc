#include "engine/replication/replication_environment.h"

namespace mpp {
namespace {

ReadSegmentBytesReply request_verification(const ReplicationEnvironment& environment,
                                           NodeIndex source_node, const std::string& content_key) {
  try {
    return environment.verify_remote_file(source_node, content_key);
  } catch (const Error&) {
    // The caller reports the damage, and its next transfer repeats this request.
    return {};
  }
}

}  // namespace

ReadSegmentBytesReply ReplicationEnvironment::verify_remote_file(
    NodeIndex source_node, const std::string& content_key) const {
  const ReadSegmentBytes request{.content_key = content_key, .verifies_file = true};
  return peers.await_reply<ReadSegmentBytesReply>(peers.send_request(source_node, request));
}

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
    ReadSegmentBytesReply reply = request_verification(*this, source_node, reference.content_key);
    reply.bytes = std::move(bytes);
    throw DamagedSourceError(std::move(info), std::move(reply));
  }
}

}  // namespace mpp
