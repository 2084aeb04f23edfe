#include "storage/table/records.h"

#include "common/serialization.h"
#include "storage/table/version1_records.h"

namespace mpp {

std::string encode_record(const Record& record) {
  std::string value(1, static_cast<char>(kRecordFormatVersion));
  ByteWriter(value).write(record);
  return value;
}

Record decode_record(RecordId record_id, std::string_view value) {
  if (is_version1_record(value)) return convert_version1_record(value);
  const int version = value.empty() ? 0 : static_cast<uint8_t>(value.front());
  if (version != kRecordFormatVersion) {
    throw_error(sqlstate::kDataCorrupted,
                "record {} has format version {}, but this build reads only versions 1 to {}",
                record_id, version, kRecordFormatVersion);
  }
  return deserialize<Record>(value.substr(1), sqlstate::kDataCorrupted);
}

}  // namespace mpp
