#include "mppctl/segment_verification.h"

#include <endian.h>

#include "common/backup_and_standby.h"
#include "common/serialization.h"
#include "storage/segment.h"
#include "storage/table/records.h"

namespace mppctl {

SegmentFileSizes list_segment_files(std::string_view records) {
  // The signature and the flags of PostgreSQL's binary COPY format.
  constexpr size_t kFixedHeaderBytes = 15;
  constexpr uint16_t kTrailer = 0xffff;
  mpp::ByteReader reader(records, mpp::sqlstate::kDataCorrupted);
  const auto read_field = [&] { return reader.read_bytes(be32toh(reader.read<uint32_t>())); };
  reader.read_bytes(kFixedHeaderBytes);
  // The header extension has the same form as a field.
  read_field();
  SegmentFileSizes files;
  while (reader.read<uint16_t>() != kTrailer) {
    const uint64_t record_id = be64toh(mpp::deserialize<uint64_t>(read_field()));
    const mpp::Record record = mpp::decode_record(record_id, read_field());
    const auto* segment = std::get_if<mpp::SegmentRecord>(&record);
    if (segment == nullptr) continue;
    const fs::path file_name = segment->metadata.file_name;
    if (file_name.empty()) {
      mpp::verify_segment_bytes(segment->bytes, fmt::format("the segment in record {}", record_id));
    } else {
      files[file_name.filename()] = segment->metadata.byte_count;
    }
  }
  return files;
}

void verify_segment_files(const fs::path& node_directory, const SegmentFileSizes& files) {
  for (const auto& [file_name, byte_count] : files) {
    mpp::verify_segment_file(node_directory / mpp::kSegmentDirectory / file_name);
  }
}

}  // namespace mppctl
