#include "engine/replication/segment_exporter.h"

#include <algorithm>
#include <fstream>

namespace mpp {

std::string get_reference_key(const SegmentReference& reference) {
  return reference.content_key.substr(0, reference.content_key.find('.'));
}

SegmentReference SegmentExporter::export_segment(const std::shared_ptr<const StoredSegment>& stored,
                                                 size_t& inline_byte_budget) {
  if (stored->metadata.file_name.empty() && stored->record_bytes.size() <= inline_byte_budget) {
    inline_byte_budget -= stored->record_bytes.size();
    return {.metadata = stored->metadata, .bytes = stored->record_bytes};
  }
  SegmentReference reference{.metadata = stored->metadata, .content_key = get_content_key(*stored)};
  const MutexLock lock(mutex_);
  if (segments_.size() >= next_sweep_size_) {
    absl::erase_if(segments_, [](const auto& entry) {
      return std::ranges::all_of(entry.second, [](const auto& each) { return each.expired(); });
    });
    next_sweep_size_ = 2 * segments_.size() + 1;
  }
  const std::string& file_name = stored->metadata.file_name;
  if (std::ranges::any_of(segments_[reference.content_key], [&](const auto& each) {
        const auto other = each.lock();
        return other && !may_have_equal_checksums(other->metadata.file_name, file_name);
      }))
    reference.content_key = file_name;
  auto& copies = segments_[reference.content_key];
  std::erase_if(copies, [&](const auto& each) { return each.expired() || each.lock() == stored; });
  copies.push_back(stored);
  return reference;
}

std::shared_ptr<const StoredSegment> SegmentExporter::find_segment(const std::string& content_key) {
  const MutexLock lock(mutex_);
  for (const auto& copy : segments_[content_key]) {
    if (auto stored = copy.lock()) return stored;
  }
  return nullptr;
}

ReadSegmentBytesReply SegmentExporter::read_bytes(const ReadSegmentBytes& request) {
  const std::shared_ptr<const StoredSegment> stored = find_segment(request.content_key);
  if (!stored) return {};
  const std::string& file_name = stored->metadata.file_name;
  if (file_name.empty()) return {stored->record_bytes.substr(request.offset, request.byte_count)};
  std::string bytes(std::min<uint64_t>(request.byte_count, stored->metadata.byte_count), '\0');
  std::ifstream file(segment_directory_ / file_name, std::ios::binary);
  if (!file.seekg(static_cast<std::streamoff>(request.offset))
           .read(bytes.data(), std::ssize(bytes))) {
    throw_error(sqlstate::kIoError, "could not read {} bytes at offset {} of segment file \"{}\"",
                request.byte_count, request.offset, file_name);
  }
  return {std::move(bytes)};
}

}  // namespace mpp
